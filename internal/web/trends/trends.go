// Package trends serves the ten-minute values of sensors and the event log that comes with them, and takes imports of old values.
package trends

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/fair"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/export"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/store"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	usualSpan   = 30 * trend.Day
	longestSpan = 3660 * trend.Day
	mostNames   = 100
	// One turn on a processor gives about rowsATurn, of daysATurn at most.
	rowsATurn              = 4096
	daysATurn trend.Period = 32 * trend.Day
)

// Server has the routes.
type Server struct{ *serve.Core }

var mediaTypes = map[string]string{export.CSV: "text/csv; charset=utf-8", export.Excel: "text/csv; charset=utf-8", export.Parquet: "application/vnd.apache.parquet"}

// List writes the trends that a query asks for.
func (s Server) List(c *serve.Call) error {
	p := c.Params()
	sensors, farm, turbines := p.List("sensor"), p.Number("farm", catalog.MaxNumber), p.List("turbine")
	options := export.Options{Format: p.Choice("format", "json", export.CSV, export.Excel, export.Parquet), DecimalComma: p.Choice("decimal", "point", "comma") == "comma"}
	times := timesOf(p)
	if err := p.Done(); err != nil {
		return err
	}
	config, err := s.Config()
	if err != nil {
		return err
	}
	queries, err := s.queries(config, times, sensors, farm, turbines)
	if err != nil {
		return err
	}
	leave, err := s.Downloading.Enter(c)
	if err != nil {
		return err
	}
	defer leave()
	if c.W.Header().Set("Content-Type", "application/json"); mediaTypes[options.Format] != "" {
		c.Attach(mediaTypes[options.Format], "trends."+strings.Replace(options.Format, export.Excel, export.CSV, 1))
	}
	file := export.NewTrendFile(c, options, int(times.Step.Start()/sample.Second))
	read := func(q store.Query) ([]api.TrendRow, error) { return s.read(c, config.Catalog, q) }
	for rows, err := range fair.InOrder(c.Context(), s.Share(c), inTurns(queries), read) {
		if err == nil {
			err = file.Add(rows)
		}
		if err != nil {
			return err
		}
	}
	return file.Close()
}

// timesOf reads the steps that begin from since on, and before until. One that since falls in counts too.
func timesOf(p *serve.Params) store.Query {
	q := store.Query{Step: stepOf(p)}
	since, _ := p.Period("since")
	instant, until := p.Period("until")
	if until = cmp.Or(until, sample.Now()); until == instant {
		until--
	}
	q.To = startOfStep(until, q.Step) + q.Step
	if q.From = startOfStep(since, q.Step); since == 0 {
		q.From = max(0, q.To-(usualSpan+q.Step-1).Floor(q.Step))
	}
	if since > until || q.From < 0 || q.To-q.From > longestSpan+2*(q.Step-min(q.Step, trend.Day)) {
		p.Refuse("since", "before until, which is now by default, and by ten years at most")
	}
	return q
}

// queries returns one for each farm and kind.
func (s Server) queries(config *records.Config, q store.Query, names []string, farm int, turbines []string) (all []store.Query, err error) {
	sensors, err := s.sensors(config.Catalog, names)
	if err != nil {
		return nil, err
	}
	places, err := s.places(config, farm, turbines)
	for _, place := range places {
		q.Farm, q.Turbines = place.Farm, place.Turbines
		for _, q.Kind = range slices.Sorted(maps.Keys(sensors)) {
			q.Sensors = sensors[q.Kind]
			all = append(all, q)
		}
	}
	return all, err
}

// places returns a query for each farm, with only that and its turbines.
func (s Server) places(config *records.Config, farm int, turbines []string) (all []store.Query, err error) {
	cat := config.Catalog
	farms := s.Farms(cat)
	if farm = cmp.Or(farm, s.FarmOfNames(cat, turbines...)); farm != 0 || len(turbines) > 0 {
		if farm, err = s.FindFarm(config, farm); err != nil {
			return nil, err
		}
		farms = []catalog.Farm{*cat.Farm(farm)}
	}
	wanted, index := map[int]bool{}, cat.Names()
	for _, name := range turbines {
		turbine, err := serve.TypedTurbine(index, farm, name)
		if err != nil {
			return nil, err
		}
		wanted[turbine.ID] = true
	}
	for _, f := range farms {
		q := store.Query{Farm: f.ID, Turbines: []int{}}
		for _, t := range f.Turbines {
			if len(wanted) == 0 || wanted[t.ID] {
				q.Turbines = append(q.Turbines, t.ID)
			}
		}
		all = append(all, q)
	}
	return all, nil
}

// sensors returns, by kind, the rising indexes of those that some names or phrases stand for.
func (s Server) sensors(cat *catalog.Catalog, names []string) (map[sample.KindID][]int, error) {
	if len(names) == 0 || len(names) > mostNames {
		return nil, serve.BadRequest("give sensor from 1 to %d times, such as sensor=gearbox oil temp", mostNames)
	}
	sensors, index := map[sample.KindID][]int{}, cat.Names()
	for _, name := range names {
		found := index.Find(name)
		if len(found) == 0 {
			kinds, err := s.Names.Of(cat).Kinds(name)
			if err != nil {
				return nil, serve.BadRequest("%s", err)
			}
			for _, kind := range kinds {
				found = append(found, catalog.Sensor{Kind: kind, Index: catalog.Whole})
			}
		}
		for _, one := range found {
			for i := range cat.Kinds[one.Kind].Count {
				if at, has := slices.BinarySearch(sensors[one.Kind], i); !has && (one.Index == i || one.Index == catalog.Whole) {
					sensors[one.Kind] = slices.Insert(sensors[one.Kind], at, i)
				}
			}
		}
	}
	return sensors, nil
}

// inTurns cuts queries into shorter times.
func inTurns(queries []store.Query) iter.Seq[store.Query] {
	return func(yield func(store.Query) bool) {
		for _, q := range queries {
			length := min(max(q.Step, daysATurn.Floor(q.Step)), q.Step*trend.Period(1+rowsATurn/(1+len(q.Turbines)*len(q.Sensors))))
			for end := q.To; q.From < end; q.From = q.To {
				if q.To = min(end, q.From+length); !yield(q) {
					return
				}
			}
		}
	}
}

func (s Server) read(c *serve.Call, cat *catalog.Catalog, q store.Query) (rows []api.TrendRow, err error) {
	kind, names := &cat.Kinds[q.Kind], make([]string, len(q.Sensors))
	for i, sensor := range q.Sensors {
		names[i] = kind.SensorName(sensor)
	}
	err = store.Follow(c.Context(), s.Backend.ReadTrends, cat, q, func(r *trend.Row) error {
		for i, sensor := range q.Sensors {
			if stat := r.Stat(sensor); stat.Count > 0 {
				rows = append(rows, api.TrendRow{Time: api.Time(r.Period.Start()), Farm: q.Farm, Turbine: r.Group.Turbine, Sensor: names[i], Unit: kind.Unit})
				if stat.Show(&rows[len(rows)-1]); kind.IsCode() {
					dropAverages(&rows[len(rows)-1], q.Step)
				}
			}
		}
		return nil
	})
	return rows, err
}

// dropAverages leaves a code's row a mean only if that is a code: the one that stood throughout, or a file's lone number for ten minutes.
func dropAverages(r *api.TrendRow, step trend.Period) {
	isSteady := r.Min != nil && r.Max != nil && *r.Min == *r.Max
	if r.Deviation = nil; isSteady {
		r.Mean = r.Min
	} else if r.Min != nil || r.Max != nil || step > 1 {
		r.Mean = nil
	}
}
