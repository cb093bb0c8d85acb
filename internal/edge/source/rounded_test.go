package source_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A gateway rounds its times to seconds, and its messages end in the middle of one. Only an edge that is away has one of them.
func TestARoundedTimeIsNotSettledWhileAnEdgeMayHaveMoreOfIt(t *testing.T) {
	story(t, func(f *farm) {
		g, table := nacelle, f.Table("a")
		for g.Kind = 0; table.Shape(g).OnChange || table.Shape(g).Sensors > 1 || table.Shape(g).Period > second/2; {
			g.Kind++
		}
		period := table.Shape(g).Period
		message := func(s sample.Time) log.Entry {
			f.runUntil(s + 1)
			var readings []series.Reading
			for at := f.at(s) + period; at <= f.at(s+1); at += period {
				readings = append(readings, series.Reading{Time: at - at%second, Value: float64(at % second / period)})
			}
			return log.Entry{
				Turbine: 1, Form: log.Field, Arrived: sample.Now(), Kinds: sample.KindsOf(g.Kind), Span: sample.Span{From: f.at(s) - 1, To: f.at(s + 1)},
				Data: log.AppendSection(nil, g.Kind, series.AppendReadings(nil, readings)),
			}
		}
		for s := sample.Time(41); s < 50; s++ {
			f.keep("c", message(s))
		}
		must.Get(f.machines["a"].Log.Append(message(50)))
		f.machines["a"].Stop()
		f.machines["b"].Stop()
		f.Evict("a")
		f.Evict("b")
		f.route("c")
		for s := sample.Time(51); s < 75; s++ {
			f.keep("c", message(s))
		}
		var open sample.Spans
		for _, hole := range must.Get(f.stages["c"].Fetch(f.t.Context(), g, f.span(45, 55), false, 0)).Holes {
			if hole.Open && hole.Reason == records.EdgesAway {
				open = open.Add(hole.Span)
			}
		}
		if !open.Covers(sample.Span{From: f.at(51) - 1, To: f.at(51) + series.NudgeRoom}) {
			t.Errorf("it lacks a sample at %v, and will look again only at %v", f.at(51), open)
		}
	})
}
