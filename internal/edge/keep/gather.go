package keep

import (
	"context"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Gathered is what some edges' logs have for a query.
type Gathered struct {
	log.Found
	Away []string // The edges that could not be asked, or are not yet sure of their disks.
	// Unfilled is when a log was begun that is still waiting to copy from an edge that is away, or zero.
	// An entry from before then may be on that edge alone.
	Unfilled sample.Time
	doubt
	local int // How many of the entries, from the first, are from this edge's log.
	// adopted is those of them that a census has lately brought, and so no source stage was given.
	adopted []log.ID
}

// OnlyElsewhere returns the entries that this edge's source stages were not given.
func (g *Gathered) OnlyElsewhere() []log.Entry {
	here := map[log.ID]bool{}
	for i := range g.local {
		here[g.Entries[i].ID] = true
	}
	for _, id := range g.adopted {
		delete(here, id)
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

type readReply struct {
	Count   int // Of Entries.
	Entries []byte
	Lost    []log.Loss
	Disk    disk
}

// Local reads this edge's log alone.
func (k *Keeper) Local(q log.Query) *Gathered {
	found := k.log.Read(q)
	return &Gathered{Found: found, local: len(found.Entries)}
}

// Gather reads the logs of all the edges in reach.
func (k *Keeper) Gather(ctx context.Context, q log.Query) *Gathered {
	select {
	case <-k.placed: // Source stages are given their routing just before the keeper is.
	case <-ctx.Done():
	}
	table := k.table.Load()
	if table == nil {
		return &Gathered{Away: []string{k.Self}, doubt: doubt{away: copies}}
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
	g.adopted = k.adoptedAmong(g.Entries)
	count := 0
	for i := range replies {
		count += replies[i].Count
	}
	g.Entries = slices.Grow(g.Entries, count)
	disks := map[string]disk{}
	for i, reply := range replies {
		if edges[i] == k.Self {
			reply.Disk = k.disk()
		}
		if errs[i] == nil && (reply.Disk.Checked || table.View.Edges[edges[i]].Role != state.Down) {
			disks[edges[i]] = reply.Disk
		} else {
			g.Away = append(g.Away, edges[i])
		}
		g.Entries = appendParsed(g.Entries, reply.Entries)
		g.Lost = append(g.Lost, reply.Lost...)
	}
	g.doubt = doubtOf(table, disks)
	if g.uncovered > 0 && len(g.begun) > 0 {
		g.Unfilled = slices.Max(g.begun)
	}
	return g
}

// Vouch takes the caller's word that this edge has had a copy of every entry in question.
func (g *Gathered) Vouch() { g.Away, g.Unfilled, g.doubt = nil, 0, doubt{} }

func (k *Keeper) answerRead(_ context.Context, q log.Query) (readReply, error) {
	found := k.log.Read(q)
	reply := readReply{Disk: k.disk(), Lost: found.Lost}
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
