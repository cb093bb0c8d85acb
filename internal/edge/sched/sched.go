package sched

import (
	"context"
	"sync"
	"time"
)

// Scheduler is one edge's. It is safe for concurrent use.
type Scheduler struct {
	crowd func() int

	mu    sync.Mutex
	queue queue
	// isWatching says that a timer will look at those that wait, since turns lapse and shares grow by the clock.
	isWatching bool
}

// New returns the scheduler of some processors. crowd lets the work that takes no turns go first, and then returns how many
// goroutines still want a processor. It is nil where computing takes no time.
func New(cores int, crowd func() int) *Scheduler {
	if crowd == nil {
		crowd = func() int { return 0 }
	}
	cores = max(1, cores)
	return &Scheduler{crowd: crowd, queue: queue{cores: cores, rooms: rooms{size: cores * RoomPerCore}}}
}

// Usage returns each class's.
func (s *Scheduler) Usage() [Classes]Usage {
	s.mu.Lock()
	defer s.mu.Unlock()
	usage := s.queue.usage
	for class := range usage {
		usage[class].Waiting = len(s.queue.waiting[class]) + len(s.queue.rooms.waiting[class])
	}
	return usage
}

// Reserve keeps a processor for some Intake for a moment, though that may have nothing in Go's queues. Nobody has more than one.
// It is for work that goes from edge to edge and back: at each hop it would find the lower classes at work, and wait for their slices.
// A nil Scheduler does nothing.
func (s *Scheduler) Reserve(who any) {
	if s != nil {
		s.step(func(q *queue) { q.reserve(who) })
	}
}

// SetBehind keeps a processor for each of some backlogs that the farm is holding back. Those wait at their gateways, where no queue shows them.
func (s *Scheduler) SetBehind(backlogs int) { s.step(func(q *queue) { q.behind = backlogs }) }

// IsCrowded reports whether work that takes no turns is waiting for a processor.
func (s *Scheduler) IsCrowded() bool { return s.crowd() > 2*s.queue.cores }

// IsFull reports whether work has lately waited for a turn more often than not. More work would then only wait too.
func (s *Scheduler) IsFull() (isFull bool) {
	s.step(func(q *queue) { isFull = q.strain > 0.5 })
	return isFull
}

// step changes the queue, and hands out the turns that it then gives.
func (s *Scheduler) step(change func(*queue)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queue.advance(time.Now())
	change(&s.queue)
	for t := s.queue.next(); t != nil; t = s.queue.next() {
		t.given <- struct{}{}
	}
	for t := s.queue.rooms.next(); t != nil; t = s.queue.rooms.next() {
		t.given <- struct{}{}
	}
	if !s.isWatching && s.queue.hasWaiting() {
		s.isWatching = true
		time.AfterFunc(lapse, func() { s.step(func(*queue) { s.isWatching = false }) })
	}
}

// Turn is one goroutine's right to compute.
type Turn struct {
	work  work
	given chan struct{}

	// The queue owns the rest while the turn waits.
	need              Need
	number            uint64
	index             int
	askedAt, began    time.Time
	isOwed, isLooking bool
	bytes             int // If it is for room, and not to compute.
}

// Take waits for a turn, which the caller must Leave. It fails if ctx ends first.
func Take(ctx context.Context) (*Turn, error) {
	t := newTurn(ctx)
	if ctx.Err() != nil || !t.await(ctx.Done()) {
		return nil, context.Cause(ctx)
	}
	return t, nil
}

// Do computes in a turn, also if ctx has ended by then.
func Do(ctx context.Context, compute func()) {
	t := newTurn(ctx)
	t.await(nil)
	defer t.Leave()
	compute()
}

func newTurn(ctx context.Context) *Turn {
	return &Turn{work: workOf(ctx), given: make(chan struct{}, 1)}
}

// await reports false if ended is closed first.
func (t *Turn) await(ended <-chan struct{}) bool {
	s := t.work.scheduler
	if s == nil {
		return true
	}
	s.step(func(q *queue) { q.join(t) })
	return t.awaitGiven(ended)
}

func (t *Turn) awaitGiven(ended <-chan struct{}) bool {
	s := t.work.scheduler
	for hasBegun := false; !hasBegun; {
		select {
		case <-t.given:
		case <-ended:
			s.step(t.giveUp)
			return false
		}
		if hasBegun = !t.isLooking; !hasBegun {
			crowd := s.crowd()
			s.step(func(q *queue) { hasBegun = q.looked(t, crowd) })
		}
	}
	return true
}

func (t *Turn) giveUp(q *queue) {
	if len(t.given) == 0 {
		q.withdraw(t)
		return
	}
	<-t.given
	q.leave(t)
}

// Yield lets more urgent work go first, if the turn has had its slice. It costs a look at the clock.
func (t *Turn) Yield() {
	if s := t.work.scheduler; s != nil && time.Since(t.began) >= slice {
		s.step(func(q *queue) {
			q.leave(t)
			q.join(t)
		})
		t.awaitGiven(nil)
	}
}

// Aside gives up the turn for some wait, and then takes another.
func (t *Turn) Aside(wait func()) {
	t.Leave()
	defer t.await(nil)
	wait()
}

// Leave ends the turn.
func (t *Turn) Leave() {
	if s := t.work.scheduler; s != nil {
		s.step(func(q *queue) { q.leave(t) })
	}
}
