package ledger

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// An entry's data is a kind, the proposer's session u64, its number u64, and the command.
const (
	commandKind, probeKind = 1, 2
	proposalHeader         = 17

	// proposeWithin is how long Propose keeps a command while there is no leader.
	proposeWithin = time.Second
	maxBatch      = 4 << 20
)

// requests are this member's proposals and barriers.
//
// A proposal can be lost without a word, and sending it twice could apply it twice.
// So each attempt has a rising number, and the roster ignores a number lower than one
// it has applied. Once a later attempt is applied, even an empty probe, the earlier
// ones are dead for certain, and are sent anew.
type requests struct {
	session, n uint64
	queued     []*proposal
	sent       []*proposal // By number. Only those of Commit.
	bytes      int
	probeAt    time.Time
	barriers   []*barrier
}

type proposal struct {
	cmd  []byte
	n    uint64
	at   time.Time  // When it was queued.
	done chan error // Nil for Propose.
}

type barrier struct {
	n       uint64 // Zero until it is first sent.
	retryAt time.Time
	index   uint64 // What the Machine must reach. Zero until the leader has said.
	done    chan error
}

func (p *proposal) weight() int { return len(p.cmd) + entryWeight }

func (p *proposal) finish(err error) {
	if p != nil {
		p.done <- err
	}
}

func parseProposal(data []byte) (session, n uint64, cmd []byte, ok bool) {
	if len(data) < proposalHeader {
		return 0, 0, nil, false
	}
	if data[0] == commandKind {
		cmd = data[proposalHeader:]
	}
	return binary.BigEndian.Uint64(data[1:]), binary.BigEndian.Uint64(data[9:]), cmd, true
}

func (q *requests) entry(kind byte, cmd []byte) *pb.Entry {
	q.n++
	data := binary.BigEndian.AppendUint64(append(make([]byte, 0, proposalHeader+len(cmd)), kind), q.session)
	return &pb.Entry{Data: append(binary.BigEndian.AppendUint64(data, q.n), cmd...)}
}

// Propose offers a command and returns at once. The command may be lost, but is never
// applied twice, or after one that this member proposed later. The caller must not change cmd.
func (g *Group) Propose(cmd []byte) {
	if err := g.offer(&proposal{cmd: cmd}); err != nil {
		g.log.Warn("dropped a proposal", "error", err)
	}
}

// Commit returns nil once the command has been applied here, once. It keeps trying
// through changes of leader. If ctx ends first, the command may yet be applied.
func (g *Group) Commit(ctx context.Context, cmd []byte) error {
	p := &proposal{cmd: cmd, done: make(chan error, 1)}
	if err := g.offer(p); err != nil {
		return err
	}
	return g.await(ctx, p.done, func(q *requests) {
		before := len(q.queued) + len(q.sent)
		q.queued, q.sent = without(q.queued, p), without(q.sent, p)
		q.bytes -= (before - len(q.queued) - len(q.sent)) * p.weight()
	})
}

// Barrier returns nil once this member has applied all that was committed before the call.
func (g *Group) Barrier(ctx context.Context) error {
	b := &barrier{done: make(chan error, 1)}
	g.mu.Lock()
	g.requests.barriers = append(g.requests.barriers, b)
	g.mu.Unlock()
	g.wake.ring()
	return g.await(ctx, b.done, func(q *requests) { q.barriers = without(q.barriers, b) })
}

func (g *Group) offer(p *proposal) error {
	if len(p.cmd) > MaxCommand {
		return fmt.Errorf("a change of %d bytes is over the limit of %d", len(p.cmd), MaxCommand)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	q := &g.requests
	if q.bytes+p.weight() > maxBacklog {
		return ErrBusy
	}
	p.at = time.Now()
	q.queued, q.bytes = append(q.queued, p), q.bytes+p.weight()
	g.wake.ring()
	return nil
}

func (g *Group) await(ctx context.Context, done chan error, withdraw func(*requests)) error {
	select {
	case err := <-done:
		return err
	case <-g.ctx.Done():
		return ErrClosed
	case <-ctx.Done():
		g.mu.Lock()
		defer g.mu.Unlock()
		withdraw(&g.requests)
		return ctx.Err()
	}
}

// submit passes what is due to Raft.
func (g *Group) submit() {
	q, now := &g.requests, time.Now()
	for len(q.queued) > 0 && q.queued[0].done == nil && now.Sub(q.queued[0].at) > proposeWithin {
		q.bytes -= q.queued[0].weight()
		q.queued = q.queued[1:]
	}
	if g.lead == raft.None || !g.active() || g.leads() && !g.established() {
		return
	}
	for _, b := range q.barriers {
		if b.index == 0 && !now.Before(b.retryAt) {
			if b.n == 0 {
				b.n = random()
			}
			b.retryAt = now.Add(retryAfter)
			g.node.ReadIndex(binary.BigEndian.AppendUint64(nil, b.n))
		}
	}
	if g.backedUp() {
		return
	}
	if len(q.sent) > 0 && !now.Before(q.probeAt) {
		q.probeAt = now.Add(retryAfter)
		g.propose([]*pb.Entry{q.entry(probeKind, nil)})
	}
	for len(q.queued) > 0 {
		var entries []*pb.Entry
		for size := 0; len(q.queued) > 0 && size < maxBatch; q.queued = q.queued[1:] {
			p := q.queued[0]
			q.queued[0] = nil
			if p.done == nil {
				q.bytes -= p.weight()
				if now.Sub(p.at) > proposeWithin {
					continue
				}
			} else {
				q.sent = append(q.sent, p)
			}
			entries = append(entries, q.entry(commandKind, p.cmd))
			p.n, size = q.n, size+p.weight()
		}
		if len(entries) > 0 {
			q.probeAt = now.Add(retryAfter)
			g.propose(entries)
		}
	}
}

func (g *Group) propose(entries []*pb.Entry) {
	g.step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(g.self.ID), Entries: entries})
}

// takeSent removes and returns the attempts numbered up to n.
func (q *requests) takeSent(n uint64) []*proposal {
	i := 0
	for i < len(q.sent) && q.sent[i].n <= n {
		i++
	}
	taken := slices.Clone(q.sent[:i])
	clear(q.sent[:i])
	q.sent = q.sent[i:]
	return taken
}

// reached notes that attempt n is being applied, and returns who waits for it, if anyone.
func (q *requests) reached(n uint64) *proposal {
	if dead := q.takeSent(n - 1); len(dead) > 0 {
		q.queued = append(dead, q.queued...)
	}
	for _, p := range q.takeSent(n) {
		q.bytes -= p.weight()
		return p
	}
	return nil
}

// skipped gives up on the attempts that a snapshot may hide.
func (q *requests) skipped(r *roster) {
	last, certain := r.last(q.session)
	if !certain {
		last = q.n
	}
	for _, p := range q.takeSent(last) {
		q.bytes -= p.weight()
		p.finish(ErrUnknown)
	}
}

func (q *requests) leaderChanged() {
	q.probeAt = time.Time{}
	for _, b := range q.barriers {
		b.retryAt = time.Time{}
	}
}

// restart adds the barrier that makes a new life ready.
func (q *requests) restart() {
	q.barriers = append(q.barriers, &barrier{done: make(chan error, 1)})
}

func (g *Group) answered(state raft.ReadState) {
	for _, b := range g.requests.barriers {
		if b.index == 0 && len(state.RequestCtx) == 8 && b.n == binary.BigEndian.Uint64(state.RequestCtx) {
			b.index = state.Index
		}
	}
	g.release()
}

// release ends the barriers that the Machine has passed.
func (g *Group) release() {
	g.requests.barriers = slices.DeleteFunc(g.requests.barriers, func(b *barrier) bool {
		if b.index == 0 || b.index > g.applied {
			return false
		}
		if !g.ready {
			g.ready, g.reviewedAt = true, time.Time{} // The next tick tells the others.
		}
		b.done <- nil
		return true
	})
}
