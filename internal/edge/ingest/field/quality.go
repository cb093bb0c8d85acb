package field

import (
	"math"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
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

// The number 0 is OPC UA's good, and OPC Classic's bad. It is taken for that once the gateway has sent any edge another of those numbers.

// probation is how long new credentials have to show that their name's gateway still speaks OPC Classic. Its 0 is bad meanwhile.
const probation = 10 * sample.Second

// classic is the note of a gateway that has spoken OPC Classic.
type classic struct {
	Serial int64 // Of its latest credentials.
	// Since is when those first sent a 0, if they have sent no other such number.
	Since sample.Time
}

// ReadQuality sets a reading's, as line protocol and JSON write it.
func (w *Write) ReadQuality(r *Reading, text []byte) error {
	s, err := w.status.parse(text)
	r.Guess = 0
	switch isClassic := s.IsDecimal && s.Code <= math.MaxUint8; {
	case !isClassic:
		w.spokeUA = w.spokeUA || s.IsDecimal && s.Code > math.MaxUint16
	case s.Code != 0:
		if w.Guess(r, classicNumber); !w.spokeClassic {
			w.isClassic, w.knowsDialect, w.spokeClassic = true, true, true
			w.noteClassic(0)
		}
	default:
		if !w.knowsDialect {
			w.isClassic, w.knowsDialect = w.wasClassic(), true
		}
		if !w.isClassic {
			s.Quality = 0
			w.Guess(r, series.ZeroIsGood)
		}
	}
	r.Quality, r.Overflowed = s.Quality, s.Overflowed()
	return err
}

// dialect is what a write knows of its gateway's.
type dialect struct {
	isClassic             bool
	knowsDialect          bool // The farm has been asked.
	spokeClassic, spokeUA bool // In this write.
}

func (w *Write) wasClassic() bool {
	note := w.in.Sink.Noted(w.classicKey())
	if note == nil {
		return false
	}
	var was classic
	if must.Do(records.Unmarshal(note, &was)); was.Serial != w.who.Serial {
		w.noteClassic(w.Arrived)
		return true
	}
	return was.Since == 0 || w.Arrived-was.Since < probation
}

func (w *Write) noteClassic(since sample.Time) {
	w.in.Sink.Note(state.Note{Key: w.classicKey(), Value: records.Marshal(classic{w.who.Serial, since})})
}

func (w *Write) classicKey() uint64 {
	return ingest.NoteKey("dialect " + w.protocol + " " + w.who.Name)
}

// ParseQuality reads a quality as Sparkplug and Kepware write it, where 0 is bad.
func ParseQuality(text []byte) (sample.Quality, error) {
	s, err := sample.ParseStatus(text)
	return s.Quality, err
}
