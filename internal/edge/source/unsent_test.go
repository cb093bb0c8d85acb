package source_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Another kind of the turbine is in doubt. This one's lane has moved since its gateway last sent, if that ever did.
func TestAKindThatNobodySendsWaitsForNoDates(t *testing.T) {
	for isSent, want := range map[bool]records.Reason{false: records.SourceSilent, true: "not_arrived"} {
		story(t, func(f *farm) {
			if isSent {
				f.streamField(0, 40, 0)
			}
			f.runUntil(41)
			f.raise()
			f.machines["a"].Stop()
			f.Evict("a")
			f.route("b", "c")
			f.runUntil(75)
			other := sample.Group{Turbine: 1, Kind: nacelle.Kind + 1}
			u := state.Undated{Group: other, Hole: f.span(20, 21), Settled: f.at(30), Until: f.at(130), HeldUntil: f.at(130), Reached: f.at(20)}
			f.Apply(state.Command{Report: &state.Report{Edge: "b", As: f.Table("b").Member, Undated: []state.Undated{u}}})
			if gap := f.gapIn(f.span(50, 60)); gap.Reason != want {
				t.Errorf("want %s, got %+v", want, gap)
			}
		})
	}
}

// Its gateway measured its own clock, and died before its lane moved. Another gateway's times then go back.
func TestADeadBatchGatewaysKindWaitsForNoDates(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 40)
		f.runUntil(43)
		f.raise()
		f.machines["a"].Stop()
		f.Evict("a")
		f.route("b", "c")
		f.runUntil(75)
		u := state.Undated{Group: nacelle, Hole: f.span(5, 6), Settled: f.at(44), Until: f.at(130), Reached: f.at(44), Arrived: f.at(70)}
		f.Apply(state.Command{Report: &state.Report{Edge: "b", As: f.Table("b").Member, Undated: []state.Undated{u}}})
		if gap := f.gapIn(f.span(50, 60)); gap.Reason != records.SourceSilent {
			t.Errorf("it says %+v", gap)
		}
	})
}

// Another gateway of the turbine is in doubt. This one had a gap, and has been live since.
func TestAKindThatIsLiveBeyondASpanWaitsForNoDates(t *testing.T) {
	for _, rule := range withAndWithoutReader {
		story(t, func(f *farm) {
			f.streamField(0, 40, 0)
			f.raise()
			f.SetRule(rule)
			f.route(edges...)
			f.streamField(40, 45, 0)
			f.streamField(50, 75, 0)
			other := sample.Group{Turbine: 1, Kind: nacelle.Kind + 1}
			u := state.Undated{Group: other, Hole: f.span(20, 21), Settled: f.at(30), Until: f.at(130), HeldUntil: f.at(130), Reached: f.at(20)}
			f.Apply(state.Command{Report: &state.Report{Edge: "b", As: f.Table("b").Member, Undated: []state.Undated{u}}})
			if gap := f.gapIn(f.span(46, 49)); gap.Reason != records.SourceSilent {
				t.Errorf("with %q, it says %+v", rule, gap)
			}
		})
	}
}
