package source

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A taker dates samples by what it knows of their clock as they arrive. Where a clock is fast, the primary of the
// turbine's first lane looks again around each new offset and each late span, and moves what was misdated.

const (
	// It looks when no offset has changed for leastRest, so that a backlog moves once. Each look that
	// moves nothing doubles the rest before the next, since some gateways are always late. None waits over mostRest.
	leastRest, mostRest = sample.Second, sample.Minute
	// It looks redateAround to each side, and on back through a backlog, up to longestLook. What it moves is late, so it then looks further.
	redateAround, longestLook = 30 * sample.Second, 10 * sample.Minute
	// redateAgainFor is how long a span is remembered, to look again if edges come or go.
	redateAgainFor = 15 * sample.Minute
	// keepPatience bounds the wait for two disks.
	keepPatience = 10 * time.Second
)

// misdated is where a turbine with a fast clock may have samples at wrong times.
type misdated struct {
	clocks        []records.Clock // As last seen.
	fresh, recent sample.Spans
	kinds         sample.Kinds // Of fresh.
	// It has had fresh spans from since on, and looks no sooner than next.
	since, next, rest sample.Time
	looking           bool
	fast              sample.Kinds // Those whose clocks have lately been.
}

// isFast reports whether any of the turbine's samples could be moved. There may be no m.
func (m *misdated) isFast() bool { return m != nil && m.fast != "" }

// mayMove reports whether a look is due, or under way.
func (m *misdated) mayMove() bool { return m.isFast() && (len(m.fresh) > 0 || m.looking) }

func (m *misdated) add(span sample.Span, kinds sample.Kinds, now sample.Time) {
	if len(m.fresh) == 0 {
		m.since = now
	}
	span = sample.Span{From: span.From - redateAround, To: min(span.To, now) + redateAround}
	m.fresh, m.recent, m.kinds = m.fresh.Add(span), m.recent.Add(span), m.kinds.Or(kinds)
}

// suspectDates takes a late span. The caller holds s.mu.
func (s *Stages) suspectDates(late *state.Late) {
	if m := s.misdated[late.Turbine]; m != nil {
		m.add(late.Span, late.Kinds, sample.Now())
	}
}

func (s *Stages) runRedating(ctx context.Context) {
	var placedAt uint64
	looks := chans.Every(ctx, time.Second/2)
	for {
		select {
		case <-ctx.Done():
			return
		case <-looks:
		}
		var clocks map[int][]records.Clock
		s.Ledger.Read(func(farm *state.State) { clocks = maps.Clone(farm.Clocks) })
		s.mu.Lock()
		table := s.table
		s.mu.Unlock()
		if table == nil || !s.Ledger.Led() {
			continue
		}
		for _, turbine := range slices.Sorted(maps.Keys(clocks)) {
			s.noteClocks(turbine, clocks[turbine], table.PlacedAt != placedAt)
			s.redateIfDue(ctx, table, turbine)
		}
		placedAt = table.PlacedAt
	}
}

// noteClocks suspects the samples around each clock that is new, or has more sensors.
func (s *Stages) noteClocks(turbine int, clocks []records.Clock, lanesMoved bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	m, now := s.misdated[turbine], sample.Now()
	if m == nil {
		m = new(misdated)
		s.misdated[turbine] = m
	}
	kinds := records.FastKinds(clocks, now-redateAgainFor)
	for _, c := range clocks {
		known := slices.ContainsFunc(m.clocks, func(old records.Clock) bool { return old.At == c.At && len(old.Sensors) == len(c.Sensors) })
		if !known && c.At > now-redateAgainFor {
			m.add(sample.Span{From: c.At, To: now}, kinds, now)
			m.add(misdatedBy(clocks, c), kinds, now)
			m.next, m.rest = now+leastRest, leastRest
		}
	}
	m.fast = kinds
	m.clocks, m.recent = clocks, m.recent.Clip(sample.Span{From: now - redateAgainFor, To: sample.Forever})
	if lanesMoved && len(m.recent) > 0 {
		m.fresh, m.kinds = m.fresh.Union(m.recent), kinds
	}
}

// misdatedBy returns where the old offset has put the samples that came before a step back was seen. For any other clock, it is when that was set.
func misdatedBy(clocks []records.Clock, c records.Clock) sample.Span {
	if c.Since != 0 {
		for _, step := range records.SetBacks(clocks, c.Sensors[0]) {
			if step.At == c.At {
				return sample.Span{From: c.From + step.Was, To: c.At - c.Offset + step.Was}
			}
		}
	}
	return sample.Span{From: c.At, To: c.At}
}

func (s *Stages) redateIfDue(ctx context.Context, table *route.Table, turbine int) {
	s.mu.Lock()
	m, now := s.misdated[turbine], sample.Now()
	due := *m
	isDue := len(m.fresh) > 0 && now >= min(m.next, m.since+mostRest)
	if isDue {
		m.fresh, m.kinds = nil, ""
	}
	lanes := table.Lanes[turbine]
	looks := isDue && len(lanes) > 0 && lanes[0].Primary == s.Self
	m.looking = looks
	s.mu.Unlock()
	if !looks {
		return
	}
	rest := min(max(leastRest, 2*due.rest), mostRest)
	var undone sample.Spans
	for _, span := range due.fresh {
		correction := s.correctFromStep(ctx, table, turbine, &due, span)
		copies, voids := correction.Entries()
		if len(copies) > 0 || correction.MoreToCome { // Alerts wait for the next look.
			rest = leastRest
		}
		if !s.keepAll(ctx, copies) || !s.keepAll(ctx, voids) || correction.MoreToCome {
			undone = undone.Add(span)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	m.next, m.rest, m.looking = sample.Now()+rest, rest, false
	if len(undone) > 0 {
		m.fresh, m.kinds = m.fresh.Union(undone), m.kinds.Or(due.kinds)
	}
}

// correctFromStep works out how to move the misdated samples of a span, and those before it in the same backlog.
func (s *Stages) correctFromStep(ctx context.Context, table *route.Table, turbine int, m *misdated, span sample.Span) *series.Correction {
	correction := s.correct(ctx, table, turbine, m, span)
	for correction.MoreBefore && span.Len() < longestLook {
		span.From -= span.Len()
		correction = s.correct(ctx, table, turbine, m, span)
	}
	return correction
}

func (s *Stages) correct(ctx context.Context, table *route.Table, turbine int, m *misdated, span sample.Span) *series.Correction {
	correction := &series.Correction{Within: span, Now: sample.Now(), Clocks: m.clocks}
	var onChange sample.Kinds
	for _, kind := range table.Catalog.Kinds {
		if kind.OnChange {
			onChange = onChange.Or(sample.KindsOf(kind.ID))
		}
	}
	add := func(kinds, others sample.Kinds) {
		for kind := range kinds.All() {
			query := log.Query{Turbine: turbine, Kinds: others.Or(sample.KindsOf(kind)), Span: correction.Reach()}
			entries, shape := s.Keeper.Gather(ctx, query).Entries, table.Shape(sample.Group{Turbine: turbine, Kind: kind})
			s.Background.Do(ctx, func() { correction.Add(entries, shape) })
		}
	}
	fast := records.FastKinds(m.clocks, correction.Now-redateAgainFor)
	add(fast.And(m.kinds).Minus(onChange), onChange)
	add(fast.And(onChange), "")
	return correction
}

// keepAll reports whether some entries have reached two disks. It takes them a few at a time, as a gateway would.
func (s *Stages) keepAll(ctx context.Context, entries []log.Entry) bool {
	const together = 32
	for some := range slices.Chunk(entries, together) {
		if !s.keepTogether(ctx, some) {
			return false
		}
	}
	return true
}

func (s *Stages) keepTogether(ctx context.Context, entries []log.Entry) bool {
	ctx, cancel := context.WithTimeout(ctx, keepPatience)
	defer cancel()
	kept := make(chan struct{}, len(entries))
	for _, e := range entries {
		if s.Keeper.Keep(ctx, e, func() { kept <- struct{}{} }) != nil {
			return false
		}
	}
	for range entries {
		select {
		case <-kept:
		case <-ctx.Done():
			return false
		}
	}
	return true
}
