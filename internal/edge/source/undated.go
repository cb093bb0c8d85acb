package source

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// jumps is what this edge has seen of samples that may yet be dated again, in the groups that tasks read.
type jumps struct {
	watched map[sample.Group]watchedJump
	// unreported has what the ledger has yet to be told, and the number of the first report that can have it.
	unreported map[records.Skip]unreportedJump
}

type watchedJump struct {
	*series.Jump
	feed *series.Feed
}

type unreportedJump struct {
	until, heldUntil sample.Time
	report           int
}

// watchJump takes an entry before a channel's feed does. The caller holds s.mu.
func (s *Stages) watchJump(c *channel, e *log.Entry) {
	if e.Form != log.Field || len(c.readers) == 0 {
		return
	}
	if s.jumps.watched == nil {
		s.jumps = jumps{map[sample.Group]watchedJump{}, map[records.Skip]unreportedJump{}}
	}
	j := s.jumps.watched[c.group]
	if j.feed != c.feed {
		j = watchedJump{c.feed.Jump(), c.feed}
		s.jumps.watched[c.group] = j
	}
	now, was := sample.At(s.arrived), j.Until
	m := s.misdated[e.Turbine]
	j.Add(e, c.shape, now, m != nil, m != nil && (len(m.fresh) > 0 || m.looking))
	if j.Until == was {
		return
	}
	s.jumps.unreported[records.Skip{Group: c.group, Span: j.Hole}] = unreportedJump{j.Until, j.HeldUntil, s.reports + 1}
	if was <= now {
		s.oweReport(e.Turbine) // No alert on this entry is confirmed before that.
	}
}

// undated returns what the next report is to say.
func (s *Stages) undated() (list []state.Undated) {
	s.mu.Lock()
	defer s.mu.Unlock()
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
