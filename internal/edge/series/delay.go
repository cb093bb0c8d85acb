package series

import (
	"cmp"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A source whose newest samples always come equally late has a slow clock, or a steady delay. Nothing tells which, but either way it is no backlog.

// A lag is steady once it has held, within steadyWithin, for steadyAfter.
const steadyWithin, steadyAfter = sample.Second, 10 * sample.Second

// delay is the least lag of a source's latest entries.
type delay struct {
	lag sample.Time
	met sample.Span // The arrivals that have had it.
	// times is how many of those there were, a second or more apart.
	times int
}

// note takes an entry that is its source's newest.
func (d *delay) note(e *log.Entry) {
	switch lag := e.Arrived - e.Span.To; {
	case e.Form != log.Field || e.Paced:
		*d = delay{}
	case max(lag-d.lag, d.lag-lag) <= steadyWithin && e.Arrived-d.met.To <= mostPatience+steadyWithin:
		if e.Arrived >= d.met.To+sample.Second {
			d.met.To = e.Arrived
			d.times++
		}
	case lag < d.lag || e.Arrived-d.met.To > mostPatience:
		*d = delay{lag, sample.Span{From: e.Arrived, To: e.Arrived}, 1}
	}
}

func (d *delay) isSteady() bool {
	return d.lag > records.OnTime && d.met.Len() >= steadyAfter && d.times >= 3
}

// dated returns the times of the samples that have had it.
func (d *delay) dated() sample.Span {
	return sample.Span{From: d.met.From - d.lag, To: d.met.To - d.lag}
}

// noteBacklog takes any entry. A backlog that leads up to a steady delay may be of a slow clock too.
func (c *clock) noteBacklog(e *log.Entry) {
	switch {
	case e.Form != log.Field || e.Span.To <= c.onTime:
	case e.Arrived-e.Span.To <= records.OnTime:
		c.onTime, c.lateFrom = e.Span.To, 0
	default:
		c.lateFrom = min(cmp.Or(c.lateFrom, sample.Forever), max(e.Span.From, c.onTime))
	}
}

// Lag is how late a group's newest samples have come.
type Lag struct {
	By    sample.Time
	Dated sample.Span // The times of those that have had it.
	// IsDelay says that it is over records.OnTime, and steady, and that more samples are not overdue.
	IsDelay bool
}

// NewestLag returns false if nothing has shown one. A report-on-change value goes by its source's signs of life.
func (f *Feed) NewestLag(now sample.Time) (_ Lag, found bool) {
	c := f.lagClock(now)
	if c == nil || c.delay.times == 0 {
		return Lag{}, false
	}
	return Lag{By: c.delay.lag, Dated: c.delay.dated(), IsDelay: c.delay.isSteady() && !f.isOverdue(now)}, true
}

// LateFrom returns where the late samples begin that lead up to the newest, or zero. If the feed began among those, it goes by what was known before.
func (f *Feed) LateFrom(now, known sample.Time) sample.Time {
	switch c := f.lagClock(now); {
	case c == nil:
		return known
	case c.onTime == 0:
		return min(cmp.Or(c.lateFrom, known), cmp.Or(known, c.lateFrom))
	default:
		return c.lateFrom
	}
}

// lagClock returns nil if no origin has lately been heard.
func (f *Feed) lagClock(now sample.Time) *clock {
	if f.group.shape.OnChange {
		return f.group.slowestClock(now)
	}
	return &f.clock
}

// slowestClock returns that of an origin of the group's values, or nil. One with a steady delay comes before any other.
func (g *group) slowestClock(now sample.Time) (slowest *clock) {
	isSlower := func(a, b *delay) bool {
		if a.isSteady() != b.isSteady() {
			return a.isSteady()
		}
		return a.lag > b.lag
	}
	for origin, c := range g.clocks {
		if now-c.delay.met.To <= mostPatience && (slowest == nil || isSlower(&c.delay, &slowest.delay)) && g.hasValueOf(origin) {
			slowest = c
		}
	}
	return slowest
}

// noteLateChanges takes an entry that its sensors have settled. With no signs of life, each change that comes late may be a slow clock's.
func (f *Feed) noteLateChanges(e *log.Entry) {
	if e.Flags != log.Changes || e.Arrived-e.Span.From <= records.OnTime {
		return
	}
	for i := range f.group.sensors {
		s, _ := f.group.sensors[i].retimed()
		kept := s.kept
		if len(kept) < 2 || e.Arrived-kept[0].arrived <= records.OnTime { // A gateway's first values may have long been in force.
			continue
		}
		before, last := &kept[len(kept)-2], &kept[len(kept)-1]
		late := sample.Span{From: last.Farm() - 1, To: last.arrived}
		if last.entry != e.ID || last.says() == before.says() || last.Traits&(lastvalue.Will|lastvalue.Replayed) != 0 {
			continue
		}
		if _, isWatched := f.group.origins.Watching(last.change(), e.Arrived+1); !isWatched && late.Len() > records.OnTime+1 && late.Len() <= slowestKept {
			if f.lateChanges == nil {
				f.lateChanges = map[lastvalue.Origin]sample.Span{}
			}
			f.lateChanges[last.origin()] = f.lateChanges[last.origin()].Hull(late)
		}
	}
}

// TakeLateChanges returns, once, the span from such changes' times to their arrivals.
// It leaves out an origin whose first signs of life came just behind them.
func (f *Feed) TakeLateChanges() (span sample.Span) {
	for origin, late := range f.lateChanges {
		if _, isWatched := f.group.origins.Watching(&lastvalue.Change{Origin: origin, Dated: late.To}, late.To+records.OnTime); !isWatched {
			span = span.Hull(late)
		}
	}
	f.lateChanges = nil
	return span
}
