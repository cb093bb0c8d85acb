package dating

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// Age is no evidence against a clock. Stamps that only rise get an offset only if they are live, though far back: some such lag must hold.

// farLags follows a sensor's messages for that.
type farLags struct {
	pacing pacing
	// held has the lags that no later one has been clearly under, rising.
	held []heldLag
}

// heldLag is a lag in steps of steadyWithin, and the first arrival that had it.
type heldLag struct{ steps, since sample.Time }

// holds takes the last stamp of the sensor's next message. It reports whether that may prove a slow clock.
func (f *farLags) holds(last, arrived sample.Time, paced bool) bool {
	p := piece{last: last, arrived: arrived, paced: paced}
	if f.pacing.weigh(&p) == showsNothing {
		return false
	}
	steps := p.lag() / steadyWithin
	for len(f.held) > 0 && f.held[len(f.held)-1].steps > steps+1 {
		f.held = f.held[:len(f.held)-1]
	}
	place, isKnown := len(f.held), false
	for i, held := range slices.Backward(f.held) {
		if held.steps < steps-1 {
			break
		}
		if arrived-held.since >= liveAfter {
			return true
		}
		if isKnown = isKnown || held.steps == steps; held.steps > steps {
			place = i
		}
	}
	if !isKnown && p.lag() > FarBack {
		f.held = slices.Insert(f.held, place, heldLag{steps, arrived})
	}
	return false
}
