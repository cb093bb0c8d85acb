package source

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// waits is what a lane has seen of samples that may yet be dated again.
type waits struct {
	unread series.Watch // For unreadKinds.
	// unreported has what the ledger has yet to be told, and the number of the first report that can have it.
	unreported map[records.Skip]unreportedWait
	// lookedAt is the ledger's left-over waits for which a last look has been called.
	lookedAt []records.Skip
	// isDropped says that the edge has been live, and is not now. Until it has a leader again, it may still stand in for others.
	isDropped bool
}

type unreportedWait struct {
	series.Wait
	report int64
}

// unreadKinds stands for all of a turbine's kinds that no task reads. Only snapshots wait for those.
const unreadKinds sample.KindID = math.MaxUint16

// beginWatch reports whether a channel has a watch of its own. Call it before the feed has the entry that this is to have.
func (c *channel) beginWatch() bool {
	if len(c.readers) > 0 && c.watch == nil {
		c.watch = c.feed.Watch()
	}
	return len(c.readers) > 0
}

// watchJump gives an entry to that watch.
func (c *channel) watchJump(e *log.Entry, now sample.Time) {
	was := c.watch.Wait
	c.watch.Add(e, c.dates.clocks, now)
	c.noteEntrysWait(c.group, was, c.watch, now)
}

// watchLogged takes the entries with which a channel's feed begins. No watch here has seen them, and rules are about to.
// If any was late, it watches them all: a fast clock's backlog ends with samples that seem on time.
func (c *channel) watchLogged(had, latest []log.Entry) {
	if len(c.readers) == 0 {
		return
	}
	news := series.Standing(slices.Concat(had, latest), c.group.Kind)
	if len(news) > 0 {
		since := news[len(news)-1].Arrived - habitFrom // A change may be far older.
		news = slices.DeleteFunc(news, func(e *log.Entry) bool { return e.Arrived < since || !c.dates.note(e) })
	}
	if len(news) > 0 && c.isOfAnEndedBacklog(news[len(news)-1]) { // What proved it went to other edges.
		news = nil
	}
	if !slices.ContainsFunc(news, func(e *log.Entry) bool { return !dating.OnTime(e.Arrived-e.Span.To, 0) }) {
		if c.shape.OnChange {
			c.watch = c.feed.Watch()
			c.watch.RecallSigns(news)
		}
		return
	}
	furthest := slices.MaxFunc(news, func(a, b *log.Entry) int { return cmp.Compare(a.Span.To, b.Span.To) })
	if len(c.dates.clocks) == 0 && dating.OnTime(furthest.Arrived-furthest.Span.To, 0) {
		news = series.FirstCopies(news, c.shape)
	}
	now := sample.Now()
	c.watch = c.feed.NewWatch()
	for _, e := range news {
		c.watch.Add(e, c.dates.clocks, now)
	}
	c.noteEntrysWait(c.group, series.Wait{}, c.watch, now)
}

// watchUnread is watchJump for the rest of a turbine's channels. It comes first.
func (l *lane) watchUnread(e *log.Entry, now sample.Time) {
	shapeOf := func(kind sample.KindID) (series.Shape, bool) {
		c := l.channel(kind)
		if c == nil {
			return series.Shape{}, false
		}
		c.watched = max(c.watched, e.Arrived)
		return c.shape, len(c.readers) == 0
	}
	w := &l.waits.unread
	was := w.Wait
	for _, earlier := range l.unwatchedBefore(e) {
		w.AddUnread(earlier, shapeOf, l.dates.clocks, now)
	}
	w.AddUnread(e, shapeOf, l.dates.clocks, now)
	l.noteEntrysWait(sample.Group{Turbine: l.turbine, Kind: unreadKinds}, was, w, now)
}

// noteEntrysWait is noteWait for what an entry has done. If that is to ask for more, nothing on the entry is confirmed before the report.
// A source that has caught up brings a report forward too, since that ends its wait.
func (l *lane) noteEntrysWait(g sample.Group, was series.Wait, w *series.Watch, now sample.Time) {
	is := w.Wait
	if w.HasCaughtUp() {
		chans.Signal(l.reportDue)
	}
	l.noteWait(g, was, is, now)
	holdsAnew := was.HeldUntil <= now && now < is.HeldUntil
	if now < is.Until && (was.Until <= now || was.Hole != is.Hole || holdsAnew) {
		l.oweReport()
	}
}

// noteWait has a report tell how a group's wait has changed. One that has run out stays in the ledger, for alerts to name, and for the sake of wentback.go.
func (l *lane) noteWait(g sample.Group, was, is series.Wait, now sample.Time) {
	if is == was {
		return
	}
	if now < was.Until || was.Until != 0 && g.Kind == unreadKinds && was.Ahead().Empty() && was.Backlog == "" {
		l.reportWait(g, series.Wait{Hole: was.Hole})
	}
	if now < is.Until {
		l.reportWait(g, is)
	}
}

func (l *lane) reportWait(g sample.Group, w series.Wait) {
	l.dates.backlogs.note(w, w.Arrived)
	l.waits.unreported[records.Skip{Group: g, Span: w.Hole}] = unreportedWait{w, l.reports.Load() + 1}
}

// checkWatches ends the waits that are settled, and the watches that would miss entries. It needs the lane's lock.
func (l *lane) checkWatches(now sample.Time) {
	check := func(kind sample.KindID, w *series.Watch) {
		was, m := w.Wait, &l.dates
		if was.Until != 0 {
			w.Overrule(m.agreed)
		}
		if settled, look := w.Check(m.clocks, now, m.due || m.looking); look {
			wasDue := m.due
			if m.callForLook(settled, now); !wasDue && m.began == 0 && now >= m.next {
				chans.Signal(l.lookDue) // Alerts wait for it.
			}
		}
		l.noteWait(sample.Group{Turbine: l.turbine, Kind: kind}, was, w.Wait, now)
	}
	for kind := range l.waits.unread.Backlog.All() {
		if c := l.channel(kind); c == nil || len(c.readers) > 0 {
			l.waits.unread.Forget(kind) // Its backlog has not stalled: another watch has the rest.
		}
	}
	check(unreadKinds, &l.waits.unread)
	for _, c := range l.fed {
		if len(c.readers) == 0 {
			c.watch = nil
		}
		if c.watch != nil {
			check(c.group.Kind, c.watch)
		}
	}
}

// beginMove has snapshots wait for a correction, however long it takes and whichever edge ends it.
func (l *lane) beginMove(c *series.Correction, settled sample.Time) {
	l.lock()
	defer l.unlock()
	wait, copies := series.Wait{Until: sample.Now() + followFor, HeldUntil: sample.Forever, Settled: settled, Reached: sample.Forever}, map[copyKey]bool{}
	for _, e := range slices.Concat(c.Copies, c.Voids) {
		wait.Hole, copies[copyKey{e.Arrived, e.Span}] = wait.Hole.Hull(e.Span), true
	}
	l.dates.copies = copies
	l.watchCopies(c.Copies)
	for _, void := range c.Voids {
		for kind := range void.Kinds.All() {
			l.reportWait(sample.Group{Turbine: l.turbine, Kind: kind}, wait)
		}
	}
	l.oweReport()
}

// watchCopies has the waits that outlast a move take in where its samples go.
func (l *lane) watchCopies(copies []log.Entry) {
	add := func(kind sample.KindID, w *series.Watch, kinds sample.Kinds) {
		was := w.Wait
		for i := range copies {
			if copies[i].Kinds.Meets(kinds) {
				w.AddCopy(&copies[i])
			}
		}
		l.noteWait(sample.Group{Turbine: l.turbine, Kind: kind}, was, w.Wait, sample.Now())
	}
	add(unreadKinds, &l.waits.unread, l.waits.unread.Kinds)
	for _, c := range l.fed {
		if c.watch != nil {
			add(c.group.Kind, c.watch, sample.KindsOf(c.group.Kind))
		}
	}
}

// mustFinish reports whether the ledger's wait is for a move that only this edge can end. It needs the lane's lock.
func (l *lane) mustFinish(u *state.Undated) bool {
	if !u.IsMove() {
		return false
	}
	if told, ok := l.waits.unreported[records.Skip{Group: u.Group, Span: u.Hole}]; ok && told.Until == 0 {
		return false
	}
	return cmp.Or(l.table.LaneOf(u.Group).Primary, l.Self) == l.Self // An import may have taken the kind out.
}

// endMoves ends those from before some arrival, which a look has finished, unless lanes have moved since it began.
func (l *lane) endMoves(placedAt uint64, before sample.Time) {
	var undated []state.Undated
	l.Ledger.Read(func(farm *state.State) { undated = farm.Undated })
	l.lock()
	defer l.unlock()
	for _, u := range undated {
		if u.Group.Turbine == l.turbine && u.Settled < before && l.table.PlacedAt == placedAt && l.mustFinish(&u) {
			l.reportWait(u.Group, series.Wait{Hole: u.Hole})
			l.oweReport()
		}
	}
}

// isBatched reports whether a batch gateway sends a group. That measures its own clock.
func (c *channel) isBatched() bool {
	c.lock()
	defer c.unlock()
	return c.dates.batched.Has(c.group.Kind)
}

// undated returns what the next report is to say.
func (s *Stages) undated() (list []state.Undated) {
	var member state.Member
	s.Ledger.Read(func(farm *state.State) { member = farm.View.Edges[s.Self] })
	for l := range s.each {
		if l.wasDropped(member) {
			l.waits.forgetDoubts()
		}
		l.checkWatches(sample.Now())
		for hole, w := range l.waits.unreported {
			if w.Until == 0 && len(l.suspects)+len(l.plainlyLate) > 0 && w.report > s.reports.Load() {
				continue // The report has missed what came late since it began, which may be the end of a move.
			}
			kinds := w.Kinds
			if hole.Group.Kind != unreadKinds {
				kinds = sample.KindsOf(hole.Group.Kind)
			}
			if !w.isDoubt() || !l.isAnothers(kinds) {
				list = append(list, undatedOf(hole.Group, w.Wait))
			}
		}
	}
	slices.SortFunc(list, func(a, b state.Undated) int {
		return cmp.Or(a.Group.Turbine-b.Group.Turbine, cmp.Compare(a.Group.Kind, b.Group.Kind), cmp.Compare(a.Hole.From, b.Hole.From), cmp.Compare(a.Hole.To, b.Hole.To))
	})
	return list
}

func undatedOf(g sample.Group, w series.Wait) state.Undated {
	return state.Undated{
		Group: g, Hole: w.Hole, Until: w.Until, HeldUntil: w.HeldUntil, Settled: w.Settled, Reached: w.Reached, Arrived: w.Arrived,
		Kinds: w.Kinds, Backlog: w.Backlog, Leapt: w.Leapt, Laggards: []byte(w.Laggards),
	}
}

func waitOf(u *state.Undated) series.Wait {
	return series.Wait{
		Hole: u.Hole, Until: u.Until, HeldUntil: u.HeldUntil, Settled: u.Settled, Reached: u.Reached, Arrived: u.Arrived,
		Kinds: u.Kinds, Backlog: u.Backlog, Leapt: u.Leapt, Laggards: series.Laggards(u.Laggards),
	}
}

// wasDropped takes the edge's latest standing, which may be ahead of the lane's routing.
func (l *lane) wasDropped(member state.Member) bool {
	return l.waits.isDropped || l.table.Member.Role == state.Live && member != l.table.Member
}

// isAnothers reports whether this edge has just returned, and some kinds are in the lanes of edges that have stayed.
// It places work by itself for a moment more, but those have watched the sources all along.
func (l *lane) isAnothers(kinds sample.Kinds) bool {
	returned, isOthers := l.table.Member.Since, false
	for _, placed := range l.table.Lanes[l.turbine] {
		if placed.Kinds.Meets(kinds) {
			if isOthers = placed.Rightful != l.Self && l.table.View.Edges[placed.Rightful].Since < returned; !isOthers {
				break
			}
		}
	}
	return isOthers && sample.Now()-returned < longestHoldUp
}

// forgetDoubts is for an edge that the farm has dropped. What it saw while cut off is no fault of its sources', whose new primaries watch them.
// So it is as if it had stopped, but for the moves that it has begun.
func (w *waits) forgetDoubts() {
	w.unread = series.Watch{}
	maps.DeleteFunc(w.unreported, func(_ records.Skip, told unreportedWait) bool { return told.isDoubt() })
}

func (w unreportedWait) isDoubt() bool { return w.Until != 0 && w.HeldUntil != sample.Forever }

// noteReported forgets what a report has told.
func (w *waits) noteReported(number int64) {
	maps.DeleteFunc(w.unreported, func(_ records.Skip, told unreportedWait) bool { return told.report <= number })
}
