package flow

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/sample"
)

// heavyRate is the samples a second, on this edge, from which a rule counts as heavy.
const heavyRate = 15_000

// subscribe puts a placement in force, and has the channels list its tasks in place of the old one's.
func (r *Runner) subscribe(old, next *placement) {
	channels, leaving := maps.Clone(*r.channels.Load()), map[channelID]*leavers{}
	rates := map[int]float64{}
	for _, t := range next.list {
		rates[t.slot.Line] += t.rate
	}
	for _, t := range next.list {
		t.isHeavy.Store(rates[t.slot.Line] >= heavyRate)
		r.subscribeTask(t, channels, leaving)
	}
	for _, t := range old.list {
		if t.ctx.Err() != nil {
			r.subscribeTask(t, channels, leaving)
		}
	}
	for id, some := range leaving {
		if !channels[id].remove(some.readers, some.group) {
			delete(channels, id)
		}
	}
	r.roster.replace(old.list, next.list)
	r.placed.Store(next)
	r.channels.Store(&channels)
}

// leavers is the readers that one placement takes off a channel.
type leavers struct {
	group   sample.Group
	readers map[*reader]bool
}

// subscribeTask adds a task to its channels or lists it as leaving them, as it needs.
func (r *Runner) subscribeTask(t *task, channels map[channelID]*channel, leaving map[channelID]*leavers) {
	if t.isReading == t.needsPushes() {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.isReading = !t.isReading
	for i, g := range t.inputs {
		switch id := t.channelOf(g); {
		case t.isReading:
			if channels[id] == nil {
				channels[id] = &channel{runner: r}
			}
			t.channels[i].reader = channels[id].add(t, i)
		case leaving[id] == nil:
			leaving[id] = &leavers{g, map[*reader]bool{t.channels[i].reader: true}}
		default:
			leaving[id].readers[t.channels[i].reader] = true
		}
	}
}

// Push implements source.Reader. It does what the channel's readers share, and waits for none of them.
func (r *Runner) Push(from string, p source.Push) {
	channels, id := *r.channels.Load(), channelOf(&p)
	deliver := func(c *channel) {
		switch {
		case c == nil || !isFromPlacedStage(from, &p, r.placed.Load().table):
		case p.Frontier == source.Ahead && !id.forSilence:
			c.recordAhead(&p.Stretch)
		default:
			c.record(&p.Stretch, p.Frontier == source.Parked)
		}
	}
	if p.For != source.OnlySilence {
		deliver(channels[id])
	}
	if id.forSilence = true; p.For != source.AllButSilence {
		deliver(channels[id])
	}
}

// Marker implements source.Reader.
func (r *Runner) Marker(m source.Marker) { r.sealer.see([]source.Marker{m}) }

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
	eachRunning(r.placed.Load().list, func(t *task) {
		if r.stalls.has(t) {
			t.isRoused.Store(true)
			r.tend(t)
		}
	})
	time.AfterFunc(d, r.scheduleAll)
}

// scheduleAll has each task fetch what it has passed over, since its next push may be long in coming.
func (r *Runner) scheduleAll() {
	for _, t := range r.placed.Load().list {
		r.schedule(t)
	}
}

func (s *stalls) has(t *task) bool {
	list := s.list.Load()
	return list != nil && slices.ContainsFunc(*list, func(s stall) bool {
		return (s.rule == 0 || s.rule == t.rule.ID) && (s.turbine == 0 || s.turbine == t.slot.Turbine) && time.Now().Before(s.until)
	})
}
