package state_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAnEditThatKeepsTheConditionKeepsItsEpisodes(t *testing.T) {
	l, before, after := newLedger(t, hot, "a"), found(1, second), found(2, 15*second)
	l.tell(second, before)
	l.setRules(10*second, hot+` | message "Open the hatch"`)
	l.show(16*second, after) // By an edge that is cut off, and hasn't heard of the edit.
	l.tell(17*second, after)
	if len(l.Lines) != 1 || len(l.Alerts) != 2 || l.alert(before).Cleared != 0 {
		t.Errorf("there are %d lines and %d alerts, and the first is %+v", len(l.Lines), len(l.Alerts), l.alert(before))
	}
	if l.alert(after).Version != l.alert(before).Version+1 {
		t.Errorf("an alert after the edit has version %d", l.alert(after).Version)
	}
}

func TestANewLimitEndsTheOldAlertsAndReadsBackAcrossTheEdit(t *testing.T) {
	l, f := newLedger(t, "read nacelle temp | alert if above 70 for 90s", "a"), found(1, 100*second)
	l.tell(100*second, f)
	l.setRules(600*second, "read nacelle temp | alert if above 75 for 90s")
	if got := l.alert(f); got.ClearedBy != state.RuleGone || got.Cleared != t0+600*second {
		t.Errorf("the old alert is %+v", got)
	}
	if running := l.Running(); len(running) != 1 || running[0].DataFrom > t0+510*second {
		t.Errorf("a fault that began 90 s before the edit would be missed: %+v", running[0])
	}
}

func TestATaskThatRunsPastAnEditLeavesItsSuccessorsAlertAlone(t *testing.T) {
	l, old := newLedger(t, hot, "a"), found(1, 20*second)
	l.setRules(10*second, "read nacelle temp | alert if above 72")
	f := old
	f.Slot.Line = 2
	l.tell(20*second, f)
	l.tell(21*second, old)
	if got := l.alert(f); got.Cleared != 0 || got.Slot != f.Slot {
		t.Errorf("the alert is %+v", got)
	}
}

func TestAnEditTakesEffectAfterTheAlertsThatWereCommittedBeforeIt(t *testing.T) {
	l, f := newLedger(t, hot, "a"), found(1, 11*second)
	l.tell(11*second, f)
	l.setRules(10*second, "read nacelle temp | alert if above 72") // It was long on its way to the ledger.
	if old, next := l.Tasks[f.Slot].Span, l.Running()[0].Span; !old.Has(f.Time) || next.From != old.To {
		t.Errorf("the alert at %v is of %v, and the new limit holds for %v", f.Time, old, next)
	}
}

func TestARemovedRuleStillJudgesItsOwnTime(t *testing.T) {
	l := newLedger(t, hot, "a")
	l.setRules(10 * second)
	l.tell(sample.Hour, found(1, 11*second))
	if len(l.Alerts) > 0 {
		t.Fatal("it raised an alert after its end")
	}
	late := found(1, 5*second)
	l.tell(sample.Hour, late)
	if got := l.alert(late); got.ClearedBy != state.RuleGone || got.Cleared != t0+10*second {
		t.Errorf("an alert from late input is %+v", got)
	}
}

func TestAShownAlertOutlivesItsRule(t *testing.T) {
	const days = 3 * state.LateLimit
	l, before, after := newLedger(t, hot, "a", "b"), found(1, 5*second), found(1, 50*second)
	l.setMember(second, "b", down)
	l.setRules(10 * second)
	l.idle(days)
	l.waive(days, "a")
	l.idle(days)
	l.show(days, before)
	l.show(days, after)
	if got := l.alert(before); got.Snapshot == "" || got.ClearedBy != state.RuleGone {
		t.Errorf("the one from the rule's time is %+v", got)
	}
	if got := l.alert(after); got.Snapshot == "" || got.Standing != records.Withdrawn || got.Cleared == 0 {
		t.Errorf("the one from after it is %+v", got)
	}
}

func TestARemovedRuleIsForgottenOnceItsInputCanNoLongerCome(t *testing.T) {
	l := newLedger(t, hot, "a")
	l.setRules(10 * second)
	l.waive(11*second, "a")
	l.idle(sample.Hour)
	if len(l.Tasks) == 0 {
		t.Fatal("nothing would judge its late input")
	}
	l.idle(2 * state.LateLimit)
	l.setRules(2 * state.LateLimit)
	if len(l.Tasks)+len(l.Lines)+len(l.Waivers)+len(l.Rules) > 0 {
		t.Errorf("%d tasks, %d lines, %d waivers and %d rules are left", len(l.Tasks), len(l.Lines), len(l.Waivers), len(l.Rules))
	}
}

func TestKindsOutliveARestoreOfHeadquarters(t *testing.T) {
	grown, restored := catalog.Reference(1, 1), catalog.Reference(1, 1)
	added := sample.KindID(len(grown.Kinds))
	grown.Kinds = append(grown.Kinds, catalog.Kind{ID: added, Name: "ice", Component: "blade", Count: 1})
	grown.Models[0].Kinds = append(slices.Clip(grown.Models[0].Kinds), added)
	restored.Version = 900

	s := state.New(1)
	s.Apply(1, &state.Command{Now: 1, Config: &records.Config{Version: 5, Catalog: grown}})
	s.Apply(2, &state.Command{Now: 2, Config: &records.Config{Version: 900, Catalog: restored}})
	if cat := s.Catalog(); cat.Version != 900 || len(cat.Kinds) != len(grown.Kinds) || cat.Has(cat.Farm(1).Turbine(1), added) {
		t.Errorf("version %d has %d kinds, want %d with the last in no model", cat.Version, len(cat.Kinds), len(grown.Kinds))
	}
}

func TestLateInputLeavesNoAlertOfARemovedRuleActive(t *testing.T) {
	l, f := newLedger(t, hot, "a"), found(1, second)
	l.tell(20*second, ended(f, 20*second))
	l.setRules(30 * second)
	l.tell(40*second, f) // The value had not recovered after all.
	if got := l.alert(f); got.ClearedBy != state.RuleGone || got.Cleared != t0+30*second {
		t.Errorf("it is %+v", got)
	}
}

func TestATurbineThatIsWatchedAgainStillJudgesItsEarlierTime(t *testing.T) {
	l := newLedger(t, hot, "a")
	l.setRules(10*second, "read nacelle temp | except farm 1 turbine 1 | alert if above 70")
	l.setRules(20*second, hot)
	l.tell(30*second, found(1, 5*second))
	l.tell(30*second, found(1, 15*second))
	if len(l.Alerts) != 1 || l.Alerts[idOf(found(1, 5*second))] == nil {
		t.Errorf("late input raised %d alerts, want the one from when it was watched", len(l.Alerts))
	}
}
