package source

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A taker dates samples by the ledger's offsets. Each lane's primary has the last word: it takes a look at the
// logs, and moves what package dating puts elsewhere (move.go). This file says when. Steady traffic calls for no look.

const (
	// checkEvery is how often it sees whether a look is due.
	checkEvery = sample.Second / 2
	// Looks are leastRest apart, so that a backlog moves once. Each that changes nothing doubles the rest, up to mostRest.
	leastRest, mostRest = sample.Second, 8 * sample.Second
	// While the answer is unsettled, looks go on for followFor after one was last called for.
	followFor = sample.Minute
	// stepSeenWithin is how long before a new offset the samples may have come that it bears on.
	stepSeenWithin = 35 * sample.Second
	// lookAgainFor is how long a look is remembered, to repeat it if edges come or go.
	lookAgainFor = 15 * sample.Minute
	// headStart puts a look ahead of the reviews and pulls of its doubt's time, which wait for it.
	headStart = sample.Minute
	// looksTogether bounds the headers that looks hold. The scheduler shares out the processors, and the room for samples.
	looksTogether = 8
)

// earlier returns the earlier of two times, where zero is none.
func earlier(a, b sample.Time) sample.Time { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// misdated says when a turbine's samples need a look.
type misdated struct {
	clocks   []records.Clock // As last seen.
	own      sample.Kinds    // Those of this edge's lanes.
	placedAt uint64          // When that was last worked out.
	batched  sample.Kinds    // Those that have come in batches.
	// The next look is at what has arrived since open, if that is set. Those since recentFrom have gone back to recent.
	open, recent sample.Time
	recentFrom   sample.Time
	// called is when a look was last called for. The next comes no sooner than next.
	called, next, rest sample.Time
	// began is the start of the look that is under way, or zero. agreed is that of the last one that found nothing to change.
	began, agreed sample.Time
	// moved has the arrivals that recent looks have dated, if they changed anything.
	moved    sample.Spans
	backlogs backlogs
	// ended is the ledger's past backlogs, of any turbine. isUndoubted says that it lists no other of this one.
	ended       []state.PastBacklog
	isUndoubted bool
	// due says that one has been called for and not begun, and looking that such a one is under way.
	due, looking bool
	goesOn       bool             // The last look was too long, and has left its rest to the next.
	copies       map[copyKey]bool // Those that are being logged.
	// overlaid is where those lie on samples that have yet to be voided.
	overlaid sample.Spans
	mend     mending
	// datedBackTo is the start of the last look that went backwards, if that came to its end. Only looks use it.
	datedBackTo sample.Time
	// searches is those of the last look that found no evidence.
	searches   []searched
	searchedAt sample.Time
}

// note takes an entry, and reports whether watches are to have it.
func (m *misdated) note(e *log.Entry) bool {
	if isBatchGateways(e) && !e.Kinds.Within(m.batched) {
		m.batched = m.batched.Or(e.Kinds)
	}
	return e.Form == log.Field && !m.copies[copyKey{e.Arrived, e.Span}]
}

func (m *misdated) callForLook(since, now sample.Time) {
	if now-m.recentFrom > lookAgainFor {
		m.recent, m.recentFrom = m.open, now
	}
	m.open, m.recent, m.called, m.due = earlier(m.open, since), earlier(m.recent, since), now, true
	m.next, m.rest = min(m.next, m.next-m.rest+leastRest), leastRest
}

// whole returns where a look is to begin, that has been called for from some arrival on.
// It must see all of a backlog, and all that an earlier one saw of the samples which that moved, or it might move them back.
func (m *misdated) whole(since, now sample.Time) sample.Time {
	since = m.backlogs.startOf(since)
	m.moved = slices.DeleteFunc(m.moved, func(dated sample.Span) bool { return now-dated.From > records.LongestDoubt })
	if i := slices.IndexFunc(m.moved, func(dated sample.Span) bool { return dated.Has(since) }); i >= 0 {
		return m.moved[i].From
	}
	return since
}

func (m *misdated) lookAgain(now sample.Time) {
	if len(m.clocks) > 0 && now-m.recentFrom <= lookAgainFor {
		m.callForLook(m.recent, now)
	}
}

// isLookDue takes what the farm has yet to read of the turbine. While it is far behind with that, the backlog keeps one lag and calls
// for look after look, as a slow clock would. So once one has found nothing, the next gets the longest rest.
func (m *misdated) isLookDue(unread mesh.Backlog, now sample.Time) bool {
	isFarBehind := unread.Kinds != "" && now-unread.From >= mesh.Far
	return m.open != 0 && now >= m.next && (!isFarBehind || now-m.agreed >= mostRest)
}

// dueLook is a lane that has needed one since some time.
type dueLook struct {
	*lane
	at sample.Time
}

// runRedating begins the looks that are due. None waits for another turbine's to end.
func (s *Stages) runRedating(ctx context.Context) {
	var looks sync.WaitGroup
	defer looks.Wait()
	places := make(chan struct{}, looksTogether)
	ticks := chans.Every(ctx, time.Duration(checkEvery))
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		case <-s.lookDue:
		}
		var listed, undated []state.Undated
		var past []state.PastBacklog
		s.Ledger.Read(func(farm *state.State) {
			s.offsets.Store(offsetsOf(farm))
			listed, undated, past = farm.Undated, farm.Unproved(sample.Now()), farm.PastBacklogs
		})
		led, unread := s.Ledger.Led(), s.Backlogs.Unread()
		s.mu.Lock()
		table, now := s.table.Load(), sample.Now()
		for i := 0; i < len(undated) && table != nil; i++ {
			s.addLane(undated[i].Group.Turbine) // An import may have taken it out.
		}
		var due []dueLook
		for l := range s.each {
			l.dates.noteClocks(s.offsets.Load().clocks[l.turbine], now)
			if now-l.dates.searchedAt > searchKeptFor {
				l.dates.searches = nil
			}
			l.dates.backlogs.recall(l.turbine, past)
			l.dates.ended = past
			l.dates.isUndoubted = !slices.ContainsFunc(listed, func(u state.Undated) bool { return u.Group.Turbine == l.turbine && u.Backlog != "" })
			l.dates.backlogs.follow(l.turbine, undated, now)
			if l.checkWatches(now); !led || table == nil || l.dates.began != 0 {
				continue
			}
			l.endLeftOver(listed, now)
			if l.takeOverLooks(undated, now); l.dates.isLookDue(unread[l.turbine], now) {
				l.spanStalls(listed)
				due = append(due, dueLook{l, max(l.dates.called, l.dates.next)})
			}
		}
		s.mu.Unlock()
		slices.SortStableFunc(due, func(a, b dueLook) int { return cmp.Compare(a.at, b.at) })
		for _, one := range due {
			if len(places) == cap(places) {
				break
			}
			places <- struct{}{}
			since := one.beginLook(undated)
			looks.Go(func() {
				s.redate(sched.By(ctx, sched.Past, (one.at-headStart).UTC()), one.lane, table, since)
				<-places
			})
		}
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

// takeOverLooks goes on with what an earlier primary has left unfinished. It needs the lane's lock.
func (l *lane) takeOverLooks(undated []state.Undated, now sample.Time) {
	m, gained := &l.dates, false
	if m.placedAt != l.table.PlacedAt {
		m.placedAt = l.table.PlacedAt
		_, own := l.kindsOf(l.table, l.turbine)
		if gained, m.own = !own.Within(m.own), own; gained {
			m.lookAgain(now)
		}
	}
	for i := range undated {
		if u := &undated[i]; u.Group.Turbine == l.turbine && (gained && u.Settled != 0 || l.mustFinish(u)) {
			m.callForLook(u.Settled, now)
		}
	}
	l.followAdmin(undated, gained, now)
}

// kindsOf returns a turbine's kinds, and those for which this edge is primary.
func (h *host) kindsOf(table *route.Table, turbine int) (all, own sample.Kinds) {
	for _, lane := range table.Lanes[turbine] {
		if all = all.Or(lane.Kinds); lane.Primary == h.Self {
			own = own.Or(lane.Kinds)
		}
	}
	return all, own
}

// beginLook returns the arrival up to which it may take all as settled.
func (l *lane) beginLook(undated []state.Undated) sample.Time {
	l.lock()
	defer l.unlock()
	m := &l.dates
	open := m.open
	m.open, m.due, m.looking = 0, false, m.due
	for _, u := range undated {
		if u.Group.Turbine == l.turbine && !m.goesOn {
			open = earlier(open, u.Settled)
		}
	}
	m.began = sample.Now()
	return m.whole(open, m.began)
}

// redate takes one look at a turbine, and says when the next is due.
func (s *Stages) redate(ctx context.Context, l *lane, table *route.Table, open sample.Time) {
	one := look{lane: l, stages: s, table: table, since: open}
	done := one.take(ctx)

	l.lock()
	defer l.unlock()
	m, now := &l.dates, sample.Now()
	m.looking, m.due, m.copies, m.goesOn = false, m.due || !done, nil, one.since > open
	if done && !one.changed {
		m.agreed = m.began
	}
	restsFrom := now
	if one.changed { // More of the backlog has gathered while its copies were logged.
		m.moved, restsFrom = m.moved.Add(sample.Span{From: open, To: now}), m.began
	}
	m.began = 0
	m.rest = min(2*m.rest, mostRest)
	if m.due || one.changed {
		m.rest = leastRest
	}
	if m.next = restsFrom + m.rest; m.due || one.changed || one.mayChange && now-m.called < followFor {
		m.open = earlier(m.open, one.since)
	}
}
