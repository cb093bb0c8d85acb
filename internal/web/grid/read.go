package grid

import (
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// read returns some of a turbine's streams, and notes in its row what they lack.
func (s Server) read(c *serve.Call, row *api.GridTurbine, from *source, id turbineID, wanted func(*catalog.Kind) bool, at sample.Time) (tracks []track, isWhole bool, err error) {
	if from == nil {
		return nil, false, nil
	}
	if from.picture == nil {
		if from.picture, err = s.HQ.Picture(c.Context(), from.ID(), 0); err != nil {
			return nil, false, err
		}
	}
	pic, isWhole := from.picture, true
	for _, g := range pic.Groups() {
		kind := &pic.Catalog.Kinds[g.Kind]
		if g.Farm != id.farm || g.Turbine != id.turbine || !wanted(kind) {
			continue
		}
		reader := pic.Reader()
		for sensor := range kind.Count {
			points, err := reader.Points(nil, assemble.StreamID{Farm: g.Farm, Key: plan.Key{Turbine: g.Turbine, Kind: g.Kind, Sensor: sensor + 1}})
			if err != nil {
				return nil, false, err
			}
			isUnusable := func(p sample.Point) bool { return !p.IsGood() || !plan.Window(at).Has(p.Time) }
			tracks = append(tracks, track{kind, slices.DeleteFunc(points, isUnusable)})
		}
		isWhole = annotate(row, pic, g.Place, at) && isWhole
	}
	return tracks, isWhole, nil
}

// annotate reports whether a group lacks nothing.
func annotate(row *api.GridTurbine, pic *assemble.Picture, place assemble.Place, at sample.Time) (isWhole bool) {
	name := pic.Catalog.Kinds[place.Kind].Name
	note := func(format string, args ...any) {
		if text := fmt.Sprintf(format, args...); !slices.Contains(row.Notes, text) {
			row.Notes = append(row.Notes, text)
		}
	}
	isWhole = true
	for _, m := range pic.Missing {
		if span := m.Span.Clip(plan.Window(at)); m.Step == 0 && m.Place() == place && !span.Empty() {
			isWhole = false
			note("Its %s lacks %+.2f to %+.2f s. %s", name, (span.From - at).Seconds(), (span.To - at).Seconds(), assemble.Words(m.Reason))
		}
	}
	for _, caveat := range pic.Caveats {
		switch {
		case caveat.Place != place:
		case caveat.Timing.IsDoubtful():
			note("The times of its %s may be wrong (%s).", name, caveat.Timing)
		case caveat.Unsure != "":
			note("Its %s may be out of date.", name)
		}
	}
	for _, clock := range pic.Clocks {
		if clock.Farm == place.Farm && clock.Turbine == place.Turbine {
			note("%+.3f s were added to a clock of its.", clock.Offset.Seconds())
		}
	}
	return isWhole
}
