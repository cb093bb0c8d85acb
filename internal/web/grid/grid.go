// Package grid serves one report of a grid event, from all the snapshots that hold its moment.
package grid

import (
	"cmp"
	"errors"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// Server answers this package's route.
type Server struct{ *serve.Core }

// alert is one whose picture is opened when it is first needed.
type alert struct {
	*model.Alert
	picture *assemble.Picture
}

// source is an alert, and the time that it saves of a block.
type source struct {
	*alert
	span sample.Span
}

// block is voltages or power that some alerts save of the same turbines.
type block struct {
	cat     *catalog.Catalog
	ofGrid  []sample.KindID // All of the catalogue's voltages and powers.
	kinds   []sample.KindID // Those that it has.
	sources []source        // The nearest to the event comes first.
}

type turbineID struct{ farm, turbine int }

// sources has where each turbine's voltages, and its power, were saved, and for what.
type sources struct {
	blocks map[turbineID][]*block
	faults faults
}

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
	saved := sources{map[turbineID][]*block{}, faults{}}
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
	return page.Execute(c, pageData{report, s.Visible != nil})
}

// find gives each turbine the alerts that saved its streams around the event.
func (s Server) find(c *serve.Call, saved sources, at sample.Time) error {
	alerts, err1 := s.Backend.Alerts(c.Context(), model.Query{Since: at - plan.After - plan.Before, Until: at + plan.After + plan.Before})
	byHand, err2 := s.Backend.Alerts(c.Context(), model.Query{Since: at - sample.Hour, Until: at + sample.Hour, ByHand: true})
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	alerts = slices.Concat(alerts, byHand)
	slices.SortStableFunc(alerts, func(a, b model.Alert) int { return cmp.Compare(max(a.Time-at, at-a.Time), max(b.Time-at, at-b.Time)) })
	blocks, ofGrid := map[string]*block{}, map[int][]sample.KindID{}
	for i := range alerts {
		scope, err := s.Scope(&alerts[i])
		if err != nil {
			continue // Its turbines are listed as not saved, or not for this account.
		}
		if scope.Rule != nil && alerts[i].Standing != records.Withdrawn {
			saved.faults.add(&scope.Rule.Plan.Condition, alerts[i].Severity)
		}
		from, cat := &alert{Alert: &alerts[i]}, scope.Catalog
		if _, ok := ofGrid[cat.Version]; !ok {
			ofGrid[cat.Version] = slices.DeleteFunc(cat.InUse(), func(id sample.KindID) bool { return !cat.Kinds[id].IsGridVoltage() && !cat.Kinds[id].IsPower() })
		}
		for _, part := range scope.Parts {
			if part.Span.Clip(plan.Window(at)).Empty() {
				continue
			}
			key := string(assemble.AppendBlock(nil, &part))
			if blocks[key] == nil {
				blocks[key] = saved.add(cat, ofGrid[cat.Version], &part)
			}
			blocks[key].sources = append(blocks[key].sources, source{from, part.Span})
		}
	}
	return nil
}

// add gives a part's turbines a new block.
func (s sources) add(cat *catalog.Catalog, ofGrid []sample.KindID, part *plan.Part) *block {
	b := &block{cat: cat, ofGrid: ofGrid, kinds: slices.DeleteFunc(slices.Clone(ofGrid), func(id sample.KindID) bool { return !slices.Contains(part.Kinds, id) })}
	for _, turbine := range part.Turbines {
		if slices.ContainsFunc(b.kinds, func(id sample.KindID) bool { return cat.Has(cat.Farm(part.Farm).Turbine(turbine), id) }) {
			at := turbineID{part.Farm, turbine}
			s.blocks[at] = append(s.blocks[at], b)
		}
	}
	return b
}

// noSnapshot begins a sentence. An account of some farms can't see a snapshot that has others too.
func (s Server) noSnapshot() string {
	if s.Visible != nil {
		return "No snapshot that this account may see"
	}
	return "No snapshot"
}

func (s Server) readFarm(c *serve.Call, saved sources, farm *catalog.Farm, at sample.Time) (api.GridFarm, error) {
	out := api.GridFarm{Farm: farm.ID, Name: farm.Name}
	for _, turbine := range farm.Turbines {
		blocks, r := saved.blocks[turbineID{farm.ID, turbine.ID}], row{api.GridTurbine{Turbine: turbine.ID, Name: turbine.Name, Station: turbine.Station, Outcome: api.NotKnown}, &out, at, saved.faults}
		if turbine.Station && firstWith(blocks, (*catalog.Kind).IsGridVoltage) < 0 {
			continue
		}
		err := s.Compute(c, func() error {
			phases, span, err1 := s.read(c, &r, blocks, "grid voltage", (*catalog.Kind).IsGridVoltage)
			if findDips(&r, phases, span); turbine.Station {
				return err1
			}
			powers, span, err2 := s.read(c, &r, blocks, "power", (*catalog.Kind).IsPower)
			for i := 0; i < len(powers) && r.Outcome == api.NotKnown; i++ {
				findTrip(&r, powers[i], span)
			}
			return errors.Join(err1, err2)
		})
		if err != nil {
			return out, err
		}
		out.Turbines = append(out.Turbines, r.GridTurbine)
	}
	if out.Snapshots == nil {
		out.Turbines = nil
	}
	return out, nil
}
