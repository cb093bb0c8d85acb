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
	// leastRoom is how much of all backlogs may be under way, for each processor.
	// A farm that works off more than that in roomTime is given as much.
	leastRoom = 64 << 10
	roomTime  = 200 * time.Millisecond
	// The farm is asked whether it has worked things off asksPerRoom times while the room fills once.
	asksPerRoom = 4
	// mostRestated is how many bytes of old changes a live message may have.
	mostRestated = 128 << 10
	// turnCost is how much of its backlog a connection may bring before it needs another turn.
	turnCost = 16 << 10
	// A connection's weight is the bytes that a second of its backlog has, within these limits. The least gets a sixteenth of the most.
	leastWeight, mostWeight = 32 << 10, 512 << 10
	// A turn keeps its part of the room for readPatience, and what it has brought does for workPatience. So no connection or machine can stop all backlogs.
	readPatience, workPatience = 400 * time.Millisecond, 2 * time.Second
)

// Gate gives backlogs the capacity that live samples leave. Those wait at it only if they are themselves more than the farm can take.
//
// It has room for only so much that the farm has yet to work off. So a live sample finds no more than that of each edge
// in front of it, however much the gateways have kept. A connection waits only while that room is full.
// Those that wait get shares by their weights, so that each keeps hearing from its edge, and all catch up together.
//
// It is safe for concurrent use. A nil Gate lets everything in.
type Gate struct {
	holds     *Holds
	least     int
	workedOff func(context.Context)
	wake      chan struct{}

	mu   sync.Mutex
	line line
	// room was worked out at sized, when the farm had cleared so much.
	room, clearedThen int
	sized             time.Time
	// taken is the cost of all backlogs so far. The farm has been asked about so much of that, and has cleared so much.
	taken, askedAbout, cleared int
	// expected is what the connections that have a turn are likely to bring.
	expected int
	// served is how much each connection that has always waited has been let bring, at the least weight.
	served    int
	joined    int
	waited    map[*Place]bool // Those that wait, or have lately been held.
	brokenOff mesh.Unread
	spreading
	door
}

// NewGate returns the gate of an edge with some processors. workedOff returns when every edge has dealt with what it had
// been sent by this one, or its context ends.
func NewGate(processors int, workedOff func(context.Context)) *Gate {
	return &Gate{
		least: max(processors, 2) * leastRoom, workedOff: workedOff, wake: make(chan struct{}, 1), waited: map[*Place]bool{}, brokenOff: mesh.Unread{},
		door: door{knock: make(chan struct{}, 1)},
	}
}

// NoteWaitsIn must be called before the gate is used, if at all.
func (g *Gate) NoteWaitsIn(holds *Holds) { g.holds = holds }

// Holds returns where the edge's servers note whom they keep waiting. It may be nil.
func (g *Gate) Holds() *Holds {
	if g == nil {
		return nil
	}
	return g.holds
}

// Run lets in backlogs, and new connections, until ctx ends.
func (g *Gate) Run(ctx context.Context) {
	var work sync.WaitGroup
	defer work.Wait()
	work.Go(func() { g.runDoor(ctx) })
	g.mu.Lock()
	g.room = g.least
	g.letIn()
	g.mu.Unlock()
	for {
		select {
		case <-ctx.Done():
			return
		case <-g.wake:
		}
		g.mu.Lock()
		if taken := g.taken; g.isTimeToAsk() {
			g.askedAbout = taken
			work.Go(func() { g.clear(ctx, taken) })
		}
		g.mu.Unlock()
	}
}

func (g *Gate) isTimeToAsk() bool {
	unasked := g.taken - g.askedAbout
	return unasked >= g.room/asksPerRoom || unasked > 0 && len(g.line) > 0 && g.cleared == g.askedAbout
}

// clear makes room once the farm has worked off what had been taken by some moment.
func (g *Gate) clear(ctx context.Context, taken int) {
	ctx, cancel := context.WithTimeout(ctx, workPatience)
	defer cancel()
	g.workOff(ctx)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.cleared = max(g.cleared, taken)
	g.letIn()
}

// resize goes by what the farm has lately cleared. Busy edges are slow to answer however little they were given,
// and one fixed room for each answer can be less than the gateways make meanwhile.
func (g *Gate) resize() {
	if took := time.Since(g.sized); took >= roomTime {
		fits := float64(g.cleared-g.clearedThen) * roomTime.Seconds() / took.Seconds()
		g.room, g.sized, g.clearedThen = max(g.least, min(2*g.room, int(fits))), time.Now(), g.cleared
	}
}

func (g *Gate) hasRoom() bool { return g.taken-g.cleared+g.expected < g.room }

// letIn gives turns to those that wait, for as long as there is room.
func (g *Gate) letIn() {
	if g.room == 0 { // It is not yet run.
		return
	}
	g.resize()
	for len(g.line) > 0 && g.hasRoom() {
		p := heap.Pop(&g.line).(*Place)
		p.beginTurn()
		chans.Signal(p.turn)
	}
	if g.isTimeToAsk() {
		chans.Signal(g.wake)
	}
}

func (p *Place) beginTurn() {
	g := p.gate
	g.expected, g.served = g.expected+p.owed, max(g.served, p.rank)
	p.expected, p.owed, p.isInside = p.owed, 0, true
	p.lapse = time.AfterFunc(readPatience, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		p.giveBackRoom()
	})
}

func (p *Place) giveBackRoom() {
	p.gate.expected, p.expected = p.gate.expected-p.expected, 0
	p.gate.letIn()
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
	expected     int // Its part of the gate's, until it leaves or its turn lapses.
	lapse        *time.Timer
	hasBrought   bool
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
// A small message needs a turn only while the edge owes answers. So such a connection has no need of the door.
func (p *Place) Expect(bytes int) {
	if p == nil {
		return
	}
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	if p.owed = bytes; p.gate.owesAnswers() {
		p.owed = max(bytes, turnCost)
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

func (p *Place) weight() int {
	return int(min(max(float64(p.backlogCost)/max(p.backlogSpan.Len().Seconds(), 0.1), leastWeight), mostWeight))
}

// join reports whether the connection has to wait.
func (p *Place) join() bool {
	g := p.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case p.owed < turnCost:
		return false
	case len(g.line) == 0 && g.hasRoom():
		p.beginTurn()
		return false
	}
	g.joined++
	p.number = g.joined
	p.beginWait()
	heap.Push(&g.line, p)
	g.letIn()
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
		p.owed, p.rank, g.taken = p.owed+cost, max(p.rank, g.served)+cost*leastWeight/p.weight(), g.taken+cost
		p.unread[e.Turbine] = mesh.Backlog{Kinds: p.unread[e.Turbine].Kinds.Or(e.Kinds), From: e.Span.To}
	}
	if len(entries) > 0 && !p.hasBrought {
		if p.hasBrought = true; len(p.unread) == 0 {
			g.admitOne() // It has taken nobody's place at the door.
		}
	}
	if p.isInside {
		p.isInside = false
		p.lapse.Stop()
	}
	p.giveBackRoom()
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
	return hasLive && old <= mostRestated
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
