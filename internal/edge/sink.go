package edge

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/keep"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// gatewayKeeps is how far back a batch gateway can send again, and a little more.
	gatewayKeeps = 130 * sample.Second
	// reachedPatience is how long a gateway that opens its source waits for an edge that hangs.
	reachedPatience = 100 * time.Millisecond
	// lackingPatience is how long an edge may hang before a gateway is asked for what it may hold.
	lackingPatience = time.Second
)

var errRetired = errors.New("this edge machine has been retired or revoked: send to another")

// sink is the edge as the gateways' servers see it.
type sink struct{ *Edge }

func (s sink) Catalog() *catalog.Catalog {
	if table := s.table.Load(); table != nil {
		return table.Catalog
	}
	return nil
}

func (s sink) Former() []catalog.Former { return s.table.Load().Former }

func (s sink) Healthy() bool {
	table := s.table.Load()
	return table != nil && table.Member.Role != state.Down && s.verdict().InTouch
}

func (s sink) CanKeep(turbine int, kinds sample.Kinds) bool { return s.keeper.CanKeep(turbine, kinds) }

func (s sink) Reached(ctx context.Context, g sample.Group) (through sample.Time) {
	ctx, cancel := context.WithTimeout(ctx, reachedPatience)
	defer cancel()
	now := sample.Now()
	found := s.keeper.Gather(ctx, log.Query{Turbine: g.Turbine, Kinds: sample.KindsOf(g.Kind), Span: sample.Span{From: now - gatewayKeeps, To: sample.Forever}, Bare: true})
	for i := range found.Entries {
		if found.Entries[i].Form == log.Batch {
			through = max(through, found.Entries[i].Span.To)
		}
	}
	if found.Blind() {
		// What was acknowledged may be on the edges that are away. The gateway goes by its own last acknowledgement.
		return max(through, now)
	}
	return through
}

func (s sink) Lacking(ctx context.Context, g sample.Group) sample.Spans {
	// After a blackout the others are starting too. To take them for lost would have every gateway send all that it has kept.
	for !s.Led() && time.Since(s.started) < presence.LongestElection && chans.Sleep(ctx, mesh.Beat) {
	}
	gather := func(q log.Query) *keep.Gathered {
		ctx, cancel := context.WithTimeout(ctx, lackingPatience)
		defer cancel()
		return s.keeper.Gather(ctx, q)
	}
	now := sample.Now()
	recent := sample.Span{From: now - gatewayKeeps, To: now}
	// A query for nothing shows cheaply which logs are away or young.
	if gather(log.Query{}).MayHaveLostThrough() <= recent.From {
		return nil
	}
	found := gather(log.Query{Turbine: g.Turbine, Kinds: sample.KindsOf(g.Kind), Span: recent, Bare: true})
	var covered sample.Spans
	for i := range found.Entries {
		if e := &found.Entries[i]; e.Form == log.Batch {
			covered = covered.Add(e.Span)
		}
	}
	return covered.Holes(recent.Clip(sample.Span{To: found.MayHaveLostThrough()}))
}

func (s sink) MayBeParted() bool {
	table := s.table.Load()
	return table != nil && table.View.PartedFrom() != sample.Forever
}

// Epoch also changes when this edge loses or finds its leader, since no view is made without one.
func (s sink) Epoch() uint64 {
	table := s.table.Load()
	switch {
	case table == nil:
		return 0
	case !s.Led():
		return 2*table.View.Epoch + 1
	}
	return 2 * table.View.Epoch
}

func (s sink) Add(ctx context.Context, gateway string, e log.Entry, kept func()) error {
	table := s.table.Load()
	if table == nil {
		return ingest.ErrNotReady
	}
	if s.retired.Load() {
		return errRetired
	}
	if !e.Kinds.Within(table.Claimed[e.Turbine]) {
		s.claim(table, gateway, &e)
	}
	s.intake.count(&e)
	if e.Twin {
		e = *s.withOldCopiesUnheard(ctx, table, &e)
	}
	return s.keeper.Keep(ctx, e, kept)
}

// Behind goes by the edges in reach.
func (s sink) Behind() sample.Time { return s.mesh.Behind() }

// LedgerTime goes by this edge's copy.
func (s sink) LedgerTime() (now sample.Time) {
	s.Read(func(farm *state.State) { now = farm.Now })
	return now
}

// Ahead goes by the edges in reach.
func (s sink) Ahead() sample.Time { return s.mesh.FarAhead() }

// Gather reads the logs of all the edges in reach.
func (s sink) Gather(ctx context.Context, q log.Query) []log.Entry {
	return s.keeper.Gather(ctx, q).Entries
}

// Lane gives the kinds of a turbine that are placed with one kind.
func (s sink) Lane(turbine int, kind sample.KindID) sample.Kinds {
	return s.table.Load().LaneOf(sample.Group{Turbine: turbine, Kind: kind}).Kinds
}

// Clocks gives the offsets that the ledger has for a turbine.
func (s sink) Clocks(turbine int) (clocks []records.Clock) {
	s.Read(func(farm *state.State) { clocks = farm.Clocks[turbine] })
	return clocks
}

// SetClock commits an offset.
func (s sink) SetClock(ctx context.Context, clock records.Clock) error {
	if !s.Led() {
		return ingest.ErrNotReady
	}
	return s.Commit(ctx, state.Command{Clock: &clock})
}

// claims remembers what this edge has lately proposed, so that it doesn't for every entry.
type claims struct {
	mu    sync.Mutex
	since time.Time
	made  []state.Claim
}

// claim proposes that the components of which a gateway sends samples be placed together.
// A proposal may be lost. The gateway's next entries then make another.
func (e *Edge) claim(table *route.Table, gateway string, entry *log.Entry) {
	claimed := table.Claimed[entry.Turbine]
	var components []string
	for kind := range entry.Sections() {
		if !claimed.Has(kind) && int(kind) < len(table.Catalog.Kinds) {
			components = append(components, table.Catalog.Kinds[kind].Component)
		}
	}
	if len(components) == 0 {
		return
	}
	var kinds []sample.KindID
	for i := range table.Catalog.Kinds {
		if kind := &table.Catalog.Kinds[i]; slices.Contains(components, kind.Component) {
			kinds = append(kinds, kind.ID)
		}
	}
	claim := state.Claim{Turbine: entry.Turbine, Gateway: gateway, Kinds: sample.KindsOf(kinds...)}

	e.claims.mu.Lock()
	defer e.claims.mu.Unlock()
	if time.Since(e.claims.since) > 2*time.Second {
		e.claims.since, e.claims.made = time.Now(), nil
	}
	if !slices.Contains(e.claims.made, claim) {
		e.claims.made = append(e.claims.made, claim)
		e.ledger.Propose(entryOf(state.Command{Claims: []state.Claim{claim}}))
	}
}

func entryOf(c state.Command) []byte { return entry{Command: c}.encode() }
