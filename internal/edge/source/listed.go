package source

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// Listed tells the stages that the ledger lists more late spans.
func (s *Stages) Listed() { chans.Signal(s.listed) }

// runListed makes all that the ledger lists as late readable here. Each channel goes at its own pace, since a switch's carry can take seconds.
func (s *Stages) runListed(ctx context.Context) {
	var repairs sync.WaitGroup
	defer repairs.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.listed:
		}
		s.noteListed(ctx, &repairs)
		s.noteSeen()
	}
}

// noteListed tells the channels of what is new, and begins their repairs.
func (s *Stages) noteListed(ctx context.Context, repairs *sync.WaitGroup) {
	var listed []state.Late
	var index uint64
	s.Ledger.Read(func(farm *state.State) { listed, index = slices.Clone(farm.LateAfter(s.noted)), farm.LateAt })
	if index == s.noted {
		return
	}
	byTurbine := map[int][]*state.Late{}
	for i := range listed {
		byTurbine[listed[i].Turbine] = append(byTurbine[listed[i].Turbine], &listed[i])
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noted = index
	for l := range s.each {
		var strayed sample.Kinds
		for _, late := range byTurbine[l.turbine] {
			if l.noteLate(late); late.Stray {
				strayed = strayed.Or(late.Kinds)
			}
		}
		if strayed != "" {
			l.dates.lookAgain(sample.Now())
			l.awaitStrays(ctx, strayed, repairs)
		}
		l.noted = index
		for _, c := range l.all {
			s.tendRepairs(ctx, c, repairs)
		}
	}
	s.takeWanted()
}

// noteSeen works out how far all the channels have come.
func (s *Stages) noteSeen() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seen = s.noted
	for l := range s.each {
		for _, c := range l.all {
			s.seen = min(s.seen, c.takenIn())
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
func (c *channel) awaitSeen(ctx context.Context, index uint64) bool {
	const patience = 2 * time.Second
	for ends := time.Now().Add(patience); ; {
		c.lock()
		if hasEnded := c.hasEnded(); hasEnded || !c.awaitsRepair(ctx, index) {
			c.unlock()
			return !hasEnded
		}
		moved := c.whenMoved()
		c.unlock()
		select {
		case <-moved:
		case <-time.After(time.Until(ends)):
			return false
		case <-ctx.Done():
			return false
		}
	}
}
