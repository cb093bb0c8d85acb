// Package pubsub moves a farm's samples: from any edge to the two holders of each
// shard, from a shard's primary to the tasks that read it, and from whoever has a
// span to whoever lacks it.
//
// A primary never waits for a subscriber. It pushes each batch once, and a task that
// could not take it asks for the span when it can, so a slow task delays only itself
// and its backlog lives in history, under history's budgets.
package pubsub

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/history"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// The kinds of message and call.
const (
	kindEntry = mesh.FirstKind + iota
	kindAck
	kindPush
	kindMarker
	kindOpen
	kindRead
	kindPull
	kindLacks
	kindExpect
	kindPulse
	kindHoles
	kindRefill
	// NextKind is the first kind that this package leaves to others.
	NextKind
)

// Subscriber takes what primaries publish for this edge's tasks. It must be quick.
type Subscriber interface {
	Push(p Push)
	Marker(m Marker)
}

// Options configure a Node.
type Options struct {
	Self  string
	Mesh  *mesh.Mesh
	Store *history.Store
	// Led reports whether this edge has lately heard from a leader of the ledger.
	Led func() bool
	// Started is when the edge began to start, before it read its disk.
	Started time.Time
	Log     *slog.Logger
}

// Node is one edge's part in moving samples. It is safe for concurrent use.
type Node struct {
	Options
	subscriber Subscriber
	routing    atomic.Pointer[Routing]
	retention  atomic.Pointer[history.Retention]
	ends       atomic.Pointer[map[int][]sample.Time] // By turbine: where wanted windows end.
	mend       chan struct{}
	encoding   chan struct{} // Taken by a large encoding, so that it leaves a core for alerts.

	open   *mesh.Method[openRequest, openReply]
	read   *mesh.Method[readRequest, readReply]
	pull   *mesh.Method[pullRequest, pullReply]
	offers *mesh.Method[[]lack, []offer]

	mu        sync.Mutex // Guards what follows, and orders a shard's pushes and markers.
	held      map[history.Shard]*held
	lastNote  uint64
	routedAt  time.Time
	outage    outage
	pulses    pulses
	judged    time.Time // How far the farm had carried its batches at the last look for silence.
	faults    []fault
	greetings greetings

	rush
	ingress
	refills refills
	past    past
}

// New registers the node with its mesh. Call Subscribe before the mesh runs.
func New(opts Options) *Node {
	n := &Node{Options: opts, held: map[history.Shard]*held{}, mend: make(chan struct{}, 1), encoding: make(chan struct{}, 1)}
	n.sessions = map[uint64]*session{}
	n.lastStream.Store(uint64(sample.Now())) // An acknowledgement for an earlier process matches nothing.
	n.ends.Store(&map[int][]sample.Time{})
	n.pulses, n.greetings = pulses{}, greetings{}
	n.Mesh.Handle(kindExpect, n.receiveExpect)
	n.Mesh.Handle(kindPulse, n.receivePulse)
	n.Mesh.Handle(kindEntry, n.receiveEntry)
	n.Mesh.Handle(kindAck, n.receiveAck)
	n.Mesh.Handle(kindPush, n.receivePush)
	n.Mesh.Handle(kindMarker, n.receiveMarker)
	n.open = mesh.NewMethod(n.Mesh, kindOpen, n.answerOpen)
	n.read = mesh.NewMethod(n.Mesh, kindRead, n.answerRead)
	n.pull = mesh.NewMethod(n.Mesh, kindPull, n.answerPull)
	n.offers = mesh.NewMethod(n.Mesh, kindLacks, n.answerLacks)
	n.registerRefills()
	return n
}

// Subscribe sets the receiver of pushes and markers.
func (n *Node) Subscribe(s Subscriber) { n.subscriber = s }

// Routing returns the routing in force, or nil.
func (n *Node) Routing() *Routing { return n.routing.Load() }

// Healthy reports whether this edge works with most of its farm.
func (n *Node) Healthy() bool {
	r := n.routing.Load()
	return r != nil && r.Member.Role != state.Down && n.Led()
}

// SetRetention tells what the shards' holders should have.
func (n *Node) SetRetention(r *history.Retention) { n.retention.Store(r) }

// Run does the node's timed work until ctx ends.
func (n *Node) Run(ctx context.Context) {
	var work sync.WaitGroup
	defer work.Wait()
	work.Go(func() { n.runRepairs(ctx) })
	work.Go(func() { n.runRefills(ctx) })
	ticks := chans.Every(ctx, noticeEvery)
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			n.sendPulses()
			n.watchSources()
			n.resendAll()
		}
	}
}
