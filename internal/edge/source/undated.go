package source

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// jumps is what this edge has seen of samples that may yet be dated again.
type jumps struct {
	watched map[sample.Group]watchedJump
	// unreported has what the ledger has yet to be told, and the number of the first report that can have it.
	unreported map[records.Skip]unreportedJump
}

func newJumps() jumps {
	return jumps{map[sample.Group]watchedJump{}, map[records.Skip]unreportedJump{}}
}

type watchedJump struct {
	*series.Jump
	feed *series.Feed // Nil for unreadKinds.
}

type unreportedJump struct {
	until, heldUntil sample.Time
	report           int
}

// unreadKinds stands for all of a turbine's kinds that no task reads. Only snapshots wait for those.
const unreadKinds sample.KindID = math.MaxUint16

// watchJump takes an entry before a channel's feed does. The caller holds s.mu.
func (s *Stages) watchJump(c *channel, e *log.Entry) {
	if e.Form != log.Field || len(c.readers) == 0 {
		return
	}
	j := s.jumps.watched[c.group]
	if j.feed != c.feed {
		j = watchedJump{c.feed.Jump(), c.feed}
		s.jumps.watched[c.group] = j
	}
	now, was, m := sample.At(s.arrived), j.Wait, s.misdated[e.Turbine]
	j.Add(e, now, m.isFast(), m.mayMove())
	s.noteEntrysWait(c.group, was, j.Wait, now)
}

// watchUnread is watchJump for the rest of a turbine's channels.
func (s *Stages) watchUnread(t *turbine, e *log.Entry) {
	if e.Form != log.Field {
		return
	}
	g := sample.Group{Turbine: e.Turbine, Kind: unreadKinds}
	j := s.jumps.watched[g]
	if j.Jump == nil {
		j.Jump = new(series.Jump)
		s.jumps.watched[g] = j
	}
	shapeOf := func(kind sample.KindID) (series.Shape, bool) {
		c := t.channel(kind)
		if c == nil {
			return series.Shape{}, false
		}
		return c.shape, len(c.readers) == 0
	}
	now, was, m := sample.At(s.arrived), j.Wait, s.misdated[e.Turbine]
	j.AddUnread(e, shapeOf, now, m.isFast(), m.mayMove())
	s.noteEntrysWait(g, was, j.Wait, now)
}

// noteEntrysWait is noteWait for what an entry has done. If that is to ask for more, nothing on the entry is confirmed before the report.
func (s *Stages) noteEntrysWait(g sample.Group, was, is series.Wait, now sample.Time) {
	s.noteWait(g, was, is, now)
	holdsAnew := was.HeldUntil <= now && now < is.HeldUntil
	if now < is.Until && (was.Until <= now || was.Hole != is.Hole || holdsAnew) {
		s.oweReport(g.Turbine)
	}
}

// noteWait has a report tell how a group's wait has changed. One that has run out stays in the ledger, for alerts to name.
func (s *Stages) noteWait(g sample.Group, was, is series.Wait, now sample.Time) {
	if is == was {
		return
	}
	if now < was.Until || was.Until != 0 && g.Kind == unreadKinds {
		s.jumps.unreported[records.Skip{Group: g, Span: was.Hole}] = unreportedJump{report: s.reports + 1}
	}
	if now < is.Until {
		s.jumps.unreported[records.Skip{Group: g, Span: is.Hole}] = unreportedJump{is.Until, is.HeldUntil, s.reports + 1}
	}
}

// checkJumps ends the waits that time has settled, and the watches that would miss entries. The caller holds s.mu.
func (s *Stages) checkJumps() {
	now := sample.Now()
	for g, j := range s.jumps.watched {
		c := s.channel(g)
		isRead := c != nil && c.feed == j.feed && len(c.readers) > 0
		if !isRead && g.Kind != unreadKinds {
			delete(s.jumps.watched, g)
			continue
		}
		was := j.Wait
		j.Check(now, s.misdated[g.Turbine].mayMove())
		s.noteWait(g, was, j.Wait, now)
	}
}

// undated returns what the next report is to say.
func (s *Stages) undated() (list []state.Undated) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.checkJumps()
	for hole, j := range s.jumps.unreported {
		list = append(list, state.Undated{Group: hole.Group, Hole: hole.Span, Until: j.until, HeldUntil: j.heldUntil})
	}
	slices.SortFunc(list, func(a, b state.Undated) int {
		return cmp.Or(a.Group.Turbine-b.Group.Turbine, cmp.Compare(a.Group.Kind, b.Group.Kind), cmp.Compare(a.Hole.From, b.Hole.From))
	})
	return list
}

// noteReported forgets what a report has told.
func (j *jumps) noteReported(number int) {
	maps.DeleteFunc(j.unreported, func(_ records.Skip, u unreportedJump) bool { return u.report <= number })
}
