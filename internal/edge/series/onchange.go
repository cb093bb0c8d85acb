package series

import (
	"iter"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func (r *Reading) isWill() bool { return r.Traits&lastvalue.Will != 0 }

func (l *logged) change() *lastvalue.Change {
	return &lastvalue.Change{Origin: l.origin(), Dated: l.Farm(), At: l.at(), Arrived: l.arrived, Taker: l.entry.Taker, Value: l.Value, Traits: l.Traits}
}

func changesOf(list []logged) (changes []lastvalue.Change) {
	for i := range list {
		changes = append(changes, *list[i].change())
	}
	return changes
}

// ChangeTimes returns the farm times of each sensor's samples, in order.
func ChangeTimes(had []log.Entry, shape Shape) [][]sample.Time {
	times := make([][]sample.Time, shape.Sensors)
	for i, s := range gather(had, shape).sensors {
		for _, l := range s.kept {
			times[i] = append(times[i], l.Farm())
		}
	}
	return times
}

// served returns the sensor, to be read only, with its changes of quality retimed, and all placed against its wills.
func (s *sensor) served() *sensor {
	served, _ := s.placed()
	return served
}

// placed is served, and also returns the spans in which fewer entries may have given other samples.
func (s *sensor) placed() (*sensor, sample.Spans) {
	s, retimed := s.retimed()
	if s = s.withoutSpares(); !s.hasWill {
		return s, retimed
	}
	served := &sensor{value: s.value, vague: s.vague, hurried: s.hurried}
	placed, moved := s.value.Place(changesOf(s.kept))
	for _, p := range placed {
		l := s.kept[p.Index]
		if l.isUntimed() {
			l.Time = p.Dated
		}
		l.Offset, l.nudge, l.arrived = p.Dated-l.Time, int32(p.At-p.Dated), p.Arrived
		served.kept = append(served.kept, l)
	}
	return served, moved.Union(retimed)
}

// dropOldWills drops the wills up to a time that don't bear on later times, and returns the rest.
func (s *sensor) dropOldWills(t sample.Time) (wills []lastvalue.Change) {
	if !s.hasWill {
		return nil
	}
	var last sample.Time
	for _, l := range s.served().kept {
		if l.isWill() && l.Farm() <= t {
			last = l.Farm()
		}
	}
	s.kept = slices.DeleteFunc(s.kept, func(l logged) bool { return l.isWill() && l.Farm() <= t && l.Farm() != last })
	s.settled = len(s.kept)
	return slices.DeleteFunc(changesOf(s.kept), func(c lastvalue.Change) bool { return c.Traits&lastvalue.Will == 0 })
}

// tenures splits a span at the sensor's changes. It gives each part with the index of the change that holds in it, or -1.
func (s *sensor) tenures(span sample.Span) iter.Seq2[int, sample.Span] {
	return func(yield func(int, sample.Span) bool) {
		lo, hi := s.within(span)
		for i := lo - 1; i < hi; i++ {
			held := span
			if i >= lo {
				held.From = s.kept[i].at()
			}
			if i+1 < hi {
				held.To = s.kept[i+1].at() - 1
			}
			if !yield(i, held) {
				return
			}
		}
	}
}

func (s *sensor) judge(i int, held sample.Span, lives *lastvalue.Lives) lastvalue.Verdict {
	return s.value.Judge(s.kept[i].change(), s.tiedWith(i), held, lives)
}

// tiedWith returns the changes before one that share its time.
func (s *sensor) tiedWith(i int) []lastvalue.Change {
	const mostTied = 16 // So that the work for a change is bounded.
	return changesOf(s.kept[max(i-mostTied, countThrough(s.kept[:i], s.kept[i].Farm()-1)):i])
}

// restatements ranges over the times in some spans at which a value is restated.
func restatements(spans sample.Spans) iter.Seq[sample.Time] {
	const every = column.RestateEvery
	return func(yield func(sample.Time) bool) {
		for _, span := range spans {
			for t := span.From - span.From%every + every; t <= span.To; t += every {
				if !yield(t) {
					return
				}
			}
		}
	}
}

// appendChanges appends a report-on-change sensor's samples in a span. Its value is restated on each whole second at which
// it is not unknown, and as soon as it ceases to be: a gate must be open for the very samples that show its gateway to be back.
func (g *group) appendChanges(points []sample.Point, sensor int, span sample.Span) (_ []sample.Point, all lastvalue.Verdict) {
	s, moved := g.sensors[sensor].placed()
	g.moved = g.moved.Union(moved.Clip(span))
	for i, held := range s.tenures(span) {
		if i < 0 {
			all.Unknown = all.Unknown.Add(held)
			continue
		}
		change := s.kept[i].point()
		if span.Has(change.Time) {
			points = append(points, change)
		}
		restate := func(t sample.Time) {
			change.Quality = g.shape.Marks.qualityOf(&s.kept[i], t)
			points = append(points, column.Restate(change, t))
		}
		v := s.judge(i, held, &g.origins)
		for _, known := range v.Unknown.Holes(held) {
			if slices.Contains(v.Regained, known.From+1) && !s.isSoonBelied(i, known.From+1) {
				known.From++
				restate(known.From)
			}
			for t := range restatements(sample.Spans{known}) {
				restate(t)
			}
		}
		all.Unknown, all.Doubted = append(all.Unknown, v.Unknown...), append(all.Doubted, v.Doubted...)
		for _, vague := range s.vagueFor(i, &g.origins) {
			for _, part := range v.Unknown.Holes(vague.Clip(held)) {
				v.Unsure = append(v.Unsure, records.Caveat{Span: part, Unsure: records.OrderUnknown, Since: vague.From})
			}
		}
		for _, c := range v.Unsure {
			all.Unsure = g.appendUnsure(all.Unsure, sensor, c)
		}
	}
	if len(all.Unknown)+len(all.Unsure) > 0 {
		g.noteLack(&g.sensors[sensor], span.To)
	}
	return points, all
}

// isSoonBelied reports whether a change gives way to another value within a second of a time. A gateway that is just back
// reads its switches a moment after other sensors, and may stamp a birth a moment after its arrival.
// A change that follows its connection's birth shows no such thing.
func (s *sensor) isSoonBelied(i int, t sample.Time) bool {
	if i+1 == len(s.kept) {
		return false
	}
	next := &s.kept[i+1]
	return min(next.Farm(), next.arrived) <= t+column.RestateEvery && next.says() != s.kept[i].says() && !s.value.IsNewlyVouched(t, next.arrived)
}

// appendUnsure leaves out where a batch source speaks for the kind.
func (g *group) appendUnsure(list records.Caveats, sensor int, c records.Caveat) records.Caveats {
	c.First, c.Count = sensor, 1
	for _, uncovered := range g.batches.holes(c.Span) {
		c.Span = uncovered.Span
		list = append(list, c)
	}
	return list
}

// appendRestatedHearings appends the times in a span at which a sensor's value is restated for a source that was being heard.
func (g *group) appendRestatedHearings(heard []sample.Point, s *sensor, span sample.Span) []sample.Point {
	own, isUnheard := s, false
	s = s.served()
	for i, held := range s.tenures(span) {
		if i < 0 {
			continue
		}
		change := s.kept[i].change()
		unheard := s.value.Unheard(change, held, &g.origins)
		isUnheard = isUnheard || len(unheard) > 0
		for t := range restatements(unheard.Holes(held)) {
			if slices.ContainsFunc(g.batches, func(b batch) bool { return b.span.Has(t) }) {
				continue
			}
			h := hearing(t)
			if s.value.IsPresumed(change, t, &g.origins) {
				h.Quality, h.Incarnation = sample.Presumed, sample.Stepped
			}
			heard = append(heard, h)
		}
	}
	if isUnheard {
		g.noteLack(own, span.To)
	}
	return heard
}
