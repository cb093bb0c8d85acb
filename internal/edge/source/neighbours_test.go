package source_test

import (
	"cmp"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// The samples that were due just inside each end of the window came just outside it. The phase drifts in between.
func TestAPieceTellsOfNeighboursWhereASampleSeemsLost(t *testing.T) {
	story(t, func(f *farm) {
		const ms = sample.Millisecond
		window := f.span(10, 70)
		moved := map[sample.Time]sample.Time{window.From + 10*ms: window.From - ms, window.To - 10*ms: window.To + ms}
		for s := range sample.Time(75) {
			f.runUntil(s + 1)
			var readings []series.Reading
			for due := f.at(s) + (10+2*min(max(s-20, 0), 40))*ms; due < f.at(s+1); due += edgetest.Period {
				readings = append(readings, series.Reading{Time: cmp.Or(moved[due], due)})
			}
			f.keep("c", log.Entry{
				Turbine: 1, Form: log.Field, Arrived: sample.Now(), Kinds: sample.KindsOf(edgetest.NacelleTemp),
				Span: sample.Span{From: readings[0].Time - 1, To: readings[len(readings)-1].Time},
				Data: log.AppendSection(nil, edgetest.NacelleTemp, series.AppendReadings(nil, readings)),
			})
			if s+1 == 40 {
				f.raise()
			}
		}
		piece, _, err := f.stages["c"].Pull(f.t.Context(), sample.Group{Turbine: 1, Kind: edgetest.NacelleTemp}, window, 0)
		var steps []sample.Span
		for _, g := range piece.Gaps {
			if _, _, reason, _ := g.Sensors(); reason == records.Neighbours {
				steps = append(steps, g.Unknown.Span)
			}
		}
		want := []sample.Span{{From: window.From - ms, To: window.From + 110*ms}, {From: window.To - 110*ms, To: window.To + ms}}
		if err != nil || !slices.Equal(steps, want) {
			f.t.Errorf("it tells of the steps %v, want %v: %v", steps, want, err)
		}
	})
}
