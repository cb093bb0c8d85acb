package pubsub

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/edge/history"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

const maxUnacked = 128 << 20 // Bytes a session.

var errUnacked = errors.New("no second machine has taken this turbine's samples for too long")

// ingress is the sessions of the gateways that are connected to this edge.
type ingress struct {
	lastStream atomic.Uint64
	sessionsMu sync.Mutex
	sessions   map[uint64]*session // By stream.
}

// session sends one source's batches to the holders of its shards, and keeps each
// until they all have it. Whenever the routing changes or a message may have been
// lost, it starts a new stream, and sends each holder what it has not acknowledged.
type session struct {
	node   *Node
	source ingest.Source
	writer uint64 // A holder takes batches only from the highest writer that it knows.
	acked  func(batches int)

	open  context.Context // Ends when it is closed.
	close func()

	mu         sync.Mutex
	err        error
	confirmed  time.Time // When the edges were last asked, and knew of no later session.
	stream     uint64
	routing    *Routing
	generation uint64
	shards     []history.Shard
	targets    []target
	enough     bool // The targets are two machines, or the farm has only one.
	safe       int  // Batches acknowledged. The rest are in unacked.
	unacked    []batch
	opened     time.Time
	found      sample.Time // How far the source had come then.
	end        sample.Time // Of the last batch.
	bytes      int
	spare      [][]byte
	parts      [][][]byte // By component: one entry's runs.
	pile       pile
}

type batch struct {
	ingest.Batch
	after sample.Time // The end of the session's batch before, or zero.
}

// target is one holder of some of a session's shards.
type target struct {
	edge   string
	shards []history.Shard
	needed bool // It is live, so an acknowledgement waits for it.
	pace   mesh.Pace
	has    int
	// away says that it was out of reach when the stream started, so it gets none of it.
	away bool
}

type openRequest struct {
	Shards []history.Shard
	Writer uint64
	Brief  bool `cbor:",omitempty"` // It wants no notes.
	Spare  bool `cbor:",omitempty"` // It wants openReply.Spare.
}

type openReply struct {
	Through []sample.Time
	Notes   [][][]byte
	Writer  uint64        // The highest that it knows.
	Unsure  []sample.Time // By shard: see Node.unsure.
	// Spare is its notes of all the shards, oldest first. They reach SpareThrough.
	Spare        [][]byte    `cbor:",omitempty"`
	SpareThrough sample.Time `cbor:",omitempty"`
}

// Open implements part of ingest.Sink.
func (n *Node) Open(ctx context.Context, source ingest.Source, acked func(batches int)) (ingest.Session, ingest.Position, error) {
	r := n.routing.Load()
	// A claim ends the session before it, even if this one then fails to open.
	if r == nil || r.Member.Role == state.Down || source.Noted && n.tooFew(len(n.Mesh.Statuses())) {
		return nil, ingest.Position{}, ingest.ErrNotReady
	}
	s := &session{node: n, source: source, acked: acked, writer: uint64(sample.Now()), confirmed: time.Now()}
	s.route(r)
	if len(s.shards) == 0 {
		return nil, ingest.Position{}, fmt.Errorf("turbine %d has no such sensors in the catalogue", source.Turbine)
	}
	for range 3 {
		position, highest, err := s.claim(ctx)
		if err != nil {
			return nil, position, err
		}
		if highest == s.writer {
			if position.Writer = s.writer; source.Noted {
				if err := s.askStandIns(ctx, &position); err != nil {
					return nil, position, err
				}
			}
			s.open, s.close = context.WithCancel(context.WithoutCancel(ctx))
			s.begin(position.Through)
			return s, position, nil
		}
		s.writer = highest + 1
	}
	return nil, ingest.Position{}, ingest.ErrReplaced
}

// begin leaves the first stream to the first Append, unless the source can be recalled without one.
func (s *session) begin(through sample.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.routing, s.opened, s.found = nil, time.Now(), through; s.vouches() {
		s.refresh()
	}
}

// claim fences the source's earlier sessions, and asks how far they came. A holder
// that doesn't answer is left out: it only makes the source send more again.
func (s *session) claim(ctx context.Context) (position ingest.Position, highest uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	type answer struct {
		target *target
		reply  openReply
		err    error
	}
	answers := make(chan answer, len(s.targets))
	for i := range s.targets {
		t, writer := &s.targets[i], s.writer
		go func() {
			reply, err := s.node.open.Call(ctx, t.edge, openRequest{Shards: t.shards, Writer: writer})
			answers <- answer{t, reply, err}
		}()
	}
	through, highest := map[history.Shard]sample.Time{}, s.writer
	kept := map[history.Shard]bool{}
	position.Unsure = sample.Now()
	for range s.targets {
		a := <-answers
		if a.err != nil {
			continue
		}
		highest = max(highest, a.reply.Writer)
		for i, until := range a.reply.Unsure {
			shard := a.target.shards[i]
			if kept[shard] = kept[shard] || until == 0; shard == s.shards[0] { // It has the notes.
				position.Unsure = min(position.Unsure, until)
			}
		}
		for i, shard := range a.target.shards {
			have, known := through[shard]
			t := a.reply.Through[i]
			if notes := a.reply.Notes[i]; shard == s.shards[0] && (!known || t > have || t == have && len(notes) > len(position.Notes)) {
				position.Notes = notes
			}
			through[shard] = max(have, t)
		}
	}
	if len(through) == 0 {
		return position, highest, ingest.ErrNotReady
	}
	position.Through = slices.Min(slices.Collect(maps.Values(through)))
	position.Kept = position.Through
	if maps.DeleteFunc(through, func(shard history.Shard, _ sample.Time) bool { return !kept[shard] }); len(through) > 0 {
		position.Kept = slices.Min(slices.Collect(maps.Values(through)))
	}
	return position, highest, nil
}

func (s *session) route(r *Routing) {
	s.routing, s.shards, s.targets = r, r.shardsOf(s.source), nil
	s.enough = len(r.Live) >= min(copies, len(r.View.Edges))
	s.parts = make([][][]byte, len(r.Layout))
	for _, shard := range s.shards {
		rt := r.routes[shard]
		for rank, edge := range rt.holders {
			i := slices.IndexFunc(s.targets, func(t target) bool { return t.edge == edge })
			if i < 0 {
				i, s.targets = len(s.targets), append(s.targets, target{edge: edge, has: s.safe})
			}
			t := &s.targets[i]
			t.shards = append(t.shards, shard)
			t.needed = t.needed || rank < rt.live
			if rank == 0 {
				t.pace = max(t.pace, rt.pace)
			}
		}
	}
}

// Append implements ingest.Session.
func (s *session) Append(b *ingest.Batch) error {
	s.awaitWindow(b.Span)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err == nil && s.bytes > maxUnacked {
		s.err = errUnacked
	}
	if s.err != nil {
		return s.err
	}
	s.refresh()
	kept := batch{*b, s.end}
	s.end = max(s.end, b.Span.To)
	kept.Runs, kept.Note = nil, slices.Clone(b.Note)
	if last := len(s.spare) - 1; last >= 0 {
		kept.Runs, s.spare = s.spare[last], s.spare[:last]
	}
	kept.Runs = append(kept.Runs[:0], b.Runs...)
	s.unacked, s.bytes = append(s.unacked, kept), s.bytes+len(kept.Runs)+len(kept.Note)
	s.sendLatest()
	return nil
}

// Err implements ingest.Session.
func (s *session) Err() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.err
}

// refresh starts a new stream if the last can't be trusted.
func (s *session) refresh() {
	n := s.node
	r, generation := n.routing.Load(), n.Mesh.Generation()
	back := func(t target) bool { return t.away && n.Mesh.Reachable(t.edge) }
	if s.err != nil || r == s.routing && generation == s.generation && !slices.ContainsFunc(s.targets, back) {
		return
	}
	n.sessionsMu.Lock()
	delete(n.sessions, s.stream)
	s.stream, s.generation = n.lastStream.Add(1), generation
	n.sessions[s.stream] = s
	n.sessionsMu.Unlock()
	if r != s.routing {
		s.route(r)
	}
	s.pile = pile{}
	// While one holder is gone, the backlog grows, and the others need none of it again.
	first := s.safe + len(s.unacked)
	for i := range s.targets {
		t := &s.targets[i]
		if t.away = !n.Mesh.Reachable(t.edge); t.away {
			t.has = min(t.has, s.safe) // It may be restarting.
		} else {
			first = min(first, t.has)
		}
	}
	for i := max(first, s.safe) - s.safe; i < len(s.unacked); i++ {
		s.send(i, i+1, everyTarget)
	}
}

func (n *Node) resendAll() {
	n.sessionsMu.Lock()
	sessions := slices.Collect(maps.Values(n.sessions))
	n.sessionsMu.Unlock()
	for _, s := range sessions {
		s.mu.Lock()
		if s.refresh(); time.Since(s.pile.since) > 2*shortBatch {
			s.sendPile(len(s.unacked))
		}
		s.mu.Unlock()
	}
}

// receiveAck takes a stream and a count of batches, or zero for "you have been replaced".
func (n *Node) receiveAck(from string, body []byte) {
	w := words(body)
	stream, count := w.next(), int(w.next())
	n.sessionsMu.Lock()
	s := n.sessions[stream]
	n.sessionsMu.Unlock()
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stream != stream || s.generation != n.Mesh.Generation() || s.err != nil {
		return
	}
	if count == 0 {
		s.err = ingest.ErrReplaced
		return
	}
	safe := s.safe + len(s.unacked)
	for i := range s.targets {
		t := &s.targets[i]
		if t.edge == from {
			t.has = max(t.has, count)
		}
		if t.needed {
			safe = min(safe, t.has)
		}
	}
	if safe == s.safe || !s.enough {
		return
	}
	for _, b := range s.unacked[:safe-s.safe] {
		s.bytes -= len(b.Runs) + len(b.Note)
		if len(s.spare) < 8 {
			s.spare = append(s.spare, b.Runs)
		}
	}
	s.unacked, s.safe = slices.Delete(s.unacked, 0, safe-s.safe), safe
	s.acked(safe)
}

// Close implements ingest.Session.
func (s *session) Close() {
	s.close()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sendPile(len(s.unacked))
	s.err = errors.New("the session is closed")
	s.node.sessionsMu.Lock()
	defer s.node.sessionsMu.Unlock()
	delete(s.node.sessions, s.stream)
}

// SetCuts notes where the wanted windows end. The batch that closes one is sent to
// its holders at once, since a picture waits for it.
func (n *Node) SetCuts(cuts []*cut.Cut) {
	ends, now := map[int][]sample.Time{}, sample.Now()
	for _, c := range cuts {
		for _, want := range c.Wants {
			for _, turbine := range want.Turbines {
				if want.Span.To > now-sample.Second {
					ends[turbine] = append(ends[turbine], want.Span.To)
				}
			}
		}
	}
	n.ends.Store(&ends)
}
