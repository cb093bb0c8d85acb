package flow

import (
	"cmp"
	"context"
	"maps"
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
	readers []reader      // Those of the push that is being delivered.

	mu      sync.Mutex
	pushes  []push
	markers []source.Marker
	// worked, if not nil, is closed when the tasks have worked through what is now queued.
	worked chan struct{}
}

type push struct {
	from string
	to   *channel
	source.Push
}

func newQueue() *queue {
	return &queue{wake: make(chan struct{}, 1), resumed: make(chan struct{}, 1)}
}

// subscribe puts a placement in force, and has the channels list its tasks in place of the old one's.
func (r *Runner) subscribe(old, next *placement) {
	channels := maps.Clone(*r.channels.Load())
	rates := map[int]float64{}
	for _, t := range next.list {
		rates[t.slot.Line] += t.rate
	}
	for _, t := range next.list {
		t.isHeavy.Store(rates[t.slot.Line] >= heavyRate)
		t.subscribe(channels)
	}
	for _, t := range old.list {
		if t.ctx.Err() != nil {
			t.subscribe(channels)
		}
	}
	r.placed.Store(next)
	r.channels.Store(&channels)
}

// subscribe adds the task to its channels or takes it off them, as it needs.
func (t *task) subscribe(channels map[channelID]*channel) {
	if t.isReading == t.needsPushes() {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.isReading = !t.isReading
	for i, g := range t.inputs {
		switch id := t.channelOf(g); {
		case t.isReading:
			channels[id] = cmp.Or(channels[id], new(channel))
			channels[id].add(t, i)
			t.channels[i].channel = channels[id]
		case !channels[id].remove(t):
			delete(channels, id)
		}
	}
}

// Push implements source.Reader.
func (r *Runner) Push(from string, p source.Push) {
	if c := (*r.channels.Load())[channelOf(&p)]; c != nil {
		r.light.add(&push{from, c, p})
	}
}

func (q *queue) add(p *push) {
	q.mu.Lock()
	if len(q.pushes) < maxQueued {
		q.pushes = append(q.pushes, *p)
	}
	q.mu.Unlock()
	chans.Signal(q.wake)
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

		fed = r.deliver(q, pushes, fed[:0])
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
	for _, q := range [...]*queue{r.light, r.heavy} {
		select {
		case <-q.whenWorked():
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

// deliver feeds pushes to a queue's tasks, and adds those to a list. All go through the light queue first, which records them.
func (r *Runner) deliver(q *queue, pushes []push, fed []*task) []*task {
	table := r.placed.Load().table
	for i := range pushes {
		p, isForHeavy := &pushes[i], false
		if !p.fromPlacedStage(table) {
			continue
		}
		if q == r.light {
			p.to.record(&p.Stretch, r.roused)
		}
		q.readers = p.to.awake(q.readers[:0])
		for _, to := range q.readers {
			if to.task.isHeavy.Load() != (q == r.heavy) {
				isForHeavy = q == r.light
			} else if to.task.take(to.input, &p.Stretch, table.Deaf, r.stalls.has(to.task)) {
				fed = append(fed, to.task)
			}
		}
		if isForHeavy {
			r.heavy.add(p)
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
	r.eachRunning(func(t *task) {
		if r.stalls.has(t) {
			r.rouse(t)
		}
	})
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
