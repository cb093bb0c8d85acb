package source

import (
	"context"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/edge/keep"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// repairs is how far one channel has taken in late spans.
type repairs struct {
	owed      *repair       // Nil if none have been noted since the last.
	repairing chan struct{} // Full during one.
	// repaired is its lane's seen, for this channel alone. isAskedFor says that a rule waits for that to rise.
	repaired   uint64
	isAskedFor bool
}

// noted is what the channels have been told of, up to a ledger index, since the last round.
type noted struct {
	index    uint64
	channels []*channel
	strayed  map[int]bool // By turbine.
}

// awaitedRepair is one that goes ahead of its round.
type awaitedRepair struct {
	*channel
	need sched.Need
}

// repair is what some late spans call for in one channel.
type repair struct {
	*channel
	lost       sample.Spans
	needsCarry bool        // Its carries may hide a change.
	strayed    sample.Span // Of entries that only other edges may have, as far as they bear on what is still to be read.
}

// noteListed tells the channels of all that the ledger lists as late. With forRound, the caller must repair all that it returns.
func (s *Stages) noteListed(ctx context.Context, forRound bool) noted {
	all := <-s.noted
	var listed []state.Late
	s.Ledger.Read(func(farm *state.State) { listed, all.index = slices.Clone(farm.LateAfter(all.index)), farm.LateAt })
	s.watchStrays(ctx, listed)
	for i := range listed {
		if l := s.lane(listed[i].Turbine); l != nil {
			all.channels = l.noteLate(all.channels, &listed[i])
			all.strayed[l.turbine] = all.strayed[l.turbine] || listed[i].Stray
		}
	}
	if forRound {
		s.noted <- noted{index: all.index, strayed: map[int]bool{}}
		return all
	}
	s.noted <- all
	return noted{index: all.index}
}

// noteLate adds to a list those of a late span's channels that were owed no repair before.
func (l *lane) noteLate(owing []*channel, late *state.Late) []*channel {
	l.lock()
	defer l.unlock()
	for kind := range late.Kinds.All() {
		c := l.channel(kind)
		if c == nil {
			continue
		}
		if c.owed == nil {
			c.owed, owing = &repair{channel: c}, append(owing, c)
		}
		c.owed.note(late)
	}
	return owing
}

// runAwaitedRepairs lets a rule wait only for its own channels. A round takes seconds if it has the carries of a long outage.
func (s *Stages) runAwaitedRepairs(ctx context.Context) {
	var work sync.WaitGroup
	defer work.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case c := <-s.awaitedRepairs:
			work.Go(func() {
				ctx := sched.By(ctx, c.need.Class, c.need.Due)
				index := s.noteListed(ctx, false).index
				s.repair(ctx, c.channel)
				c.lock()
				defer c.unlock()
				c.repaired, c.isAskedFor = index, false
				c.wake()
			})
		}
	}
}

func (r *repair) note(late *state.Late) {
	r.lateSigns = r.lateSigns.Hull(late.Span)
	if late.Lost {
		r.lost = r.lost.Add(late.Span)
	}
	if late.Stray { // It counts as heard when it arrived, which may be at any time up to now.
		r.addElsewhere(sample.Span{From: late.Span.From, To: max(late.Span.To, sample.Now())})
	}
	if late.Stray || late.Lost { // Tasks that were waiting fetch the span.
		r.parked = nil
	}
	if late.Stray || late.Lost || late.Span.From < r.changedThrough {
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

// repair returns when a channel has taken in all that it has been told of.
func (s *Stages) repair(ctx context.Context, c *channel) {
	c.repairing <- struct{}{}
	defer func() { <-c.repairing }()
	c.lock()
	r := c.owed
	c.owed = nil
	if c.unlock(); r == nil {
		return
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
