package source_test

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// reportOnChange makes the nacelle's sensor one that reports only its changes, and that no rule reads.
func (f *farm) reportOnChange() {
	cat := catalog.Reference(1, 1)
	cat.Version++
	cat.Kinds[edgetest.NacelleTemp].OnChange = true
	f.Apply(state.Command{Config: &records.Config{Version: 9, Catalog: cat}})
	f.route(edges...)
}

func (f *farm) change(at sample.Time, value float64) { f.changeFrom(sample.Now(), at, value) }

func (f *farm) changeFrom(arrived, at sample.Time, value float64) {
	readings := series.AppendReadings(nil, []series.Reading{{Time: at, Value: value}})
	f.keep("c", log.Entry{
		Turbine: 1, Form: log.Field, Flags: log.Changes, Arrived: arrived, Span: sample.Span{From: at - 1, To: at},
		Kinds: sample.KindsOf(nacelle.Kind), Data: log.AppendSection(nil, nacelle.Kind, readings),
	})
}

// wantValue checks what is restated in some second.
func (f *farm) wantValue(s sample.Time, want float64) {
	f.t.Helper()
	var points []sample.Point
	for run := range sample.Runs(f.fetch(f.span(s-1, s)).Runs) {
		points = run.AppendPoints(points, 0)
	}
	if len(points) == 0 || points[len(points)-1].Value != want {
		f.t.Errorf("at %d s it reads %+v, want %v", s, points, want)
	}
}

func TestALastValueOutlastsItsPrimary(t *testing.T) {
	story(t, func(f *farm) {
		f.reportOnChange()
		f.runUntil(5)
		f.change(f.at(5), 1)
		f.runUntil(100)
		f.machines["a"].Stop()
		f.Evict("a")
		f.route("b", "c")
		f.runUntil(150)
		f.machines["b"].Stop()
		f.Evict("b")
		f.route("c")
		f.runUntil(155)
		f.wantValue(145, 1)
	})
}

func TestALateChangeReplacesTheValueThatWasCarriedSince(t *testing.T) {
	story(t, func(f *farm) {
		f.reportOnChange()
		f.runUntil(5)
		f.change(f.at(5), 1)
		f.runUntil(100)
		f.wantValue(90, 1)
		f.change(f.at(10), 2)
		f.runUntil(200)
		for s, want := range map[sample.Time]float64{8: 1, 12: 2, 50: 2, 90: 2, 190: 2} {
			f.wantValue(s, want)
		}
	})
}

func TestNoCarryHidesAChangeWheneverItLands(t *testing.T) {
	for lands := 20_500 * time.Millisecond; lands < 22*time.Second; lands += 250 * time.Millisecond {
		for _, age := range []sample.Time{0, second, 3 * second, 15 * second} {
			story(t, func(f *farm) {
				f.reportOnChange()
				f.runUntil(1)
				f.change(f.at(1), 1)
				time.Sleep(lands - time.Second)
				f.change(sample.Now()-age, 2)
				f.runUntil(70)
				f.wantValue(35, 2)
				f.wantValue(65, 2)
			})
		}
	}
}

func TestAValueIsNotRestatedWhileItsChangesMayBeOnEdgesThatAreAway(t *testing.T) {
	story(t, func(f *farm) {
		f.reportOnChange()
		f.runUntil(30)
		for _, edge := range []string{"a", "b"} {
			f.machines[edge].Stop()
			f.Evict(edge)
		}
		f.route("c")
		f.change(f.at(5), 1)
		f.runUntil(40)
		if got := f.fetch(f.span(10, 20)); len(got.Runs) > 0 || len(got.Holes) != 1 || got.Holes[0].Reason != records.EdgesAway {
			f.t.Errorf("it reads %+v", got)
		}
	})
}

func TestAChangeThatCameAfterTwoEdgesWentDownIsKnown(t *testing.T) {
	story(t, func(f *farm) {
		f.reportOnChange()
		f.runUntil(5)
		f.change(f.at(5), 1)
		f.runUntil(30)
		for _, edge := range []string{"a", "b"} {
			f.machines[edge].Stop()
			f.Evict(edge)
		}
		f.route("c")
		f.runUntil(60)
		f.change(f.at(60), 2)
		f.runUntil(80)
		f.wantValue(70, 2)
		if got := f.fetch(f.span(40, 50)); len(got.Runs) > 0 || len(got.Holes) != 1 || got.Holes[0].Reason != records.EdgesAway {
			f.t.Errorf("before it, it reads %+v", got)
		}
	})
}

// The carries since the ledger began have restated a value from before it.
func TestAValueFromBeforeALedgerThatWasBegunAgainIsUnknown(t *testing.T) {
	story(t, func(f *farm) {
		f.reportOnChange()
		f.changeFrom(f.at(-30), f.at(-30), 1)
		f.runUntil(50)
		f.wantValue(45, 1)
		f.Apply(state.Command{Relay: &records.Relay{Refounded: true}})
		f.route(edges...)
		f.runUntil(100)
		if got := f.fetch(f.span(90, 95)); len(got.Runs) > 0 || len(got.Holes) != 1 || got.Holes[0].Reason != records.CopiesLost {
			f.t.Errorf("it reads %+v", got)
		}
		f.change(f.at(100), 2)
		f.runUntil(150)
		f.wantValue(145, 2)
	})
}

func TestRulesGetAChangeThatIsInReachThoughOthersMayNotBe(t *testing.T) {
	story(t, func(f *farm) {
		f.reportOnChange()
		f.runUntil(30)
		for _, edge := range []string{"a", "b"} {
			f.machines[edge].Stop()
			f.Evict(edge)
		}
		f.route("c")
		f.change(f.at(15), 1)
		f.runUntil(40)
		got := f.fetch(f.span(10, 20))
		if times := edgetest.Times(got.Runs); len(times) != 1 || times[0] != f.at(15) || !holesOf(got).Covers(f.span(15, 20)) {
			f.t.Errorf("it reads %+v", got)
		}
	})
}

func TestALateChangeHasNoOlderSpanCarried(t *testing.T) {
	story(t, func(f *farm) {
		f.reportOnChange()
		f.runUntil(5)
		f.change(f.at(5), 1)
		f.runUntil(100)
		f.wantValue(97, 1)
		f.change(f.at(96), 2)
		f.runUntil(102)
		carries := func() int {
			had := f.machines["a"].Keeper.Local(log.Query{Turbine: 1, Kinds: sample.KindsOf(nacelle.Kind), Span: f.span(0, 200)})
			return len(slices.DeleteFunc(had.Entries, func(e log.Entry) bool { return e.Flags&log.Carry == 0 || e.Arrived < f.at(102) }))
		}
		f.Apply(state.Command{Report: &state.Report{Edge: "a", Late: []state.Late{{Turbine: 1, Kinds: sample.KindsOf(nacelle.Kind), Span: f.span(40, 50)}}}})
		if f.runUntil(105); carries() != 0 {
			t.Errorf("it has made %d carries", carries())
		}
		f.wantValue(99, 2)
	})
}
