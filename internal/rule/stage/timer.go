package stage

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// hold measures how long something has been so without a break.
type hold struct {
	on    bool
	since sample.Time
}

// lasted notes whether the thing is so at t, and reports whether it has been for d.
func (h *hold) lasted(so bool, t, d sample.Time) bool {
	if so && !h.on {
		h.since = t
	}
	h.on = so
	return so && t-h.since >= d
}

// tally counts the excursions of "N times in".
type tally struct {
	starts  []sample.Time // The last N at most.
	outside hold          // on if the last known value was outside, and since is its time.
}

// reached notes a known value, and reports whether the test's count is met at t.
// Excursions before the gate opened don't count, and one goes on across a gap up to recall.
func (c *tally) reached(test *plan.Test, outside bool, t, opened, recall sample.Time) bool {
	goesOn := c.outside.on && c.outside.since >= opened && t-c.outside.since <= recall
	c.outside = hold{outside, t}
	if outside && !goesOn {
		if len(c.starts) == test.Times {
			c.starts = slices.Delete(c.starts, 0, 1)
		}
		c.starts = append(c.starts, t)
	}
	return len(c.starts) == test.Times && c.starts[0] >= max(opened, t-test.Within)
}
