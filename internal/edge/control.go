package edge

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/pubsub"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/net/ledger"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// leaderless is how many beats without a leader make an edge place work by what it
	// can reach, so that alerting waits neither for an election nor for a quorum. It goes
	// on so for handBack beats under a new leader, whose view will place it the same way.
	leaderless, handBack = 3, 10
	manyPatience         = 700 * time.Millisecond
	longestElection      = 4 * time.Second
)

// control is what the edge's own loops share. Each flag says that the ledger has
// changed something since the loop that reads it last looked.
type control struct {
	led, inTouch           atomic.Bool
	routing, cuts, sealing atomic.Bool
	wake, sweep, flush     chan struct{}
	horizonLag             atomic.Int64
	manySilent             time.Time // Since when the leader has missed several edges.
	lastLed                time.Time
}

func newControl() control {
	return control{wake: make(chan struct{}, 1), sweep: make(chan struct{}, 1), flush: make(chan struct{}, 1)}
}

// changed hands the ledger's changes to the loops that act on them.
func (e *Edge) changed(c state.Changes) {
	if c.Routing {
		e.routing.Store(true)
	}
	if c.Sealing {
		e.sealing.Store(true)
	}
	if c.Cuts {
		e.cuts.Store(true)
		chans.Signal(e.sweep)
	}
	if c.Routing || c.Sealing || c.Cuts {
		chans.Signal(e.wake)
	}
	if c.Cuts || len(c.Alerts) > 0 {
		e.uplink.Changed()
	}
	raised := 0
	for _, change := range c.Alerts {
		if change.Before == nil {
			raised++
		}
	}
	e.node.NoteAlerts(raised)
}

// runControl keeps the routing, the tasks and the markers in step with the ledger.
func (e *Edge) runControl(ctx context.Context) {
	beats := chans.Every(ctx, mesh.Beat)
	var unled, led int // Beats in a row.
	var waived int64
	var outOfReach []string
	var proposed time.Time
	for {
		follow := false
		select {
		case <-ctx.Done():
			return
		case <-e.wake:
		case <-e.mesh.Changed():
		case <-beats:
			unled, led = unled+1, led+1
			// Every edge waives on the same beat, so that the ledger syncs them together.
			if second := time.Now().Unix(); second != waived {
				waived, follow = second, true
				e.runner.Waive()
			}
		}
		leader := e.checkStanding()
		if leader != "" {
			unled = 0
		} else {
			led = 0
		}
		if leader == e.name && time.Since(proposed) > mesh.Beat/2 && e.proposeView() {
			proposed = time.Now()
		}
		var unreachable []string
		if unled > leaderless || len(outOfReach) > 0 && led < handBack {
			unreachable = e.unreachable()
		}
		if !slices.Equal(unreachable, outOfReach) {
			outOfReach = unreachable
			e.routing.Store(true)
		}
		e.follow(outOfReach, follow)
	}
}

// checkStanding works out whether this edge is in touch with its farm. It returns the
// leader, if this edge and it hear each other.
func (e *Edge) checkStanding() (leader string) {
	leader, stalled, statuses := e.ledger.Leader(), e.ledger.Stalled(), e.mesh.Statuses()
	if _, reachable := statuses[leader]; !reachable {
		leader = ""
	}
	sound := e.ledger.Ready() && !stalled && 2*len(statuses) > len(e.ledger.Members())
	// In an election, it is as good a home for gateways as any that hears no more than it does.
	// One that goes on is no election: the farm may have gone on with members that it doesn't know.
	if leader != "" {
		e.lastLed = time.Now()
	}
	electing := leader == "" && time.Since(e.lastLed) < longestElection
	for _, status := range statuses {
		electing = electing && !slices.ContainsFunc(e.ledger.Members(), func(m ledger.Member) bool {
			_, reachable := statuses[m.Name]
			return !reachable && !slices.Contains(status.Deaf, m.Name) && status.Boot != e.boot
		})
	}
	e.led.Store(sound && leader != "")
	e.inTouch.Store(sound && (leader != "" || electing))
	e.mesh.SetStalled(stalled)
	e.replica.setCurrent(e.ledger.Ready())
	return leader
}

// unreachable lists the edges that work must move from while there is no quorum. An
// edge that is alone moves nothing: it could only take on work that it has no data for.
func (e *Edge) unreachable() (names []string) {
	reachable := e.mesh.Statuses()
	if len(reachable) < 2 {
		return nil
	}
	e.Read(func(s *state.State) {
		for _, name := range s.View.With(state.Live, state.Joining) {
			if status, ok := reachable[name]; !ok || status.Boot != s.View.Edges[name].Boot {
				names = append(names, name)
			}
		}
	})
	return names
}

func (e *Edge) follow(outOfReach []string, tasks bool) {
	e.Read(func(s *state.State) {
		markers := e.sealing.Swap(false)
		if e.routing.Swap(false) {
			routing := pubsub.NewRouting(s, e.name, e.boot, func(edge string) bool { return !slices.Contains(outOfReach, edge) })
			if routing != nil {
				if old := e.node.Routing(); old == nil || old.View.Epoch != s.View.Epoch {
					e.opts.Log.Info("the farm's view has changed", "epoch", s.View.Epoch, "role", routing.Member.Role,
						"joining", s.View.With(state.Joining), "down", s.View.With(state.Down))
				}
				e.node.SetRouting(routing)
				e.runner.Place(s, routing)
				markers = true
			}
		}
		if e.cuts.Swap(false) {
			e.node.SetCuts(s.CutList())
		}
		routing := e.node.Routing()
		if routing == nil || routing.Catalog.Version != s.Catalog().Version {
			return
		}
		if markers || tasks {
			e.runner.Follow(s, routing.Layout)
		}
		if markers {
			e.node.SetUnsealed(s)
		}
	})
}

// proposeView is the leader's check of who works. It reports whether it proposed a change.
func (e *Edge) proposeView() bool {
	if !e.ledger.Ready() {
		return false
	}
	var view state.View
	e.Read(func(s *state.State) { view = s.View })
	var members []string
	statuses, seen := e.mesh.Statuses(), map[string]state.Sighting{}
	for _, m := range e.ledger.Members() {
		members = append(members, m.Name)
		if status, ok := statuses[m.Name]; ok && !status.Stalled && !mesh.WrongClock(statuses, m.Name) {
			seen[m.Name] = state.Sighting{Boot: status.Boot, Deaf: status.Deaf, Filled: status.Filled == view.Edges[m.Name].Since}
		}
	}
	now := sample.Now()
	next := view.Next(now, e.name, members, seen)
	// Several edges seldom die at once. More often the machines or the network are
	// overloaded, and moving their work would make that worse.
	evicted := slices.DeleteFunc(view.With(state.Live), func(name string) bool { return next == nil || next[name].Role != state.Down })
	if len(evicted) < 2 {
		e.manySilent = time.Time{}
	} else if e.manySilent.IsZero() {
		e.manySilent = time.Now()
	}
	if next == nil || len(evicted) >= 2 && time.Since(e.manySilent) < manyPatience {
		return false
	}
	// A leader that is going deaf loses its peers a beat apart. They still hear it, so
	// its successor would commit the eviction of a healthy edge.
	if len(evicted) > 0 && e.mesh.Fading() {
		return false
	}
	change := &state.ViewChange{Epoch: view.Epoch, Edges: next, Incarnation: strings.ToLower(rand.Text()[:8])}
	e.ledger.Propose(records.Marshal(entry{Command: state.Command{Now: now, View: change}}))
	return true
}
