package series

import (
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

// Delay returns how late the group's samples steadily come, or zero, and the times of those that have.
// A report-on-change value goes by its source's signs of life.
func (f *Feed) Delay(now sample.Time) (lag sample.Time, dated sample.Span) {
	g, d := &f.group, &f.clock.delay
	if g.shape.OnChange {
		d = g.longestDelay(now)
	}
	if d == nil || !d.isSteady() || f.isOverdue(now) {
		return 0, sample.Span{}
	}
	return d.lag, sample.Span{From: d.met.From - d.lag, To: d.met.To - d.lag}
}

// longestDelay returns that of an origin of the group's values, or nil.
func (g *group) longestDelay(now sample.Time) (longest *delay) {
	for origin, c := range g.clocks {
		if d := &c.delay; d.isSteady() && now-d.met.To <= mostPatience && (longest == nil || d.lag > longest.lag) && g.hasValueOf(origin) {
			longest = d
		}
	}
	return longest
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
