package flow

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestATaskFetchesWhatItWasSparedOnceTheParkedFrontierIsGone(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.heatUp(1, 112, 114)
		f.park(100, 1000, 130)
		f.cutOff(1, 120, 1000)
		late := state.Late{Turbine: 1, Kinds: sample.KindsOf(edgetest.NacelleTemp), Span: f.span(100, 120)}
		late.Spares.ParkedBy = edgetest.Live("a").Boot
		f.Apply(state.Command{Report: &state.Report{Late: []state.Late{late}}})
		f.runUntil(131)
		f.want()
		f.pushAt(1, source.Only, 130, 130)
		for s := sample.Time(130); s < 135; s++ {
			f.runUntil(s + 1)
			f.pushAt(1, source.Ahead, s, s+1)
		}
		f.wantConfirmed(1)
	})
}
