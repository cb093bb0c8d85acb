package field

import (
	"math"

	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// lastStatus remembers one, since a message's samples nearly all have the same.
type lastStatus struct {
	text string
	sample.Status
}

func (l *lastStatus) parse(text []byte) (sample.Status, error) {
	if len(text) == 0 || string(text) != l.text {
		s, err := sample.ParseStatus(text)
		if err != nil {
			return s, err
		}
		*l = lastStatus{string(text), s}
	}
	return l.Status, nil
}

// ReadQuality sets a reading's, as line protocol and JSON write it. The number 0 is OPC UA's good. It is also
// OPC Classic's bad, and is taken for that once the gateway has sent any edge another of those numbers.
func (w *Write) ReadQuality(r *Reading, text []byte) error {
	s, err := w.status.parse(text)
	switch isClassic := s.IsDecimal && s.Code <= math.MaxUint8; {
	case !isClassic || w.isClassic:
	case s.Code != 0:
		w.isClassic = true
		w.in.Sink.Note(state.Note{Key: w.classicKey(), Value: []byte{1}})
	default:
		if !w.knowsDialect {
			w.isClassic, w.knowsDialect = w.in.Sink.Noted(w.classicKey()) != nil, true
		}
		if !w.isClassic {
			s.Quality = 0
		}
	}
	r.Quality, r.Overflowed = s.Quality, s.Overflowed()
	return err
}

func (w *Write) classicKey() uint64 {
	return ingest.NoteKey("classic " + w.protocol + " " + w.who.Name)
}

// ParseQuality reads a quality as Sparkplug and Kepware write it, where 0 is bad.
func ParseQuality(text []byte) (sample.Quality, error) {
	s, err := sample.ParseStatus(text)
	return s.Quality, err
}
