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

// lapsesOf lists the start of a ledger whose forerunner was lost, the time of disk images that were put back,
// and the last import that took a group out or put it back.
func lapsesOf(farm *state.State, g sample.Group) []series.Reading {
	lapses := []series.Reading{{Time: farm.Lapses[g.Turbine][g.Kind]}}
	if farm.Census.LostThrough == farm.Started {
		lapses = append(lapses, series.GoneNotice(farm.Started, records.CopiesLost))
	}
	if !farm.PutBack.Empty() {
		lapses = append(lapses, series.GoneNotice(farm.PutBack.From+1, records.CopiesLost))
	}
	return lapses
}

// logLapses is called with c.carrying held.
func (c *channel) logLapses(ctx context.Context) {
	var lapses []series.Reading
	c.Ledger.Read(func(farm *state.State) { lapses = lapsesOf(farm, c.group) })
	for _, lapse := range lapses {
		at := lapse.Time
		if at == 0 || slices.Contains(c.lapsesLogged, at) {
			continue
		}
		had := c.entries(ctx, sample.Span{From: at - 1, To: at}, false)
		var notices []series.Reading
		c.Background.Do(ctx, func() { notices = series.Lapsed(had.Entries, c.shape, lapse) })
		if c.logNotices(ctx, notices) == nil && !had.unsure {
			c.lapsesLogged = append(c.lapsesLogged, at)
		}
	}
}
