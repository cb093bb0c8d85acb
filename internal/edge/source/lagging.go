package source

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// untoldLagging is the samples that a slow clock may have hidden from a rule, until the ledger knows of them.
type untoldLagging struct {
	list    []state.Lagging
	changes []state.Ambiguous
	report  int64 // The last that had them.
}

// addTo fills in what a report is to say of late sources.
func (u *untoldLagging) addTo(report *state.Report, s *Stages, number int64) {
	s.mu.Lock()
	if s.lastReported >= u.report {
		u.list, u.changes = nil, nil
	}
	s.mu.Unlock()
	now := sample.Now()
	var lagged map[int]bool
	var known map[sample.Group]sample.Time
	s.Ledger.Read(func(farm *state.State) { lagged, known = farm.LaggedTurbines(), farm.LateRuns.ByGroup() })
	for lane := range s.each {
		for _, c := range lane.fed {
			u.takeLagging(c, now)
			u.takeChanges(c)
			lag, found := c.feed.NewestLag(now)
			backlog := c.feed.LateFrom(now, known[c.group])
			if lag.IsDelay {
				report.Delays = appendLag(report.Delays, c.group, lag, backlog, sample.Forever)
			}
			if found && lagged[c.group.Turbine] {
				report.Lags = appendLag(report.Lags, c.group, lag, 0, sample.Second)
			}
			if lag.IsDelay && lag.Dated.Len() > state.ComparedWithin {
				backlog = 0
			}
			report.LateRuns = state.AppendLateRun(report.LateRuns, c.group, known[c.group], backlog)
		}
	}
	u.report = number
	s.Ledger.Read(func(farm *state.State) {
		for i := range u.list {
			u.list[i].Cleared = farm.ClearsIn(&u.list[i])
		}
		u.list = slices.DeleteFunc(u.list, func(l state.Lagging) bool { return l.Cleared == nil && !farm.SomeLineBeganIn(l.Span) })
	})
	report.Lagging, report.LateChanges = slices.Clone(u.list), slices.Clone(u.changes)
}

// takeLagging adds what a feed has found. A turbine's spans that meet become one, so that the list stays short without a quorum.
func (u *untoldLagging) takeLagging(c *channel, now sample.Time) {
	spans, onset := c.feed.TakeLagging(now)
	for _, span := range spans {
		i := slices.IndexFunc(u.list, func(l state.Lagging) bool { return l.Turbine == c.group.Turbine && !l.Span.Clip(span).Empty() })
		if i < 0 {
			i, u.list = len(u.list), append(u.list, state.Lagging{Turbine: c.group.Turbine, Onset: onset})
		}
		l := &u.list[i]
		l.Onset, l.Kinds, l.Span = min(l.Onset, onset), l.Kinds.Or(sample.KindsOf(c.group.Kind)), l.Span.Hull(span)
	}
}

func (u *untoldLagging) takeChanges(c *channel) {
	span := c.feed.TakeLateChanges()
	if span.Empty() {
		return
	}
	kinds := sample.KindsOf(c.group.Kind)
	if i := slices.IndexFunc(u.changes, func(a state.Ambiguous) bool { return a.Turbine == c.group.Turbine && a.Kinds == kinds }); i >= 0 {
		u.changes[i].Span = u.changes[i].Span.Hull(span)
	} else {
		u.changes = append(u.changes, state.Ambiguous{Turbine: c.group.Turbine, Kinds: kinds, Span: span})
	}
}

// appendLag takes a lane's groups in a row. Those with one lag share a place in the list, if they began to have it within some time of each other.
func appendLag(list []state.Delay, g sample.Group, lag series.Lag, backlog, within sample.Time) []state.Delay {
	kinds := sample.KindsOf(g.Kind)
	isNear := func(a, b, within sample.Time) bool { return max(a-b, b-a) <= within }
	for i := len(list) - 1; i >= 0 && list[i].Turbine == g.Turbine; i-- {
		if d := &list[i]; isNear(d.Lag, lag.By, sample.Second) && isNear(d.Dated.From, lag.Dated.From, within) {
			d.Kinds, d.Lag = d.Kinds.Or(kinds), min(d.Lag, lag.By)
			d.Dated = sample.Span{From: min(d.Dated.From, lag.Dated.From), To: max(d.Dated.To, lag.Dated.To)}
			d.Backlog = min(cmp.Or(d.Backlog, backlog), cmp.Or(backlog, d.Backlog))
			return list
		}
	}
	return append(list, state.Delay{Turbine: g.Turbine, Kinds: kinds, Lag: lag.By, Dated: lag.Dated, Backlog: backlog})
}
