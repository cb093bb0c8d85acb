// Package grid serves one report of a grid event, from all the snapshots that hold its moment.
package grid

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// Server answers this package's route.
type Server struct{ *serve.Core }

// source is an alert, whose picture is opened when it is first needed.
type source struct {
	*model.Alert
	picture *assemble.Picture
}

type turbineID struct{ farm, turbine int }

// sources has where each turbine's voltages, and its power, were saved.
type sources struct{ voltage, power map[turbineID]*source }

// Report writes the page, or its JSON.
func (s Server) Report(c *serve.Call) error {
	p := c.Params()
	at, last := p.Period("at")
	format := p.Choice("format", "html", "json")
	config, err := s.Config()
	if err := cmp.Or(p.Done(), err); err != nil {
		return err
	} else if s.HQ == nil {
		return s.NotHQ()
	} else if at == 0 || at != last {
		return serve.BadRequest("at must be the time of the event, such as 2027-01-05T16:00:07Z")
	}
	leave, err := s.Exporting.Enter(c)
	if err != nil {
		return err
	}
	defer leave()
	saved := sources{map[turbineID]*source{}, map[turbineID]*source{}}
	if err := s.Compute(c, func() error { return s.find(c, saved, at) }); err != nil {
		return err
	}
	report := api.GridReport{At: api.Time(at), Made: api.Time(sample.Now())}
	for _, farm := range config.Catalog.Farms {
		one, err := s.readFarm(c, saved, &farm, at)
		if err != nil {
			return err
		}
		report.Farms = append(report.Farms, one)
	}
	if format == "json" {
		return s.Send(c, "application/json", serve.MustJSON(report))
	}
	c.Attach("text/html; charset=utf-8", "grid-"+at.UTC().Format("20060102-150405")+".html")
	return page.Execute(c, report)
}

// find gives each turbine the alerts nearest to the event that saved its streams.
func (s Server) find(c *serve.Call, saved sources, at sample.Time) error {
	alerts, err1 := s.Backend.Alerts(c.Context(), model.Query{Since: at - plan.After, Until: at + plan.Before})
	byHand, err2 := s.Backend.Alerts(c.Context(), model.Query{Since: at - sample.Hour, Until: at + sample.Hour, ByHand: true})
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	alerts = slices.Concat(alerts, byHand)
	slices.SortStableFunc(alerts, func(a, b model.Alert) int { return cmp.Compare(max(a.Time-at, at-a.Time), max(b.Time-at, at-b.Time)) })
	seen := map[string]bool{}
	for i := range alerts {
		scope, err := s.Scope(&alerts[i])
		if err != nil || !scope.Window.Has(at-levelTime) || !scope.Window.Has(at) {
			continue // Its turbines are listed as not saved.
		}
		from := &source{Alert: &alerts[i]}
		for _, part := range scope.Parts {
			if block := string(assemble.AppendBlock(nil, &part)); !seen[block] {
				seen[block] = true
				saved.add(from, scope.Catalog, &part)
			}
		}
	}
	return nil
}

func (s sources) add(from *source, cat *catalog.Catalog, part *plan.Part) {
	for _, id := range part.Kinds {
		into := s.power
		if kind := &cat.Kinds[id]; kind.IsGridVoltage() {
			into = s.voltage
		} else if !kind.IsPower() {
			continue
		}
		for _, turbine := range part.Turbines {
			if at := (turbineID{part.Farm, turbine}); into[at] == nil && cat.Has(cat.Farm(part.Farm).Turbine(turbine), id) {
				into[at] = from
			}
		}
	}
}

func (s Server) readFarm(c *serve.Call, saved sources, farm *catalog.Farm, at sample.Time) (api.GridFarm, error) {
	out := api.GridFarm{Farm: farm.ID, Name: farm.Name}
	for _, turbine := range farm.Turbines {
		id, row := turbineID{farm.ID, turbine.ID}, api.GridTurbine{Turbine: turbine.ID, Name: turbine.Name}
		err := s.Compute(c, func() error {
			phases, _, err1 := s.read(c, &row, saved.voltage[id], id, (*catalog.Kind).IsGridVoltage, at)
			powers, isWhole, err2 := s.read(c, &row, saved.power[id], id, (*catalog.Kind).IsPower, at)
			findDips(&row, phases, at)
			findTrip(&row, append(powers, track{})[0], isWhole, at)
			return errors.Join(err1, err2)
		})
		if err != nil {
			return out, err
		}
		for i, from := range []*source{saved.voltage[id], saved.power[id]} {
			if from == nil {
				row.Notes = append(row.Notes, fmt.Sprintf("No snapshot has its %s.", [...]string{"grid voltage", "power"}[i]))
			} else if name := cmp.Or(from.Snapshot, "one that has no id yet"); !slices.Contains(out.Snapshots, name) {
				out.Snapshots = append(out.Snapshots, name)
			}
		}
		out.Turbines = append(out.Turbines, row)
	}
	if out.Snapshots == nil {
		out.Turbines = nil
	}
	return out, nil
}
