package mqtt

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
)

// An edge looks in its own log for nodes that have parked data or relayed births, soon after it starts or the farm changes, and every so often.
// Whoever else knew of that may be gone. It then looks for resends that were counted twice, too.
const sweepAfter, sweepEvery = 3 * time.Second, 10 * time.Minute

// nodeID names a node among all of a farm's.
type nodeID struct {
	Who         trust.Identity // Its gateway.
	Group, Node string
	// Client is set for a twin, each of whose clients brings all of a node's messages, and is followed by itself.
	Client string `cbor:",omitempty"`
}

func (id *nodeID) name() string { return id.Group + "/" + id.Node }

// own is the name under which the farm remembers it. No topic has a NUL.
func (id *nodeID) own() string {
	if id.Client == "" {
		return id.name()
	}
	return id.name() + "\x00" + id.Client
}

// leg is zero unless its gateway is a twin.
func (id *nodeID) leg(w *field.Write) series.Leg {
	if id.Client == "" {
		return 0
	}
	return w.LegOf(id.Client)
}

func (id *nodeID) source(device string) string { return id.own() + "/" + device }

// nodes holds those of an edge for as long as a connection or a clerk has them. Take its lock after a node's.
type nodes struct {
	inputs *field.Inputs
	ctx    context.Context
	cancel context.CancelFunc
	clerks sync.WaitGroup
	// These are for the bounds on memory. The sums are bytes.
	held, inBooks atomic.Int64
	backlog       chan struct{}

	mu    sync.Mutex
	byKey map[uint64]*edgeNode
}

// newNodes returns an edge's. Call stop at the end.
func newNodes(ctx context.Context, inputs *field.Inputs) *nodes {
	all := &nodes{inputs: inputs, byKey: map[uint64]*edgeNode{}, backlog: make(chan struct{}, 1)}
	all.ctx, all.cancel = context.WithCancel(ctx)
	inputs.OnParked(all.poked)
	all.clerks.Go(all.sweeps)
	return all
}

func (all *nodes) stop() {
	all.mu.Lock()
	all.cancel()
	all.mu.Unlock()
	all.clerks.Wait()
}

// acquire returns a node, which is kept until it is released as often.
func (all *nodes) acquire(key uint64, id nodeID) *edgeNode {
	all.mu.Lock()
	defer all.mu.Unlock()
	n := all.byKey[key]
	if n == nil {
		n = newEdgeNode(all, key, id)
		all.byKey[key] = n
	}
	n.users++
	return n
}

func (all *nodes) release(n *edgeNode) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if n.users--; n.users == 0 {
		delete(all.byKey, n.key)
		all.held.Add(-n.counted)
		all.inBooks.Add(-n.book.counted)
	}
}

// with calls a function under a node's lock.
func (all *nodes) with(key uint64, id nodeID, do func(*edgeNode)) {
	n := all.acquire(key, id)
	defer all.release(n)
	n.mu.Lock()
	defer n.mu.Unlock()
	do(n)
}

// unlink is called under the node's lock.
func (sp *sparkplug) unlink(l *link) {
	n := l.node
	n.links = slices.DeleteFunc(n.links, func(other *link) bool { return other == l })
	delete(sp.links, [2]string{n.Group, n.Node})
	sp.all.release(n)
}

// ofGateway lists its nodes.
func (all *nodes) ofGateway(name string) []*edgeNode {
	all.mu.Lock()
	defer all.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(all.byKey)), func(n *edgeNode) bool { return n.Who.Name != name })
}

// startClerk runs a node's, unless the edge is stopping.
func (all *nodes) startClerk(n *edgeNode) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.ctx.Err() != nil {
		return
	}
	n.users++
	all.clerks.Go(func() {
		defer all.release(n)
		n.keepBook(all.ctx)
	})
}

// poked takes another edge's word that it has parked something of a node's since a time. It waits for no node's lock.
func (all *nodes) poked(key uint64, since sample.Time) {
	all.mu.Lock()
	n := all.byKey[key]
	all.mu.Unlock()
	if n != nil {
		n.wake(since)
	}
}

func (all *nodes) sweeps() {
	var swept time.Time
	var seen, last uint64
	for chans.Sleep(all.ctx, sweepAfter) {
		epoch := all.inputs.Sink.Epoch()
		if epoch == seen && (epoch != last || time.Since(swept) >= sweepEvery) && all.inputs.Sink.Catalog() != nil {
			swept, last = time.Now(), epoch
			for key, record := range all.inputs.ParkedHere(log.ParkedNodes) {
				all.with(key, unmarshal[nodeID](record), func(n *edgeNode) { n.wake(sample.Now()) })
			}
			for key, record := range all.inputs.ParkedHere(log.ParkedRelayed) {
				all.with(key, unmarshal[nodeID](record), func(n *edgeNode) {
					n.duties.isAllDue = true
					n.wake(sample.Now())
				})
			}
			all.inputs.DropCopies(all.ctx)
		} else if all.inputs.HasSuspects() {
			all.inputs.DropCopies(all.ctx)
		}
		seen = epoch
	}
}
