package source

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// repairsTogether bounds the channels that take in late spans at once. Most of that is waiting for other edges and disks.
const repairsTogether = 16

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
		s.takeListed(ctx)
	}
}

// takeListed is one round of repairs.
func (s *Stages) takeListed(ctx context.Context) {
	round := s.noteListed(ctx, true)
	var work errgroup.Group
	work.SetLimit(repairsTogether)
	for _, c := range round.channels {
		work.Go(func() error {
			s.repair(ctx, c)
			return nil
		})
	}
	_ = work.Wait() // None fails.
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seen = round.index
	hasNewWants := s.takeWanted()
	for l := range s.each {
		if l.seen = round.index; round.strayed[l.turbine] {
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
		seen, hasEnded := max(c.seen, c.repaired), c.hasEnded()
		if hasEnded || seen >= index {
			c.unlock()
			return !hasEnded
		}
		moved := c.whenMoved()
		c.unlock()
		if c.needsNoRepair(seen, index) {
			return true
		}
		if !isForRecords(ctx) && c.isWorthRepairing(index) {
			c.askForRepair(ctx)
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

func (c *channel) askForRepair(ctx context.Context) {
	c.lock()
	wasAsked := c.isAskedFor
	c.isAskedFor = true
	if c.unlock(); wasAsked {
		return
	}
	select {
	case c.awaitedRepairs <- awaitedRepair{c, sched.NeedOf(ctx)}:
	case <-ctx.Done():
		c.lock()
		defer c.unlock()
		c.isAskedFor = false
	}
}

// isWorthRepairing reports whether a rule that waits for a channel should have it repaired ahead of the next round.
// A switch whose own backlog is still coming would need that again at once.
func (c *channel) isWorthRepairing(index uint64) (isListed bool) {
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
