package trending

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

// gatherSamples is about how many are read from the farm's logs at one go.
const gatherSamples = 200_000

// askToRedo has some minutes of a row summed again, if this edge is then its lane's primary. The caller holds m.mu.
func (m *Maker) askToRedo(id rowID, set minutes) {
	if set == 0 {
		return
	}
	if m.redo[id.pageID] == nil {
		m.redo[id.pageID] = map[sample.KindID]minutes{}
	}
	m.redo[id.pageID][id.kind] |= set
	chans.Signal(m.redoes)
}

// runRedoing takes the oldest first, which the logs will be the first to drop.
func (m *Maker) runRedoing(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.redoes:
			chans.Sleep(ctx, time.Second) // The other edges ask at about the same time.
		}
		m.mu.Lock()
		for _, id := range slices.SortedFunc(maps.Keys(m.redo), oldestFirst) {
			asked := m.redo[id]
			delete(m.redo, id)
			m.redoing = id
			m.mu.Unlock()
			if table := m.Table(); table != nil && m.Store.HasRoom() {
				m.Log.Info("summing trends again", "turbine", id.turbine, "from", id.period.Start().UTC(), "kinds", len(asked))
				_ = m.sumAgain(ctx, table, id, asked) // Whoever has asked does so again.
			}
			m.mu.Lock()
		}
		m.redoing = pageID{}
		m.mu.Unlock()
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

// resume returns the proof to go on from, and its tally, in which the minutes that are to be read again are spoilt.
func (m *Maker) resume(ctx context.Context, table *route.Table, id rowID, asked minutes) (proof, *tally) {
	stored, err := m.Store.Row(ctx, m.Farm, id.group(id.kind), id.period)
	m.mu.Lock()
	p, t := m.made[id], newTally(table, id)
	m.mu.Unlock()
	if t.rest = restOf(table, id, &stored, sample.Now()); t.rest != nil {
		m.Read(func(farm *state.State) { t.rest.isLostEverywhere = !farm.PutBack.Clip(id.period.Span()).Empty() })
	}
	if err != nil || p.tally == nil || p.stored != stored.Version || p.tally.shape != t.shape || p.tally.hold != t.hold || t.shape.OnChange {
		t.spoilt = allMinutes
		return proof{}, t
	}
	t.byMinute, t.logs, t.mayShrink, t.spoilt = p.tally.byMinute, p.tally.logs, p.tally.mayShrink, p.tally.spoilt|asked
	return p, t
}

// sumAgain makes some rows of a page from all the logs in reach.
func (m *Maker) sumAgain(ctx context.Context, table *route.Table, id pageID, asked map[sample.KindID]minutes) error {
	saw, lateAt := m.audited()
	var periodic, tallies []*tally
	covered := map[sample.KindID]proof{}
	for _, kind := range slices.Sorted(maps.Keys(asked)) {
		if int(kind) >= len(table.Catalog.Kinds) || makerOf(table, id.group(kind)) != m.Self {
			continue
		}
		p, t := m.resume(ctx, table, rowID{id, kind}, asked[kind])
		for minute := range p.saw {
			if t.spoilt.has(minute) {
				p.saw[minute] = saw
			}
		}
		if covered[kind] = p; !t.shape.OnChange {
			periodic = append(periodic, t)
		} else if held, err := m.sumOnwards(ctx, table, newTally(table, t.rowID), lateAt); err == nil {
			tallies = append(tallies, held...)
		}
	}
	for minute := range minutesAPeriod {
		spoilt := slices.DeleteFunc(slices.Clone(periodic), func(t *tally) bool { return !t.spoilt.has(minute) })
		if err := m.gather(ctx, table, spoilt, minute, saw); err != nil {
			return err
		}
	}
	maps.DeleteFunc(saw, func(edge string, _ log.Stamp) bool { return edge != m.Self && !m.Mesh.Reachable(edge) })
	proofs, err := m.publish(ctx, append(tallies, periodic...))
	m.mu.Lock()
	defer m.mu.Unlock()
	for row, p := range proofs {
		// If no row could be made, that is tried again when this has been forgotten.
		if p.digests, p.saw = covered[row.kind].digests, covered[row.kind].saw; p.tally.mayLack || p.tally.rest != nil && p.tally.rest.isDropped {
			p.tally = nil
		}
		m.made[row] = p
	}
	return err
}

// gather sums one minute of periodic tallies afresh, and takes the edges that have not answered out of saw.
func (m *Maker) gather(ctx context.Context, table *route.Table, tallies []*tally, minute int, saw map[string]log.Stamp) error {
	rate, span := 1.0, sample.Span{}
	for _, t := range tallies {
		rate, span = rate+table.Rate(t.group(t.kind)), spanOf(t.period, minute)
		t.byMinute[minute], t.through, t.spoilt = nil, span.From, t.spoilt&^(1<<minute)
	}
	for !span.Empty() {
		span.From = min(span.From+sample.Time(gatherSamples/rate*float64(sample.Second)), span.To)
		found := m.Keeper.Gather(ctx, query(tallies, span.From))
		for _, edge := range found.Away {
			delete(saw, edge)
		}
		for _, t := range tallies {
			t.mayLack = t.mayLack || found.Blind() && found.MayLackChangesThrough() > t.through
			if t.rest != nil {
				t.rest.take(sample.Span{From: t.through, To: span.From}, &found.Found)
			}
		}
		sched.Do(ctx, func() { advance(tallies, span.From, found.Entries) })
		if err := ctx.Err(); err != nil {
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
		if err := m.sumHeld(ctx, t, lateAt); err != nil {
			return nil, err
		}
		row, stored, err := m.revise(ctx, t)
		if isNews = row.Version != stored; err != nil {
			return nil, err
		}
		tallies, t = append(tallies, t), newTally(table, rowID{pageID{t.turbine, t.period + 1}, t.kind})
	}
	return tallies, nil
}
