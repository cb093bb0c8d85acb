package flow

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// One report ends a move, and lists what that has changed. The ledger has it a moment before the tasks are told.
func TestAnAlertIsNotConfirmedAsItsSamplesFinishMoving(t *testing.T) {
	story(t, hot, func(f *farm) {
		move := state.Undated{Group: nacelle(1), Hole: f.span(5, 20), Until: f.at(60), HeldUntil: sample.Forever}
		f.Apply(state.Command{Report: &state.Report{Edge: "a", Undated: []state.Undated{move}}})
		f.heatUp(1, 10, 12)
		f.runUntil(20)
		f.Apply(state.Command{Report: &state.Report{
			Edge: "a", Undated: []state.Undated{{Group: move.Group, Hole: move.Hole}},
			Late: []state.Late{{Turbine: 1, Kinds: sample.KindsOf(edgetest.NacelleTemp), Span: move.Hole, Replaces: true}},
		}})
		progress, _, _ := f.runner.survey(nil, true)
		if slices.ContainsFunc(progress.Findings, func(x state.Finding) bool { return x.Standing == confirmed }) {
			t.Errorf("the task says %+v", progress.Findings)
		}
	})
}

// Samples that seem late count as heard at their arrival. Moved to their right times, they can count as heard a little sooner.
func TestASilenceWaitsOnlyForDoubtedSamplesThatCameAsItRanOut(t *testing.T) {
	for arrived, want := range map[sample.Time]life{
		10_000: {provisional, confirmed},
		18_100: {provisional},
		19_000: {provisional, confirmed},
	} {
		story(t, quiet, func(f *farm) {
			f.cutOff(1, 10, 1000)
			f.reportUntil(17)
			at := f.at(0) + arrived*sample.Millisecond
			doubt := state.Undated{Group: nacelle(1), Hole: f.span(5, 10), Until: f.at(70), Settled: at - 1, Arrived: at}
			f.Apply(state.Command{Report: &state.Report{Edge: "a", Undated: []state.Undated{doubt}}})
			f.reportUntil(30)
			f.want(want)
		})
	}
}
