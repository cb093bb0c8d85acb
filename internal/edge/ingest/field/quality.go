package field

import (
	"fmt"
	"math"

	"github.com/windsnap/windsnap/api"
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

// The number 0 is OPC UA's good, and OPC Classic's bad. The gateway's record says which it speaks.

var qualityQuestion = &question{
	about:   "the quality 0, which is good in OPC UA and bad in OPC Classic",
	flag:    "--quality opc-ua or --quality opc-classic",
	unused:  "Those samples are kept as uncertain, and no rule uses them,",
	marked:  "Rules use those samples",
	setting: func(g Gateway) string { return g.Quality },
}

// undeclaredZero is no guess, and is never logged. It marks a reading that is to be refused as well as kept.
const undeclaredZero series.Guess = 255

// zero is what a write's gateway means by that.
type zero struct {
	quality sample.Quality
	guess   series.Guess
}

// dialect is what a write knows of its gateway's.
type dialect struct {
	zero         *zero // Nil until it is needed.
	spokeClassic bool
}

// classic is the note of a gateway that has sent a quality from 1 to 255.
type classic struct {
	Serial int64 // Of the credentials that did.
	// Since, unless zero, says that those are later ones, which have not.
	Since sample.Time
}

// zeros is the note of inherited credentials that have sent an OPC UA status as a number. Nothing writes it any more.
type zeros struct{ IsUA bool }

// ReadQuality sets a reading's, as line protocol and JSON write it.
func (w *Write) ReadQuality(r *Reading, text []byte) error {
	s, err := w.status.parse(text)
	r.Quality, r.Overflowed, r.Guess = s.Quality, s.Overflowed(), 0
	switch {
	case !s.IsDecimal || s.Code > math.MaxUint8:
	case s.Code == 0:
		if w.zero == nil {
			w.zero = new(w.readZero())
		}
		r.Quality, r.Guess = w.zero.quality, w.zero.guess
	case !w.spokeClassic && w.declared.Quality == "":
		w.spokeClassic, w.zero = true, &zero{quality: sample.Bad}
		w.in.Sink.Note(state.Note{Key: w.classicKey(), Value: records.Marshal(classic{Serial: w.who.Serial})})
	}
	return err
}

// readZero goes by the record. With none, credentials that have sent OPC Classic's other numbers have shown what theirs is.
func (w *Write) readZero() zero {
	var shown classic
	note := w.in.Sink.Noted(w.classicKey())
	if note != nil {
		must.Do(records.Unmarshal(note, &shown))
	}
	switch wasClassic := note != nil && shown.Since == 0; {
	case w.declared.Quality == api.QualityOPCUA:
		return zero{}
	case w.declared.Quality == api.QualityOPCClassic, wasClassic && (shown.Serial == w.who.Serial || w.declared.IsInherited):
		return zero{quality: sample.Bad}
	case !w.declared.IsInherited:
		return zero{sample.Uncertain, undeclaredZero}
	}
	w.raise(qualityQuestion)
	var learnt zeros
	if note := w.in.Sink.Noted(ingest.NoteKey(fmt.Sprintf("zeros %s %d -1 %s", w.protocol, w.who.Serial, w.who.Name))); note != nil {
		must.Do(records.Unmarshal(note, &learnt))
	}
	if learnt.IsUA {
		return zero{}
	}
	return zero{guess: series.ZeroIsGood}
}

func (w *Write) classicKey() uint64 {
	return ingest.NoteKey("dialect " + w.protocol + " " + w.who.Name)
}

// ParseQuality reads a quality as Sparkplug and Kepware write it, where 0 is bad.
func ParseQuality(text []byte) (sample.Quality, error) {
	s, err := sample.ParseStatus(text)
	return s.Quality, err
}
