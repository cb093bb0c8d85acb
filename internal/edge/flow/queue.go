package flow

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/source"
)

const (
	// heavyRate is the samples a second, on this edge, from which a rule counts as heavy.
	heavyRate = 15_000
	// maxQueued bounds a queue's pushes. A task fetches what was dropped.
	maxQueued = 50_000
)

// queue takes what channels bring off the network's goroutines, and keeps its order.
type queue struct {
	wake    chan struct{}
	resumed chan struct{} // A stall has ended.
	readers atomic.Pointer[map[channelID][]reader]

	mu      sync.Mutex
	pushes  []push
	markers []source.Marker
	// worked, if not nil, is closed when the tasks have worked through what is now queued.
	worked chan struct{}
}

// reader is one input of one task.
type reader struct {
	task  *task
	input int
}

type push struct {
	from string
	source.Push
}

func newQueue() *queue {
	q := &queue{wake: make(chan struct{}, 1), resumed: make(chan struct{}, 1)}
	q.readers.Store(&map[channelID][]reader{})
	return q
}

func (r *Runner) subscribe(p *placement) {
	rates := map[int]float64{}
	for _, t := range p.list {
		rates[t.slot.Line] += t.rate
	}
	light, heavy := map[channelID][]reader{}, map[channelID][]reader{}
	for _, t := range p.list {
		readers := light
		if rates[t.slot.Line] >= heavyRate {
			readers = heavy
		}
		for i, g := range t.liveInputs() {
			id := t.channelOf(g)
			readers[id] = append(readers[id], reader{t, i})
		}
	}
	r.light.readers.Store(&light)
	r.heavy.readers.Store(&heavy)
}

// Push implements source.Reader.
func (r *Runner) Push(from string, p source.Push) {
	for _, q := range [...]*queue{r.light, r.heavy} {
		if (*q.readers.Load())[channelOf(&p)] == nil {
			continue
		}
		q.mu.Lock()
		if len(q.pushes) < maxQueued {
			q.pushes = append(q.pushes, push{from, p})
		}
		q.mu.Unlock()
		chans.Signal(q.wake)
	}
}

// Marker implements source.Reader.
func (r *Runner) Marker(m source.Marker) {
	q := r.light
	q.mu.Lock()
	q.markers = append(q.markers, m)
	q.mu.Unlock()
	chans.Signal(q.wake)
}

func (r *Runner) runQueue(q *queue) {
	var pushes []push
	var fed []*task
	for {
		select {
		case <-r.ctx.Done():
			return
		case <-q.wake:
		case <-q.resumed:
			r.catchUpAll()
		}
		clear(pushes)
		q.mu.Lock()
		pushes, q.pushes = q.pushes, pushes[:0]
		markers, worked := q.markers, q.worked
		q.markers, q.worked = nil, nil
		q.mu.Unlock()

		fed = r.deliver(pushes, *q.readers.Load(), fed[:0])
		for _, t := range fed {
			t.mu.Lock()
			r.advance(t)
			r.catchUp(t)
			t.mu.Unlock()
		}
		r.sealer.see(markers)
		if worked != nil {
			close(worked)
		}
	}
}

// AwaitPushes returns when the tasks have worked through all that has been pushed so far.
// It waits only a moment, since a rule that can't keep up must not hold up what other rules need.
func (r *Runner) AwaitPushes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancel()
	for _, worked := range [...]<-chan struct{}{r.light.whenWorked(), r.heavy.whenWorked()} {
		select {
		case <-worked:
		case <-ctx.Done():
		}
	}
}

func (q *queue) whenWorked() <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.worked == nil {
		q.worked = make(chan struct{})
	}
	chans.Signal(q.wake)
	return q.worked
}

// deliver feeds pushes to their tasks, and adds those to a list.
func (r *Runner) deliver(pushes []push, readers map[channelID][]reader, fed []*task) []*task {
	table := r.placed.Load().table
	for i := range pushes {
		p := &pushes[i]
		if !p.fromPlacedStage(table) {
			continue
		}
		for _, to := range readers[channelOf(&p.Push)] {
			if to.task.take(to.input, &p.Stretch, table.Deaf, r.stalls.has(to.task)) {
				fed = append(fed, to.task)
			}
		}
	}
	return fed
}

// stalls is the faults that a test has injected.
type stalls struct{ list atomic.Pointer[[]stall] }

type stall struct {
	rule, turbine int // Zero for any.
	until         time.Time
}

// Stall keeps a rule's tasks from taking any input for a while.
func (r *Runner) Stall(rule, turbine int, d time.Duration) {
	for {
		old := r.stalls.list.Load()
		next := []stall{{rule, turbine, time.Now().Add(d)}}
		if old != nil {
			next = append(next, *old...)
		}
		if r.stalls.list.CompareAndSwap(old, &next) {
			break
		}
	}
	time.AfterFunc(d, func() { chans.Signal(r.light.resumed) })
}

// catchUpAll has each task fetch what it has passed over, since its next push may be long in coming.
func (r *Runner) catchUpAll() {
	for _, t := range r.placed.Load().list {
		t.mu.Lock()
		r.catchUp(t)
		t.mu.Unlock()
	}
}

func (s *stalls) has(t *task) bool {
	list := s.list.Load()
	return list != nil && slices.ContainsFunc(*list, func(s stall) bool {
		return (s.rule == 0 || s.rule == t.rule.ID) && (s.turbine == 0 || s.turbine == t.slot.Turbine) && time.Now().Before(s.until)
	})
}
