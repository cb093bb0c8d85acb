package source

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A taker dates samples by the ledger's offsets. Each lane's primary has the last word: it takes a look at the
// logs, and moves what package dating puts elsewhere (move.go). This file says when. Steady traffic calls for no look.

const (
	// Looks are leastRest apart, so that a backlog moves once. Each that changes nothing doubles the rest, up to mostRest.
	leastRest, mostRest = sample.Second, 8 * sample.Second
	// While the answer is unsettled, looks go on for followFor after one was last called for.
	followFor = sample.Minute
	// stepSeenWithin is how long before a new offset the samples may have come that it bears on.
	stepSeenWithin = 35 * sample.Second
	// lookAgainFor is how long a look is remembered, to repeat it if edges come or go.
	lookAgainFor = 15 * sample.Minute
	// looksTogether is how many turbines it works on at once. Most of a look is spent waiting for the ledger and for disks.
	looksTogether = 8
)

// earlier returns the earlier of two times, where zero is none.
func earlier(a, b sample.Time) sample.Time { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// misdated says when a turbine's samples need a look.
type misdated struct {
	clocks  []records.Clock // As last seen.
	own     sample.Kinds    // Those of this edge's lanes.
	batched sample.Kinds    // Those that have come in batches.
	// The next look is at what has arrived since open, if that is set. Those since recentFrom have gone back to recent.
	open, recent sample.Time
	recentFrom   sample.Time
	// called is when a look was last called for. The next comes no sooner than next.
	called, next, rest sample.Time
	// due says that one has been called for and not begun, and looking that such a one is under way.
	due, looking bool
	copies       map[copyKey]bool // Those that are being logged.
}

// misdatedOf returns a turbine's. The caller holds s.mu.
func (s *Stages) misdatedOf(turbine int) *misdated {
	if s.misdated[turbine] == nil {
		s.misdated[turbine] = new(misdated)
	}
	return s.misdated[turbine]
}

func (m *misdated) callForLook(since, now sample.Time) {
	if now-m.recentFrom > lookAgainFor {
		m.recent, m.recentFrom = m.open, now
	}
	m.open, m.recent, m.called, m.due = earlier(m.open, since), earlier(m.recent, since), now, true
	m.next, m.rest = min(m.next, m.next-m.rest+leastRest), leastRest
}

func (m *misdated) lookAgain(now sample.Time) {
	if len(m.clocks) > 0 && now-m.recentFrom <= lookAgainFor {
		m.callForLook(m.recent, now)
	}
}

// suspectDates takes a late span. The caller holds s.mu.
func (s *Stages) suspectDates(late *state.Late) {
	if m := s.misdated[late.Turbine]; m != nil && late.Stray {
		m.lookAgain(sample.Now())
	}
}

func (s *Stages) runRedating(ctx context.Context) {
	var placedAt uint64
	ticks := chans.Every(ctx, time.Second/2)
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		var clocks map[int][]records.Clock
		var undated []state.Undated
		s.Ledger.Read(func(farm *state.State) { clocks, undated = maps.Clone(farm.Clocks), farm.Unproved(sample.Now()) })
		led := s.Ledger.Led()
		s.mu.Lock()
		table, now := s.table, sample.Now()
		for turbine, list := range clocks {
			s.misdatedOf(turbine).noteClocks(list, now)
		}
		s.checkWatches()
		var due []int
		if table != nil && led {
			s.takeOverLooks(undated, table.PlacedAt != placedAt, now)
			due, placedAt = s.dueForLook(now), table.PlacedAt
		}
		s.mu.Unlock()
		var work errgroup.Group
		work.SetLimit(looksTogether)
		for _, turbine := range due {
			work.Go(func() error {
				s.redate(ctx, table, turbine, undated)
				return nil
			})
		}
		_ = work.Wait() // None fails.
	}
}

// noteClocks calls for a look around each clock that is new, or has more sensors. Changes may have to follow it.
func (m *misdated) noteClocks(clocks []records.Clock, now sample.Time) {
	for _, c := range clocks {
		isSame := func(old records.Clock) bool { return old.At == c.At && len(old.Sensors) == len(c.Sensors) }
		if !c.ForAll() && c.At > now-lookAgainFor && !slices.ContainsFunc(m.clocks, isSame) {
			m.callForLook(c.At-stepSeenWithin, now)
		}
	}
	m.clocks = clocks
}

// takeOverLooks goes on with what an earlier primary has left unfinished. The caller holds s.mu.
func (s *Stages) takeOverLooks(undated []state.Undated, lanesMoved bool, now sample.Time) {
	gained := map[int]bool{}
	if lanesMoved {
		for turbine := range s.table.Lanes {
			m := s.misdatedOf(turbine)
			_, own := s.kindsOf(s.table, turbine)
			if gained[turbine], m.own = !own.Within(m.own), own; gained[turbine] {
				m.lookAgain(now)
			}
		}
	}
	for _, u := range undated {
		if gained[u.Group.Turbine] && u.Settled != 0 || s.mustFinish(&u) {
			s.misdatedOf(u.Group.Turbine).callForLook(u.Settled, now)
		}
	}
}

// kindsOf returns a turbine's kinds, and those for which this edge is primary.
func (s *Stages) kindsOf(table *route.Table, turbine int) (all, own sample.Kinds) {
	for _, lane := range table.Lanes[turbine] {
		if all = all.Or(lane.Kinds); lane.Primary == s.Self {
			own = own.Or(lane.Kinds)
		}
	}
	return all, own
}

// dueForLook lists the turbines that are. The caller holds s.mu.
func (s *Stages) dueForLook(now sample.Time) (turbines []int) {
	for turbine, m := range s.misdated {
		if m.open != 0 && now >= m.next {
			turbines = append(turbines, turbine)
		}
	}
	slices.Sort(turbines)
	return turbines
}

// redate takes one look at a turbine, and says when the next is due.
func (s *Stages) redate(ctx context.Context, table *route.Table, turbine int, undated []state.Undated) {
	s.mu.Lock()
	m := s.misdated[turbine]
	open := m.open
	m.open, m.due, m.looking = 0, false, m.due
	s.mu.Unlock()
	for _, u := range undated {
		if u.Group.Turbine == turbine {
			open = earlier(open, u.Settled)
		}
	}

	l := look{Stages: s, table: table, turbine: turbine, since: open}
	done := l.take(ctx)

	s.mu.Lock()
	defer s.mu.Unlock()
	now := sample.Now()
	m.looking, m.due, m.copies = false, m.due || !done, nil
	m.rest = min(2*m.rest, mostRest)
	if m.due || l.changed {
		m.rest = leastRest
	}
	if m.next = now + m.rest; m.due || l.changed || l.mayChange && now-m.called < followFor {
		m.open = earlier(m.open, l.since)
	}
}
