package replay

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/ontrends"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/scada"
)

// trends is the ten-minute values of a source, for the rules that are judged on those at its end.
type trends struct {
	Description
	plans  map[int]*plan.Plan // By their places among all the rules.
	groups map[sample.Group]bool
	sums   map[trend.Cell]map[int][]trend.Sum // And then by turbine.
	lines  map[trend.Period][2]int            // The last row of each, and its line.
}

// trendsOf takes the plans that are on trends or, if the source has nothing else, all of them.
func trendsOf(source Source, plans []*plan.Plan) *trends {
	t := &trends{source.Describe(), map[int]*plan.Plan{}, map[sample.Group]bool{}, map[trend.Cell]map[int][]trend.Sum{}, map[trend.Period][2]int{}}
	_, hasNoSamples := source.(*scadaSource)
	for rule, p := range plans {
		if p.OnTrends || hasNoSamples {
			t.plans[rule] = p
			part := ontrends.Causes(&p.Condition, t.Catalog, t.Farm, plan.Key{}, 0)
			for _, g := range part.Groups(t.Catalog) {
				t.groups[g] = true
			}
		}
	}
	return t
}

func (t *trends) sum(g sample.Group, p trend.Period, sensor int) *trend.Sum {
	cell := trend.Cell{Period: p, Kind: g.Kind}
	if t.sums[cell] == nil {
		t.sums[cell] = map[int][]trend.Sum{}
	}
	if t.sums[cell][g.Turbine] == nil {
		t.sums[cell][g.Turbine] = make([]trend.Sum, t.Catalog.Kinds[g.Kind].Count)
	}
	return &t.sums[cell][g.Turbine][sensor]
}

// feed counts restated values too, so that each weighs by how long it stood.
func (t *trends) feed(r *Run, source Source) {
	g := sample.Group{Turbine: r.Turbine, Kind: r.Kind}
	for row := 0; row < r.Count && t.groups[g]; row++ {
		p := trend.PeriodOf(r.Time(row))
		if number, line := source.Locate(r.Time(row)); number > t.lines[p][0] {
			t.lines[p] = [2]int{number, line}
		}
		for column := range r.Sensors {
			if v := r.Value(row, column); trend.IsGood(v, r.QualityAt(row, column)) {
				t.sum(g, p, r.First+column).Add(trend.ScaleOf(&t.Catalog.Kinds[g.Kind]), v, 1)
			}
		}
	}
}

func (t *trends) read(kind sample.KindID, from, to trend.Period, visit func(*trend.Row) error) (err error) {
	for row := (trend.Row{Period: from, Scale: trend.ScaleOf(&t.Catalog.Kinds[kind])}); row.Period < to && err == nil; row.Period++ {
		for turbine, sums := range t.sums[trend.Cell{Period: row.Period, Kind: kind}] {
			row.Group, row.Stats = sample.Group{Turbine: turbine, Kind: kind}, row.Stats[:0]
			for i := range sums {
				row.Stats = append(row.Stats, sums[i].Stat(row.Scale))
			}
			err = errors.Join(err, visit(&row))
		}
	}
	return err
}

// judge returns the rules' events over a summary's span, by rising time, and adds them to that.
func (t *trends) judge(sum *Summary) (events []Event, err error) {
	for _, rule := range slices.Sorted(maps.Keys(t.plans)) {
		job := ontrends.Job{Condition: &t.plans[rule].Condition, Catalog: t.Catalog, Farm: t.Farm, From: trend.PeriodOf(sum.Span.From), To: trend.PeriodOf(sum.Span.To) + 1, Source: t.read}
		if ontrends.Values(job.Condition, t.Catalog, t.Farm, job.To-job.From) > 16*ontrends.MostValues {
			return nil, errors.New("it spans too long a time for a rule on so many sensors: split it")
		}
		alerts, lines, err := job.Judge(ontrends.Past{})
		if err != nil {
			return nil, err
		}
		sum.Untested[rule] = "there are too few ten-minute values for its windows, or too few turbines for a comparison"
		for _, l := range lines {
			if ontrends.CouldAlert(job.Condition, l) {
				delete(sum.Untested, rule)
			}
		}
		events, sum.Alerts = append(events, t.eventsOf(rule, alerts, lines, job.From)...), sum.Alerts+len(alerts)
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.Time, b.Time) })
	return events, nil
}

func (t *trends) eventsOf(rule int, alerts []ontrends.Alert, lines []ontrends.Line, from trend.Period) (events []Event) {
	for i, a := range alerts {
		values := lines[slices.IndexFunc(lines, func(l ontrends.Line) bool { return l.Key == a.Key })].Values
		add := func(what stage.EventType, p trend.Period) {
			events = append(events, Event{stage.Event{Key: a.Key, Type: what, Severity: a.Severity, Time: p.End(), Value: values[p-from]}, rule, t.lines[p][0], t.lines[p][1]})
		}
		add(stage.Raised, a.Period)
		if isGravest := i+1 == len(alerts) || alerts[i+1].Key != a.Key || alerts[i+1].Ended != a.Ended; isGravest && a.Ended != 0 {
			add(stage.Cleared, a.Ended-1)
		}
	}
	return events
}

// scadaSource is a file of one farm's ten-minute values. It has no samples.
type scadaSource struct {
	Description
	file *scada.File
}

// FromTrends returns such a file as a source.
func FromTrends(in io.Reader, fleet *catalog.Catalog, o scada.Options) (Source, error) {
	if len(fleet.Farms) > 0 {
		o.Farm = cmp.Or(o.Farm, fleet.Farms[0].ID)
	}
	file, err := scada.Open(in, fleet, o)
	return &scadaSource{Description{Catalog: fleet, Farm: o.Farm, Absolute: true, OfFleet: true}, file}, err
}

func (s *scadaSource) Describe() Description              { return s.Description }
func (s *scadaSource) Select([]sample.Group)              {}
func (s *scadaSource) Next() (*Stretch, error)            { return nil, io.EOF }
func (s *scadaSource) Locate(sample.Time) (row, line int) { return 0, 0 }

// Notes says what the file has that was not used.
func (s *scadaSource) Notes() []string {
	notes := append(s.file.Notes(), s.file.Odd.First...)
	if len(s.file.LeftOut) > 0 {
		notes = append(notes, fmt.Sprintf("These columns name no sensor, and are left out: %s.", catalog.SomeOf(s.file.LeftOut)))
	}
	return notes
}

// fill reads all of the file.
func (s *scadaSource) fill(t *trends) (Summary, error) {
	sum := Summary{Span: sample.Span{From: sample.Forever}, Untested: map[int]string{}}
	err := s.file.Each(func(r api.TrendRow, v trend.Value) error {
		sum.Span = sample.Span{From: min(sum.Span.From, v.Period.Start()), To: max(sum.Span.To, v.Period.End())}
		if t.groups[v.Group] && r.Mean == nil {
			*t.sum(v.Group, v.Period, v.Sensor) = trend.Sum{}
			sum.Samples--
		} else if t.groups[v.Group] {
			t.sum(v.Group, v.Period, v.Sensor).AddStat(v.Scale, v.Stat)
			sum.Samples++
		}
		return nil
	})
	if err == nil && sum.Span.Empty() {
		err = errors.New(strings.Join(append([]string{"it has no values"}, s.Notes()...), ". "))
	}
	return sum, err
}
