package field

import (
	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/series"
)

// A bridge opens each connection with the last retained message of every topic, however old, and flags those as it does the new ones
// that it has queued. With no time of its own, such a value may be the gateway's present word, or that of one which is long dead.

var retainedQuestion = &question{
	about:   "retained values with no time as its bridge connects, which may be old",
	flag:    "--retained new or --retained old",
	marked:  "Rules use them, marked as unsure,",
	setting: func(g Gateway) string { return g.Retained },
}

// AddRetained calls decode, which adds a message. It is told whether a broker may have sent that only because it had retained it.
func (w *Write) AddRetained(mayBeReplay bool, decode func()) {
	w.mayBeReplay = mayBeReplay && w.declared.Retained != api.RetainedNew
	decode()
	w.mayBeReplay = false
}

// addReplay takes a sample with no time from such a message. One that is undeclared can't be refused: a bridge takes that for an acknowledgement.
func (w *Write) addReplay(p *Part, sensors []catalog.Sensor, r Reading) {
	if w.declared.Retained == api.RetainedOld {
		return
	}
	if w.raise(retainedQuestion); r.Guess == 0 {
		r.Guess = series.IsNew
	}
	w.addStamped(p, sensors, r, w.stampFor(p, sensors[0]))
}
