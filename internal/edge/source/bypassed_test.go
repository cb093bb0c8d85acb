package source_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// part lets nothing pass between one edge and some others.
func (f *farm) part(edge string, others ...string) {
	for _, other := range others {
		f.world.Cut(edge, other)
		f.world.Cut(other, edge)
	}
}

// The change is acknowledged from the disks of a quorum. The standby then takes over, and at first can read none of those.
func TestAStandbyDoesNotVouchForAChangeThatWentRoundIt(t *testing.T) {
	storyOf(t, []string{"a", "b", "c", "d", "e"}, func(f *farm) {
		f.reportOnChange()
		f.route("d", "e")
		f.runUntil(5)
		f.change(f.at(5), 1)
		f.runUntil(50)
		f.part("b", "a")
		f.change(f.at(50), 2)
		time.Sleep(300 * time.Millisecond)
		f.machines["a"].Keeper.Bypass(f.t.Context(), 1, sample.KindsOf(nacelle.Kind))
		f.runUntil(53)
		f.machines["a"].Stop()
		f.Evict("a")
		for _, edge := range []string{"c", "d", "e"} {
			if len(f.machines[edge].Log.Read(log.Query{Turbine: 1, Kinds: sample.KindsOf(nacelle.Kind), Span: f.span(49, 51)}).Entries) > 0 {
				f.part("b", edge)
			}
		}
		f.route("b", "c", "d", "e")
		f.runUntil(80)
		if got := f.fetch(f.span(59, 60)); len(got.Runs) > 0 || len(got.Holes) != 1 || got.Holes[0].Reason != records.EdgesAway {
			f.t.Errorf("with the change out of reach, it reads %+v", got)
		}
		f.world.Heal()
		f.runUntil(130)
		f.wantValue(60, 2)
		f.wantValue(120, 2)
	})
}

// The first change is acknowledged by the standby. The primary loses its offer, gets the next, and never gets the standby's copy.
func TestAChangeThatWentRoundItsPrimaryIsListedAndFound(t *testing.T) {
	story(t, func(f *farm) {
		f.reportOnChange()
		f.runUntil(5)
		f.change(f.at(5), 1)
		f.runUntil(50)
		f.part("a", "b", "c")
		f.change(f.at(50), 2)
		time.Sleep(300 * time.Millisecond)
		standby, kinds := f.machines["b"].Keeper, sample.KindsOf(nacelle.Kind)
		standby.Rescue(f.t.Context(), 1, kinds)
		standby.Bypass(f.t.Context(), 1, kinds)
		f.runUntil(53)
		if listed, _ := f.late(); !listed.Meets(f.span(49, 50)) {
			f.t.Errorf("the ledger lists %v", listed)
		}
		f.runUntil(80)
		f.world.Heal()
		f.change(f.at(80), 3)
		f.runUntil(130)
		for s, want := range map[sample.Time]float64{49: 1, 52: 2, 79: 2, 82: 3, 125: 3} {
			f.wantValue(s, want)
		}
	})
}
