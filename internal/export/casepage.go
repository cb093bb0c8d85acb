package export

import (
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"html/template"
	"math"
	"slices"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// What a case's page draws and lists. The files have everything.
const (
	mostDrawnAlerts, mostDrawnTurbines = 50, 12
	mostPlots, mostLines               = 6, 6 // Of an alert or a turbine, and of a plot.
	mostRows                           = 100
)

//go:embed case.html
var casePageText string

var casePageTemplate = template.Must(template.New("").Funcs(template.FuncMap{
	"clock": func(t api.Time) string { return t.UTC().Format(time.DateTime) },
	"count": api.Count[int], "size": api.Size, "totals": totalsOf,
	"firstAlerts": func(all []api.Alert) []api.Alert { return all[:min(len(all), mostRows)] },
	"lastSpans":   func(all []Watching) []Watching { return all[max(0, len(all)-mostRows):] },
	"place":       func(a api.Alert) string { return a.Place() },
	"reading":     func(a api.Alert) string { return a.NamedReading() },
	"outcome":     func(a api.Alert) string { return a.Outcome() },
}).Parse(casePageText))

// casePage is what case.html shows.
type casePage struct {
	*CaseManifest
	Records   []pageRecord
	Turbines  []pageTurbine
	Others    []api.Alert
	IsUnheard bool
}

type pageRecord struct {
	ID, Headline, Status string
	IsComplete, IsDrawn  bool
	Remarks              []string
	Plots                []*plot
}

type pageTurbine struct {
	ID         int
	Name, File string
	IsDrawn    bool
	Plots      []*plot
	Watching   []Watching
}

func (page *casePage) addAlert(ctx context.Context, j *Job, m *Manifest) (err error) {
	r := pageRecord{
		ID: m.id(), Headline: m.headline(), Status: m.Status(), IsComplete: m.State == api.Complete,
		Remarks: slices.Concat(m.about(j.Picture.Catalog), m.Remarks), IsDrawn: len(page.Records) < mostDrawnAlerts,
	}
	if r.IsDrawn {
		err = j.Cores.Do(ctx, func() (err error) {
			r.Plots, err = plotsOf(j, m)
			return err
		})
	}
	page.Records = append(page.Records, r)
	return err
}

// plotsOf draws what an alert has tested, what it has read, and then its turbine's other kinds.
func plotsOf(j *Job, m *Manifest) (plots []*plot, err error) {
	a, trigger, gaps := m.alert(), m.Picture.Trigger, indexGaps(m)
	rank := func(s Stream) int {
		isFaults := a.ByHand != nil && slices.ContainsFunc(a.ByHand.Sensors, func(key api.Key) bool { return key == s.ID.Key }) // A linked snapshot has no trigger.
		return slices.Index([]bool{slices.Contains(trigger.Tested, s.ID), isFaults || slices.Contains(trigger.Inputs, s.ID), true}, true)
	}
	var streams []Stream
	for _, table := range m.Tables {
		for _, s := range table.Streams {
			if rank(s) < 2 || s.ID.Step == 0 && s.ID.Farm == a.Farm && (a.Turbine == 0 || s.ID.Turbine == a.Turbine) {
				streams = append(streams, s)
			}
		}
	}
	slices.SortStableFunc(streams, func(a, b Stream) int { return cmp.Or(rank(a)-rank(b), a.ID.Kind-b.ID.Kind) })
	reader := j.Picture.Reader()
	for len(streams) > 0 && len(plots) < mostPlots {
		first := streams[0]
		p := &plot{Title: first.Name, Unit: first.Unit, span: spanOf(m.contents().Window)}
		var limits []api.Limit
		if rank(first) == 0 && !a.Silent && !a.OnTrends {
			limits = trigger.Limits
		}
		isAlike := func(s Stream) bool {
			return s.ID.Step == first.ID.Step && s.ID.Kind == first.ID.Kind && rank(s) == rank(first)
		}
		for ; len(streams) > 0 && isAlike(streams[0]); streams = streams[1:] {
			s := streams[0]
			if len(p.Lines) == mostLines {
				p.More++
				continue
			} else if len(p.Lines) > 0 && s.ID.Step == 0 {
				p.Title = j.Picture.Catalog.Kinds[s.ID.Kind].Name
			}
			points, err := reader.Points(nil, idOf(s.ID))
			if err != nil {
				return nil, err
			}
			if s.ID.Turbine != a.Turbine {
				s.Name = fmt.Sprintf("turbine %d, %s", s.ID.Turbine, s.Name)
			}
			if s.ID.Step == 0 && j.Picture.Catalog.Kinds[s.ID.Kind].OnChange {
				p.addChanges(p.newLine(s.Name), points, gaps.of(s.ID))
			} else {
				p.addSamples(p.newLine(s.Name), points, gaps.of(s.ID))
			}
		}
		if p.secondsFrom(sample.Time(a.Time)); p.finish(limits) {
			plots = append(plots, p)
		}
	}
	return plots, nil
}

// addSamples draws nothing across a gap, or a sample that is not good.
func (p *plot) addSamples(l *line, points []sample.Point, gaps sample.Spans) {
	for i, point := range points {
		if !point.IsGood() || i > 0 && gaps.Meets(sample.Span{From: points[i-1].Time, To: point.Time}) {
			p.add(l, point.Time, math.NaN())
		}
		if point.IsGood() {
			p.add(l, point.Time, point.Value)
		}
	}
}

// addChanges draws each value of a sensor that reports on change for as long as it stood: up to the next, a gap or the plot's end.
func (p *plot) addChanges(l *line, points []sample.Point, gaps sample.Spans) {
	for i, point := range points {
		from, to := max(point.Time, p.span.From), p.span.To
		if i+1 < len(points) {
			to = min(to, points[i+1].Time)
		}
		gap := slices.IndexFunc(gaps, func(gap sample.Span) bool { return gap.To > point.Time && gap.From < to })
		if gap >= 0 {
			to = max(point.Time, gaps[gap].From)
		}
		isDrawn := point.IsGood() && (from < to || from == point.Time)
		if isDrawn {
			p.add(l, from, point.Value)
			p.add(l, max(from, to), point.Value)
		}
		if !isDrawn || gap >= 0 {
			p.add(l, to, math.NaN())
		}
	}
}

// addTrend draws the means of one kind, with the case's alerts marked. A code has none where it changed, so that has its highest.
func (page *casePage) addTrend(turbine *pageTurbine, kind *catalog.Kind, rows []api.TrendRow, isRead bool) {
	if turbine.IsDrawn = len(page.Turbines) < mostDrawnTurbines; !turbine.IsDrawn || len(rows) == 0 || !isRead && len(turbine.Plots) >= mostPlots {
		return
	}
	const period = 10 * sample.Minute
	p := &plot{Title: kind.Name + ", ten-minute means", Unit: rows[0].Unit, span: spanOf(page.Span)}
	if kind.IsCode() {
		p.Title = kind.Name + ", the highest of each ten minutes"
	}
	lines, next := map[string]*line{}, map[string]sample.Time{}
	for _, row := range rows {
		l, isKnown := lines[row.Sensor]
		if !isKnown && len(p.Lines) == mostLines {
			lines[row.Sensor] = nil
			p.More++
		} else if !isKnown {
			l = p.newLine(row.Sensor)
			lines[row.Sensor] = l
		}
		value := row.Mean
		if kind.IsCode() {
			value = cmp.Or(row.Max, row.Mean)
		}
		if t := sample.Time(row.Time); l != nil && value != nil {
			if next[row.Sensor] != t {
				p.add(l, t, math.NaN())
			}
			p.add(l, t, float64(*value))
			next[row.Sensor] = t + period
		}
	}
	for _, a := range page.Case.Alerts {
		if a.Standing != api.Withdrawn && (a.Turbine == 0 || a.Turbine == turbine.ID) {
			p.mark(sample.Time(a.Time))
		}
	}
	if p.dates(); p.finish(nil) {
		turbine.Plots = append(turbine.Plots, p)
	}
}

// totalsOf says for how long each rule was in each state. Watching that has a proviso gives only a bound.
func totalsOf(spans []Watching) (lines []string) {
	for len(spans) > 0 {
		rule, lengths, bounds := spans[0].Rule, map[string]time.Duration{}, map[string]string{}
		for ; len(spans) > 0 && spans[0].Rule == rule; spans = spans[1:] {
			lengths[spans[0].State] += time.Duration(spans[0].Through - spans[0].After)
			if spans[0].State == IsWatching && spans[0].Reason != "" {
				bounds[IsWatching], bounds[NotWatching] = "at most ", "at least "
			}
		}
		text := fmt.Sprintf("Rule %d", rule)
		for i, state := range []string{IsWatching, Partly, NotWatching, NotKnown} {
			text += fmt.Sprintf("%c %s for %s%.2f h", ":,,,"[i], state, bounds[state], lengths[state].Hours())
		}
		lines = append(lines, text+".")
	}
	return lines
}
