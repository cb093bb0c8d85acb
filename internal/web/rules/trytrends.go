package rules

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/ontrends"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/store"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const usualTrendTry, longestTrendTry = 30 * trend.Day, 366 * trend.Day

// tryOnTrends answers for one farm, from this machine's own trends.
func (s *Server) tryOnTrends(ctx context.Context, config *records.Config, req api.TryRequest, p *plan.Plan) (out api.Tried, err error) {
	if part := ontrends.NeedsSamples(&p.Condition); part != "" {
		return out, serve.BadRequest("ten-minute values show nothing of '%s': try this rule on a farm's samples, which go back a day at most", part)
	}
	seconds := cmp.Or(req.Seconds, usualTrendTry.Start().Seconds())
	if seconds < 1 || seconds > longestTrendTry.Start().Seconds() {
		return out, serve.BadRequest("a rule can be tried on a year of trends at most")
	}
	job := ontrends.Job{Condition: &p.Condition, Catalog: config.Catalog, To: trend.PeriodOf(min(cmp.Or(sample.Time(req.Through), sample.Forever), sample.Now()))}
	job.From = job.To - ontrends.Periods(sample.Time(seconds)*sample.Second)
	farms, err := s.farmsToTry(config, &req, p)
	out = api.Tried{Farm: req.Farm, Trends: true, Places: []api.TriedPlace{}}
	if err != nil || len(farms) == 0 {
		return out, err
	}
	job.Farm, job.Source = farms[0], store.Source(ctx, s.Backend.ReadTrends, farms[0])
	if n := ontrends.Values(job.Condition, job.Catalog, job.Farm, job.To-job.From); n > 2*ontrends.MostValues {
		return out, serve.BadRequest("that would read %d million ten-minute values on farm %d, and the most is %d million: try a shorter time, or fewer sensors", 1+n/1e6, job.Farm, 2*ontrends.MostValues/1_000_000)
	}
	if len(farms) > 1 {
		req.FromFarm, req.Through = farms[1], api.Time(job.To.Start())
		out.Next = &req
	}
	read, first := p.Read[0], 0
	if read.Only != nil {
		first = read.Only[0]
	}
	out.Farm, out.Sensor = job.Farm, config.Catalog.Kinds[read.Kind].SensorName(first)
	out.Places, out.Caveats, err = tryFarm(job, p)
	return out, err
}

func (s *Server) farmsToTry(config *records.Config, req *api.TryRequest, p *plan.Plan) (farms []int, err error) {
	if req.Farm != 0 {
		_, err = s.FindFarm(config, req.Farm)
	}
	for _, f := range s.Farms(config.Catalog) {
		if cmp.Or(req.Farm, f.ID) == f.ID && f.ID >= req.FromFarm && p.Watched(config.Catalog, f.ID) != nil {
			farms = append(farms, f.ID)
		}
	}
	return farms, err
}

func tryFarm(job ontrends.Job, p *plan.Plan) (places []api.TriedPlace, caveats []string, err error) {
	var exact bool
	var possible map[int]int
	job.Extremes, exact = ontrends.Bound(job.Condition, job.Catalog)
	if caveats = ontrends.Caveats(job.Condition, exact); !exact && job.Extremes != nil {
		caveats = append(caveats, "'Possible' counts the ten-minute periods whose most extreme samples could have raised one.")
		if possible, err = job.Possible(); err != nil {
			return nil, nil, err
		}
		job.Extremes = nil
	}
	found, err := rehearseOnTrends(job)
	for _, turbine := range slices.Sorted(maps.Keys(found)) {
		place := triedPlaceOf(found[turbine], p, job.Catalog)
		place.Farm, place.Possible = job.Farm, possible[turbine]
		places = append(places, place)
	}
	return places, caveats, err
}

// rehearseOnTrends returns what a job raises, by turbine. It begins a period early, to tell what was active already.
func rehearseOnTrends(job ontrends.Job) (map[int]*records.RehearsedPlace, error) {
	const mostListed = 10
	span := sample.Span{From: job.From.Start(), To: job.To.Start()}
	job.From--
	alerts, lines, err := job.Judge(ontrends.Past{})
	found, values := map[int]*records.RehearsedPlace{}, map[int]int{}
	for _, l := range lines {
		place := cmp.Or(found[l.Key.Turbine], &records.RehearsedPlace{Turbine: l.Key.Turbine, Span: span})
		found[l.Key.Turbine], values[l.Key.Turbine] = place, values[l.Key.Turbine]+len(l.Values)-1
		place.Tested = place.Tested || ontrends.CouldAlert(job.Condition, l)
		place.Input += float64(len(slices.DeleteFunc(l.Values[1:], math.IsNaN)))
	}
	slices.SortStableFunc(alerts, func(a, b ontrends.Alert) int { return int(a.Period - b.Period) })
	for _, a := range alerts {
		if place := found[a.Key.Turbine]; a.Period == job.From {
			place.Active++
		} else if place.Alerts++; len(place.First) < mostListed {
			place.First = append(place.First, records.WouldRaise{Key: a.Key, Severity: a.Severity, Time: a.Period.End(), Value: a.Value})
		}
	}
	for turbine, place := range found {
		place.Input /= float64(values[turbine])
		place.Tested = place.Alerts > 0 || place.Tested && place.Input >= ontrends.LeastShare(job.Condition)
	}
	return found, err
}
