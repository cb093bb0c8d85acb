package source_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// A backlog of a kind that no rule reads has come just so far when it is read.
// Its next sample lies beyond that span, and shows that nothing was lost.
func TestASampleBeyondWhatWasReadClosesASilenceInIt(t *testing.T) {
	story(t, func(f *farm) {
		table, g := f.Table("a"), sample.Group{Turbine: 1}
		for table.Shape(g).OnChange || table.Shape(g).Sensors > 1 {
			g.Kind++
		}
		send := func(at sample.Time) {
			f.keep("c", log.Entry{
				Turbine: 1, Form: log.Field, Arrived: sample.Now(), Span: sample.Span{From: at - 1, To: at}, Kinds: sample.KindsOf(g.Kind),
				Data: log.AppendSection(nil, g.Kind, series.AppendReadings(nil, []series.Reading{{Time: at}})),
			})
		}
		end, tenth := f.at(20), table.Shape(g).Period/10
		silent := sample.Span{From: end - 4*tenth, To: end}
		f.runUntil(60)
		send(end - 9*tenth)
		stretch, err := f.stages["c"].Fetch(f.t.Context(), g, f.span(19, 20), false, 0)
		if err != nil || !holesOf(stretch).Covers(silent) {
			f.t.Fatalf("the holes are %v: %v", stretch.Holes, err)
		}
		send(end + tenth)
		f.runUntil(62)
		f.Read(func(s *state.State) {
			if !slices.ContainsFunc(s.Late, func(late state.Late) bool { return late.Span.Clip(silent) == silent }) {
				f.t.Errorf("only %+v is late", s.Late)
			}
		})
	})
}
