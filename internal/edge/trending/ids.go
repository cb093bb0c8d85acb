package trending

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// Around an import, a sensor's samples are kept under two ids. Readers add up those ids' rows, so each sample must count in only one.

type elder struct {
	shape  series.Shape
	places []int // As in a catalog.Forerunner.
}

func (t *tally) findElders(table *route.Table) {
	for _, old := range table.Catalog.Elders(table.Catalog.Farm(table.Farm).Turbine(t.turbine), t.kind) {
		if shape := table.Shape(t.group(old.Kind)); !shape.OnChange {
			t.elders = append(t.elders, elder{shape, old.Places})
		}
	}
	isElsewhere := func(old elder) bool { return table.LaneOf(t.group(old.shape.Kind)).Primary != table.Self }
	if n := len(table.Imports); n > 0 && slices.ContainsFunc(t.elders, isElsewhere) {
		t.sharedThrough = table.Imports[n-1].At + series.Outlasts
	}
}

// cede follows the imports so far.
func (t *tally) cede(table *route.Table) {
	if t.ceded = nil; len(table.Imports) == 0 {
		return
	}
	unlisted := listedOf(table.Catalog, table.Imports, table.Farm, t.group(t.kind)).Holes(t.period.Span())
	if len(unlisted) == 0 {
		return
	}
	for _, held := range table.Catalog.HeldIDs(t.kind) {
		for _, span := range listedOf(table.Catalog, table.Imports, table.Farm, t.group(held.Kind)) {
			t.ceded = t.ceded.Union(unlisted.Clip(span))
		}
	}
}

// listedOf returns the times at which a turbine had a kind.
func listedOf(cat *catalog.Catalog, imports []state.Import, farm int, g sample.Group) (listed sample.Spans) {
	for _, then := range state.DeclaredOf(cat, imports, farm, g) {
		if then.Listed {
			listed = listed.Add(then.Span)
		}
	}
	return listed
}

// countedOf adds the time before a kind's import, unless one of its sensors has another id. A backlog may reach into that.
func countedOf(cat *catalog.Catalog, imports []state.Import, farm int, g sample.Group) sample.Spans {
	listed, kind := listedOf(cat, imports, farm, g), &cat.Kinds[g.Kind]
	if len(listed) == 0 || listed[0].From == -sample.Forever {
		return listed
	}
	for other := range cat.Kinds {
		for sensor := range kind.Count {
			if other != int(g.Kind) && kind.PlaceIn(&cat.Kinds[other], sensor) >= 0 {
				return listed
			}
		}
	}
	listed[0].From = -sample.Forever
	return listed
}

func (t *tally) isOfElder(e log.Entry) bool {
	return slices.ContainsFunc(t.elders, func(old elder) bool { return e.Kinds.Has(old.shape.Kind) })
}

// addOwn adds some entries' samples of a span, but for those that are ceded, or that an elder has in any.
func (t *tally) addOwn(entries, all []log.Entry, span sample.Span) {
	type instant struct {
		sensor int
		at     sample.Time
	}
	shared := map[instant]bool{}
	for _, old := range t.elders {
		for r := range sample.Runs(series.Read(all, old.shape, span, false).Runs) {
			for column := range r.Sensors {
				sensor := slices.Index(old.places, r.First+column)
				for row := range r.Count {
					shared[instant{sensor, r.Time(row)}] = true
				}
			}
		}
	}
	for r := range sample.Runs(series.Read(entries, t.shape, span, false).Runs) {
		if len(shared) == 0 && t.ceded == nil {
			t.addRun(r)
			continue
		}
		for row := range r.Count {
			for column := range min(r.Sensors, len(t.sums)-r.First) {
				if at := r.Time(row); !shared[instant{r.First + column, at}] && !t.ceded.Meets(sample.Span{From: at - 1, To: at}) {
					t.add(r.First+column, at, r.Value(row, column), r.QualityAt(row, column))
				}
			}
		}
	}
}
