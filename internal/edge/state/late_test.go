package state_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestALateSpanIsListedUntilEveryEdgeHasSeenIt(t *testing.T) {
	l := newLedger(t, hot, "a", "b")
	l.waive(9*second, "a", "b")
	l.late(10*second, 1, between(second, 2*second))
	l.waive(11*second, "a")
	if len(l.Late) != 1 {
		t.Fatal("it was forgotten before b had seen it")
	}
	l.waive(11*second, "b")
	if len(l.Late) > 0 {
		t.Errorf("the ledger still lists %+v", l.Late)
	}
}

func TestALateSpanWaitsForTheSuccessorOfATaskThatNeverSawIt(t *testing.T) {
	l := newLedger(t, hot, "a", "b", "c")
	l.waive(9*second, "a", "b", "c")
	l.late(10*second, 1, between(second, 2*second))
	l.setMember(11*second, "a", down)
	l.waive(12*second, "c")
	if listed := l.unseen(slot(1)); len(listed) != 1 {
		t.Errorf("the task's new owner will be told of %+v", listed)
	}
}

func TestALogsReportHoldsOnlyWhileNoLaneHasMoved(t *testing.T) {
	l := newLedger(t, hot, "a", "b", "c")
	report := state.Report{Edge: "b", As: l.View.Edges["b"], Audited: state.Audited{All: 100}, PlacedAt: l.PlacedAt}
	l.apply(second, state.Command{Report: &report})
	l.setMember(2*second, "a", down)
	report.Audited.All = 200
	l.apply(3*second, state.Command{Report: &report})
	if l.Audited["b"].All != 100 {
		t.Errorf("b has reported through %d", l.Audited["b"].All)
	}
}

func TestACutEndsOnlyAtItsLatestRevision(t *testing.T) {
	l := newLedger(t, hot, "a")
	l.tell(second, found(1, second))
	first := *l.CutList()[0]
	l.tell(2*second, found(2, second+second/2))
	l.apply(sample.Minute, state.Command{Settled: []state.Settled{{Cut: first.ID, Rev: first.Rev}}})
	if len(l.Cuts) != 1 || !l.Wanted()[nacelle(2)].Covers(plan.Window(t0+second+second/2)) {
		t.Fatalf("the second alert's window is not wanted: %+v", l.CutList())
	}
	l.ship(sample.Minute)
	if len(l.Wanted()) > 0 {
		t.Errorf("a settled cut still wants %v", l.Wanted())
	}
}

func TestLateSamplesOpenAShippedCutAgainForTheirShareAlone(t *testing.T) {
	l, f := newLedger(t, hot, "a"), found(1, 40*second)
	l.tell(40*second, f)
	l.ship(80 * second)
	l.late(20*sample.Minute, 2, between(0, 20*second))
	l.late(20*sample.Minute, 1, between(80*second, 90*second))
	if len(l.Cuts) > 0 {
		t.Fatalf("samples that it never wanted opened %+v", l.CutList()[0])
	}
	l.late(20*sample.Minute, 1, between(0, 20*second))
	again := l.Cuts[l.alert(f).Snapshot]
	if again == nil || again.Wants[0].Edition != l.Index {
		t.Fatalf("the cut is %+v", again)
	}
	if wanted := l.Wanted(); len(wanted) != 1 || !slices.Equal(wanted[nacelle(1)], sample.Spans{plan.Window(f.Time).Clip(between(0, 20*second))}) {
		t.Errorf("it wants %v", wanted)
	}
}

func TestAFullOutboxKeepsCausesBeforeRelatedStreams(t *testing.T) {
	l := newLedger(t, hot, "a")
	l.tell(second, found(1, second))
	l.tell(sample.Hour, found(2, sample.Hour))
	ranks := l.Ranked()
	if causes := ranks[0]; len(causes) != 2 || causes[nacelle(1)] == nil || causes[nacelle(2)] == nil || len(ranks[1]) == 0 {
		t.Errorf("it keeps %v", ranks)
	}
}

func TestTimeInWhichTheLedgerStoodStillIsNobodysSilence(t *testing.T) {
	l := newLedger(t, hot, "a")
	l.waive(second, "a")
	l.waive(2*second, "a")
	l.waive(60*second, "a")
	if !l.Deaf.Covers(between(2*second, 60*second)) || l.Deaf.Meets(between(0, 2*second)) {
		t.Errorf("the farm was deaf in %v", l.Deaf)
	}
}

func TestAnEdgeThatIsDownForItsClockMovesNobodysTime(t *testing.T) {
	l := newLedger(t, hot, "a", "b")
	l.setMember(second, "b", down)
	l.apply(sample.Hour, state.Command{Report: &state.Report{Edge: "b", As: down}})
	if len(l.Deaf) > 0 || l.Now != t0+second {
		t.Errorf("the ledger is at %v s, and was deaf in %v", (l.Now - t0).Seconds(), l.Deaf)
	}
}
