package rules

import (
	"cmp"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	usualTry, longestTry = sample.Hour, 24 * sample.Hour
	// settledAfter is how old samples are by the time that a channel has normally brought them.
	settledAfter = 3 * sample.Second
)

func (s *Server) TryRule(c *serve.Call) (any, error) {
	var req api.TryRequest
	if err := c.ReadUpTo(64<<10, &req); err != nil {
		return nil, err
	}
	config, err := s.Config()
	if err != nil {
		return nil, err
	}
	rule := records.Rule{Text: req.Text}
	if err := s.Compute(c, func() error {
		_, err := compile(&rule, s.Names.Of(config.Catalog), nil, true)
		return err
	}); err != nil {
		return nil, err
	}
	if req.Trends || rule.Plan.OnTrends {
		var tried api.Tried
		err := s.Compute(c, func() (err error) {
			tried, err = s.tryOnTrends(c.Context(), config, req, &rule.Plan)
			return err
		})
		return tried, err
	}
	if req.Farm, err = s.FindFarm(config, req.Farm); err != nil {
		return nil, err
	}
	span, err := spanToTry(&req)
	if err != nil {
		return nil, err
	}
	ask := records.Rehearsal{Condition: rule.Plan.Condition, Catalog: rule.Catalog, Span: span, From: req.FromTurbine, Records: rule.Plan.Records}
	found, err := s.Backend.Rehearse(c.Context(), req.Farm, &ask)
	if err != nil {
		return nil, err
	}
	out := api.Tried{Farm: req.Farm, Records: ask.Records != nil, Places: []api.TriedPlace{}}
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
		return sample.Span{}, serve.BadRequest("a rule can be tried on a second at least, and a day at most")
	}
	latest := sample.Now() - settledAfter
	through := min(cmp.Or(sample.Time(req.Through), latest), latest)
	return sample.Span{From: through - sample.Time(seconds*float64(sample.Second)), To: through}, nil
}

func triedPlaceOf(found *records.RehearsedPlace, p *plan.Plan, cat *catalog.Catalog) api.TriedPlace {
	place := api.TriedPlace{Turbine: found.Turbine, Span: serve.SpanOf(found.Span), InputShare: found.Input, Tested: found.Tested, Alerts: found.Alerts, AlreadyActive: found.Active}
	for _, a := range found.First {
		severity := a.Severity.String()
		if p.Records != nil {
			severity = api.LinkRecorded
		}
		place.First = append(place.First, api.TriedAlert{
			Key: serve.KeyOf(a.Key), SensorName: serve.SensorName(cat, a.Key), Severity: severity,
			Time: api.Time(a.Time), Value: api.Float(a.Value), Unit: p.UnitAt(a.Severity),
		})
	}
	return place
}
