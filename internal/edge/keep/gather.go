package keep

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/sched"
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
	// It also has those of the asker's entries that are of the same slots.
	askers []log.Entry
	same   slots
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

type readRequest struct {
	_     struct{} `cbor:",toarray"`
	Query log.Query
	Have  []byte // The asker's digests.
}

type readReply struct {
	Same    slots `cbor:",omitempty"`
	Count   int   // Of Entries.
	Entries []byte
	Lost    []log.Loss
	Disk    disk
	Stops   sample.Spans `cbor:",omitempty"`
}

// Local reads this edge's log alone.
func (k *Keeper) Local(q log.Query) *Gathered { return k.local(q, k.log.Read(q)) }

// LocalInTurn is Local, for a caller that holds no lock.
func (k *Keeper) LocalInTurn(ctx context.Context, q log.Query) (g *Gathered) {
	k.readInTurn(ctx, q, func() { g = k.Local(q) })
	return g
}

// readInTurn waits for a turn if the query says so. After a failover, hundreds of channels and tasks read their past.
// If all did at once, live samples would wait for a processor behind them, come late, and have to be read again too.
func (k *Keeper) readInTurn(ctx context.Context, q log.Query, read func()) {
	if k.needsTurn(q) {
		sched.Do(ctx, read)
	} else {
		read()
	}
}

func (k *Keeper) needsTurn(q log.Query) bool { return q.InTurn && !k.log.HasLittle(q) }

func (k *Keeper) local(q log.Query, found log.Found) *Gathered {
	return &Gathered{Found: found, logs: []oneLog{{Found: found, born: k.log.Born(), stops: k.stopsNear(q)}}, local: len(found.Entries)}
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
	var own log.Found
	request, since := readRequest{Query: q}, q
	k.readInTurn(ctx, q, func() {
		since.After = k.log.Last()
		own = k.log.Read(q)
		request.Have = digestsOf(own.Entries, q.Kinds).encode()
	})
	// A read that has begun goes first in its class. Were it to queue again at each edge, nothing could hurry it there.
	ctx = sched.By(ctx, sched.NeedOf(ctx).Class, time.Unix(0, 0))
	edges, digested := table.Edges(), len(own.Entries)
	replies, errs := make([]readReply, len(edges)), make([]error, len(edges))
	var calls sync.WaitGroup
	for i, edge := range edges {
		if edge != k.Self {
			calls.Go(func() { replies[i], errs[i] = k.read.Call(ctx, edge, request) })
		}
	}
	calls.Wait()

	// This edge's own log comes last too, so that nothing which reached it meanwhile is missed.
	g := k.local(q, withNews(own, k.log.Read(since)))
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
		g.logs = append(g.logs, oneLog{
			Found: log.Found{Entries: g.Entries[first:], Lost: reply.Lost}, born: reply.Disk.Born, stops: reply.Stops,
			askers: g.Entries[:digested], same: reply.Same,
		})
		g.Lost = append(g.Lost, reply.Lost...)
	}
	g.doubt = doubtOf(table, disks)
	g.lone = k.loneOutOfReach(table, disks)
	return g
}

// withNews adds to what a log had what it has taken or lost since. An entry may then be there twice.
func withNews(had, news log.Found) log.Found {
	had.Entries = append(had.Entries, news.Entries...)
	for _, loss := range news.Lost {
		if !slices.Contains(had.Lost, loss) {
			had.Lost = append(had.Lost, loss)
		}
	}
	return had
}

// Vouch takes the caller's word that this edge was given a copy of every entry in question. That helps unless it has lost some.
func (g *Gathered) Vouch() {
	if len(g.logs) > 0 && len(g.logs[0].Lost) == 0 {
		g.Away, g.doubt, g.Lost, g.logs = nil, doubt{}, nil, g.logs[:1]
	}
}

// answerRead reads nothing for an asker that has gone before its turn.
func (k *Keeper) answerRead(ctx context.Context, request readRequest) (readReply, error) {
	if k.needsTurn(request.Query) {
		turn, err := sched.Take(ctx)
		if err != nil {
			return readReply{}, err
		}
		defer turn.Leave()
	}
	return k.replyTo(&request), nil
}

// replyTo goes by the headers first, since the asker mostly has every entry, and their data may lie on the disk.
func (k *Keeper) replyTo(request *readRequest) readReply {
	q := request.Query
	first := q
	if !q.Bare && len(request.Have) > 0 {
		first.Bare, first.Unchecked, first.Stamped = true, true, true
	}
	found := k.log.Read(first)
	reply := readReply{Same: digestsOf(found.Entries, q.Kinds).sameAs(request.Have), Disk: k.disk(), Stops: k.stopsNear(q)}
	if first.Stamped {
		found = k.readLacking(q, found, reply.Same)
	}
	reply.Lost = found.Lost
	sent, size := found.Entries[:0], 0
	for i := range found.Entries {
		if e := &found.Entries[i]; !reply.Same.have(e) {
			sent = append(sent, e.Only(q.Kinds))
			size += sent[len(sent)-1].Size()
		}
	}
	reply.Count, reply.Entries = len(sent), make([]byte, 0, size)
	for i := range sent {
		reply.Entries = sent[i].Append(reply.Entries)
	}
	return reply
}

// readLacking takes the stamped headers of a query's entries. It reads again, from the first of those that are not of some slots.
func (k *Keeper) readLacking(q log.Query, headers log.Found, same slots) log.Found {
	const none = math.MaxInt64
	q.After = none
	for i := range headers.Entries {
		if !same.have(&headers.Entries[i]) {
			q.After = min(q.After, headers.Stamps[i]-1)
		}
	}
	found := log.Found{Lost: headers.Lost}
	if q.After == none {
		return found
	}
	return withNews(found, k.log.Read(q))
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
