package trending

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/store"
)

// gatherSamples is about how many are read from the farm's logs at one go.
const gatherSamples = 200_000

// askToRedo has a row summed again, if this edge is then its lane's primary. The caller holds m.mu.
func (m *Maker) askToRedo(id rowID) {
	m.redo[id.pageID] = m.redo[id.pageID].Or(sample.KindsOf(id.kind))
	chans.Signal(m.redoes)
}

// runRedoing takes the oldest first, which the logs will be the first to drop.
func (m *Maker) runRedoing(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.redoes:
		}
		m.mu.Lock()
		ids := slices.SortedFunc(maps.Keys(m.redo), oldestFirst)
		m.mu.Unlock()
		for _, id := range ids {
			m.mu.Lock()
			kinds := m.redo[id]
			m.mu.Unlock()
			if table := m.Table(); table != nil && m.Store.HasRoom() {
				_ = m.sumAgain(ctx, table, id, kinds) // Whoever has asked does so again.
			}
			m.mu.Lock()
			if m.redo[id] = m.redo[id].Minus(kinds); m.redo[id] == "" {
				delete(m.redo, id)
			}
			m.mu.Unlock()
		}
	}
}

// audited returns how far a read that begins now has all of each edge's log, and the ledger index to which source stages must have come for that.
func (m *Maker) audited() (stamps map[string]log.Stamp, lateAt uint64) {
	stamps = map[string]log.Stamp{}
	m.Read(func(farm *state.State) {
		for edge, audited := range farm.Audited {
			stamps[edge] = log.Stamp(audited.Own)
		}
		lateAt = farm.LateAt
	})
	return stamps, lateAt
}

// sumAgain makes some rows of a page from all the logs in reach.
func (m *Maker) sumAgain(ctx context.Context, table *route.Table, id pageID, kinds sample.Kinds) error {
	saw, lateAt := m.audited()
	var periodic, tallies []*tally
	for kind := range kinds.All() {
		if int(kind) >= len(table.Catalog.Kinds) || makerOf(table, id.group(kind)) != m.Self {
			continue
		}
		if t := newTally(table, rowID{id, kind}); !t.shape.OnChange {
			periodic = append(periodic, t)
		} else if held, err := m.sumOnwards(ctx, table, t, lateAt); err == nil {
			tallies = append(tallies, held...)
		}
	}
	if err := m.gather(ctx, table, periodic, saw); err != nil {
		return err
	}
	maps.DeleteFunc(saw, func(edge string, _ log.Stamp) bool { return edge != m.Self && !m.Mesh.Reachable(edge) })
	tallies = append(tallies, periodic...)
	versions, err := m.publish(ctx, tallies)
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, t := range tallies {
		version, isMade := versions[t.rowID]
		if !isMade {
			version = uncovered // It is tried again when this has been forgotten.
		}
		m.made[t.rowID] = proof{version: version, saw: saw, at: sample.Now()}
	}
	return nil
}

// gather sums periodic tallies to their end, and takes the edges that have not answered out of saw.
func (m *Maker) gather(ctx context.Context, table *route.Table, tallies []*tally, saw map[string]log.Stamp) error {
	rate := 1.0
	for _, t := range tallies {
		rate += table.Rate(t.group(t.kind))
	}
	for len(tallies) > 0 && !tallies[0].isDone() {
		began := time.Now()
		through := min(tallies[0].through+sample.Time(gatherSamples/rate*float64(sample.Second)), tallies[0].period.Span().To)
		found := m.Keeper.Gather(ctx, query(tallies, through))
		for _, edge := range found.Away {
			delete(saw, edge)
		}
		for _, t := range tallies {
			t.mayLack = t.mayLack || found.Blind() && found.MayLackChangesThrough() > t.through
		}
		advance(tallies, through, found.Entries)
		if err := store.Rest(ctx, began); err != nil {
			return err
		}
	}
	return nil
}

// sumOnwards sums a report-on-change group's period. A change stays in force, so it goes on with the later ones for as long as they differ.
func (m *Maker) sumOnwards(ctx context.Context, table *route.Table, t *tally, lateAt uint64) (tallies []*tally, err error) {
	if !table.LaneOf(t.group(t.kind)).Kinds.Has(t.kind) {
		return []*tally{t}, nil // The catalogue has dropped it, so it has no source stage. Its row stays as it is.
	}
	for isNews := true; isNews && t.period < trend.PeriodOf(sample.Now()-slack); {
		began := time.Now()
		if err := errors.Join(m.sumHeld(ctx, t, lateAt), store.Rest(ctx, began)); err != nil {
			return nil, err
		}
		if _, isNews, err = m.revise(ctx, t); err != nil {
			return nil, err
		}
		tallies, t = append(tallies, t), newTally(table, rowID{pageID{t.turbine, t.period + 1}, t.kind})
	}
	return tallies, nil
}
