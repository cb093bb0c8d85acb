package flow

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const quiet = "read nacelle temp | alert if silent for 8s"

func TestASilenceNamesNothingOnceEveryEdgeHasAccountedForIt(t *testing.T) {
	story(t, quiet, func(f *farm) {
		f.cutOff(1, 10, 30)
		f.reportUntil(5)
		f.runUntil(100)
		if alert := f.want(life{provisional, confirmed})[0]; len(alert.Without) == 0 {
			t.Error("it is vouched for, though an edge has yet to say what it heard")
		}
		f.reportUntil(110)
		alert := f.want(life{provisional, confirmed})[0]
		if f.wantTime("it ended", alert.Cleared, f.at(40)+period); len(alert.Without) > 0 {
			t.Errorf("it still names %v", alert.Without)
		}
	})
}

// The last second before the silence is on one edge alone. A review reads that time when the farm has long stopped waiting for the edge.
func TestAConfirmedSilenceStaysWhenItsLastSampleIsOutOfReach(t *testing.T) {
	story(t, quiet, func(f *farm) {
		f.cutOff(1, 10, 1000)
		f.reportUntil(11)
		f.reportUntil(25, state.Late{Turbine: 1, Kinds: sample.KindsOf(edgetest.NacelleTemp), Span: f.span(9, 10), Stray: true})
		f.runUntil(200)
		f.cutOff(1, 9, 1000)
		for _, from := range []sample.Time{5, 12} {
			f.list(1, from, 20)
			f.runUntil(220 + from)
			f.want(life{provisional, confirmed})
		}
	})
}

// An edge that is away may have heard the source then. That is no sample, so it can't bear out an alert whose own have moved.
func TestAnAlertOnValuesIsWithdrawnThoughArrivalsAreOutOfReach(t *testing.T) {
	story(t, "read nacelle temp | critical if above 70 | warn if silent for 60s", func(f *farm) {
		doubt := state.Undated{Group: nacelle(1), Hole: f.span(5, 6), Until: f.at(60)}
		f.Apply(state.Command{Report: &state.Report{Edge: "a", Undated: []state.Undated{doubt}}})
		f.heatUp(1, 10, 12)
		f.runUntil(20)
		f.lack(1, series.Hole{Span: f.span(3, 13), Reason: records.EdgesAway, Open: true, OfArrivals: true})
		f.mu.Lock()
		clear(f.heat)
		f.mu.Unlock()
		f.list(1, 10, 12)
		f.runUntil(25)
		f.Apply(state.Command{Report: &state.Report{Edge: "a", Undated: []state.Undated{{Group: doubt.Group, Hole: doubt.Hole}}}})
		f.runUntil(40)
		f.want(life{provisional, withdrawn})
	})
}

// The farm has had no quorum for a while, in which the dead edge may have heard the source.
func TestATaskLooksForArrivalsAgainOnlyWhenEveryEdgeIsInReach(t *testing.T) {
	for _, ofArrivals := range []bool{true, false} {
		storyOn(t, []string{"a", "b", "c"}, "read nacelle temp | alert if silent for 10s", func(f *farm) {
			f.inject(faults{dead: "c"})
			f.Evict("c")
			f.lack(1, series.Hole{Span: f.span(20, 30), Reason: records.EdgesAway, Open: true, OfArrivals: ofArrivals})
			f.runUntil(20)
			before := f.fetches.Load()
			if f.runUntil(300); (f.fetches.Load() == before) != ofArrivals {
				t.Errorf("with only arrivals out of reach: %t, it has fetched %d times", ofArrivals, f.fetches.Load()-before)
			}
			before = f.fetches.Load()
			f.inject(faults{})
			if f.runUntil(302); ofArrivals && f.fetches.Load() == before {
				t.Error("it has not looked again")
			}
		})
	}
}
