package edge

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// This file acts on the presence.Judge's word that an edge is slow.

// followPace is for each beat.
func (e *Edge) followPace(leader string) {
	e.mesh.Allow(e.verdict().UsualWait)
	if heirs, deputyOnly := e.presence.Heirs(leader); len(heirs) > 0 {
		e.ledger.Depose(leader, heirs, deputyOnly)
	}
}

// followEasing is for each new routing.
func (e *Edge) followEasing(s *state.State) {
	if old := e.eased.Swap(new(s.Eased)); old != nil && !maps.Equal(*old, s.Eased) {
		e.opts.Log.Info("slow edges' shares of the work have changed", "eighths_given_up", s.Eased)
	}
	e.mesh.Shun(s.Benched())
}

// relieve is the leader's check of who keeps up. It returns any change, and the edge to leave out of the view.
func (e *Edge) relieve(members []string) (change *state.Easing, benched string) {
	e.Read(func(s *state.State) {
		var next presence.Eased
		next, benched = e.presence.Relieve(presence.Crew{
			Members: members, Eased: s.Eased, Sheds: true,
			Works: func(name string) bool { return s.View.Edges[name].Role == state.Live },
			Lacks: func(name string) bool { return len(s.Astray(name)) > 0 },
		})
		if !maps.Equal(next, s.Eased) {
			change = &state.Easing{After: s.EasedAt, Eased: next}
		}
	})
	return change, benched
}

func (f flowFarm) Reaches(edge string) bool { return f.mesh.Reachable(edge) }

func (f flowFarm) Recovered() sample.Time { return f.verdict().Recovered }

func (e *Edge) slowSince() time.Time { return e.verdict().SlowSince }

// withEasing adds to an edge's problems that it has given up some parts of its work.
func withEasing(problems []string, parts int) []string {
	if parts == 0 {
		return problems
	}
	const slow = "It has been much slower than the other edges, so they do %d%% of its work. It takes that back as it keeps up. If this lasts, check its processor, disk and network."
	return append(slices.Clip(problems), fmt.Sprintf(slow, 100*parts/presence.AllParts))
}
