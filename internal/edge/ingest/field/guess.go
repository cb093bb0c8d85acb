package field

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Until a gateway shows its dialect, it is a guess that its quality 0 is good. Notes say where those samples are,
// so that any edge can make them bad if it turns out to speak OPC Classic.

// refutedFor is how far back that reaches. The logs keep at least that much, and older samples stay unsure.
const refutedFor = sample.Hour

// zeros is the note of a gateway's credentials. Each turbine has another, with the kinds.
type zeros struct {
	IsUA bool // They have sent an OPC UA status as a number, so their 0 is no guess.
	// Since is when the first guess arrived, or zero. From is before all their times.
	Since, From sample.Time
	Refuting    sample.Time // When an edge last began that.
}

// Guess marks a reading that is yet to be added. Its Status has that until the write has been read to its end.
func (w *Write) Guess(r *Reading, guess series.Guess) { r.Status, w.hasGuesses = uint32(guess), true }

// zerosKey takes a turbine, or -1 for the gateway's own.
func (w *Write) zerosKey(turbine int) uint64 {
	return ingest.NoteKey("zeros " + w.protocol + " " + strconv.FormatInt(w.who.Serial, 10) + " " + strconv.Itoa(turbine) + " " + w.who.Name)
}

func (w *Write) zeros() (z zeros) {
	if note := w.in.Sink.Noted(w.zerosKey(-1)); note != nil {
		must.Do(records.Unmarshal(note, &z))
	}
	return z
}

func (w *Write) noteZeros(z zeros) {
	w.in.Sink.Note(state.Note{Key: w.zerosKey(-1), Value: records.Marshal(z)})
}

func (w *Write) noteUA() {
	if w.spokeUA {
		w.noteZeros(zeros{IsUA: true})
	}
}

// settleGuesses takes a part of a write that has been read to its end.
func (w *Write) settleGuesses(p *Part) {
	if !w.hasGuesses {
		return
	}
	z, earliest := w.zeros(), w.Came
	var kinds sample.Kinds
	for kind, readings := range p.readings {
		for i := range readings {
			r := &readings[i]
			switch r.Guess, r.Status = series.Guess(r.Status), 0; {
			case r.Guess != series.ZeroIsGood:
			case w.isClassic:
				r.Guess, r.Quality = 0, sample.Bad
			case z.IsUA || r.Quality != 0:
				r.Guess = 0
			default:
				if r.Gateway, earliest = p.gateway, min(earliest, r.Time); !kinds.Has(sample.KindID(kind)) {
					kinds = kinds.Or(sample.KindsOf(sample.KindID(kind)))
				}
			}
		}
	}
	if kinds == "" {
		return
	}
	w.in.Sink.Note(state.Note{Key: w.zerosKey(p.entry.ID), Add: kinds})
	if z.Since == 0 {
		z.Since, z.From = w.Came-tolerance, sample.Forever
	}
	if earliest = max(earliest, w.Arrived-refutedFor); earliest <= z.From {
		z.From = earliest - (w.Arrived - earliest) - tolerance // With room, so that a backlog needs few notes.
		w.noteZeros(z)
	}
}

// refuteZeros returns the entries that are due if the gateway speaks OPC Classic. Call kept once they are.
func (w *Write) refuteZeros() (entries []log.Entry, kept func()) {
	var z zeros
	if w.isClassic {
		z = w.zeros()
	}
	if z.Since == 0 || w.Arrived-z.Refuting <= sample.Time(commitPatience) {
		return nil, func() {}
	}
	z.Refuting = w.Arrived
	w.noteZeros(z)
	keys := []uint64{w.zerosKey(-1)}
	arrived, from := sample.Span{From: z.Since, To: w.Arrived}, max(z.From, w.Arrived-refutedFor)
	cat := w.index.cat
	for _, t := range cmp.Or(cat.Farm(w.in.Farm), new(catalog.Farm)).Turbines {
		key := w.zerosKey(t.ID)
		noted := sample.Kinds(w.in.Sink.Noted(key))
		if noted == "" {
			continue
		}
		keys = append(keys, key)
		for _, onChange := range [...]bool{true, false} {
			isOther := func(kind sample.KindID) bool { return !noted.Has(kind) || cat.Kinds[kind].OnChange != onChange }
			if kinds := slices.DeleteFunc(slices.Clone(cat.Models[t.Model].Kinds), isOther); len(kinds) > 0 {
				entries = append(entries, series.Refutation(t.ID, sample.KindsOf(kinds...), onChange, w.gateway(), arrived, from))
			}
		}
	}
	return entries, func() {
		for _, key := range keys {
			w.in.Sink.Note(state.Note{Key: key})
		}
	}
}
