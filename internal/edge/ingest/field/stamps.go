package field

import (
	"encoding/binary"

	"github.com/windsnap/windsnap/internal/base/swar"
	"github.com/windsnap/windsnap/internal/sample"
)

// Stamps reads times that are written as whole numbers. Those in nanoseconds have 19 digits, of which the first eight
// stay the same for 100 s. It remembers those. The zero Stamps is ready for use.
type Stamps struct {
	lead  uint64 // As they are written.
	worth uint64 // Zero unless it has any.
}

const (
	stampDigits = 19
	zeroDigits  = 0x3030303030303030
)

// Cut returns no rest unless a text starts with a plain time.
func (s *Stamps) Cut(text []byte, unit sample.Time) (sample.Time, []byte) {
	number, count := s.likeLast(text), stampDigits
	if number == 0 {
		if number, count = Digits(text); count == stampDigits {
			s.lead, s.worth = binary.LittleEndian.Uint64(text), number-number%1e11
		}
	}
	if at, fits := TimeIn(number, unit); count > 0 && fits {
		return at, text[count:]
	}
	return 0, nil
}

// likeLast returns zero unless a text starts with 19 digits, and those with the last one's eight.
func (s *Stamps) likeLast(text []byte) uint64 {
	if len(text) < stampDigits || s.worth == 0 || binary.LittleEndian.Uint64(text) != s.lead {
		return 0
	}
	middle, end := binary.LittleEndian.Uint64(text[8:])^zeroDigits, binary.LittleEndian.Uint64(text[stampDigits-8:])^zeroDigits
	if swar.Above(middle, 9)|swar.Above(end, 9) != 0 {
		return 0
	}
	return s.worth + 1000*worthOf(middle) + 100*(end>>40&0xf) + 10*(end>>48&0xf) + end>>56
}
