package state_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAFindingThatIsToldAgainChangesNothing(t *testing.T) {
	l, f := newLedger(t, hot, "a"), found(1, second)
	l.tell(2*second, f)
	first := l.alert(f)
	l.tell(3*second, f)
	if len(l.Order) != 1 || l.alert(f) != first || first.Snapshot == "" || !l.Unsent[idOf(f)] {
		t.Errorf("there are %d alerts, and the first is %+v", len(l.Order), l.alert(f))
	}
}

func TestOnlyATasksOwnerIsHeard(t *testing.T) {
	l, f := newLedger(t, hot, "a", "b"), found(1, second)
	earlierBoot := state.Member{Role: state.Live, Boot: 7}
	for name, p := range map[string]state.Progress{
		"another edge":       {Edge: "b", As: edgetest.Live("b")},
		"an earlier process": {Edge: "a", As: earlierBoot},
	} {
		p.Findings = []state.Finding{f}
		l.apply(2*second, state.Command{Progress: &p})
		if len(l.Alerts) > 0 {
			t.Fatalf("%s raised an alert", name)
		}
	}
}

func TestAnAlertKeepsItsIdAndSnapshotThroughEveryStanding(t *testing.T) {
	l, f := newLedger(t, hot, "a"), found(1, second)
	l.tell(2*second, standing(f, records.Provisional))
	first := l.alert(f)

	l.tell(3*second, standing(f, records.Withdrawn))
	if got := l.alert(f); got.Standing != records.Withdrawn || got.StandingReason == "" || got.Cleared != t0+3*second {
		t.Errorf("a withdrawn alert must be cleared, with a reason: %+v", got)
	}
	f.Value = 72
	l.tell(4*second, f)
	got := l.alert(f)
	if got.Standing != records.Confirmed || got.Cleared != 0 || got.ClearedBy != "" || got.Value != 72 {
		t.Errorf("more late input brought it back as %+v", got)
	}
	if len(l.Order) != 1 || got.Snapshot != first.Snapshot || got.Rev != first.Rev+2 {
		t.Errorf("it began as %+v, and is now %+v", first, got)
	}
}

func TestAnAlertThatNobodySawIsNotWithdrawn(t *testing.T) {
	l := newLedger(t, hot, "a")
	l.tell(2*second, standing(found(1, second), records.Withdrawn))
	if len(l.Alerts)+len(l.Cuts) > 0 {
		t.Errorf("it left %d alerts and %d cuts", len(l.Alerts), len(l.Cuts))
	}
}

func TestAnAlertIsUnsentUntilHeadquartersHasItsLatestRevision(t *testing.T) {
	l, f := newLedger(t, hot, "a"), found(1, second)
	l.tell(2*second, f)
	onItsWay := state.Sent{Alert: idOf(f), Rev: l.alert(f).Rev}
	l.tell(3*second, ended(f, 3*second))
	l.apply(4*second, state.Command{Sent: []state.Sent{onItsWay}})
	if !l.Unsent[idOf(f)] || !l.alert(f).AtHQ {
		t.Fatal("headquarters will never hear that it cleared")
	}
	l.ship(5 * second)
	if len(l.Unsent) > 0 {
		t.Error("it will be sent again")
	}
}

func TestAWaiverFromBeforeATaskMovedIsIgnored(t *testing.T) {
	l := newLedger(t, hot, "a", "b", "c")
	l.waive(10*second, "a", "b", "c")
	onItsWay := l.waiver(12*second, "b")
	l.setMember(11*second, "a", down)
	l.apply(12*second, state.Command{Progress: onItsWay})
	if owner, through := l.Tasks[slot(1)].Owner, l.WaiverOf(slot(1)).Through; owner != "b" || through != t0+10*second {
		t.Errorf("%s has the task, and will go on from %v s", owner, (through - t0).Seconds())
	}
}

func TestASlowTaskHasAWaiverOfItsOwn(t *testing.T) {
	l := newLedger(t, hot, "a")
	p := l.waiver(60*second, "a")
	p.Except = map[state.Slot]state.Waiver{slot(2): {Through: t0 + 5*second}}
	l.apply(60*second, state.Command{Progress: p})
	if quick, slow := l.WaiverOf(slot(1)).Through, l.WaiverOf(slot(2)).Through; quick != t0+60*second || slow != t0+5*second {
		t.Fatalf("the waivers are at %v and %v s", (quick - t0).Seconds(), (slow - t0).Seconds())
	}
	pins := state.Pins{}
	l.PinInputs(pins, l.Now)
	if !pins[nacelle(2)].Covers(between(-25*second, 60*second)) || pins[nacelle(1)] != nil {
		t.Errorf("the logs must keep the slow task's input, and only that: %v", pins)
	}
}

func TestANoticeIsProvisionalUntilItsTaskHasJudgedIt(t *testing.T) {
	l, f := newLedger(t, hot, "a"), found(1, second)
	l.waive(20*second, "a")
	l.show(21*second, f)
	l.show(22*second, f)
	if got := l.alert(f); len(l.Order) != 1 || got.Standing != records.Provisional || got.Snapshot == "" {
		t.Errorf("there are %d alerts, and it is %+v", len(l.Order), got)
	}
	doubts := l.unseen(f.Slot)
	if len(doubts) != 1 || *doubts[0].Slot != f.Slot || !doubts[0].Span.Has(f.Time) {
		t.Errorf("its task is asked to judge %+v", doubts)
	}
}

func TestANoticeDoesNotUndoWhatItsTaskHasSaid(t *testing.T) {
	l, f := newLedger(t, hot, "a"), found(1, second)
	l.tell(2*second, ended(f, 2*second))
	l.show(3*second, f)
	if got := l.alert(f); got.Standing != records.Confirmed || got.Cleared == 0 {
		t.Errorf("it is now %+v", got)
	}
}

func TestSealsCountOnlyInTheEditionThatIsDue(t *testing.T) {
	l, f := newLedger(t, smoothed, "a"), found(1, 10*second)
	seal := func(edition, sum uint64) {
		seals := state.Seals{Alert: idOf(f), Seals: []records.Seal{{Through: t0 + 40*second, Edition: edition, Sum: sum}}}
		l.apply(50*second, state.Command{Progress: &state.Progress{Edge: "a", As: edgetest.Live("a"), Seals: []state.Seals{seals}}})
	}
	sealedWith := func(sum uint64) bool {
		return slices.ContainsFunc(l.alert(f).Seals, func(s records.Seal) bool { return s.Sum == sum })
	}
	l.tell(11*second, f)
	seal(0, 111)
	if !sealedWith(111) || len(l.Unsealed) > 0 {
		t.Fatalf("its seals are %+v", l.alert(f).Seals)
	}
	l.late(50*second, 2, between(20*second, 25*second))
	if len(l.Unsealed) > 0 {
		t.Fatal("another turbine's late samples broke its seal")
	}
	l.late(50*second, 1, between(20*second, 25*second))
	edition := l.Index
	seal(edition-1, 222)
	if sealedWith(222) || l.Unsealed[idOf(f)] != edition {
		t.Fatal("a seal without the late samples was taken")
	}
	seal(edition, 333)
	if !sealedWith(333) || len(l.Unsealed) > 0 {
		t.Errorf("its seals are %+v", l.alert(f).Seals)
	}
}

func TestSealsAreMarkedFromLateInputUntilTheNextHaveCome(t *testing.T) {
	l, f := newLedger(t, smoothed, "a"), found(1, 10*second)
	seal := func(isOpen bool) {
		seals := state.Seals{Alert: idOf(f), Seals: []records.Seal{{Through: t0 + 40*second, Edition: l.Index, Rebuilt: isOpen, Open: isOpen}}}
		l.apply(50*second, state.Command{Progress: &state.Progress{Edge: "a", As: edgetest.Live("a"), Seals: []state.Seals{seals}}})
	}
	l.tell(11*second, f)
	if seal(true); len(l.Unsealed) == 0 {
		t.Error("an open seal is the last")
	}
	seal(false)
	if l.late(50*second, 1, between(20*second, 25*second)); !l.alert(f).Seals[0].Outdated {
		t.Error("a seal without the late input is not marked")
	}
	if seal(false); l.alert(f).Seals[0].Outdated || len(l.Unsealed) > 0 {
		t.Errorf("its seals are %+v", l.alert(f).Seals)
	}
}
