package source

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/sched"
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

// takerWatch keeps that up to date.
type takerWatch struct {
	mu      sync.Mutex
	last    takers
	changed atomic.Bool // Since carries last went by it.
}

// watchTakers takes a look at them. The table may be nil.
func (h *host) watchTakers(table *route.Table, now sample.Time) takers {
	h.takers.mu.Lock()
	defer h.takers.mu.Unlock()
	last := h.takers.last
	if table == nil {
		return last
	}
	t := takers{alive: map[uint64]sample.Time{}, inReach: map[uint64]bool{}, view: table.View}
	maps.Copy(t.alive, last.alive)
	for _, status := range h.Mesh.Statuses() {
		t.alive[status.Boot], t.inReach[status.Boot] = now-reachOutlasts, true
	}
	if t.view.Epoch != last.view.Epoch || !maps.Equal(t.inReach, last.inReach) {
		h.takers.changed.Store(true)
	}
	h.takers.last = t
	return t
}

// inView reports whether the ledger counts on a process. One that it drops asks for new births if it returns.
func (t *takers) inView(boot uint64) bool {
	works := func(m state.Member) bool { return m.Boot == boot && m.Role != state.Down }
	return slices.ContainsFunc(slices.Collect(maps.Values(t.view.Edges)), works)
}

// orphans is what a read shows of the births whose processes have gone.
type orphans struct {
	doubts  []series.Reading
	carried sample.Time // The time of the last carry.
	// undecided says that a process is out of reach, and the ledger has yet to drop it.
	undecided bool
}

func (c *channel) findOrphans(ctx context.Context, had []log.Entry, from sample.Time) (found orphans) {
	var ends series.LooseEnds
	sched.Do(ctx, func() { ends = series.LooseEndsIn(had, c.shape, from) })
	for _, r := range ends.Retractions { // A mark's own process takes it back too, unless it ends first.
		if isRead, _ := c.orphaned(&r.Reading, r.Until); isRead {
			found.doubts = append(found.doubts, r.Reading)
		}
	}
	if found.carried = ends.Carried; len(ends.Births)+len(ends.Lone) == 0 {
		return found
	}
	led := c.Ledger.Led()
	c.lock()
	t := c.watchTakers(c.table, sample.Now())
	c.unlock()
	// lastAlive takes a time that a process is known to have outlived, or zero.
	lastAlive := func(taker uint64, outlived sample.Time) (alive sample.Time, hasGone bool) {
		alive, known := t.alive[taker]
		if !known {
			alive = max(c.lastKnownAlive(taker), outlived) - reachOutlasts
		}
		isUndecided := !t.inReach[taker] && (t.inView(taker) || !led)
		found.undecided = found.undecided || isUndecided
		return alive, !t.inReach[taker] && !isUndecided
	}
	for _, b := range ends.Births {
		outlived := found.carried // No carry passes a birth whose process may have gone.
		if b.Outlived {
			outlived = 0
		}
		if alive, hasGone := lastAlive(b.Taker, outlived); hasGone {
			c.endOrphan(&found, &b, alive)
		}
	}
	for _, l := range ends.Lone {
		if alive, hasGone := lastAlive(l.Taker, 0); hasGone || l.GivenUp != 0 {
			c.endLone(&found, &l, alive)
		}
	}
	return found
}

// orphaned is Options.Orphaned, for a notice's gateway and time.
func (c *channel) orphaned(notice *series.Reading, until sample.Time) (isRead, mayVouch bool) {
	if c.Orphaned == nil {
		return false, false
	}
	return c.Orphaned(c.group, notice.Gateway, notice.Time, until)
}

// endLone takes a value that its process no longer reads.
func (c *channel) endLone(found *orphans, l *series.Lone, alive sample.Time) {
	switch loss, isDue := l.Loss(alive); {
	case !isDue:
	case sample.Span{From: l.Arrived - sample.Second, To: l.Arrived + series.AliveGap}.Has(sample.Now()): // The other may be about to report it too.
		found.undecided = true
		c.takers.changed.Store(true)
	default:
		found.doubts = append(found.doubts, loss)
		c.orphaned(&loss, 0)
	}
}

// endOrphan takes a birth whose process was alive at some time, and has gone.
func (c *channel) endOrphan(found *orphans, b *series.Birth, alive sample.Time) {
	doubt := b.Doubt(alive)
	isRead, mayVouch := c.orphaned(&doubt, 0)
	switch isReplaced := b.Replaced != sample.Forever; {
	case !isRead || b.EndsAlone || !isReplaced && !mayVouch:
		found.doubts = append(found.doubts, doubt)
	case !isReplaced: // It is looked at again in a second.
		found.undecided = true
		c.takers.changed.Store(true)
	default:
		found.doubts = append(found.doubts, doubt, b.Excuse(alive))
	}
}

// lastKnownAlive is for a process that this one has never had in reach.
func (h *host) lastKnownAlive(taker uint64) (alive sample.Time) {
	h.Ledger.Read(func(farm *state.State) { alive = farm.LivedThrough(taker) })
	return min(max(alive, h.Presence.Diary(time.Now()).LivedThrough(taker)), sample.Now())
}

// doubtOrphans logs a Doubt for each birth whose process has gone, and reports whether it has. It is given the entries of a span,
// and returns how far in that a carry may go: one that passed an undecided birth would hide when that was last known to hold.
func (c *channel) doubtOrphans(ctx context.Context, had []log.Entry, read sample.Span) (logged bool, through sample.Time) {
	found := c.findOrphans(ctx, had, read.From)
	if len(found.doubts) > 0 {
		// A doubt begins after the last that its process took, which may be at any time since the carry.
		// It may also be logged already, beyond a frontier that is behind.
		since := sample.Span{From: min(read.From, found.carried), To: sample.Forever}
		found = c.findOrphans(ctx, c.entries(ctx, since, false).Entries, since.From)
	}
	err := c.logNotices(ctx, found.doubts)
	if found.undecided || err != nil {
		read.To = min(read.To, found.carried)
	}
	return len(found.doubts) > 0 && err == nil, read.To
}

// logNotices logs some of the farm's own about a channel's values, if there are any.
func (c *channel) logNotices(ctx context.Context, notices []series.Reading) error {
	if len(notices) == 0 {
		return nil
	}
	var span sample.Span
	for _, notice := range notices {
		span = span.Hull(sample.Span{From: notice.Time - 1, To: notice.Time})
	}
	e := log.Entry{
		Turbine: c.group.Turbine, Form: log.Field, Flags: log.Changes, Arrived: sample.Now(), Span: span,
		Kinds: sample.KindsOf(c.group.Kind), Data: log.AppendSection(nil, c.group.Kind, series.AppendReadings(nil, notices)),
	}
	return c.Keeper.Keep(ctx, e, func() {})
}
