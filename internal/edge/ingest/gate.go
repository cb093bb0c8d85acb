package ingest

import (
	"cmp"
	"container/heap"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// An entry whose samples are all older than backlogAge is part of a backlog. So is one whose connection has waited that long for an answer.
	backlogAge = 2 * sample.Second
	// A connection that is being held is live again only at caughtUpAge. Else all would bring their last 2 s at once.
	caughtUpAge = 500 * sample.Millisecond
	// entryCost is counted for each entry besides its bytes, so that whatever is bounded in bytes is bounded in entries too.
	entryCost = 512
	// helpingCost is how much of all backlogs is let in at once, for each processor.
	// A farm that has lately worked off more than that in helpingTime is given as much.
	helpingCost = 128 << 10
	helpingTime = 200 * time.Millisecond
	// turnCost is how much of its backlog a connection may bring before it waits for another turn, while many wait.
	turnCost = 16 << 10
	// A connection's weight is the bytes that a second of its backlog has, within these limits. The least gets a sixteenth of the most.
	leastWeight, mostWeight = 32 << 10, 512 << 10
	// A helping may take readPatience to be read, and workPatience to be worked off. So no connection or machine can stop all backlogs.
	readPatience, workPatience = 400 * time.Millisecond, 2 * time.Second
)

// Gate gives backlogs the capacity that live samples leave. Those wait at it only if they are themselves more than the farm can take.
//
// It lets in one helping at a time, and the next when the farm has worked off that and all that was queued before it.
// So a live sample finds at most one helping of each edge in front of it, however much the gateways have kept.
// The connections that wait get shares by their weights, so that each keeps hearing from its edge, and all catch up together.
//
// It is safe for concurrent use. A nil Gate lets everything in.
type Gate struct {
	least     int
	workedOff func(context.Context)
	wake      chan struct{}

	mu   sync.Mutex
	line line
	// brought is what backlogs have cost since the helping was sized.
	helping, brought int
	// served is how much each connection that has always waited has been let bring, at the least weight.
	served    int
	asked     int
	weights   int             // Of those that have waited, as of the last helping or their first wait.
	inside    int             // The connections that have a turn.
	waited    map[*Place]bool // Those that wait, or have lately been held.
	brokenOff mesh.Unread
	spreading
	door
}

// NewGate returns the gate of an edge with some processors. workedOff returns when every edge has dealt with what it had
// been sent by this one, or its context ends.
func NewGate(processors int, workedOff func(context.Context)) *Gate {
	least := max(processors, 2) * helpingCost
	return &Gate{
		least: least, helping: least, workedOff: workedOff, wake: make(chan struct{}, 1), waited: map[*Place]bool{}, brokenOff: mesh.Unread{},
		door: door{knock: make(chan struct{}, 1)},
	}
}

// Run lets in helpings, and new connections, until ctx ends.
func (g *Gate) Run(ctx context.Context) {
	var admitting sync.WaitGroup
	defer admitting.Wait()
	admitting.Go(func() { g.runDoor(ctx) })
	for sized := time.Now(); g.await(ctx, func() bool { return len(g.line) > 0 }); {
		if took := time.Since(sized); took >= 2*helpingTime {
			g.sizeHelping(took)
			sized = time.Now()
		}
		g.await(ctx, g.letIn)
		reading, cancel := context.WithTimeout(ctx, readPatience)
		g.await(reading, func() bool { return g.inside == 0 })
		cancel()
		working, cancel := context.WithTimeout(ctx, workPatience)
		g.workOff(working)
		cancel()
	}
}

// sizeHelping goes by what backlogs have brought in the time since the last call. Busy edges are slow to answer however
// little they were given, and one fixed helping for each answer can be less than the gateways make meanwhile.
func (g *Gate) sizeHelping(took time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.helping, g.brought = max(g.least, min(2*g.helping, int(float64(g.brought)*helpingTime.Seconds()/took.Seconds()))), 0
}

// await calls try under the lock until it succeeds. It reports false if ctx ends first.
func (g *Gate) await(ctx context.Context, try func() bool) bool {
	for ctx.Err() == nil {
		g.mu.Lock()
		done := try()
		g.mu.Unlock()
		if done {
			return true
		}
		select {
		case <-ctx.Done():
		case <-g.wake:
		}
	}
	return false
}

// letIn gives turns to a helping of those that wait, and reports whether any did.
func (g *Gate) letIn() bool {
	room := g.helping
	g.weights = 0
	for p := range g.waited {
		g.weights += p.weight()
	}
	for room > 0 && len(g.line) > 0 {
		p := heap.Pop(&g.line).(*Place)
		room, g.served = room-p.owed, max(g.served, p.rank)
		p.owed, p.isInside, g.inside = 0, true, g.inside+1
		chans.Signal(p.turn)
	}
	return room < g.helping
}

// Place is one connection's at a Gate. One goroutine at a time may use it. A nil Place never waits.
//
// What a message costs, and whether it is live, is known only once it has been read. So a connection pays for
// its backlog afterwards, by waiting before its next message.
type Place struct {
	gate *Gate
	turn chan struct{}
	// unanswered is when its oldest message came that is not yet on two disks, or zero.
	unanswered atomic.Int64
	heldUntil  atomic.Int64 // It is pacedUntil, for use without the lock.
	awayUntil  atomic.Int64 // Until then its gateway should prefer another edge.

	// The gate's mutex guards the rest.
	owed         int // Since its last turn.
	rank, number int // The lowest rank goes first, and of those the highest number.
	index        int // In the line.
	isInside     bool
	// Its backlog has so far cost backlogCost, for the samples of backlogSpan.
	backlogCost int
	backlogSpan sample.Span
	delay
}

// NewPlace returns a place for a new connection.
func (g *Gate) NewPlace() *Place {
	if g == nil {
		return nil
	}
	return &Place{gate: g, turn: make(chan struct{}, 1), delay: delay{unread: mesh.Unread{}}}
}

// Expect has a connection wait for a turn before its first message, which is of about some size. That is for gateways
// that connect again whenever an answer is slow, and would else never wait. It goes ahead of all that are waiting,
// since those that have waited longest are the likeliest to leave before their answer.
func (p *Place) Expect(bytes int) {
	if p != nil {
		p.gate.mu.Lock()
		defer p.gate.mu.Unlock()
		p.owed = bytes
	}
}

// SetUnanswered takes the time since which the connection's oldest message has waited for its disks, or zero if none does.
func (p *Place) SetUnanswered(since sample.Time) {
	if p != nil {
		p.unanswered.Store(int64(since))
	}
}

// isLive reports whether samples that end at some time are no backlog.
func (p *Place) isLive(end sample.Time) bool {
	if p == nil {
		return true
	}
	now, since := sample.Now(), sample.Time(p.unanswered.Load())
	isCatchingUp := now < sample.Time(p.heldUntil.Load()) && end <= now-caughtUpAge
	return !isCatchingUp && min(end, cmp.Or(since, end)) > now-backlogAge
}

// Enter returns when the connection may read a message into entries, or with an error if ctx ends first.
// Call Leave when they have been handed on.
func (p *Place) Enter(ctx context.Context) error {
	if p == nil || !p.join() {
		return nil
	}
	var err error
	select {
	case <-p.turn:
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	g := p.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	p.endWait()
	if p.isInside {
		chans.Drain(p.turn)
		return nil
	}
	heap.Remove(&g.line, p.index)
	return err
}

// turnOf returns how much a connection may bring between two waits. A few that are behind would else leave most of each helping unused.
func (g *Gate) turnOf(p *Place) int {
	if !g.waited[p] {
		return turnCost
	}
	return max(turnCost, int(float64(g.helping)*float64(p.weight())/float64(max(g.weights, p.weight())+leastWeight)))
}

func (p *Place) weight() int {
	return int(min(max(float64(p.backlogCost)/max(p.backlogSpan.Len().Seconds(), 0.1), leastWeight), mostWeight))
}

// join reports whether the connection has to wait.
func (p *Place) join() bool {
	g := p.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	if p.owed < g.turnOf(p) {
		return false
	}
	g.asked++
	p.number = g.asked
	if !g.waited[p] {
		g.weights += p.weight()
	}
	p.beginWait()
	heap.Push(&g.line, p)
	chans.Signal(g.wake)
	return true
}

// Leave ends a turn, and takes the entries that a message came to.
func (p *Place) Leave(entries ...log.Entry) {
	if p == nil {
		return
	}
	g := p.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	restates := p.restates(entries)
	for i := range entries {
		e := &entries[i]
		if p.isLive(e.Span.To) || restates {
			delete(p.unread, e.Turbine)
			p.wasLive = p.wasLive || e.Flags == 0
			continue
		}
		cost := len(e.Data) + entryCost
		if e.Span.From > p.backlogSpan.To+backlogAge { // It is of another outage.
			p.backlogCost, p.backlogSpan = 0, e.Span
		}
		p.backlogCost, p.backlogSpan.To = p.backlogCost+cost, max(p.backlogSpan.To, e.Span.To)
		p.owed, p.rank, g.brought = p.owed+cost, max(p.rank, g.served)+cost*leastWeight/p.weight(), g.brought+cost
		g.taken += cost
		p.unread[e.Turbine] = mesh.Backlog{Kinds: p.unread[e.Turbine].Kinds.Or(e.Kinds), From: e.Span.To}
	}
	if p.isInside {
		p.isInside, g.inside = false, g.inside-1
		chans.Signal(g.wake)
	}
}

// restates reports whether a message is live but for a few changes. A gateway may report its values again with the times at which they last changed.
func (p *Place) restates(entries []log.Entry) (hasLive bool) {
	old := 0
	for i := range entries {
		switch e := &entries[i]; {
		case p.isLive(e.Span.To):
			hasLive = true
		case e.Flags&log.Changes != 0:
			old += len(e.Data)
		default:
			return false
		}
	}
	return hasLive && old <= helpingCost
}

// line is a heap of the places that wait.
type line []*Place

func (l line) Len() int { return len(l) }

func (l line) Less(i, j int) bool {
	return l[i].rank < l[j].rank || l[i].rank == l[j].rank && l[i].number > l[j].number
}

func (l line) Swap(i, j int) {
	l[i], l[j] = l[j], l[i]
	l[i].index, l[j].index = i, j
}

func (l *line) Push(place any) {
	place.(*Place).index = len(*l)
	*l = append(*l, place.(*Place))
}

func (l *line) Pop() any {
	last := (*l)[len(*l)-1]
	*l = (*l)[:len(*l)-1]
	return last
}
