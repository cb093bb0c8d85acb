package state_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestAShortStandstillIsDeafOnlyAfterAFreeze(t *testing.T) {
	for _, woken := range []bool{false, true} {
		l := newLedger(t, hot, "a")
		l.waive(second, "a")
		l.apply(4*second, state.Command{Report: &state.Report{Edge: "a", As: l.View.Edges["a"]}, Woken: woken})
		if l.Deaf.Covers(between(second, 4*second)) != woken {
			t.Errorf("woken %v: the farm was deaf in %v", woken, l.Deaf)
		}
	}
}

// Otherwise its time alone would become every turbine's silence when the others are retired.
func TestMostEdgesAreMostOfThoseThatTheFarmThenHad(t *testing.T) {
	l := newLedger(t, hot, "a", "b", "c")
	l.waive(second, "a")
	l.waive(30*second, "a")
	delete(l.View.Edges, "b")
	delete(l.View.Edges, "c")
	ran := sample.Spans{between(0, 30*second)}
	diary := presence.Diary{{Edge: "a", Ran: ran}}
	if deaf, listened := l.Listening(diary, l.Now); len(listened) > 0 || !slices.Equal(deaf, l.Deaf) {
		t.Errorf("one edge of three shows that the farm listened in %v", listened)
	}
	if deaf, _ := l.Listening(append(diary, presence.Life{Edge: "b", Ran: ran}), l.Now); len(deaf) > 0 {
		t.Errorf("with two of three it was still deaf in %v", deaf)
	}
}
