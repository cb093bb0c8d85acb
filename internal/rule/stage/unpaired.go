package stage

import (
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// unpairedShare is the part of a power curve's window for which the power or the wind may be known alone, in one stretch.
// Beyond it their means are of different times. Scattered losses move neither mean, so they are not added up.
const unpairedShare = 20

// unpaired follows one key's ticks at which just one of the two is known.
type unpaired struct {
	last, length sample.Time // Of the latest stretch.
	tooLongAt    sample.Time // The last tick that ended a stretch of over the share.
}

// longestUnpaired is the longest stretch that a window may hold.
func longestUnpaired(window sample.Time) sample.Time { return floorTo(window/unpairedShare, plan.Tick) }

func (u *unpaired) add(t, window sample.Time) {
	if u.last != t-plan.Tick {
		u.length = 0
	}
	if u.last, u.length = t, u.length+plan.Tick; u.length > longestUnpaired(window) {
		u.tooLongAt = t
	}
}

// spoils reports whether the window up to t holds too long a stretch.
func (u *unpaired) spoils(t, window sample.Time) bool {
	return u.tooLongAt-longestUnpaired(window) > t-window
}

// hasValue reports whether any of a key's inputs is known.
func (r *rolling) hasValue(key int, t sample.Time) bool {
	for _, i := range r.inputs[key] {
		if known(r.in.latest(i, t)) {
			return true
		}
	}
	return false
}
