package ingest

import (
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// strain is a time in which a gateway has done little but wait, however quick each answer was, and has not kept pace.
// One that only repeats itself has nothing behind those waits, and is not held back by them.
type strain struct {
	since sample.Time
	// It last had waits under way in busy. Up to the start of that, it had lately waited for so much longer than it had not.
	busy  sample.Span
	ahead sample.Time
	// latest is how far the messages that begin with each sensor have come in it.
	latest map[opener]sample.Time
	// hasNews says that the last message has come further, and that waits are under way.
	hasNews bool
}

type opener struct {
	turbine int
	kinds   sample.Kinds
	sensor  uint16
}

// goesOn takes the start of a wait, when no other is under way. It begins anew unless most of its time has lately been waiting.
func (s *strain) goesOn(now sample.Time) bool {
	s.ahead, s.busy = min(s.ahead+s.busy.Len(), heldAfter)-(now-s.busy.To), sample.Span{From: now}
	if s.ahead >= 0 {
		return true
	}
	s.since, s.ahead = now, 0
	return false
}

// countsFrom returns its start, while it counts as one wait, and else sample.Forever.
func (s *strain) countsFrom() sample.Time {
	if s.hasNews {
		return s.since
	}
	return sample.Forever
}

// ease is for when the gateway has kept pace.
func (s *strain) ease(now sample.Time) { s.since, s.latest, s.hasNews = now, nil, false }

// take is for a message with which it has not.
func (s *strain) take(entries []log.Entry) {
	const mostOpeners = 1 << 17 // More than a farm has sensors.
	s.hasNews = false
	for i := range entries {
		e := &entries[i]
		if e.Flags != 0 {
			continue
		}
		if s.latest == nil || len(s.latest) >= mostOpeners {
			s.latest = map[opener]sample.Time{}
		}
		sensor, _ := firstSampleOf(e)
		if key := (opener{e.Turbine, e.Kinds, sensor}); e.Span.To > s.latest[key] {
			s.latest[key], s.hasNews = e.Span.To, true
		}
	}
}

// firstSampleOf returns the sensor with which an entry begins, and reports whether it has more than signs of life.
func firstSampleOf(e *log.Entry) (sensor uint16, ok bool) {
	if e.Form == log.Batch {
		return 0, true
	}
	for _, section := range e.FieldSections {
		if r, ok := firstSample(section); ok {
			return r.Sensor, true
		}
	}
	return 0, false
}
