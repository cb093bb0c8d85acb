package source_test

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

func TestAChannelFollowsWholeDataAtOnce(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 20)
		got := f.pushed(5)
		f.wantSamples(got.Runs, f.span(5, 20))
		if late, _ := f.late(); len(got.Holes) > 0 || late.Meets(f.span(5, 20)) {
			f.t.Errorf("it has the holes %v, and %v is late", got.Holes, late)
		}
	})
}

func TestAChannelGoesOnWithoutItsGatewayAndTheBacklogIsListed(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 10)
		f.runUntil(20)
		got := f.pushed(10)
		if got.Span.To < f.at(17) || !slices.Equal(holesOf(got), sample.Spans{got.Span}) || !got.Holes[0].Open {
			f.t.Fatalf("the task has been given %+v", got)
		}
		f.send(10, 20)
		f.runUntil(21)
		if late, _ := f.late(); !late.Covers(got.Span) {
			f.t.Errorf("the task went without %v, and %v is late", got.Span, late)
		}
		f.wantSamples(f.fetch(f.span(5, 20)).Runs, f.span(5, 20))
	})
}

func TestNeitherARuleNorAPullWaitsForAllTheFeedsOfALargeCut(t *testing.T) {
	for name, ask := range map[string]func(*farm){
		"a rule": func(f *farm) {
			f.SetRule("read nacelle temp | alert if above 70")
			f.route(edges...)
		},
		"a pull": func(f *farm) { _, _, _ = f.stages["c"].Pull(f.t.Context(), nacelle, f.span(0, 5), 0) },
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(f *farm) {
				f.SetRule("read wind speed | alert if above 30")
				f.route(edges...)
				f.stream(0, 5)
				// Each feed now takes 100 ms to read its history, and 52 come before the nacelle's.
				f.world.Set("a", "b", memnet.Conditions{Delay: 100 * time.Millisecond})
				everything := state.Pins{}
				for kind := range nacelle.Kind + 1 {
					everything[sample.Group{Turbine: 1, Kind: kind}] = sample.Spans{f.span(0, 60)}
				}
				f.stages["a"].SetWanted(everything, 0)
				f.stream(5, 6)
				ask(f)
				f.stream(6, 8)
				f.wantSamples(f.fetch(f.span(0, 8)).Runs, f.span(0, 8))
			})
		})
	}
}

func TestNothingIsLateOnAChannelThatOnlyACutWants(t *testing.T) {
	story(t, func(f *farm) {
		f.SetRule("read wind speed | alert if above 30")
		f.route(edges...)
		f.stream(0, 10)
		f.stages["a"].SetWanted(state.Pins{nacelle: {f.span(0, 60)}}, 0)
		for at := f.at(10); at < f.at(20); at += edgetest.Period {
			time.Sleep(time.Duration(at + edgetest.Period - sample.Now()))
			f.keep("c", edgetest.Batch(1, sample.Span{From: at, To: at + edgetest.Period}))
		}
		if late, _ := f.late(); late.Meets(f.span(11, 20)) {
			f.t.Errorf("%v is late", late)
		}
	})
}

func TestAResendIsNotLate(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 10)
		f.send(6, 7)
		f.stream(10, 12)
		f.wantSamples(f.fetch(f.span(5, 12)).Runs, f.span(5, 12))
		if late, _ := f.late(); late.Meets(f.span(5, 12)) {
			f.t.Errorf("%v is late", late)
		}
	})
}

func TestTwoCopiesOfALateBatchDoNotHideEachOther(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 6)
		f.stream(7, 15)
		f.send(6, 7)
		f.keep("b", edgetest.Batch(1, f.span(6, 7)))
		f.stream(15, 16)
		if late, _ := f.late(); !late.Covers(f.span(6, 7)) {
			f.t.Errorf("only %v is late", late)
		}
	})
}

func TestAFetchGivesNoMoreThanTheChannelHasBrought(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 10)
		if got := f.fetch(f.span(5, 60)); got.Span != f.span(5, 10) || len(got.Holes) > 0 {
			f.t.Errorf("it gave %v, with the holes %v", got.Span, got.Holes)
		}
	})
}

func TestANewPrimaryHasThePastAndGoesOnWithNoHole(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 10)
		f.machines["a"].Stop()
		f.stream(10, 11)
		f.Evict("a")
		f.route("b", "c")
		f.stream(11, 20)
		f.wantSamples(f.fetch(f.span(0, 20)).Runs, f.span(0, 20))
		if got := f.pushed(5); got.Span.To != f.at(20) || len(got.Holes) > 0 {
			f.t.Errorf("the task has been given %v, with the holes %v", got.Span, got.Holes)
		}
	})
}

func TestAStrayIsFoundOnTheEdgesThatHaveIt(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 30)
		// For two seconds, b and c believe that a has gone, and keep a batch between them.
		other := edgetest.NewLedger(1, edges...)
		other.Evict("a")
		for _, edge := range []string{"b", "c"} {
			f.machines[edge].Keeper.SetTable(other.Table(edge))
		}
		f.stream(30, 32)
		f.route("b", "c")
		f.stream(32, 40)
		if late, _ := f.late(); !late.Covers(f.span(30, 31)) {
			f.t.Errorf("only %v is late", late)
		}
		f.wantSamples(f.fetch(f.span(29, 40)).Runs, f.span(29, 40))
	})
}

func TestAChannelThatHasStoodStillForLongGetsAllItsStrays(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 30)
		// With no leader, b and c keep the batches between them. The channel on a hears nothing, and waits.
		f.unled.Store(true)
		other := edgetest.NewLedger(1, edges...)
		other.Evict("a")
		for _, edge := range []string{"b", "c"} {
			f.machines[edge].Keeper.SetTable(other.Table(edge))
		}
		f.stream(30, 80)
		f.route("b", "c")
		f.unled.Store(false)
		f.stream(80, 90)
		f.wantSamples(f.pushed(30).Runs, f.span(30, 90))
	})
}

func TestAHoleIsNotBlamedOnTheSourceWhileBothCopiesAreAway(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 10)
		for _, edge := range []string{"a", "b"} {
			f.machines[edge].Stop()
			f.Evict(edge)
		}
		f.route("c")
		f.runUntil(20)
		if holes := f.fetch(f.span(2, 8)).Holes; len(holes) != 1 || holes[0].Reason != records.EdgesAway || !holes[0].Open {
			f.t.Errorf("the holes are %+v", holes)
		}
	})
}
