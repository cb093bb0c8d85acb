package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// This file decides how far the times of field samples can be trusted. It goes by their offsets and their first
// arrivals. Dating can only make a word worse, so a mistake there can't hide itself.

// StallOf returns the notice that an entry's samples, which are dated at some time, may have come at any
// moment of a stall.
func StallOf(at sample.Time, stall sample.Span) Reading {
	return Reading{Time: stall.From, Offset: at - stall.From, Value: float64(stall.Len()), Mode: Stalled}
}

func (g *group) addStall(l logged) {
	if g.stalls == nil {
		g.stalls = map[log.ID]sample.Span{}
	}
	g.stalls[l.entry] = sample.Span{From: l.Time, To: l.Time + sample.Time(l.Value)}
	if g.shape.OnChange && int(l.Sensor) < len(g.sensors) {
		g.sensors[l.Sensor].noteUnread(&l, g.stalls[l.entry].To)
	}
}

// noteTiming takes what dating has said of an entry's samples.
func (g *group) noteTiming(e *log.Entry) {
	if e.Timing != records.Unverified {
		return
	}
	if g.unverified == nil {
		g.unverified = map[log.ID]sample.Time{}
	}
	g.unverified[e.ID] = e.Span.To
	g.endStill()
}

// lag returns how long after its time a sample may have come.
func (g *group) lag(l *logged) sample.Time { return max(l.arrived, g.stalls[l.entry].To) - l.Farm() }

func (g *group) cameOnTime(l *logged) bool { return max(g.lag(l), -g.lag(l)) <= records.OnTime }

// timings returns a caveat for all samples in a span but those that are records.AsSent.
func (g *group) timings(span sample.Span) (list records.Caveats) {
	for i := range g.sensors {
		list = g.appendTimings(list, g.sensors[i].served(), i, span)
	}
	return list.Joined()
}

// appendTimings is timings for one sensor. A sample's word holds until the next sample.
// It goes back in time, since a sample that came on time speaks for those that led up to it.
func (g *group) appendTimings(list records.Caveats, s *sensor, index int, span sample.Span) records.Caveats {
	lo, hi := s.within(span)
	last := hi - 1
	for last >= 0 && !g.cameOnTime(s.firstCopy(&s.kept[last])) && s.leadsOn(last) {
		last++
	}
	proved := false
	for i := last; i >= max(0, lo-1); i-- {
		l := s.firstCopy(&s.kept[i])
		proved = (g.cameOnTime(l) || proved && s.leadsOn(i) && !s.isOfTwoRuns(i)) && g.unverified[l.entry] == 0
		if i >= hi || proved && l.Offset == 0 && !l.isUntimed() {
			continue
		}
		c := records.Caveat{First: index, Count: 1, Span: s.heldBy(i, g.shape).Clip(span), Offset: l.Offset}
		if l.isUntimed() {
			c.Timing, c.Stall = records.Arrival, g.stalls[l.entry]
			list = list.Append(c)
			continue
		}
		if !proved {
			late := c
			late.Timing, late.Lag, late.LeastLag = records.Unverified, max(0, g.lag(l)), max(0, g.lag(l))
			if g.shape.OnChange && g.lag(l) > 0 { // Whatever its true time, it was in force once it had come.
				late.Span.To = min(late.Span.To, l.arrived)
			}
			list, c.Span.From = list.Append(late), max(c.Span.From, late.Span.To)
		}
		if l.Offset != 0 {
			c.Timing = records.Estimated
			list = list.Append(c)
		}
	}
	return list
}

// leadsOn reports whether a periodic sample is of one run of its clock with the next: nothing between them can hide a step.
func (s *sensor) leadsOn(i int) bool {
	if s.period == 0 || i+1 >= len(s.kept) {
		return false
	}
	l, next := &s.kept[i], &s.kept[i+1]
	return next.HasTime() && next.Offset == l.Offset && next.arrived >= l.arrived-records.OnTime &&
		next.Time-l.Time <= s.period+records.OnTime
}

// twoRunsAmong is how many samples isOfTwoRuns looks back over.
const twoRunsAmong = 8

// isOfTwoRuns reports whether some of the last few samples up to one lie on those of other messages. Their clock has then shown those times twice.
// If they all have one stamp, that may only be coarse.
func (s *sensor) isOfTwoRuns(last int) bool {
	const few = twoRunsAmong
	if last < few || s.kept[last].Time-s.kept[last-few].Time >= (few-1)*s.period {
		return false
	}
	var first *logged
	for i := last - few; i <= last; i++ {
		switch l, under := &s.kept[i], s.overlaid(i, s.period); {
		case under == nil || under.entry == l.entry || !isOfOneClock(under, l):
		case first == nil:
			first = l
		case first.Time != l.Time:
			return true
		}
	}
	return false
}

// heldBy returns the span in which a sample is its sensor's latest, and another is not overdue.
func (s *sensor) heldBy(i int, shape Shape) sample.Span {
	held := sample.Span{From: s.kept[i].at() - 1, To: sample.Forever}
	if !shape.OnChange {
		held.To = held.From + shape.reach()
	}
	if i+1 < len(s.kept) {
		held.To = min(held.To, s.kept[i+1].at()-1)
	}
	return held
}

// timings is group.timings, for the samples that a chain has in a span. It reads no entry again if all came on time, with no offset.
func (s *steady) timings(span sample.Span, hasOffset, hasEverySensor bool) records.Caveats {
	plain := !hasOffset && !slices.ContainsFunc(s.entries, func(e part) bool {
		own := e.Span.Clip(span)
		return !own.Empty() && (e.Timing != "" || own.From < e.Arrived-records.OnTime || own.To > e.Arrived+records.OnTime)
	})
	if plain && (hasEverySensor || !s.hadCaveats) {
		s.hadCaveats = false
		return nil
	}
	if late, ok := s.allLate(span); ok {
		s.hadCaveats = true
		return records.Caveats{late}
	}
	old := slices.IndexFunc(s.entries, func(e part) bool { return e.Span.To > span.From-s.shape.margin() })
	g := &group{shape: s.shape}
	g.addParts(s.entries[max(0, old):])
	list := g.timings(span)
	s.hadCaveats = len(list) > 0
	return list
}

// allLate is timings for the middle of a backlog, where no sample has come on time that could speak for the others.
// A farm that is behind has only those, and must not pay more for them than for live ones.
func (s *steady) allLate(span sample.Span) (late records.Caveat, ok bool) {
	margin := s.shape.margin()
	mayProve := func(e part) bool {
		return e.Span.To > span.From-margin && e.Span.To >= e.Arrived-records.OnTime
	}
	if span.Empty() || len(s.entries) > mostTurns || slices.ContainsFunc(s.entries, mayProve) {
		return late, false
	}
	late = records.Caveat{Count: s.shape.Sensors, Span: span, Timing: records.Unverified, LeastLag: sample.Forever}
	count := func(lag sample.Time) { late.LeastLag, late.Lag = min(late.LeastLag, lag), max(late.Lag, lag) }
	atStart := make([]sample.Time, s.shape.Sensors) // The lag of each sensor's sample that holds there.
	for i := range s.cells {
		c := &s.cells[i]
		if c.at > span.To || c.at <= span.From-margin {
			continue
		}
		switch lag := s.arrivalOf(c) - c.at; {
		case c.offset != 0:
			return late, false
		case c.at <= span.From+1:
			atStart[c.sensor] = lag
		default:
			count(lag)
		}
	}
	for _, lag := range atStart {
		count(lag)
	}
	return late, late.LeastLag > 0
}

// mostTurns is how many entries a chain's cells can tell apart.
const mostTurns = 1<<16 - 1

func (s *steady) arrivalOf(c *cell) sample.Time {
	return s.entries[len(s.entries)-1-int(s.turn-c.turn)].Arrived
}
