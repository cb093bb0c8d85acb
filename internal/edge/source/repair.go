package source

import (
	"context"
	"sync"

	"github.com/windsnap/windsnap/internal/edge/keep"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// repairs is how far one channel has taken in late spans.
type repairs struct {
	owed      *repair    // Nil if none have been noted since the last began.
	repairing *sched.Job // Nil unless one is under way.
	repaired  uint64     // During that, the ledger index up to which it needs none.
}

// repair is what some late spans call for in one channel.
type repair struct {
	*channel
	watched    []<-chan struct{} // Each is closed once the watches have had some strays.
	lost       sample.Spans
	needsCarry bool        // Its carries may hide a change.
	strayed    sample.Span // Of entries that only other edges may have, as far as they bear on what is still to be read.
}

// takenIn returns the ledger index up to which all that it lists as late can be read from a channel. It needs the lane's lock.
func (c *channel) takenIn() uint64 {
	if c.repairing != nil {
		return c.repaired
	}
	return c.noted
}

// awaitsRepair reports whether that falls short of an index, and then has the repair hurry as much as some work does.
func (c *channel) awaitsRepair(ctx context.Context, index uint64) bool {
	awaits := c.takenIn() < index
	if awaits && c.repairing != nil {
		c.repairing.Raise(ctx)
	}
	return awaits
}

// noteLate needs the lane's lock, and tendRepairs before that is given up.
func (l *lane) noteLate(late *state.Late) {
	for kind := range late.Kinds.All() {
		c := l.channel(kind)
		if c == nil {
			continue
		}
		if c.owed == nil {
			c.owed, c.repaired = &repair{channel: c}, c.takenIn()
		}
		c.owed.note(late)
	}
}

// tendRepairs begins the one that a channel is owed, if it can. It needs the lane's lock.
func (s *Stages) tendRepairs(ctx context.Context, c *channel, work *sync.WaitGroup) {
	if r, index := c.owed, c.noted; r != nil && c.repairing == nil {
		if c.owed = nil; len(r.lost)+len(r.watched) > 0 || c.shape.OnChange && r.needsCarry || !r.strayed.Empty() {
			var own context.Context
			own, c.repairing = sched.NewJob(aheadOfReviews(ctx))
			work.Go(func() {
				s.repair(own, r)
				c.lock()
				defer c.unlock()
				c.repairing, c.repaired = nil, index
				s.tendRepairs(ctx, c, work)
				c.takeWanted()
				s.Listed()
			})
		}
	}
	if !c.hasEnded() {
		c.markPassed()
	}
	c.wake()
}

// aheadOfReviews is for short work that those wait for, as pieces do. Its calls to other edges can't be hurried once they are under way.
func aheadOfReviews(ctx context.Context) context.Context {
	return sched.By(ctx, sched.Past, (sample.Now() - headStart).UTC())
}

// forWindowsEnd makes some work on a switch's last seconds live, if a window has those. No record is complete until it is done,
// and after a failure the past may have no processor for seconds. It needs the lane's lock.
func (c *channel) forWindowsEnd(ctx context.Context, from sample.Time) context.Context {
	tail := sample.Span{From: sample.Now() - tailWithin, To: sample.Now()}
	if c.shape.OnChange && from >= tail.From && c.wanted.Meets(tail) {
		return sched.As(ctx, sched.Live)
	}
	return ctx
}

func (r *repair) note(late *state.Late) {
	r.lateSigns = r.lateSigns.Hull(late.Span)
	if late.Lost {
		r.lost = r.lost.Add(late.Span)
	}
	if late.Stray { // It counts as heard when it arrived, which may be at any time up to now.
		r.addElsewhere(sample.Span{From: late.Span.From, To: max(late.Span.To, sample.Now())})
	}
	if late.Stray || late.Lost {
		r.unpark()
	}
	if late.Stray || late.Lost || late.Span.From < r.changedThrough || r.changed.Meets(late.Span) {
		r.carryFrom, r.needsCarry = min(r.carryFrom, late.Span.From), true
	}
	switch {
	case !late.Stray:
	case r.shape.OnChange:
		r.strayed = r.strayed.Hull(late.Span)
	case r.feed != nil && late.Span.To > r.feed.Through()-unfedLag:
		// A feed that has heard nothing may be far behind the clock.
		needed := sample.Span{From: r.feed.Through() - habitFrom, To: sample.Forever}
		r.strayed = r.strayed.Hull(late.Span.Clip(needed))
	}
}

func (s *Stages) repair(ctx context.Context, r *repair) {
	c := r.channel
	for _, watched := range r.watched {
		<-watched
	}
	for _, span := range r.lost {
		s.Keeper.NoteLost(c.group, span)
	}
	if c.shape.OnChange && r.needsCarry {
		c.carry(ctx)
	}
	if r.strayed.Empty() {
		return
	}
	c.lock()
	ctx = c.forWindowsEnd(ctx, r.strayed.From)
	c.unlock()
	missed := c.entries(ctx, r.strayed, false).OnlyElsewhere()
	c.lock()
	defer c.unlock()
	if c.hasEnded() {
		return
	}
	c.reportMissedChanges(missed, r.strayed)
	if c.feed != nil {
		c.feed.AddMissed(missed)
		c.advance(sample.Now(), false)
	}
}

// reportMissedChanges lists all that a channel has brought since a change that it missed. The edge that
// reported the change could not know how long the old value had gone on here.
func (c *channel) reportMissedChanges(missed []log.Entry, strayed sample.Span) {
	span := sample.Span{From: sample.Forever, To: max(c.served, c.frontier(sample.Now()))}
	for i := range missed {
		e := &missed[i]
		isChange := e.Form == log.Field && e.Flags&log.Changes != 0 && e.Flags&log.Carry == 0
		if isChange && !e.Span.Clip(strayed).Empty() {
			span.From = min(span.From, e.Span.From)
		}
	}
	if !c.shape.OnChange || span.Empty() {
		return
	}
	late := state.Late{Turbine: c.group.Turbine, Kinds: sample.KindsOf(c.group.Kind), Span: span, Replaces: true}
	c.plainlyLate = keep.AddLate(c.plainlyLate, late)
	c.oweReport()
}
