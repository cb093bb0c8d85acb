package keep

import (
	"context"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Gathered is what some edges' logs have for a query.
type Gathered struct {
	log.Found
	Away []string // The edges that could not be asked, or are not yet sure of their disks.
	// Begun is when each log was begun that has replaced an earlier one. It lacks what came before, but for what it has copied.
	// A retired edge counts as such a log.
	Begun []sample.Time
	// Unfilled is when a log was begun that is still waiting to copy from an edge that is away, or zero.
	// An entry from before then may be on that edge alone.
	Unfilled sample.Time
	copies   int
	local    int // How many of the entries, from the first, are from this edge's log.
}

// OnlyElsewhere returns the entries that this edge's log lacks.
func (g *Gathered) OnlyElsewhere() []log.Entry {
	here := map[log.ID]bool{}
	for i := range g.local {
		here[g.Entries[i].ID] = true
	}
	delete(here, log.ID{}) // Entries from release 0.1.0 have no names.
	return slices.DeleteFunc(slices.Clone(g.Entries[g.local:]), func(e log.Entry) bool { return here[e.ID] })
}

// DropFieldBefore takes out the field entries that arrived before a time.
func (g *Gathered) DropFieldBefore(t sample.Time) {
	isOlder := func(e log.Entry) bool { return e.Form == log.Field && e.Arrived < t }
	others := slices.DeleteFunc(slices.Clone(g.Entries[g.local:]), isOlder)
	g.Entries = slices.DeleteFunc(g.Entries[:g.local], isOlder)
	g.local = len(g.Entries)
	g.Entries = append(g.Entries, others...)
}

// Blind reports whether every copy of an entry may be on edges that are away.
func (g *Gathered) Blind() bool { return len(g.Away) >= g.copies }

// MayHaveLostThrough returns the time up to which every copy of an entry may be away, or gone with its disk.
func (g *Gathered) MayHaveLostThrough() sample.Time {
	needed := g.copies - len(g.Away)
	switch {
	case needed <= 0:
		return sample.Forever
	case needed > len(g.Begun):
		return -sample.Forever
	}
	return slices.Sorted(slices.Values(g.Begun))[len(g.Begun)-needed]
}

type readReply struct {
	Count    int // Of Entries.
	Entries  []byte
	Lost     []log.Loss
	Born     sample.Time
	Checked  bool // The edge knows whether its disk is an old one.
	Refilled bool
}

// Local reads this edge's log alone.
func (k *Keeper) Local(q log.Query) *Gathered {
	found := k.log.Read(q)
	return &Gathered{Found: found, copies: 2, local: len(found.Entries)}
}

// Gather reads the logs of all the edges in reach.
func (k *Keeper) Gather(ctx context.Context, q log.Query) *Gathered {
	select {
	case <-k.placed: // Source stages are given their routing just before the keeper is.
	case <-ctx.Done():
	}
	table := k.table.Load()
	if table == nil {
		return &Gathered{Away: []string{k.Self}, copies: 1}
	}
	edges := table.Edges()
	replies, errs := make([]readReply, len(edges)), make([]error, len(edges))
	var calls sync.WaitGroup
	for i, edge := range edges {
		if edge != k.Self {
			calls.Go(func() { replies[i], errs[i] = k.read.Call(ctx, edge, q) })
		}
	}
	calls.Wait()

	// This edge's own log comes last, so that nothing which reached it meanwhile is missed.
	g := k.Local(q)
	g.copies = min(2, len(edges)+len(table.Retired))
	g.Begun = slices.Clone(table.Retired)
	count := 0
	for i := range replies {
		count += replies[i].Count
	}
	g.Entries = slices.Grow(g.Entries, count)
	for i, reply := range replies {
		if errs[i] != nil {
			g.Away = append(g.Away, edges[i])
			continue
		}
		if edges[i] == k.Self {
			reply = k.aboutItself()
		}
		if !reply.Checked && table.View.Edges[edges[i]].Role == state.Down {
			g.Away = append(g.Away, edges[i])
		}
		if reply.Born > table.Since[edges[i]] {
			g.Begun = append(g.Begun, reply.Born)
			if !reply.Refilled && awaitsAnother(table, errs, reply.Born) {
				g.Unfilled = max(g.Unfilled, reply.Born)
			}
		}
		g.Entries = appendParsed(g.Entries, reply.Entries)
		g.Lost = append(g.Lost, reply.Lost...)
	}
	return g
}

// awaitsAnother reports whether an edge that did not answer may have had the only other copy of what a disk lost at some time.
// What an edge held that had long been down by then had been copied again.
func awaitsAnother(table *route.Table, errs []error, lost sample.Time) bool {
	for i, edge := range table.Edges() {
		member := table.View.Edges[edge]
		wasLongGone := member.Role == state.Down && member.Since < lost-2*goneAfter
		if errs[i] != nil && !wasLongGone {
			return true
		}
	}
	return false
}

// aboutItself is a reply with no entries.
func (k *Keeper) aboutItself() readReply {
	return readReply{Checked: k.checked.Load(), Refilled: k.refilled.Load(), Born: k.log.Born()}
}

func (k *Keeper) answerRead(_ context.Context, q log.Query) (readReply, error) {
	found := k.log.Read(q)
	reply := k.aboutItself()
	reply.Lost = found.Lost
	size := 0
	for i := range found.Entries {
		found.Entries[i] = found.Entries[i].Only(q.Kinds)
		size += found.Entries[i].Size()
	}
	reply.Count, reply.Entries = len(found.Entries), make([]byte, 0, size)
	for i := range found.Entries {
		reply.Entries = found.Entries[i].Append(reply.Entries)
	}
	return reply, nil
}

func appendParsed(entries []log.Entry, encoded []byte) []log.Entry {
	for len(encoded) > 0 {
		e, rest, err := log.Parse(encoded)
		if err != nil {
			break
		}
		entries, encoded = append(entries, e), rest
	}
	return entries
}

// NoteLost has reads say that the farm has lost a span of a group.
func (k *Keeper) NoteLost(g sample.Group, span sample.Span) {
	loss := log.Loss{Kinds: sample.KindsOf(g.Kind), Span: span, Reason: records.CopiesLost}
	_ = k.log.NoteLost(map[int][]log.Loss{g.Turbine: {loss}}) // If the disk fails, the span is still missing, for a less exact reason.
}
