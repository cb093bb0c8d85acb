package field

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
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
	w.mayBeReplay = mayBeReplay && w.declared.Retained != api.RetainedNew
	decode()
	w.mayBeReplay = false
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

// areReplays reports whether all of some readings are such samples.
func areReplays(readings []series.Reading) bool {
	return !slices.ContainsFunc(readings, func(r series.Reading) bool { return r.Guess != series.IsNew })
}
