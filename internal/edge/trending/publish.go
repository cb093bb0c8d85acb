package trending

import (
	"context"
	"errors"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend"
)

var errNotYet = errors.New("the source stage has not reached the period's end")

// sumHeld sums a report-on-change group. Only its source stage can say how long each value was known.
func (m *Maker) sumHeld(ctx context.Context, t *tally, lateAt uint64) error {
	span := t.period.Span()
	span.From -= plan.Stale
	stretch, err := m.Fetch(source.ForRecords(ctx), t.group(t.kind), span, false, lateAt)
	if err != nil {
		return err
	}
	if stretch.Span.To < span.To {
		return errNotYet
	}
	var started sample.Time
	var listed sample.Spans // At other times the value is that of another id, which counts it.
	m.Read(func(farm *state.State) {
		started, listed = farm.Started, countedOf(farm.Catalog(), farm.Imports, farm.Farm, t.group(t.kind))
	})
	t.addHeld(&stretch, listed)
	t.mayLack = t.mayLack || slices.ContainsFunc(stretch.Holes, func(h series.Hole) bool { return h.Reason == records.EdgesAway })
	isLost := func(h series.Hole) bool { return series.LostByFarm(h.Reason) }
	t.mayShrink = !slices.ContainsFunc(stretch.Holes, isLost) && span.To > max(started, sample.Now()-state.LateLimit)
	return nil
}

// publish stores the rows of tallies that are done, as far as they say anything new and can be trusted.
// It returns the start of each one's proof, whose version is zero if there is nothing to store.
func (m *Maker) publish(ctx context.Context, tallies []*tally) (map[rowID]proof, error) {
	proofs := map[rowID]proof{}
	var rows []trend.Row
	for _, t := range tallies {
		row, stored, err := m.revise(ctx, t)
		p := proof{version: row.Version, stored: row.Version, tally: t, at: sample.Now()}
		switch {
		case err != nil:
			return nil, err
		case t.spoilt != 0 || t.mayLack && stored != 0:
			p.version, p.stored = uncovered, stored
		case row.Version != stored:
			rows = append(rows, row)
		}
		proofs[t.rowID] = p
	}
	if err := m.Store.Put(ctx, m.Farm, trend.Chunks(rows)); err != nil {
		return nil, err
	}
	return proofs, nil
}

// revise returns the row that a tally gives, and the version of the stored one. That is the same unless their values differ.
func (m *Maker) revise(ctx context.Context, t *tally) (row trend.Row, stored uint64, err error) {
	old, err := m.Store.Row(ctx, m.Farm, t.group(t.kind), t.period)
	row, made := t.row(), sample.Now()
	mayShrink := t.mayShrink && (t.rest == nil || !t.rest.isLostEverywhere)
	if !mayShrink && t.rest.complete(&row, &old) {
		made = t.rest.came.To
	}
	for sensor, stat := range row.Stats {
		if was := old.Stat(sensor); was.Imported && stat.Count == 0 || !was.Imported && was.Count > stat.Count && !mayShrink {
			row.Stats[sensor] = was
		}
	}
	if row.Events = t.eventsAfter(&old, mayShrink); row.SaysTheSame(&old) {
		return old, old.Version, err
	}
	row.Version = max(uint64(made/sample.Millisecond), old.Version+1)
	row.Follow(&old)
	return row, old.Version, err
}
