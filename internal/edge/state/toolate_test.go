package state_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestInputOfAnyAgeIsJudgedAndRevisesItsSnapshots(t *testing.T) {
	const later = 30 * state.LateLimit
	for _, span := range []sample.Span{between(second, 2*second), between(second, later)} {
		l := newLedger(t, hot, "a")
		l.tell(second, found(1, second))
		l.ship(sample.Minute)
		l.waive(sample.Hour, "a")
		l.waive(later, "a")
		l.idle(later)
		l.late(later, 1, span)
		if !slices.ContainsFunc(l.unseen(slot(1)), func(late state.Late) bool { return late.Span.Has(t0 + 2*second) }) {
			t.Errorf("the task is told of %+v", l.unseen(slot(1)))
		}
		if !l.Wanted()[nacelle(1)].Covers(between(second, 2*second)) {
			t.Errorf("the snapshot wants %v", l.Wanted())
		}
		if !l.Deaf.Covers(between(sample.Minute, sample.Hour)) {
			t.Errorf("a blackout of that time would be judged as silence: %v", l.Deaf)
		}
	}
}

func TestInputFromBeforeForgottenAlertsIsInTheRulesCoverage(t *testing.T) {
	l := newLedger(t, hot, "a")
	l.Tasks[slot(1)].Span.From, l.ForgotThrough = t0+10*second, t0+10*second
	l.late(sample.Hour, 2, between(second, 20*second))
	if l.Unjudged != nil || len(l.Lines[1].Unjudged) > 0 {
		t.Fatal("another turbine's input must be judged")
	}
	l.late(sample.Hour, 1, between(second, 20*second))
	if l.Unjudged == nil || !slices.Equal(l.Lines[1].Unjudged, sample.Spans{between(second, 10*second)}) {
		t.Errorf("health has %+v, and coverage %v", l.Unjudged, l.Lines[1].Unjudged)
	}
}

func TestInputThatWasTooLateForRelease040IsDeclared(t *testing.T) {
	l := newLedger(t, hot, "a")
	report := func(at sample.Time) {
		late := state.Late{Turbine: 1, Kinds: sample.KindsOf(edgetest.NacelleTemp), Span: between(second, 2*second)}
		l.Apply(l.Index+1, &state.Command{Now: t0 + at, Report: &state.Report{Edge: "a", As: l.View.Edges["a"], Late: []state.Late{late}}})
	}
	if report(sample.Hour); l.Unjudged != nil {
		t.Fatal("input that is an hour late must be judged")
	}
	if report(2 * state.LateLimit); l.Unjudged == nil || l.Unjudged.Turbine != 1 || len(l.unseen(slot(1))) != 1 {
		t.Errorf("the farm declares %+v, and lists %+v", l.Unjudged, l.unseen(slot(1)))
	}
}
