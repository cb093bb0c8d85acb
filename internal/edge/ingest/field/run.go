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
	wentBack     bool        // They began before the times that came just before them.
}

// note takes a message's times, and the pace that its sensor had before.
func (r *run) note(times []sample.Time, arrived sample.Time, before *pace) {
	start, lead := startOfRun(times, len(times)-1), times[len(times)-1]-arrived
	follows := start == times[0] && start >= r.last && start-r.last <= tolerance
	switch {
	case times[0] > times[len(times)-1]:
		// What came before the break may get an entry of its own, and then pass for part of the run. So this message stays as it is.
		r.first, r.after, r.wentBack = start, arrived, endsAfterStepBack(r.last, times)
	case !follows:
		r.first, r.after = start, max(before.last, arrived-steadyFor)
		r.wentBack = endsAfterStepBack(r.last, times)
	case before.isSteady() && max(lead-before.lead, before.lead-lead) > steadyWithin:
		r.first = 0 // It has been live with another lead, and that showed no step.
	}
	r.last = times[len(times)-1]
}

// endsAfterStepBack reports whether the last break in a message's times goes back, given the time that came before them.
func endsAfterStepBack(last sample.Time, times []sample.Time) (back bool) {
	for _, t := range times {
		if t < last || t-last > tolerance {
			back = last-t > tolerance
		}
		last = t
	}
	return back
}

// setBack returns the clock that gives a sensor's latest samples an offset, after a step back.
func (s *sensorClock) setBack(offset sample.Time) records.Clock {
	return s.fromRun(s.pace.clock(offset))
}

// fromRun has a step back begin with the run, if that is earlier.
func (s *sensorClock) fromRun(c records.Clock) records.Clock {
	if s.run.first != 0 && s.run.first < c.From {
		c.From, c.Since = s.run.first, min(c.Since, s.run.after+1)
	}
	return c
}
