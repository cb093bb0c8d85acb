package source

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/turns"
	"github.com/windsnap/windsnap/internal/edge/keep"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// repairsTogether bounds the channels that take in late spans at once. Most of that is waiting for other edges and disks.
const repairsTogether = 16

// These bound the pause between two rounds of that: for each carry, since the round may only have waited for another edge, and in all.
const longestCarryRest, longestRepairRest = 100 * time.Millisecond, 3 * time.Second

// Listed tells the stages that the ledger lists more late spans.
func (s *Stages) Listed() { chans.Signal(s.listed) }

// runListed makes all that the ledger lists as late readable here.
func (s *Stages) runListed(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.listed:
		}
		began := time.Now()
		chans.Drain(s.repairDue)
		carries := s.takeListed(ctx)
		// A carry reads from a late span up to the frontier, however short that span is. So while backlogs come, more of them share one.
		if len(s.Backlogs.Unread()) > 0 {
			select {
			case <-ctx.Done():
			case <-s.repairDue:
			case <-time.After(min(3*time.Since(began), time.Duration(carries)*longestCarryRest, longestRepairRest)):
			}
		}
	}
}

func (s *Stages) takeListed(ctx context.Context) (carries int) {
	var listed []state.Late
	var index uint64
	seen := s.Seen()
	s.Ledger.Read(func(farm *state.State) { listed, index = slices.Clone(farm.LateAfter(seen)), farm.LateAt })
	s.watchStrays(ctx, listed)
	var work errgroup.Group
	work.SetLimit(repairsTogether)
	for _, r := range s.noteLate(listed) {
		if r.shape.OnChange && r.needsCarry {
			carries++
		}
		work.Go(func() error {
			s.repair(ctx, r)
			return nil
		})
	}
	_ = work.Wait() // None fails.
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seen = index
	strayed := map[int]bool{}
	for i := range listed {
		strayed[listed[i].Turbine] = strayed[listed[i].Turbine] || listed[i].Stray
	}
	hasNewWants := s.takeWanted()
	for l := range s.each {
		if l.seen = index; strayed[l.turbine] {
			l.dates.lookAgain(sample.Now())
		}
		if hasNewWants {
			l.setWanted(s.cutsWant)
		}
		for _, c := range l.all {
			c.markPassed()
			c.wake()
		}
	}
	return carries
}

// Seen returns the ledger index up to which this edge's source stages have taken in what is late.
func (s *Stages) Seen() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.seen
}

// awaitSeen reports whether a channel can be read with all that the ledger lists as late up to an index, and waits a moment for that.
// While backlogs come, the ledger lists more during each round of repairs, so the stages as a whole are never up to date.
func (c *channel) awaitSeen(ctx context.Context, index uint64) bool {
	const patience = 2 * time.Second
	for ends := time.Now().Add(patience); ; {
		c.lock()
		seen, hasEnded := c.seen, c.hasEnded()
		if hasEnded || seen >= index {
			c.unlock()
			return !hasEnded
		}
		moved := c.whenMoved()
		c.unlock()
		if c.needsNoRepair(seen, index) {
			return true
		}
		if !turns.IsPatient(ctx) && c.isWorthARound(index) {
			chans.Signal(c.repairDue)
		}
		select {
		case <-moved:
		case <-time.After(time.Until(ends)):
			return false
		case <-ctx.Done():
			return false
		}
	}
}

// isWorthARound reports whether a rule that waits for a channel's repair should end the rest between two rounds.
// That rest is for switches whose own backlog is still coming.
func (c *channel) isWorthARound(index uint64) (isListed bool) {
	c.Ledger.Read(func(farm *state.State) { isListed = farm.LateAt >= index })
	return isListed && (!c.shape.OnChange || c.Backlogs.Unread().From(c.group) == sample.Forever)
}

// needsNoRepair reports whether all that the ledger lists of a channel between two indexes is plain samples in this edge's own log.
func (c *channel) needsNoRepair(after, through uint64) (plain bool) {
	c.Ledger.Read(func(farm *state.State) {
		plain = farm.LateAt >= through && !slices.ContainsFunc(farm.LateAfter(after), func(late state.Late) bool {
			isOwn := late.Index <= through && late.Turbine == c.group.Turbine && late.Kinds.Has(c.group.Kind)
			return isOwn && (late.Stray || late.Lost || c.shape.OnChange)
		})
	})
	return plain
}

// repair is what some late spans call for in one channel.
type repair struct {
	*channel
	lost       sample.Spans
	needsCarry bool        // Its carries may hide a change.
	strayed    sample.Span // Of entries that only other edges may have, as far as they bear on what is still to be read.
}

// noteLate tells the channels of some late spans, and returns the work that is left.
func (s *Stages) noteLate(listed []state.Late) (repairs []*repair) {
	byChannel := map[*channel]*repair{}
	for i := range listed {
		l := s.lane(listed[i].Turbine)
		if l == nil {
			continue
		}
		l.lock()
		for kind := range listed[i].Kinds.All() {
			c := l.channel(kind)
			if c == nil {
				continue
			}
			if byChannel[c] == nil {
				byChannel[c] = &repair{channel: c}
				repairs = append(repairs, byChannel[c])
			}
			byChannel[c].note(&listed[i])
		}
		l.unlock()
	}
	return repairs
}

func (r *repair) note(late *state.Late) {
	r.lateSigns = r.lateSigns.Hull(late.Span)
	if late.Lost {
		r.lost = r.lost.Add(late.Span)
	}
	if late.Stray { // It counts as heard when it arrived, which may be at any time up to now.
		r.addElsewhere(sample.Span{From: late.Span.From, To: max(late.Span.To, sample.Now())})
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

func (s *Stages) repair(ctx context.Context, r *repair) {
	c := r.channel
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
