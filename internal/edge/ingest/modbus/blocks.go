package modbus

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/simonvetter/modbus"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// The most that one request may read.
const mostWords, mostBits = 125, 2000

// block is what one request reads. It has no address that the sheet lacks, since many devices refuse those.
type block struct {
	first    catalog.Register
	length   int
	interval sample.Time
	sensors  []int // Among the device's.

	due sample.Time // When it is next asked for.
	// refusedSince is zero while it is answered. Its parts are read in its place meanwhile, so that a wrong register costs only its own sensor.
	refusedSince sample.Time
	parts        []*block
	// isMute says that asking for it may mean a long wait, for a refusal or for nothing. hasAnswered is of this connection and its prober.
	isMute, hasAnswered bool
}

func blockOf(sensors []direct.Sensor, i int) *block {
	s := &sensors[i]
	return &block{first: catalog.Register{Table: s.Register.Table, Address: s.Register.Address}, length: s.Coding.Width(), interval: s.Interval(), sensors: []int{i}}
}

func blocksOf(sensors []direct.Sensor) (blocks []*block) {
	var singles []*block
	for i := range sensors {
		singles = append(singles, blockOf(sensors, i))
	}
	slices.SortStableFunc(singles, func(a, b *block) int {
		return cmp.Or(cmp.Compare(a.interval, b.interval), cmp.Compare(a.first.Table, b.first.Table), cmp.Compare(a.first.Address, b.first.Address))
	})
	for _, b := range singles {
		if n := len(blocks); n == 0 || !blocks[n-1].join(b) {
			blocks = append(blocks, b)
		}
	}
	return blocks
}

// join adds a block that begins no earlier, if one request can read both.
func (b *block) join(next *block) bool {
	most, begins := mostWords, next.first.Address-b.first.Address
	if b.first.HasBits() {
		most = mostBits
	}
	if next.interval != b.interval || next.first.Table != b.first.Table || begins > b.length || begins+next.length > most {
		return false
	}
	b.length, b.sensors = max(b.length, begins+next.length), append(b.sensors, next.sensors...)
	return true
}

// split gives a block its halves as parts, if it has over one sensor.
// A mute one is split down to single sensors at once, since each halving would cost another wait.
func (b *block) split(sensors []direct.Sensor) {
	if len(b.sensors) == 1 || b.parts != nil {
		return
	}
	for at, i := range b.sensors {
		if single := blockOf(sensors, i); at == 0 || at == len(b.sensors)/2 || !b.parts[len(b.parts)-1].join(single) {
			single.isMute, b.parts = b.isMute, append(b.parts, single)
		}
	}
	for _, part := range b.parts {
		if part.isMute {
			part.split(sensors)
			part.isMute = part.parts == nil
		}
	}
}

// isWorthAsking is false while one of its parts is refused, or has yet to answer.
func (b *block) isWorthAsking() bool {
	return !slices.ContainsFunc(b.parts, func(part *block) bool {
		return part.refusedSince != 0 || part.parts == nil && !part.hasAnswered || !part.isWorthAsking()
	})
}

// putOff takes a refusal. The block waits for as long as it has been refused, up to a limit, and for a second or its next slot at least.
func (b *block) putOff(now, longest sample.Time) {
	b.refusedSince = cmp.Or(b.refusedSince, now)
	b.due = max(min(b.slotAt(now)+b.interval, now+sample.Second), now+min(now-b.refusedSince, longest))
}

func (b *block) slotAt(t sample.Time) sample.Time { return t - t%b.interval }

// walk ranges over some blocks, each before its parts. It takes those as they are once the block has been dealt with.
func walk(blocks []*block) iter.Seq[*block] {
	return func(yield func(*block) bool) {
		for _, b := range blocks {
			if !yield(b) {
				return
			}
			for part := range walk(b.parts) {
				if !yield(part) {
					return
				}
			}
		}
	}
}

// read gives a word for each register or bit.
func (b *block) read(c Client) ([]uint16, error) {
	address, count, readBits := uint16(b.first.Address), uint16(b.length), c.ReadCoils
	switch b.first.Table {
	case catalog.Holding:
		return c.ReadRegisters(address, count, modbus.HOLDING_REGISTER)
	case catalog.Input:
		return c.ReadRegisters(address, count, modbus.INPUT_REGISTER)
	case catalog.Discrete:
		readBits = c.ReadDiscreteInputs
	}
	bits, err := readBits(address, count)
	words := make([]uint16, len(bits))
	for i, isSet := range bits {
		if isSet {
			words[i] = 1
		}
	}
	return words, err
}

// valueOf takes the words from a sensor's register on. A whole number that can't be kept exactly is a bad reading, as is one that is no number.
func valueOf(s *direct.Sensor, words []uint16) (float64, sample.Quality) {
	var bits uint64
	for i, word := range words[:s.Coding.Width()] {
		if s.Coding.LowWordFirst {
			bits |= uint64(word) << (16 * i)
		} else {
			bits = bits<<16 | uint64(word)
		}
	}
	typ := s.Coding.Type
	if s.Register.Bit != nil {
		typ, bits = "bool", bits>>*s.Register.Bit&1
	}
	number, err := numberOf(typ, bits)
	if err != nil || math.IsNaN(number) || math.IsInf(number, 0) {
		return math.NaN(), sample.Bad
	}
	if divisor := math.Round(1 / s.Coding.Scale); 1/divisor == s.Coding.Scale { // 613 times 0.1 is not quite 61.3.
		return number/divisor + s.Coding.Offset, 0
	}
	return float64(number*s.Coding.Scale) + s.Coding.Offset, 0 // The conversion keeps every processor from fusing the two.
}

func numberOf(typ string, bits uint64) (float64, error) {
	switch typ {
	case "bool":
		return float64(min(bits, 1)), nil
	case "int16":
		return float64(int16(bits)), nil
	case "int32":
		return float64(int32(bits)), nil
	case "int64":
		return field.Exact(int64(bits))
	case "float32":
		return float64(math.Float32frombits(uint32(bits))), nil
	case "float64":
		return math.Float64frombits(bits), nil
	}
	return field.Exact(bits)
}
