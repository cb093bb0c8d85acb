package source

import (
	"context"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// reachOutlasts is how long an edge may seem to be in reach after its end.
const reachOutlasts = sample.Second

// takers is what this edge knows of the processes that take gateways' connections, by their boots.
type takers struct {
	alive   map[uint64]sample.Time // When each was last known to be.
	inReach map[uint64]bool
	view    state.View
}

// watchTakers has every report-on-change group carried at once when an edge has come or gone. The caller holds s.mu.
func (s *Stages) watchTakers(now sample.Time) {
	if s.table == nil {
		return
	}
	t := takers{alive: map[uint64]sample.Time{}, inReach: map[uint64]bool{}, view: s.table.View}
	maps.Copy(t.alive, s.takers.alive)
	for _, status := range s.Mesh.Statuses() {
		t.alive[status.Boot], t.inReach[status.Boot] = now-reachOutlasts, true
	}
	if t.view.Epoch != s.takers.view.Epoch || !maps.Equal(t.inReach, s.takers.inReach) {
		for _, c := range s.channels(func(c *channel) bool { return c.shape.OnChange }) {
			c.carriedAt = 0
		}
	}
	s.takers = t
}

// inView reports whether the ledger counts on a process. One that it drops asks for new births if it returns.
func (t *takers) inView(boot uint64) bool {
	works := func(m state.Member) bool { return m.Boot == boot && m.Role != state.Down }
	return slices.ContainsFunc(slices.Collect(maps.Values(t.view.Edges)), works)
}

// doubtOrphans logs a Doubt for each birth whose process has gone, and reports whether it has.
// undecided says that one is out of reach, and the ledger has yet to drop it.
func (s *Stages) doubtOrphans(ctx context.Context, c *channel, had []log.Entry) (logged, undecided bool) {
	var births []series.Birth
	var carried sample.Time
	s.Background.Do(ctx, func() { births, carried = series.Births(had, c.shape) })
	if len(births) == 0 {
		return false, false
	}
	now, led := sample.Now(), s.Ledger.Led()
	s.mu.Lock()
	s.watchTakers(now)
	t := s.takers
	s.mu.Unlock()
	var doubts []series.Reading
	var span sample.Span
	for _, b := range births {
		alive, known := t.alive[b.Taker]
		if !known {
			alive = carried - reachOutlasts // Or that carry would have doubted it.
		}
		switch {
		case t.inReach[b.Taker]:
		case t.inView(b.Taker) || !led:
			undecided = true
		default:
			doubt := b.Doubt(alive)
			doubts, span = append(doubts, doubt), span.Hull(sample.Span{From: doubt.Time - 1, To: doubt.Time})
		}
	}
	if len(doubts) == 0 {
		return false, undecided
	}
	e := log.Entry{
		Turbine: c.group.Turbine, Form: log.Field, Flags: log.Changes, Arrived: now, Span: span,
		Kinds: sample.KindsOf(c.group.Kind), Data: log.AppendSection(nil, c.group.Kind, series.AppendReadings(nil, doubts)),
	}
	err := s.Keeper.Keep(ctx, e, func() {})
	return err == nil, undecided || err != nil
}
