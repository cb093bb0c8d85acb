package flow

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// This file has what a task takes over from those that judged its keys before an import.

// addedOf returns since when the rule has read each of some sensors that it did not read from the first.
func (s *spec) addedOf(farm *state.State, table *route.Table, sensors []plan.Key) map[plan.Key]sample.Time {
	added := map[plan.Key]sample.Time{}
	horizon := max(s.inForce, s.began-s.warmUp)
	for _, sensor := range sensors {
		sensorAt := func(at sample.Time) plan.Key { return table.SensorAt(sensor, at) }
		if since := farm.WatchedSince(s.slot, sensorAt, horizon); since > horizon {
			added[sensor] = since
		}
	}
	return added
}

// findingOf returns an alert of the ledger's as this task would have it.
func (s *spec) findingOf(farm *state.State, alert *state.Alert) state.Finding {
	f := alert.Finding()
	f.Missing = farm.Excused(s.slot, alert)
	return f
}

// bequestTo returns the input from before the task began that bears on an alert, and that the tasks of that time lacked.
// It reports whether those may yet find that the alert is part of an episode of theirs.
func (s *spec) bequestTo(farm *state.State, f *finding, now sample.Time) (lacked []records.Skip, isOpen bool) {
	back := s.bearsOn(f.restless, f.Time)
	if back.From >= s.began {
		return nil, false
	}
	holes, doubts, haveRead := farm.Bequest(s.slot, f.Key)
	givenUp := sample.Spans{}.Add(sample.Span{To: min(back.From, now-awayFor)})
	for _, hole := range holes {
		if now >= hole.Span.From+awayFor {
			givenUp.Put(sample.Span{From: hole.Span.From, To: hole.Span.To + s.warmUp})
		}
		hole.Span, hole.Joined = hole.Span.Clip(back), false
		isNamed := func(own records.Skip) bool { return own.Group == hole.Group && own.Span.Has(hole.Span.From+1) }
		if !hole.Span.Empty() && !slices.ContainsFunc(f.Without, isNamed) && !slices.ContainsFunc(lacked, isNamed) {
			lacked = append(lacked, hole)
		}
	}
	if len(farm.View.With(state.Down)) > 0 { // What it may have stays in doubt until it returns, which may be never.
		doubts = doubts.Minus(givenUp)
	}
	return lacked, !haveRead || len(doubts) > 0
}

// leaveHoles notes, for its heirs and its later reviews, what a task has gone without by its end.
func (t *task) leaveHoles() {
	t.recalled = nil
	for _, hole := range t.knownHoles(sample.Forever) {
		hole.Span.To = min(hole.Span.To, t.until)
		if !hole.Span.Empty() {
			t.recalled = append(t.recalled, hole)
		}
	}
}
