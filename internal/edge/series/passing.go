package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
)

// Most of a backlog lies too far behind a frontier to bear on anything that is still to be given, but for when it was heard.
// A feed lets that pass by, in a chain of its own. So it is decoded once, and doesn't disturb the live samples that come between.

// passing is a feed's dealings with such entries.
type passing struct {
	gaps sample.Spans // The latest holes in which it has given nothing at all.
	past *steady      // It keeps only its last entry.
	// passedAt is the latest arrival of one that has passed. Only the group has those hearings.
	passedAt sample.Time
	// heardFrom is the time up to which the last entry has changed no hearing.
	heardFrom sample.Time
}

// noteGaps takes the holes of a stretch that is given at some time.
func (p *passing) noteGaps(holes []Hole, now sample.Time) {
	const most, forgetAfter = 8, sample.Minute
	for _, hole := range holes {
		if !hole.Some {
			p.gaps = p.gaps.Add(hole.Span)
			p.gaps = p.gaps[max(0, len(p.gaps)-most):]
		}
	}
	if p.past != nil && now-p.past.all.arrived > forgetAfter {
		p.past = nil
	}
}

// passes takes an entry that may carry on a backlog in one of its holes, or from before it began. It reports whether the feed has then done with it.
func (f *Feed) passes(e part) bool {
	shape := &f.group.shape
	if e.Form != log.Field || shape.OnChange || e.Span.To > f.through {
		return false
	}
	// A resend is seldom so far behind both the clock and later samples.
	isFarBehind := e.Span.To < min(f.steady.all.end, e.Arrived)-2*shape.memory()
	if len(f.gaps) == 0 && (!isFarBehind || e.Span.From >= f.began) {
		return false
	}
	if f.past == nil {
		f.past = &steady{shape: *shape}
	}
	past := f.past
	past.entries, past.cells, past.outside.arrived = slices.Delete(past.entries, 0, max(0, len(past.entries)-1)), past.cells[:0], 0
	hadBegun := !past.known.Empty()
	first, extends := past.add(e)
	// Samples soon after it would go by its pace.
	reach := sample.Span{From: first - 1, To: min(e.Span.To+shape.memory(), f.through)}
	isAlone := f.gaps.Covers(reach)
	mayBeNew := isFarBehind && (e.Span.From < f.began || f.gaps.Covers(sample.Span{From: first - 1, To: e.Span.To}))
	if !extends || first <= past.outside.end || past.guess != 0 || !isAlone && !mayBeNew {
		return false
	}
	if hadBegun {
		if f.confined = shape.reachedBy(e.Entry); !isAlone {
			f.confined = f.confined.Hull(reach)
		}
	}
	if e.Span.To >= f.heard-shape.memory()-shape.margin() {
		return false
	}
	if first > f.steady.all.end {
		f.samples.note(e.Arrived, first)
	}
	for i := 0; i < len(past.newest) && !f.hasWaited; i++ {
		if sensor := past.newest[i].sensor; i == 0 || sensor != past.newest[i-1].sensor {
			f.group.hearUntimely(int(sensor), e.Arrived)
		}
	}
	f.passedAt = max(f.passedAt, e.Arrived)
	return true
}

// reachedBy returns the span outside which an entry that extends a chain changes nothing.
func (shape Shape) reachedBy(e *log.Entry) sample.Span {
	return sample.Span{From: e.Span.From - shape.margin(), To: e.Span.To + shape.longestClearance()}
}

// cellsOf returns an entry's samples if one of the feed's chains has just taken it, and else nil.
func (f *Feed) cellsOf(e *log.Entry) []cell {
	if f.past != nil && f.past.cellsOf(e) != nil {
		return f.past.newest
	}
	return f.steady.cellsOf(e)
}

// noteHeardFrom takes an entry that the feed is about to.
func (f *Feed) noteHeardFrom(e part) {
	f.heardFrom = e.Arrived - Timely - 1
	g := &f.group
	endsRestating := e.Form == log.Batch && g.sensors != nil
	isPlain := e.Flags == 0 || e.Flags == log.Changes && e.Form == log.Field && e.Span.To < f.heardFrom && g.isHeardAlike(e.entry())
	if !isPlain || g.shape.OnChange && (endsRestating || g.origins.MayBridge(f.heardFrom, f.heard)) {
		f.heardFrom = 0
	} else if e.Flags == 0 && e.Span.To < f.heardFrom && (!g.shape.OnChange || !g.origins.MayBridge(e.Arrived-1, f.heard)) {
		f.heardFrom = e.Arrived - 1 // None of it is timely. So it is with a backlog that comes among live samples.
	}
}

// isHeardAlike reports whether an entry of changes leaves each sensor to be heard by the same signs of life as before.
func (g *group) isHeardAlike(e *log.Entry) bool {
	if !g.shape.OnChange || g.sensors == nil || len(g.refutations) > 0 {
		return false
	}
	for r := range readingsOf(e, g.shape.Kind) {
		switch l := (logged{Reading: *r, arrived: e.Arrived}); {
		case r.Mode == Alive, g.voidsNothing(r):
		case r.Mode == Follow:
			hasLater := slices.ContainsFunc(g.sensors, func(s sensor) bool { return s.newest() > r.Farm() })
			if hasLater || !g.origins.IsRepeated(r.origin(), r.Farm()) {
				return false
			}
		case r.Mode != Timed || int(r.Sensor) >= len(g.sensors) || l.isFailure() || r.Guess != 0:
			return false
		case (r.Farm()+NudgeRoom)%column.RestateEvery <= NudgeRoom: // It takes the place of a restatement, which may have been heard.
			return false
		default:
			s := &g.sensors[r.Sensor]
			n := countThrough(s.kept, r.Farm())
			if n == 0 || s.hasWill || s.hasFailures || s.hasRivals || !s.value.IsHeardAlike(s.kept[n-1].change(), l.change(), &g.origins) {
				return false
			}
		}
	}
	return true
}

// IsHeardAhead reports whether all that the last entry has added to the hearings lies beyond their frontier, and beyond some other time.
func (f *Feed) IsHeardAhead(served sample.Time) bool { return f.heardFrom >= max(f.heard, served) }
