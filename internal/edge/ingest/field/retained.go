package field

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A bridge opens each connection with the last retained message of every topic, however old, and flags those as it does the new ones
// that it has queued. With no time of its own, such a value may be the gateway's present word, or that of one which is long dead.

var retainedQuestion = &question{
	about:   "retained values with no time as its bridge connects, which may be old",
	flag:    "--retained new or --retained old",
	unused:  "They are kept as uncertain, and no rule uses them,",
	marked:  "Rules use them, marked as unsure,",
	setting: func(g Gateway) string { return g.Retained },
}

// AddRetained calls decode, which adds a message. It is told whether a broker may have sent that only because it had retained it.
func (w *Write) AddRetained(mayBeReplay bool, decode func()) {
	w.mayBeReplay, w.hasReplays = mayBeReplay, w.hasReplays || mayBeReplay
	decode()
	w.mayBeReplay = false
}

// isReplay reports whether a value of the message at hand may be a dead gateway's. With a time, it is if a living one would have sent another since.
func (w *Write) isReplay(t, period sample.Time) bool {
	if t == NoTime {
		return w.mayBeReplay && w.declared.Retained != api.RetainedNew
	}
	return w.mayBeReplay && w.Arrived-t > records.OnTime+period*3/2
}

// stampOf takes a sample's own time. A replay is kept, since it may be the first copy to come, and is no sign of life.
func (w *Write) stampOf(p *Part, s catalog.Sensor, t sample.Time) stamp {
	if !w.mayBeReplay {
		return stamp{t, series.Timed}
	}
	var period sample.Time
	if cat := w.index.cat; !cat.Kinds[s.Kind].OnChange {
		period = sample.Time(float64(sample.Second) / cat.Hz(p.entry, s.Kind))
	}
	if w.isReplay(t+offsetAt(w.in.turbine(p.entry.ID).currentClocks(), idOf(s), t), period) {
		return stamp{t, series.Last}
	}
	return stamp{t, series.Timed}
}

// addReplay takes a sample with no time from such a message. One that is undeclared is kept, since a bridge takes a refusal for an acknowledgement.
// It is no sign of life, and rules use it only if they did before the upgrade.
func (w *Write) addReplay(place int, p *Part, sensors []catalog.Sensor, r Reading) {
	switch {
	case w.declared.Retained == api.RetainedOld:
		return
	case w.declared.IsInherited:
		w.raise(retainedQuestion)
	default:
		r.Quality = cmp.Or(r.Quality, sample.Uncertain)
		w.refuseUndeclared(place, retainedQuestion)
	}
	r.Guess = series.IsNew
	w.addStamped(p, sensors, r, w.stampFor(p, sensors[0]))
}

// areReplays reports whether all of some readings are, with times or without.
func (w *Write) areReplays(readings []series.Reading) bool {
	return !slices.ContainsFunc(readings, func(r series.Reading) bool {
		return r.Guess != series.IsNew && (!w.hasReplays || r.Mode != series.Last)
	})
}
