package source

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// untoldLagging is the samples that a slow clock may have hidden from a new rule, until the ledger knows of them.
type untoldLagging struct {
	list   []state.Lagging
	report int64 // The last that had them.
}

// forReport returns what a report is to say.
func (u *untoldLagging) forReport(s *Stages, number int64) []state.Lagging {
	s.mu.Lock()
	if s.lastReported >= u.report {
		u.list = nil
	}
	s.mu.Unlock()
	u.list, u.report = s.appendLagging(u.list), number
	s.Ledger.Read(func(farm *state.State) {
		for i := range u.list {
			u.list[i].Cleared = farm.ClearsIn(&u.list[i])
		}
		u.list = slices.DeleteFunc(u.list, func(l state.Lagging) bool { return l.Cleared == nil && !farm.SomeLineBeganIn(l.Span) })
	})
	return slices.Clone(u.list)
}

// appendLagging adds what the feeds have found. A turbine's spans that meet become one, so that the list stays short without a quorum.
func (s *Stages) appendLagging(list []state.Lagging) []state.Lagging {
	now := sample.Now()
	for lane := range s.each {
		id := lane.turbine
		for _, c := range lane.fed {
			spans, onset := c.feed.TakeLagging(now)
			for _, span := range spans {
				i := slices.IndexFunc(list, func(l state.Lagging) bool { return l.Turbine == id && !l.Span.Clip(span).Empty() })
				if i < 0 {
					i, list = len(list), append(list, state.Lagging{Turbine: id, Onset: onset})
				}
				list[i].Onset = min(list[i].Onset, onset)
				list[i].Kinds, list[i].Span = list[i].Kinds.Or(sample.KindsOf(c.group.Kind)), list[i].Span.Hull(span)
			}
		}
	}
	return list
}
