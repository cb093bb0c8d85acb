package series

import (
	"cmp"
	"iter"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// steady is a chain of field entries in which there is nothing to decide: in their order of arrival,
// each periodic sensor's times rise, and no step is long enough to hide a loss. Most entries are like that.
// A span inside a chain is copied straight out of its sections, which gives what a group would, for far less work.
type steady struct {
	shape   Shape
	entries []log.Entry
	sensors []progress
	// latest is the arrival of the last entry, and earliest its first time.
	latest   logged
	earliest sample.Time
	// end and arrived are the latest sample and the latest arrival of all entries. outside is the same for those before the chain.
	all, outside struct{ end, arrived sample.Time }
	// known is the span in which the chain has every sample that is due.
	known sample.Span
}

// progress is one sensor's first and last time in a chain, and its last step.
type progress struct{ first, last, step sample.Time }

// margin is how far from a chain's span another entry must lie to have no bearing on it.
func (shape Shape) margin() sample.Time { return longestStep(shape.Period) + nudgeRoom }

// readSteady is Read for as much of a span's start as lies in a chain, which may be none.
func readSteady(entries []log.Entry, shape Shape, span sample.Span, heard bool) Stretch {
	margin := shape.margin()
	near := distinct(entries, shape.Kind, func(e *log.Entry) bool {
		touches := e.Span.From < span.To+margin && e.Span.To >= span.From-margin
		return touches || heard && span.Has(e.Arrived)
	})
	chain := steady{shape: shape}
	for len(near) > 0 && chain.extend(near[0]) {
		near = near[1:]
	}
	span.To = min(span.To, chain.known.To)
	for _, e := range near {
		span.To = min(span.To, e.Span.From-margin)
		if heard && e.Arrived > span.From {
			span.To = min(span.To, e.Arrived-1)
		}
	}
	if span.Empty() || !chain.covers(span) {
		return Stretch{Span: sample.Span{From: span.From, To: span.From}}
	}
	return chain.read(span, heard)
}

// bearingAfter returns the entries that can bear on the time after a span that lies in a chain.
func bearingAfter(entries []log.Entry, shape Shape, steady sample.Span) []log.Entry {
	from := steady.To - (paceSteps+2)*shape.margin()
	if from < steady.From {
		from = steady.To - shape.memory()
	}
	return slices.DeleteFunc(slices.Clone(entries), func(e log.Entry) bool { return e.Span.To < from && e.Arrived <= steady.To })
}

func arrivalOf(e *log.Entry) *logged { return &logged{arrived: e.Arrived, entry: e.ID} }

// add takes an entry of the chain's kind, and returns its earliest time. One that doesn't extend the chain ends it.
func (s *steady) add(e *log.Entry) (earliest sample.Time, extends bool) {
	s.all.end = max(s.all.end, e.Span.To)
	s.all.arrived = max(s.all.arrived, e.Arrived)
	if !s.extend(e) {
		clear(s.sensors)
		s.entries, s.latest, s.known, s.outside = nil, logged{}, sample.Span{}, s.all
		return 0, false
	}
	return s.earliest, true
}

// extend adds an entry to the chain if it is steady. Otherwise the chain can still be read, but not extended.
func (s *steady) extend(e *log.Entry) bool {
	if !s.follow(e) {
		return false
	}
	s.entries, s.latest = append(s.entries, *e), *arrivalOf(e)
	s.known = sample.Span{From: max(s.outside.end+s.shape.margin(), s.outside.arrived), To: sample.Forever}
	for _, p := range s.sensors {
		s.known.From = max(s.known.From, cmp.Or(p.first, sample.Forever))
		s.known.To = min(s.known.To, p.last+clearance(s.shape.Period))
	}
	return true
}

// follow moves each sensor's progress through an entry, as long as that is steady.
func (s *steady) follow(e *log.Entry) bool {
	plain := e.Form == log.Field && e.Flags == 0 && !s.shape.OnChange
	if !plain || byArrival(arrivalOf(e), &s.latest) <= 0 {
		return false
	}
	if s.sensors == nil {
		s.sensors = make([]progress, s.shape.Sensors)
	}
	s.earliest = sample.Forever
	for r := range readingsOf(e, s.shape.Kind) {
		if r.Mode != Timed || int(r.Sensor) >= len(s.sensors) {
			return false
		}
		p, at := &s.sensors[r.Sensor], r.Farm()
		if p.first == 0 {
			p.first, p.last = at, at-s.shape.Period
		}
		p.step, p.last = at-p.last, at
		if p.step <= 0 || p.step > longestStep(s.shape.Period) {
			return false
		}
		s.earliest = min(s.earliest, at)
	}
	return s.earliest != sample.Forever
}

// readingsOf ranges over what a field gateway said of a kind in an entry. Each is good until the next.
func readingsOf(e *log.Entry, kind sample.KindID) iter.Seq[*Reading] {
	return func(yield func(*Reading) bool) {
		if e.Form != log.Field || e.Flags&log.Carry != 0 {
			return
		}
		for other, section := range e.FieldSections {
			if other != kind {
				continue
			}
			in := openBody(log.SectionBody(section))
			for in.next() {
				if !yield(&in.Reading) {
					return
				}
			}
		}
	}
}

// covers reports whether read can give a span. An empty one stands for its start.
func (s *steady) covers(span sample.Span) bool {
	return len(s.entries) > 0 && s.known.From <= span.From && span.To <= s.known.To
}

// whole is Feed.periodicWhole, for a frontier that the chain covers.
func (s *steady) whole(limit sample.Time) sample.Time {
	whole := sample.Forever
	for _, p := range s.sensors {
		whole = min(whole, quietThrough(p.last, min(p.step, s.shape.Period), limit))
	}
	return whole
}

// forget drops the entries that have nothing to say of the time after t, but for the last.
func (s *steady) forget(t sample.Time) {
	old := 0
	for old < len(s.entries)-1 && max(s.entries[old].Span.To, s.entries[old].Arrived) <= t {
		old++
	}
	s.entries = slices.Delete(s.entries, 0, old)
}

func (s *steady) read(span sample.Span, heard bool) Stretch {
	room := rooms.Get().(*room)
	defer rooms.Put(room)
	columns := room.emptyColumns(s.shape.Sensors)
	anyLate := false
	for i := range s.entries {
		e := &s.entries[i]
		anyLate = anyLate || e.Span.From < timelyFor(e.Arrived).From
		if e.Span.Clip(span).Empty() {
			continue
		}
		for r := range readingsOf(e, s.shape.Kind) {
			if span.Has(r.Farm()) {
				columns[r.Sensor] = append(columns[r.Sensor], r.point())
			}
		}
	}
	out := Stretch{Span: span, Runs: room.pack(s.shape.Kind, columns)}
	if heard && anyLate {
		out.Heard, out.HeardApart = room.pack(s.shape.Kind, s.hearings(span, room)), true
	}
	return out
}

// hearings is group.hearings.
func (s *steady) hearings(span sample.Span, room *room) [][]sample.Point {
	columns := room.emptyColumns(s.shape.Sensors)
	for i := range s.entries {
		e := &s.entries[i]
		timely := timelyFor(e.Arrived)
		if !span.Has(e.Arrived) && e.Span.Clip(timely).Clip(span).Empty() {
			continue
		}
		for r := range readingsOf(e, s.shape.Kind) {
			at := e.Arrived
			if timely.Has(r.Farm()) {
				at = r.Farm()
			}
			if span.Has(at) {
				columns[r.Sensor] = append(columns[r.Sensor], hearing(at))
			}
		}
	}
	return inOrder(columns)
}
