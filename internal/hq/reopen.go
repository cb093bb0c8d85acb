package hq

import (
	"context"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
)

// reopener has a connection's disputes share their writes. Each changes the rows of all the alerts that it
// concerns, on condition that nobody else has. So if a backlog's pieces each wrote for itself, only one would win at a time.
type reopener struct {
	turn chan struct{} // Full during a round, and the rest after it.

	mu   sync.Mutex
	next *round // The one that still takes disputes.
}

type round struct {
	found disputes
	done  chan struct{}
	err   error
}

// reopenDisputed returns once the alerts that need some spans will be judged again.
func (s *session) reopenDisputed(found disputes) error {
	if len(found) == 0 {
		return nil
	}
	r, isNew := s.reopener.join(found)
	if isNew {
		s.work.Go(func() { s.runRound(r) })
	}
	select {
	case <-r.done:
		return r.err
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
}

// join adds disputes to the next round, and says whether the caller must start that.
func (o *reopener) join(found disputes) (r *round, isNew bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	isNew = o.next == nil
	if isNew {
		o.next = &round{found: disputes{}, done: make(chan struct{})}
	}
	for g, spans := range found {
		o.next.found[g] = o.next.found[g].Union(spans)
	}
	return o.next, isNew
}

// runRound runs a round in its turn. It then rests for as long as that took, since the judge writes the same rows.
func (s *session) runRound(r *round) {
	o := &s.reopener
	o.turn <- struct{}{}
	defer func() { <-o.turn }()
	o.mu.Lock()
	o.next = nil
	o.mu.Unlock()

	began := time.Now()
	r.err = s.reopenAlerts(r.found)
	close(r.done)
	chans.Sleep(s.ctx, time.Since(began))
}
