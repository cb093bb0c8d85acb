package source

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// The ledger knows of times from which a report-on-change value is unknown until it is next reported, and carries may
// have gone past those already. So a carry first logs a notice for each. What it can't be sure of, the next tries again.

// lapse is one such time, with the notice for it and the sensors that it is about.
type lapse struct {
	notice series.Reading
	covers func(sensor int) bool
}

// lapsesOf lists the imports after which a change of a group may not have been kept, and the start of a ledger whose forerunner was lost.
func lapsesOf(farm *state.State, g sample.Group) (lapses []lapse) {
	if farm.Census.LostThrough == farm.Started {
		lapses = append(lapses, lapse{series.GoneNotice(farm.Started, records.CopiesLost), func(int) bool { return true }})
	}
	times := farm.Lapses.Of(g)
	for _, at := range slices.Compact(slices.Sorted(slices.Values(times))) {
		covers := func(sensor int) bool { return sensor < len(times) && times[sensor] == at }
		lapses = append(lapses, lapse{series.Reading{Time: at, Mode: series.Lost}, covers})
	}
	return lapses
}

// logLapses is called with c.carrying held.
func (s *Stages) logLapses(ctx context.Context, c *channel) {
	var lapses []lapse
	s.Ledger.Read(func(farm *state.State) { lapses = lapsesOf(farm, c.group) })
	for _, l := range lapses {
		at := l.notice.Time
		if at == 0 || slices.Contains(c.lapsesLogged, at) {
			continue
		}
		had := s.entries(ctx, c, sample.Span{From: at - 1, To: at}, false)
		var notices []series.Reading
		s.Background.Do(ctx, func() { notices = series.Lapsed(had.Entries, c.shape, l.notice, l.covers) })
		if s.logNotices(ctx, c, notices) == nil && !had.unsure {
			c.lapsesLogged = append(c.lapsesLogged, at)
		}
	}
}
