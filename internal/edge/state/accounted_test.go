package state_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// awaitedSilence has b and c go at 10 and 12 s, and a silence between those confirmed without their word.
func awaitedSilence(t *testing.T) *ledger {
	l := newLedger(t, "read nacelle temp | alert if silent for 5s", "a", "b", "c")
	for _, at := range []sample.Time{3 * second, 6 * second, 9 * second, 10 * second} {
		for _, edge := range []string{"a", "b", "c"} {
			l.account(at, edge)
		}
	}
	l.account(12*second, "c")
	for at := 13 * second; at <= 80*second; at += second {
		l.account(at, "a")
	}
	f := found(1, 11*second)
	f.Without = []records.Skip{{Group: nacelle(1), Span: between(10*second, 11*second)}}
	l.tell(80*second, f)
	return l
}

func (l *ledger) account(at sample.Time, edge string, late ...state.Late) {
	l.apply(at, state.Command{Report: &state.Report{Edge: edge, As: l.View.Edges[edge], PlacedAt: l.PlacedAt, Through: t0 + at, Late: late}})
}

func (l *ledger) retire(at sample.Time, edge string) {
	edges := maps.Clone(l.View.Edges)
	delete(edges, edge)
	l.apply(at, state.Command{View: &state.ViewChange{Epoch: l.View.Epoch, Edges: edges}})
}

func TestASilenceIsJudgedAgainOnceItAwaitsNoEdge(t *testing.T) {
	for name, end := range map[string]func(*ledger){
		"returns":    func(l *ledger) { l.account(81*second, "b") },
		"is retired": func(l *ledger) { l.retire(81*second, "b") },
	} {
		l := awaitedSilence(t)
		before := l.Index
		end(l)
		isOfIt := func(late state.Late) bool {
			return late.Slot != nil && *late.Slot == slot(1) && late.Span.Has(t0+11*second)
		}
		if listed := l.LateAfter(before); !slices.ContainsFunc(listed, isOfIt) {
			t.Errorf("when the edge %s, the ledger lists %+v", name, listed)
		}
	}
}

func TestSilencesAreJudgedAgainWithoutTheStraysOfARetiredEdge(t *testing.T) {
	l := awaitedSilence(t)
	l.account(81*second, "b", state.Late{Turbine: 1, Kinds: sample.KindsOf(nacelle(1).Kind), Span: between(70*second, 71*second), Stray: true})
	for at := 82 * second; at <= 90*second; at += second {
		l.account(at, "a")
	}
	before := l.Index
	l.retire(90*second, "b")
	if listed := l.LateAfter(before); !slices.ContainsFunc(listed, func(late state.Late) bool { return late.Deaf && late.Span.Has(t0+75*second) }) {
		t.Errorf("the ledger lists %+v", listed)
	}
}
