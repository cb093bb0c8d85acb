package state

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestOneEdgeHasTheTurn(t *testing.T) {
	s := New(1)
	view := func(now sample.Time, roles ...Role) {
		edges := map[string]Member{}
		for i, role := range roles {
			name := string(rune('a' + i))
			if edges[name] = s.View.Edges[name]; edges[name].Role != role {
				edges[name] = Member{Role: role, Since: now}
			}
		}
		s.Apply(s.Index+1, &Command{Now: now, View: &ViewChange{Epoch: s.View.Epoch, Edges: edges}})
	}
	want := func(turn Turn, has bool, why string) {
		t.Helper()
		if s.Apply(s.Index+1, &Command{Turn: &turn}); s.HasTurn(turn.Edge, turn.For) != has {
			t.Fatalf("%s, but after %+v the turn is %+v", why, turn, s.Turn)
		}
	}
	view(sample.Second, Live, Live, Down)
	want(Turn{Edge: "a", For: "x"}, false, "the farm would lose its quorum")
	view(2*sample.Second, Live, Live, Live, Live, Live)
	want(Turn{Edge: "a", For: "x"}, true, "nobody has it")
	want(Turn{Edge: "b", For: "x"}, false, "another has it")
	want(Turn{Edge: "a", For: "y"}, false, "it has it for another purpose")
	want(Turn{Edge: "b", For: "x", Ends: true}, false, "it never had it")
	view(3*sample.Second, Down, Live, Live, Live, Live)
	want(Turn{Edge: "b", For: "x"}, false, "the first is restarting")
	view(turnLasts+sample.Minute, Down, Live, Live, Live, Live)
	want(Turn{Edge: "b", For: "x"}, true, "the first has long been down, and the farm can spare two")
	want(Turn{Edge: "b", For: "x", Ends: true}, false, "it has ended")
	want(Turn{Edge: "c", For: "x"}, true, "it is free")
	view(turnLasts+2*sample.Minute, Live, Live)
	want(Turn{Edge: "a", For: "x"}, true, "its holder was retired, and the farm of two is whole")
}
