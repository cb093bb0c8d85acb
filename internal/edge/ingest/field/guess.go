package field

import (
	"strconv"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Until a gateway shows its dialect, it is a guess that its quality 0 is good. Notes say where those samples are,
// so that any edge can make them bad once that turbine's samples turn out to be OPC Classic's.

// refutedFor is how far back that reaches. Older samples stay unsure, as do those that the logs have dropped.
const refutedFor = state.LateLimit

// classicNumber is no guess, and is never logged. It marks a sample whose quality is from 1 to 255.
const classicNumber series.Guess = 255

// zeros is the note of a gateway's credentials. Each turbine has another, with the kinds.
type zeros struct {
	IsUA bool // They have sent an OPC UA status as a number, so their 0 is no guess.
	// Since is when the first guess arrived, or zero. From is before all their times.
	Since, From sample.Time
}

// Guess marks a reading that is yet to be added.
func (w *Write) Guess(r *Reading, guess series.Guess) { r.Guess, w.hasGuesses = guess, true }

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
			switch {
			case r.Guess == classicNumber:
				r.Guess, p.isClassic = 0, true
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

// refuteZeros takes a part whose guesses are settled. It returns the entries that are due if its own samples are OPC Classic's. Call kept once they are.
func (w *Write) refuteZeros(p *Part) (entries []log.Entry, kept func()) {
	key, noted := uint64(0), sample.Kinds("")
	if p.isClassic {
		key = w.zerosKey(p.entry.ID)
		noted = sample.Kinds(w.in.Sink.Noted(key))
	}
	if noted == "" || !w.in.turbine(p.entry.ID).mayRefute(w.Arrived) {
		return nil, func() {}
	}
	byChange := map[bool][]sample.KindID{}
	for _, e := range w.index.eras {
		if t := e.cat.Farm(w.in.Farm).Turbine(p.entry.ID); t != nil {
			for _, kind := range e.cat.Models[t.Model].Kinds {
				if onChange := e.cat.Kinds[kind].OnChange; onChange || noted.Has(kind) { // A value may have gone to a new id.
					byChange[onChange] = append(byChange[onChange], kind)
				}
			}
		}
	}
	z := w.zeros()
	arrived, from := sample.Span{From: z.Since, To: w.Arrived}, max(z.From, w.Arrived-refutedFor)
	for _, onChange := range [...]bool{true, false} {
		if kinds := byChange[onChange]; kinds != nil {
			entries = append(entries, series.Refutation(p.entry.ID, sample.KindsOf(kinds...), onChange, p.gateway, arrived, from))
		}
	}
	return entries, func() { w.in.Sink.Note(state.Note{Key: key}) }
}

// mayRefute reports whether no earlier refutation can still be on its way.
func (t *turbine) mayRefute(now sample.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now-t.refuted <= sample.Time(commitPatience) {
		return false
	}
	t.refuted = now
	return true
}
