package source

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// jumps is what this edge has seen of samples that may yet be dated again.
type jumps struct {
	watched map[sample.Group]watch
	// unreported has what the ledger has yet to be told, and the number of the first report that can have it.
	unreported map[records.Skip]unreportedWait
}

func newJumps() jumps { return jumps{map[sample.Group]watch{}, map[records.Skip]unreportedWait{}} }

type watch struct {
	*series.Watch
	feed *series.Feed // Nil for unreadKinds.
}

type unreportedWait struct {
	series.Wait
	report int
}

// unreadKinds stands for all of a turbine's kinds that no task reads. Only snapshots wait for those.
const unreadKinds sample.KindID = math.MaxUint16

// watchFor returns the watch that is to have an entry, or nil. Call it with s.mu held, before the channel's feed has that.
func (s *Stages) watchFor(c *channel, e *log.Entry) *series.Watch {
	if e.Form != log.Field || len(c.readers) == 0 || s.misdatedOf(e.Turbine).copies[copyKey{e.Arrived, e.Span}] {
		return nil
	}
	w := s.jumps.watched[c.group]
	if w.feed != c.feed {
		w = watch{c.feed.Watch(), c.feed}
		s.jumps.watched[c.group] = w
	}
	return w.Watch
}

// watchJump gives it to that watch.
func (s *Stages) watchJump(w *series.Watch, c *channel, e *log.Entry, now sample.Time) {
	if w == nil {
		return
	}
	was := w.Wait
	w.Add(e, s.misdatedOf(e.Turbine).clocks, now)
	s.noteEntrysWait(c.group, was, w.Wait, now)
}

// watchLast takes the entries with which a channel's feed begins. No watch here has seen them, and rules are about to.
// If the last to arrive was late, their times are in doubt until more come.
func (s *Stages) watchLast(c *channel, had ...[]log.Entry) {
	var last *log.Entry
	for _, entries := range had {
		for i := range entries {
			e := &entries[i]
			isNews := e.Form == log.Field && e.Flags&(log.Carry|log.Void) == 0 && e.Kinds.Has(c.group.Kind)
			if isNews && (last == nil || cmp.Or(cmp.Compare(e.Arrived, last.Arrived), cmp.Compare(e.Span.To, last.Span.To)) > 0) {
				last = e
			}
		}
	}
	if last != nil && !dating.OnTime(last.Arrived-last.Span.To, 0) {
		s.watchJump(s.watchFor(c, last), c, last, sample.Now())
	}
}

// watchUnread is watchJump for the rest of a turbine's channels.
func (s *Stages) watchUnread(t *turbine, e *log.Entry) {
	m := s.misdatedOf(e.Turbine)
	if isBatchGateways(e) && !e.Kinds.Within(m.batched) {
		m.batched = m.batched.Or(e.Kinds)
	}
	if e.Form != log.Field || m.copies[copyKey{e.Arrived, e.Span}] {
		return
	}
	g := sample.Group{Turbine: e.Turbine, Kind: unreadKinds}
	w := s.jumps.watched[g]
	if w.Watch == nil {
		w.Watch = new(series.Watch)
		s.jumps.watched[g] = w
	}
	shapeOf := func(kind sample.KindID) (series.Shape, bool) {
		c := t.channel(kind)
		if c == nil {
			return series.Shape{}, false
		}
		return c.shape, len(c.readers) == 0
	}
	now, was := sample.At(s.arrived), w.Wait
	w.AddUnread(e, shapeOf, m.clocks, now)
	s.noteEntrysWait(g, was, w.Wait, now)
}

// noteEntrysWait is noteWait for what an entry has done. If that is to ask for more, nothing on the entry is confirmed before the report.
func (s *Stages) noteEntrysWait(g sample.Group, was, is series.Wait, now sample.Time) {
	s.noteWait(g, was, is, now)
	holdsAnew := was.HeldUntil <= now && now < is.HeldUntil
	if now < is.Until && (was.Until <= now || was.Hole != is.Hole || holdsAnew) {
		s.oweReport(g.Turbine)
	}
}

// noteWait has a report tell how a group's wait has changed. One that has run out stays in the ledger, for alerts to name, and for the sake of wentback.go.
func (s *Stages) noteWait(g sample.Group, was, is series.Wait, now sample.Time) {
	if is == was {
		return
	}
	if now < was.Until || was.Until != 0 && g.Kind == unreadKinds && was.Ahead().Empty() {
		s.reportWait(g, series.Wait{Hole: was.Hole})
	}
	if now < is.Until {
		s.reportWait(g, is)
	}
}

func (s *Stages) reportWait(g sample.Group, w series.Wait) {
	s.jumps.unreported[records.Skip{Group: g, Span: w.Hole}] = unreportedWait{w, s.reports + 1}
}

// checkWatches ends the waits that are settled, and the watches that would miss entries. The caller holds s.mu.
func (s *Stages) checkWatches() {
	now := sample.Now()
	for g, w := range s.jumps.watched {
		c := s.channel(g)
		isRead := c != nil && c.feed == w.feed && len(c.readers) > 0
		if !isRead && g.Kind != unreadKinds {
			delete(s.jumps.watched, g)
			continue
		}
		was, m := w.Wait, s.misdatedOf(g.Turbine)
		if settled, look := w.Check(m.clocks, now, m.due || m.looking); look {
			m.callForLook(settled, now)
		}
		s.noteWait(g, was, w.Wait, now)
	}
}

// beginMove has snapshots wait for a correction, however long it takes and whichever edge ends it.
func (s *Stages) beginMove(turbine int, c *series.Correction, settled sample.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	wait, copies := series.Wait{Until: sample.Now() + followFor, HeldUntil: sample.Forever, Settled: settled, Reached: sample.Forever}, map[copyKey]bool{}
	for _, e := range slices.Concat(c.Copies, c.Voids) {
		wait.Hole, copies[copyKey{e.Arrived, e.Span}] = wait.Hole.Hull(e.Span), true
	}
	s.misdatedOf(turbine).copies = copies
	for _, void := range c.Voids {
		for kind := range void.Kinds.All() {
			s.reportWait(sample.Group{Turbine: turbine, Kind: kind}, wait)
		}
	}
	s.oweReport(turbine)
}

// mustFinish reports whether the ledger's wait is for a move that only this edge can end. The caller holds s.mu.
func (s *Stages) mustFinish(u *state.Undated) bool {
	if !u.IsMove() {
		return false
	}
	if told, ok := s.jumps.unreported[records.Skip{Group: u.Group, Span: u.Hole}]; ok && told.Until == 0 {
		return false
	}
	return cmp.Or(s.table.LaneOf(u.Group).Primary, s.Self) == s.Self // An import may have taken the kind out.
}

// endMoves ends those from before some arrival, which a look has finished, unless lanes have moved since it began.
func (s *Stages) endMoves(turbine int, placedAt uint64, before sample.Time) {
	var undated []state.Undated
	s.Ledger.Read(func(farm *state.State) { undated = farm.Undated })
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, u := range undated {
		if u.Group.Turbine == turbine && u.Settled < before && s.table.PlacedAt == placedAt && s.mustFinish(&u) {
			s.reportWait(u.Group, series.Wait{Hole: u.Hole})
			s.oweReport(turbine)
		}
	}
}

// isBatched reports whether a batch gateway sends a group. That measures its own clock.
func (s *Stages) isBatched(g sample.Group) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.misdatedOf(g.Turbine).batched.Has(g.Kind)
}

// undated returns what the next report is to say.
func (s *Stages) undated() (list []state.Undated) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.checkWatches()
	for hole, w := range s.jumps.unreported {
		if w.Until == 0 && len(s.suspects)+len(s.plainlyLate) > 0 && w.report > s.reports {
			continue // The report has missed what came late since it began, which may be the end of a move.
		}
		list = append(list, undatedOf(hole.Group, w.Wait))
	}
	slices.SortFunc(list, func(a, b state.Undated) int {
		return cmp.Or(a.Group.Turbine-b.Group.Turbine, cmp.Compare(a.Group.Kind, b.Group.Kind), cmp.Compare(a.Hole.From, b.Hole.From), cmp.Compare(a.Hole.To, b.Hole.To))
	})
	return list
}

func undatedOf(g sample.Group, w series.Wait) state.Undated {
	return state.Undated{Group: g, Hole: w.Hole, Until: w.Until, HeldUntil: w.HeldUntil, Settled: w.Settled, Reached: w.Reached, Arrived: w.Arrived}
}

func waitOf(u *state.Undated) series.Wait {
	return series.Wait{Hole: u.Hole, Until: u.Until, HeldUntil: u.HeldUntil, Settled: u.Settled, Reached: u.Reached, Arrived: u.Arrived}
}

// noteReported forgets what a report has told.
func (j *jumps) noteReported(number int) {
	maps.DeleteFunc(j.unreported, func(_ records.Skip, w unreportedWait) bool { return w.report <= number })
}
