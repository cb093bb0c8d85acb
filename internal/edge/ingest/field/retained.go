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
	unused:  "They are refused",
	marked:  "Rules use them, marked as unsure,",
	setting: func(g Gateway) string { return g.Retained },
}

// AddRetained calls decode, which adds a message. It is told whether a broker may have sent that only because it had retained it.
func (w *Write) AddRetained(mayBeReplay bool, decode func()) {
	w.mayBeReplay = mayBeReplay && w.declared.Retained != api.RetainedNew
	decode()
	w.mayBeReplay = false
}

// addReplay takes a sample with no time from such a message.
func (w *Write) addReplay(place int, p *Part, sensors []catalog.Sensor, r Reading) {
	switch {
	case w.declared.Retained == api.RetainedOld:
	case w.declared.IsInherited:
		if w.raise(retainedQuestion); r.Guess == 0 {
			r.Guess = series.IsNew
		}
		w.addStamped(p, sensors, r, w.stampFor(p, sensors[0]))
	default:
		w.refuseUndeclared(place, retainedQuestion)
		for _, s := range sensors {
			w.lose(p, s, NoTime)
			w.sender.lacksRetained = w.sender.lacksRetained || w.index.cat.Kinds[s.Kind].OnChange
		}
	}
}

// WantsRetained reports whether a connection's retained changes were refused, and now count. Its bridge sends them again on the next.
func (s *Sender) WantsRetained(w *Write) bool {
	return s.lacksRetained && w.declared.Retained == api.RetainedNew
}
