package stage

import (
	"sort"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// This file has what the "silent" tests make of a time in which the farm kept their source waiting.

// postponement is when a count that runs out at due is met. isOver says that it has been.
type postponement struct {
	due, until sample.Time
	isOver     bool
}

// WaitOutHolds puts off each silence that falls due while its source is held back. heldUntil returns the end of that, or else due.
// It is asked again at that end, which may have moved on. The count does not start afresh, or holds could hide a long one for ever.
func (t *Task) WaitOutHolds(heldUntil func(key plan.Key, due, count sample.Time) sample.Time) {
	if d := t.detector; d.silence != nil {
		d.silence.heldUntil = func(key int, due, count sample.Time) sample.Time { return heldUntil(d.episodes[key].Key, due, count) }
	}
}

// isHeld reports whether a count that has run out is still put off at t.
func (s *silence) isHeld(key int, d *postponement, since, count, t sample.Time) bool {
	if d.due != since+count {
		*d = postponement{due: since + count}
	}
	if s.heldUntil == nil || d.isOver {
		return false
	}
	if t >= d.until {
		d.until = s.heldUntil(key, d.due, count)
	}
	if d.isOver = t >= d.until; !d.isOver {
		s.edge = max(s.edge, t)
	}
	return !d.isOver
}

// waitedSample was taken at some time, and had come by another if it is the farm that kept it waiting.
type waitedSample struct{ taken, by sample.Time }

// Waited takes a group's runs, of which the farm may have kept those in a span waiting until some time. Up to then, no silence counts from before such a sample.
// It ends none, since it was not heard. Each call for a group must be for later times than the last.
func (t *Task) Waited(group sample.Group, runs []byte, span sample.Span, until sample.Time) {
	s := t.detector.silence
	if s == nil {
		return
	}
	if s.waited == nil {
		s.waited, s.lastWaited = map[int][]waitedSample{}, make([]waitedSample, len(s.excused))
	}
	for whole := range sample.Runs(runs) {
		r := whole.Clip(span)
		for _, in := range t.ears(group) {
			for sensor := max(r.First, in.first); r.Count > 0 && sensor < min(r.First+r.Sensors, in.first+in.count); sensor++ {
				s.noteWaited(in.column+sensor-in.first, &r, until)
			}
		}
	}
}

// noteWaited keeps only the last of each tick.
func (s *silence) noteWaited(column int, r *sample.Run, until sample.Time) {
	if !s.lulls.isPeriodic[column] && s.hasOthers[column] { // Its value may only be presumed to hold.
		return
	}
	list := s.waited[column]
	for row := range r.Count {
		if n := len(list); n > 0 && floorTo(list[n-1].taken-1, plan.Tick) == floorTo(r.Time(row)-1, plan.Tick) {
			list = list[:n-1]
		}
		list = append(list, waitedSample{r.Time(row), until})
	}
	s.waited[column] = list
}

func (s *silence) passWaited(t sample.Time) {
	for column, list := range s.waited {
		passed := sort.Search(len(list), func(i int) bool { return list[i].taken > t })
		if passed == 0 {
			continue
		}
		s.lastWaited[column], s.edge = list[passed-1], max(s.edge, list[passed-1].taken)
		if s.waited[column] = list[passed:]; passed == len(list) {
			delete(s.waited, column)
		}
	}
}

// excusedAt returns from when a column's silence may count at t. A sample that has not been heard by the end of its wait was late by itself.
func (s *silence) excusedAt(column int, t sample.Time) sample.Time {
	if s.lastWaited != nil && t <= s.lastWaited[column].by {
		return max(s.excused[column], s.lastWaited[column].taken)
	}
	return s.excused[column]
}
