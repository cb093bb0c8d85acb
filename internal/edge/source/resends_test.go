package source_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// sendLively has a field gateway send an edge a span, in which each value is new.
func (f *farm) sendLively(taker string, from, to sample.Time) {
	f.keep(taker, f.lively(from, to))
	time.Sleep(100 * time.Millisecond)
}

func (f *farm) lively(from, to sample.Time) log.Entry {
	var readings []series.Reading
	for _, t := range edgetest.Times(edgetest.Temps(f.span(from, to), edgetest.Mild)) {
		readings = append(readings, series.Reading{Time: t, Value: (t - f.t0).Seconds()})
	}
	return log.Entry{
		Turbine: 1, Form: log.Field, Arrived: sample.Now(), Span: sample.Span{From: readings[0].Time - 1, To: readings[len(readings)-1].Time},
		Kinds: sample.KindsOf(nacelle.Kind), Data: log.AppendSection(nil, nacelle.Kind, series.AppendReadings(nil, readings)),
	}
}

// A gateway leaves an edge that is cut off, and resends. That edge then delivers what it had, now behind the gateway and now ahead.
func TestCopiesFromTwoEdgesAreNoDoubtAndOnlyTheirNewsIsLate(t *testing.T) {
	story(t, func(f *farm) {
		for s := range sample.Time(40) {
			f.runUntil(s + 1)
			f.sendLively("c", s, s+1)
		}
		f.runUntil(48)
		for _, m := range []struct {
			taker    string
			from, to sample.Time
		}{{"b", 38, 42}, {"c", 40, 44}, {"b", 42, 46}, {"c", 44, 45}} {
			f.sendLively(m.taker, m.from, m.to)
			f.Read(func(farm *state.State) {
				if len(farm.Undated) > 0 {
					t.Fatalf("the ledger has the doubts %+v", farm.Undated)
				}
			})
		}
		f.sendLively("b", 46, 48)
		f.runUntil(49)
		if late, _ := f.late(); late.Meets(f.span(5, 39)) || !late.Covers(f.span(41, 45)) {
			t.Errorf("the ledger lists %v as late, from %v", late, f.t0)
		}
		f.wantSamples(f.fetch(f.span(30, 48)).Runs, f.span(30, 48))
	})
}

// It goes on placing work by itself for a moment, and its log can't show that an old message is a resend.
func TestAnEdgeThatHasJustReturnedPutsNoOthersLaneInDoubt(t *testing.T) {
	story(t, func(f *farm) {
		f.Evict("c")
		f.route(edges...)
		for s := range sample.Time(43) {
			if f.runUntil(s + 1); s == 40 {
				var change *state.ViewChange
				var byItself *route.Table
				back := edgetest.Live("c")
				back.Since = sample.Now()
				f.Read(func(farm *state.State) { change = edgetest.NextView(farm, "c", back) })
				f.Apply(state.Command{View: change})
				f.route("a", "b")
				f.Read(func(farm *state.State) { byItself = route.New(farm, "c", back.Boot, map[string]uint64{"c": back.Boot}) })
				f.stages["c"].SetTable(byItself)
				f.machines["c"].Keeper.SetTable(byItself)
				time.Sleep(500 * time.Millisecond)
				f.sendLively("c", 34, 35)
			}
			f.sendLively("b", s, s+1)
		}
		f.Read(func(farm *state.State) {
			if len(farm.Undated) > 0 {
				t.Errorf("the ledger has the doubts %+v", farm.Undated)
			}
		})
	})
}
