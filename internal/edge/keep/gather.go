package keep

import (
	"context"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Gathered is what some edges' logs have for a query.
type Gathered struct {
	log.Found
	Away []string // The edges that could not be asked, or are not yet sure of their disks.
	doubt
	logs  []oneLog // What each has given, this edge's first.
	local int      // How many of the entries, from the first, are from this edge's log.
	// adopted is those of them that a census has lately brought, and so no source stage was given.
	adopted []log.ID
}

type oneLog struct {
	log.Found
	born  sample.Time
	stops sample.Spans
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

// Add puts an entry among those of this edge's log.
func (g *Gathered) Add(e log.Entry) {
	g.Entries = slices.Concat([]log.Entry{e}, g.Entries)
	g.local++
}

type readReply struct {
	Count   int // Of Entries.
	Entries []byte
	Lost    []log.Loss
	Disk    disk
	Stops   sample.Spans `cbor:",omitempty"`
}

// Local reads this edge's log alone.
func (k *Keeper) Local(q log.Query) *Gathered {
	found := k.readLog(q)
	return &Gathered{Found: found, logs: []oneLog{{found, k.log.Born(), k.stopsNear(q)}}, local: len(found.Entries)}
}

// stopsNear returns the log's stops that may lie between two carries that a query finds.
func (k *Keeper) stopsNear(q log.Query) sample.Spans {
	return k.log.Stops().Clip(sample.Span{From: max(q.Span.From, 0) - carryPause, To: q.Span.To})
}

// Gather reads the logs of all the edges in reach.
func (k *Keeper) Gather(ctx context.Context, q log.Query) *Gathered {
	select {
	case <-k.placed: // Source stages are given their routing just before the keeper is.
	case <-ctx.Done():
	}
	table := k.table.Load()
	if table == nil {
		return &Gathered{Away: []string{k.Self}, doubt: doubt{away: copies, lostThrough: sample.Forever}}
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
		if errs[i] == nil && k.isSure(table, edges[i], reply.Disk) {
			disks[edges[i]] = reply.Disk
		} else {
			g.Away = append(g.Away, edges[i])
		}
		first := len(g.Entries)
		g.Entries = appendParsed(g.Entries, reply.Entries)
		g.logs = append(g.logs, oneLog{log.Found{Entries: g.Entries[first:], Lost: reply.Lost}, reply.Disk.Born, reply.Stops})
		g.Lost = append(g.Lost, reply.Lost...)
	}
	g.doubt = doubtOf(table, disks)
	return g
}

// Vouch takes the caller's word that this edge was given a copy of every entry in question. That helps unless it has lost some.
func (g *Gathered) Vouch() {
	if len(g.logs) > 0 && len(g.logs[0].Lost) == 0 {
		g.Away, g.doubt, g.Lost, g.logs = nil, doubt{}, nil, g.logs[:1]
	}
}

func (k *Keeper) answerRead(_ context.Context, q log.Query) (readReply, error) {
	found := k.readLog(q)
	reply := readReply{Disk: k.disk(), Lost: found.Lost, Stops: k.stopsNear(q)}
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
