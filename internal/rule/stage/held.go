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

// Waited takes a group's runs, of which the farm kept those in some spans waiting. No silence counts from before such a sample.
// It ends none, since it was not heard. Each call for a group must be for later times than the last.
func (t *Task) Waited(group sample.Group, runs []byte, spans sample.Spans) {
	s := t.detector.silence
	if s == nil || len(spans) == 0 {
		return
	}
	if s.waited == nil {
		s.waited = map[int][]sample.Time{}
	}
	for whole := range sample.Runs(runs) {
		for _, in := range t.ears(group) {
			for sensor := max(whole.First, in.first); sensor < min(whole.First+whole.Sensors, in.first+in.count); sensor++ {
				s.noteWaited(in.column+sensor-in.first, whole, spans)
			}
		}
	}
}

// noteWaited keeps only the last of each tick.
func (s *silence) noteWaited(column int, whole *sample.Run, spans sample.Spans) {
	if !s.lulls.isPeriodic[column] && s.hasOthers[column] { // Its value may only be presumed to hold.
		return
	}
	times := s.waited[column]
	for _, span := range spans {
		r := whole.Clip(span)
		for row := range r.Count {
			if n := len(times); n > 0 && floorTo(times[n-1]-1, plan.Tick) == floorTo(r.Time(row)-1, plan.Tick) {
				times = times[:n-1]
			}
			times = append(times, r.Time(row))
		}
	}
	if len(times) > 0 {
		s.waited[column] = times
	}
}

func (s *silence) passWaited(t sample.Time) {
	for column, times := range s.waited {
		passed := sort.Search(len(times), func(i int) bool { return times[i] > t })
		if passed == 0 {
			continue
		}
		s.excused[column], s.edge = max(s.excused[column], times[passed-1]), max(s.edge, times[passed-1])
		if s.waited[column] = times[passed:]; passed == len(times) {
			delete(s.waited, column)
		}
	}
}
