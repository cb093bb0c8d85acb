package turns

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"
)

// Ranked is turns that go to the lowest rank first, and among equals in the order of asking.
// It is safe for concurrent use.
type Ranked struct {
	mu      sync.Mutex
	free    int
	waiting queue
}

type waiter struct {
	rank int64
	turn chan struct{}
}

// queue is by rising rank, and then in the order of joining.
type queue []*waiter

func (q *queue) join(rank int64) *waiter {
	w := &waiter{rank, make(chan struct{})}
	*q = slices.Insert(*q, sort.Search(len(*q), func(i int) bool { return (*q)[i].rank > rank }), w)
	return w
}

func (q *queue) letFirstGo() {
	close((*q)[0].turn)
	(*q)[0], *q = nil, (*q)[1:]
}

// NewRanked returns turns of which some number can be taken at once.
func NewRanked(atOnce int) *Ranked { return &Ranked{free: atOnce} }

// Take waits for a turn, which the caller must Leave. It reports false, with no turn, if ctx ends first.
func (r *Ranked) Take(ctx context.Context, rank int64) bool {
	if ctx.Err() != nil {
		return false
	}
	w := r.ask(rank)
	select {
	case <-w.turn:
		return true
	case <-ctx.Done():
		if !r.withdraw(w) {
			r.Leave()
		}
		return false
	}
}

// TakeFor is Take for a turn that ends when its function is called, or else after some time. Work that is waiting then holds up no other.
func (r *Ranked) TakeFor(ctx context.Context, rank int64, longest time.Duration) (leave func(), ok bool) {
	if !r.Take(ctx, rank) {
		return nil, false
	}
	leaveOnce := sync.OnceFunc(r.Leave)
	timer := time.AfterFunc(longest, leaveOnce)
	return func() {
		timer.Stop()
		leaveOnce()
	}, true
}

func (r *Ranked) ask(rank int64) *waiter {
	r.mu.Lock()
	defer r.mu.Unlock()
	w := r.waiting.join(rank)
	if r.free > 0 {
		r.free--
		r.waiting.letFirstGo()
	}
	return w
}

// withdraw reports false if the waiter has been given its turn meanwhile.
func (r *Ranked) withdraw(w *waiter) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	place := slices.Index(r.waiting, w)
	if place >= 0 {
		r.waiting = slices.Delete(r.waiting, place, place+1)
	}
	return place >= 0
}

// Leave passes a turn on.
func (r *Ranked) Leave() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.waiting) == 0 {
		r.free++
		return
	}
	r.waiting.letFirstGo()
}
