package web

import (
	"cmp"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	usualTry, longestTry = sample.Hour, 24 * sample.Hour
	// settledAfter is how old samples are by the time that a channel has normally brought them.
	settledAfter = 3 * sample.Second
)

func (s *Server) tryRule(c *call) (any, error) {
	var req api.TryRequest
	if err := c.readUpTo(64<<10, &req); err != nil {
		return nil, err
	}
	config, err := s.config()
	if err != nil {
		return nil, err
	}
	if req.Farm, err = s.findFarm(config, req.Farm); err != nil {
		return nil, err
	}
	span, err := spanToTry(&req)
	if err != nil {
		return nil, err
	}
	rule := records.Rule{Text: req.Text}
	if err := s.compute(c, func() error {
		_, err := compile(&rule, s.names.of(config.Catalog), true)
		return err
	}); err != nil {
		return nil, err
	}
	ask := records.Rehearsal{Condition: rule.Plan.Condition, Catalog: rule.Catalog, Span: span, From: req.FromTurbine}
	found, err := s.Backend.Rehearse(c.Context(), req.Farm, &ask)
	if err != nil {
		return nil, err
	}
	out := api.Tried{Farm: req.Farm, Places: []api.TriedPlace{}}
	for i := range found.Places {
		out.Places = append(out.Places, triedPlaceOf(&found.Places[i], &rule.Plan, config.Catalog))
	}
	if found.Next != 0 {
		req.FromTurbine, req.Through = found.Next, api.Time(span.To)
		out.Next = &req
	}
	return out, nil
}

func spanToTry(req *api.TryRequest) (sample.Span, error) {
	seconds := cmp.Or(req.Seconds, usualTry.Seconds())
	if seconds < 1 || seconds > longestTry.Seconds() {
		return sample.Span{}, badRequest("a rule can be tried on a second at least, and a day at most")
	}
	latest := sample.Now() - settledAfter
	through := min(cmp.Or(sample.Time(req.Through), latest), latest)
	return sample.Span{From: through - sample.Time(seconds*float64(sample.Second)), To: through}, nil
}

func triedPlaceOf(found *records.RehearsedPlace, p *plan.Plan, cat *catalog.Catalog) api.TriedPlace {
	place := api.TriedPlace{Turbine: found.Turbine, Span: spanOf(found.Span), InputShare: found.Input, Tested: found.Tested, Alerts: found.Alerts, AlreadyActive: found.Active}
	for _, a := range found.First {
		place.First = append(place.First, api.TriedAlert{
			Key: keyOf(a.Key), SensorName: sensorName(cat, a.Key), Severity: a.Severity.String(),
			Time: api.Time(a.Time), Value: api.Float(a.Value), Unit: p.UnitAt(a.Severity),
		})
	}
	return place
}

// findFarm checks a farm's number. Zero stands for the only one that this machine knows.
func (s *Server) findFarm(config *records.Config, farm int) (int, error) {
	if farm == 0 && len(s.farms(config.Catalog)) != 1 {
		return 0, badRequest("say which farm")
	}
	return s.findTurbine(config, farm, 0)
}
