package export

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestAPlotKeepsPeaksAndBridgesNothing(t *testing.T) {
	const s = sample.Second
	p := &plot{span: sample.Span{To: plotWidth * s}} // A column is a second.
	l := p.newLine("")
	p.addSamples(l, []sample.Point{
		{Time: s, Value: 0}, {Time: s + 1, Value: 10}, {Time: s + 2, Value: 5}, {Time: 2 * s, Value: 5},
		{Time: 3 * s, Value: 99, Quality: sample.Bad}, {Time: 4 * s, Value: 5},
		{Time: 8 * s, Value: 0}, {Time: 9 * s, Value: 0},
	}, sample.Spans{{From: 5 * s, To: 7 * s}})
	const want = "M1 143.2H1V143.2V6.8V75H2V75" + "M4 75l-2-2l4 4l-2-2l2-2l-4 4l2-2H4V75" + "M8 143.2H8V143.2H9V143.2"
	if !p.finish(nil) || l.Path != want || p.YTicks[0] != (tick{143.2, "0"}) || p.YTicks[len(p.YTicks)-1] != (tick{6.8, "10"}) {
		t.Errorf("got %s, with the ticks %v", l.Path, p.YTicks)
	}
}

func TestAPlotHoldsAValueThatIsReportedOnChange(t *testing.T) {
	const s = sample.Second
	for name, c := range map[string]struct {
		points []sample.Point
		gaps   sample.Spans
		want   string
	}{
		"steady":     {[]sample.Point{{Time: s}}, nil, "M0 75H0V75H480V75"},
		"a fault":    {[]sample.Point{{Time: s}, {Time: 110 * s, Value: 9}, {Time: 120 * s}}, nil, "M0 143.2H0V143.2H10V143.2V6.8V6.8H20V143.2V6.8V143.2H480V143.2"},
		"bad":        {[]sample.Point{{Time: s}, {Time: 110 * s, Quality: sample.Bad}, {Time: 120 * s}}, nil, "M0 75H0V75H10V75M20 75H20V75H480V75"},
		"a gap":      {[]sample.Point{{Time: s}, {Time: 120 * s}}, sample.Spans{{From: 110 * s, To: 120*s - 1}}, "M0 75H0V75H10V75M20 75H20V75H480V75"},
		"at the end": {[]sample.Point{{Time: s}}, sample.Spans{{From: 110 * s, To: 580 * s}}, "M0 75H0V75H10V75"},
		"at first":   {[]sample.Point{{Time: s}, {Time: 120 * s}}, sample.Spans{{From: 100 * s, To: 120*s - 1}}, "M20 75H20V75H480V75"},
	} {
		p := &plot{span: sample.Span{From: 100 * s, To: (100 + plotWidth) * s}}
		l := p.newLine("")
		if p.addChanges(l, c.points, c.gaps); !p.finish(nil) || l.Path != c.want {
			t.Errorf("%s: got %s, want %s", name, l.Path, c.want)
		}
	}
}

func TestACodesTrendShowsTheTimesInWhichItChanged(t *testing.T) {
	const period = 10 * sample.Minute
	page, turbine := &casePage{CaseManifest: &CaseManifest{Span: api.Span{Through: api.Time(plotWidth * period)}}}, &pageTurbine{}
	fine, fault := new(float32(0)), new(float32(3130))
	kind := &catalog.Kind{Name: "alarm code", States: []catalog.StateName{{Value: 3130, Name: "pitch fault"}}}
	page.addTrend(turbine, kind, []api.TrendRow{{Mean: fine, Min: fine, Max: fine}, {Time: api.Time(period), Min: fine, Max: fault}}, true)
	if p := turbine.Plots[0]; p.Lines[0].Path != "M0 143.2H0V143.2H1V6.8" || strings.Contains(p.Title, "mean") {
		t.Errorf("%q is drawn as %s", p.Title, p.Lines[0].Path)
	}
}

func TestWatchingWithAProvisoAddsUpToABound(t *testing.T) {
	hour := api.Span{Through: api.Time(sample.Hour)}
	got := totalsOf([]Watching{{Span: hour, Rule: 1, State: IsWatching, Reason: `as far as its "only while" held`}, {Span: hour, Rule: 2, State: IsWatching}})
	if !strings.HasPrefix(got[0], "Rule 1: watching for at most 1.00 h") || !strings.HasPrefix(got[1], "Rule 2: watching for 1.00 h") {
		t.Errorf("got %q", got)
	}
}

func TestALinkedSnapshotsPlotsBeginWithItsFaultsSensor(t *testing.T) {
	j := scene(t)
	m := unpack(t, j, Options{Format: CSV}).open().Manifest
	m.Picture.Window = publicSpan(held)
	m.Picture.Alert.ByHand = &api.ByHand{Reason: api.LinkOnset, Sensors: []api.Key{{Turbine: 1, Kind: wind, Sensor: 1}}}
	if plots, err := plotsOf(j, &m); err != nil || len(plots) == 0 || plots[0].Title != "wind speed" {
		t.Errorf("the first of %d plots is not its own: %v", len(plots), err)
	}
}
