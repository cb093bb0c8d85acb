package source

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/sched"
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
	if farm.Census.LostThrough == farm.Started && farm.Census.WholeAt != farm.Started {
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
	var cat *catalog.Catalog
	c.Ledger.Read(func(farm *state.State) { lapses, cat = lapsesOf(farm, c.group), farm.Catalog() })
	imported, over := lapses[0], lapses[0].Time+series.Outlasts
	c.lock()
	var heirs series.Heirs
	if cat != nil && cat.Version != c.table.Catalog.Version { // The routing is about to follow, and bring another carry.
		imported.Time = 0
	}
	if imported.Time != 0 {
		heirs = c.table.Heirs(c.group, imported.Time)
	}
	// A sensor with a new id is kept under its old one too, for the windows that cross the import.
	isOver := len(heirs) > 0 && sample.Now() > over
	if c.lapseDue = 0; len(heirs) > 0 && !isOver {
		c.lapseDue = over
	}
	c.unlock()
	hasHeir := func(n series.Reading) bool {
		_, has := heirs[int(n.Sensor)]
		return has
	}
	c.logLapse(ctx, imported, hasHeir)
	if isOver {
		c.logLapse(ctx, series.Reading{Time: over}, func(n series.Reading) bool { return !hasHeir(n) })
	}
	c.logRetirements(ctx)
	for _, lapse := range lapses[1:] {
		c.logLapse(ctx, lapse, func(series.Reading) bool { return false })
	}
}

// logRetirements ends the values of the sensors that an import has retired or brought back. In between, the farm refuses their changes.
func (c *channel) logRetirements(ctx context.Context) {
	later := 0
	for then, count := range c.shape.Members.All() {
		if stayed := min(count, later); stayed > 0 {
			c.logLapse(ctx, series.Reading{Time: then.To}, func(n series.Reading) bool { return int(n.Sensor) < stayed })
		}
		later = count
	}
}

func (c *channel) logLapse(ctx context.Context, lapse series.Reading, isSpared func(series.Reading) bool) {
	at := lapse.Time
	if at == 0 || slices.Contains(c.lapsesLogged, at) {
		return
	}
	had := c.entries(ctx, sample.Span{From: at - 1, To: at}, false)
	var notices []series.Reading
	sched.Do(ctx, func() { notices = series.Lapsed(had.Entries, c.shape, lapse) })
	if c.logNotices(ctx, slices.DeleteFunc(notices, isSpared)) == nil && !had.unsure {
		c.lapsesLogged = append(c.lapsesLogged, at)
	}
}
