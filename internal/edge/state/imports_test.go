package state_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestARelayedCutWaitsForItsCatalogueAndKeepsItsGroupsUnderALaterOne(t *testing.T) {
	l := newLedger(t, hot, "a")
	part := plan.Part{Farm: 1, Turbines: []int{6, 7}, Kinds: []sample.KindID{edgetest.NacelleTemp}, Span: between(0, second), Exact: true}
	relay := func(at sample.Time) {
		l.apply(at, state.Command{Relay: &records.Relay{At: at, Cuts: []records.Cut{{ID: "f2", Rev: 1, Catalog: 2, Parts: []plan.Part{part}}}}})
	}
	relay(second)
	if len(l.Cuts) > 0 {
		t.Fatal("it took a cut of a catalogue that it has yet to hear of")
	}
	l.setRules(2 * second)
	l.apply(2*second, state.Command{Config: edgetest.NextCatalog(l.State, catalog.Reference(1, 2))})
	relay(3 * second)
	if wanted := l.Wanted(); len(wanted) != 2 || l.Lanes[7][0].Primary != "a" {
		t.Errorf("it wants %v of the lanes %v", wanted, l.Lanes)
	}
}

func TestAnImportThatChangesOnlyWordsOrOtherFarmsKeepsTasksAndLatchedAlerts(t *testing.T) {
	const rule = "read nacelle temp | except turbine 3 | only while wind speed above 3 | compare with farm | alert if above 8 | clear manually"
	l, f := newLedger(t, rule, "a"), found(1, second)
	f.Slot.Turbine = 0
	l.tell(second, f)
	cat := catalog.Reference(2, 6)
	wind := &cat.Kinds[cat.Names().Find("wind speed")[0].Kind]
	wind.Name, wind.Former = "breeze", []string{wind.Name}
	l.apply(10*second, state.Command{Config: edgetest.NextCatalog(l.State, cat)})
	if len(l.Tasks) != 1 || l.alert(f).Cleared != 0 {
		t.Errorf("there are %d tasks, and the alert is %+v", len(l.Tasks), l.alert(f))
	}
}

func TestAFindingFromAStaleReplicaTakesBackNoDecision(t *testing.T) {
	l, f := newLedger(t, hot, "a"), found(1, second)
	l.tell(second, f)
	l.tell(2*second, standing(f, records.Provisional))
	if got := l.alert(f).Standing; got != records.Confirmed {
		t.Errorf("the alert is %s", got)
	}
}

func TestAnEditDoesNotWaitForAVersionThatAWrongClockDated(t *testing.T) {
	l := newLedger(t, hot, "a")
	l.setRules(state.LateLimit, smoothed)
	l.setRules(10*second, smoothed)
	if span := l.Running()[0].Span; span.From != t0+10*second {
		t.Errorf("the rule is in force for %v", span)
	}
}

func TestAFormerCatalogIsListedForAsLongAsItsTimesAreJudged(t *testing.T) {
	l := newLedger(t, hot, "a")
	first := l.Catalog()
	l.apply(10*second, state.Command{Config: edgetest.NextCatalog(l.State, catalog.Reference(1, 2))})
	l.setRules(20*second, smoothed)
	if got := l.FormerCatalogs(); len(got) != 1 || got[0].Catalog != first || got[0].Through != t0+10*second {
		t.Errorf("got %+v", got)
	}
	l.Now = t0 + state.LateLimit + 11*second
	if got := l.FormerCatalogs(); len(got) > 0 {
		t.Errorf("a day later, got %+v", got)
	}
}
