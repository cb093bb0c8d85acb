package field

import (
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A clock's error changes only by a step, which breaks its times. So when live samples show that it has been set back,
// so have all those of a backlog that lead up to them with no break.

// run is a fast clock's samples since the last break in their times.
type run struct {
	// first is zero if they can't all follow a step back. None of them had arrived by after.
	first, after sample.Time
	last         sample.Time // Their last source time.
}

// note takes a message's times, and the pace that its sensor had before.
func (r *run) note(times []sample.Time, arrived sample.Time, before *pace) {
	start, lead := startOfRun(times, len(times)-1), times[len(times)-1]-arrived
	follows := start == times[0] && start >= r.last && start-r.last <= tolerance
	switch {
	case times[0] > times[len(times)-1]:
		// What came before the break may get an entry of its own, and then pass for part of the run. So this message stays as it is.
		r.first, r.after = start, arrived
	case !follows:
		r.first, r.after = start, max(before.last, arrived-steadyFor)
	case before.isSteady() && max(lead-before.lead, before.lead-lead) > steadyWithin:
		r.first = 0 // It has been live with another lead, and that showed no step.
	}
	r.last = times[len(times)-1]
}

// setBack returns the clock that gives a sensor's latest samples an offset, after a step back.
func (s *sensorClock) setBack(offset sample.Time) records.Clock {
	c := s.pace.clock(offset)
	if s.run.first != 0 && s.run.first < c.From {
		c.From, c.Since = s.run.first, min(c.Since, s.run.after+1)
	}
	return c
}
