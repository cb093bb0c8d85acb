package pubsub

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// While a farm has no quorum, other edges stand in for a shard's holders, which don't know of
// it when they return. A source that can't send its samples again must therefore ask every edge.

const (
	askWithin = 5 * mesh.Beat
	// minorityAfter is how long the same edges must have been in reach, for fewer than most to be all there are.
	minorityAfter = 2 * time.Second
)

// askAll returns the answers of the edges in reach that give one in time, or an error if they are too few.
func (s *session) askAll(ctx context.Context, request openRequest) (map[string]openReply, error) {
	n := s.node
	away := func(edge string) bool { return !n.Mesh.Reachable(edge) }
	// An edge that has just returned meets the others one by one.
	for began := time.Now(); time.Since(n.Mesh.Steady()) < askWithin && time.Since(began) < 2*askWithin && ctx.Err() == nil &&
		slices.ContainsFunc(n.routing.Load().View.With(state.Live), away); {
		time.Sleep(mesh.Beat / 4)
	}
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	var asks sync.WaitGroup
	var mu sync.Mutex
	replies := map[string]openReply{}
	for edge := range n.Mesh.Statuses() {
		asks.Go(func() {
			if reply, err := n.open.Call(ctx, edge, request); err == nil {
				mu.Lock()
				defer mu.Unlock()
				replies[edge] = reply
			}
		})
	}
	asks.Wait()
	if n.tooFew(len(replies)) {
		return nil, ingest.ErrNotReady
	}
	return replies, nil
}

// tooFew reports whether this edge should hear from more than some edges before it trusts their word.
func (n *Node) tooFew(heard int) bool {
	edges := len(n.routing.Load().View.Edges)
	minority := 2*heard <= edges && time.Since(n.Mesh.Steady()) < minorityAfter
	// Edges that return together may be most of the farm, and yet not have met two that stood in.
	returning := edges-heard >= copies && time.Since(n.Mesh.Alone()) < minorityAfter
	return heard < min(copies, edges) || minority || returning
}

// Confirm implements ingest.Session.
func (s *session) Confirm(ctx context.Context) error {
	s.mu.Lock()
	request := openRequest{Shards: s.shards, Writer: s.writer, Brief: true}
	s.mu.Unlock()
	began := time.Now()
	replies, err := s.askAll(ctx, request)
	for _, reply := range replies {
		if reply.Writer > s.writer {
			return ingest.ErrReplaced
		}
	}
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.confirmed = began
	}
	return err
}

// WasAway implements ingest.Session.
func (s *session) WasAway() bool {
	alone := s.node.Mesh.Alone()
	s.mu.Lock()
	defer s.mu.Unlock()
	return alone.After(s.confirmed)
}

// WholeSince implements ingest.Session.
func (s *session) WholeSince() sample.Time {
	n := s.node
	n.mu.Lock()
	defer n.mu.Unlock()
	if r := n.routing.Load(); len(r.Live) < len(r.View.Edges) {
		return sample.Forever
	}
	return sample.At(n.routedAt)
}

// askStandIns moves a position on to the furthest that any edge has seen.
func (s *session) askStandIns(ctx context.Context, position *ingest.Position) error {
	replies, err := s.askAll(ctx, openRequest{Shards: s.shards, Writer: s.writer, Spare: position.Unsure != 0})
	if err != nil {
		return err
	}
	kept := sample.Forever
	for i, shard := range s.shards {
		through, sure := sample.Time(0), false
		for edge, reply := range replies {
			through = max(through, reply.Through[i])
			sure = sure || reply.Unsure[i] == 0 && slices.Contains(s.routing.routes[shard].holders, edge)
		}
		if sure {
			kept = min(kept, through)
		}
	}
	if kept != sample.Forever {
		position.Kept = max(position.Kept, kept)
	}

	var furthest sample.Time
	for _, edge := range s.routing.routes[s.shards[0]].holders {
		if reply, ok := replies[edge]; ok {
			furthest = max(furthest, reply.Through[0])
		}
	}
	var behind [][]byte // As the two sides met, one may have taken samples that it never sealed.
	for _, reply := range replies {
		if reply.Through[0] > furthest {
			furthest, position.Notes = reply.Through[0], reply.Notes[0]
		}
		if reply.Through[0] <= position.Kept {
			behind = append(behind, reply.Notes[0]...)
		}
	}
	if len(position.Notes) > 0 && furthest >= position.Kept {
		position.Notes = append(behind, position.Notes...)
	}
	if spare := s.bestSpare(replies); spare.Spare != nil {
		if position.Spare = spare.Spare; kept == sample.Forever { // This edge's routing is out of date.
			position.Kept = max(position.Kept, spare.SpareThrough)
		}
	}
	return nil
}
