package edge

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/net/ledger"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// leaderless is how many beats without a leader make an edge place work on those that it can
	// reach, so that alerting waits neither for an election nor for a quorum. It goes
	// on so for handBack beats under a new leader, whose view will place it the same way.
	leaderless, handBack = 3, 10
	// stranded is how many it takes before an edge does so when it is alone or has just started, and
	// before it tells headquarters itself.
	stranded = 15
	// longUnled is how many it takes before it connects only to say so. That is well within a record's deadline.
	longUnled       = 300
	manyPatience    = 700 * time.Millisecond
	longestElection = 4 * time.Second
	// aloneAfter is how long an edge must have heard no other before its alerts wait for no ledger.
	aloneAfter = 500 * time.Millisecond
)

// control is what the edge's own loops share. routing and sealing say that the ledger has
// changed something since the loop that reads them last looked.
type control struct {
	table            atomic.Pointer[route.Table]
	led, inTouch     atomic.Bool
	retired          atomic.Bool
	unled            atomic.Int64 // Beats in a row.
	routing, sealing atomic.Bool
	routedAt         atomic.Uint64 // The ledger's RoutingAt that the stages and the keeper have been given.
	wake, cutsMoved  chan struct{}
	pinAsked         chan chan struct{}
	manySilent       time.Time // Since when the leader has missed several edges.
	lastLed          time.Time
	claims           claims
	currency         currency
}

func newControl() control {
	return control{wake: make(chan struct{}, 1), cutsMoved: make(chan struct{}, 1), pinAsked: make(chan chan struct{})}
}

// Led reports whether this edge is in touch with a leader, and has caught up with it.
func (e *Edge) Led() bool { return e.led.Load() }

func (e *Edge) stalled() bool { return e.ledger.Stalled() || e.log.Stalled() }

// changed hands the ledger's changes to the loops that act on them.
func (e *Edge) changed(c state.Changes) {
	if c.Routing {
		e.routing.Store(true)
	}
	if c.Sealing {
		e.sealing.Store(true)
	}
	if c.Routing || c.Sealing || c.Late {
		chans.Signal(e.wake)
	}
	if c.Late {
		e.sources.Listed()
	}
	if c.Cuts {
		chans.Signal(e.cutsMoved)
	}
	if c.Cuts || len(c.Alerts) > 0 {
		e.uplink.Changed()
	}
}

func (e *Edge) runCurrency(ctx context.Context) { e.currency.keep(ctx, e.Led, e.ledger.Barrier) }

// runControl keeps the routing, the tasks and the markers in step with the ledger.
func (e *Edge) runControl(ctx context.Context) {
	beats := chans.Every(ctx, mesh.Beat)
	var led int // Beats in a row.
	var usable map[string]uint64
	var proposed time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-e.wake:
		case <-e.mesh.Changed():
		case <-beats:
			e.unled.Add(1)
			led++
		}
		e.keeper.NoteTold(e.mesh.TradeHeard(e.keeper.LastHeard()))
		e.keeper.NoteRunning(e.mesh.HearsAPeer() || e.uplink.HearsHeadquarters())
		leader := e.checkStanding()
		if leader != "" {
			e.unled.Store(0)
		} else {
			led = 0
		}
		if leader == e.name && time.Since(proposed) > mesh.Beat/2 && e.proposeView() {
			proposed = time.Now()
		}
		var next map[string]uint64
		if e.unled.Load() > leaderless || usable != nil && led < handBack {
			next = e.withinReach(usable != nil && leader != "")
		}
		if !maps.Equal(next, usable) {
			usable = next
			e.routing.Store(true)
		}
		e.follow(usable)
	}
}

// checkStanding works out whether this edge is in touch with its farm. It returns the
// leader, if this edge and it hear each other.
func (e *Edge) checkStanding() (leader string) {
	leader, stalled, statuses := e.ledger.Leader(), e.stalled(), e.mesh.Statuses()
	_, reachesLeader := statuses[leader]
	reachesMost := 2*len(statuses) > len(e.ledger.Members())
	if !reachesLeader || leader == e.name && len(statuses) == 1 && !reachesMost { // The ledger takes longer to find itself alone.
		leader = ""
	}
	sound := e.ledger.Ready() && !stalled && reachesMost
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
	e.retired.Store(e.ledger.Retired())
	e.mesh.SetStalled(stalled)
	e.replica.setCurrent(e.ledger.Ready())
	return leader
}

// withinReach gives the boot of each edge that work may go to while there is no leader, or nil for the
// view's live edges. At first that only leaves out the edges that have gone. One that is alone, or has
// restarted, waits longer: it is likelier that it is cut off, or that the others are starting too.
func (e *Edge) withinReach(handingBack bool) map[string]uint64 {
	reachable, long := e.mesh.Statuses(), e.unled.Load() > stranded
	usable, live := map[string]uint64{}, map[string]uint64{}
	e.Read(func(s *state.State) {
		for name, member := range s.View.Edges {
			if member.Role == state.Live {
				live[name] = member.Boot
			}
			status, ok := reachable[name]
			if ok && !status.Stalled && (long || member.Role == state.Live && member.Boot == status.Boot) {
				usable[name] = status.Boot
			}
		}
	})
	_, works := usable[e.name]
	mayPlace := works || long && len(usable) > 0 // One whose disk fails must still pass on what its gateways send.
	if maps.Equal(usable, live) || !mayPlace || len(usable) < 2 && (!long || handingBack) {
		return nil
	}
	return usable
}

// follow brings the source stages and the tasks up to date with the ledger.
func (e *Edge) follow(usable map[string]uint64) {
	e.Read(func(s *state.State) {
		if member := s.View.Edges[e.name]; member.Boot == e.boot && e.ledger.Ready() {
			e.mesh.SetFilled(member.Since)
		}
		markers := e.sealing.Swap(false)
		if e.routing.Swap(false) {
			e.route(s, usable)
			e.routedAt.Store(s.RoutingAt)
			chans.Signal(e.cutsMoved)
			markers = true
		}
		e.prefixes.Follow(s)
		e.runner.Follow(s)
		if markers {
			e.sources.SetUnsealed(s)
		}
	})
}

func (e *Edge) route(s *state.State, usable map[string]uint64) {
	table := route.New(s, e.name, e.boot, usable)
	if table == nil {
		return
	}
	// Connections break once more as a network heals. The ledger is then about to be in reach, and knows better.
	table.Alone = table.Alone && time.Since(e.mesh.Steady()) > aloneAfter
	// Until the ledger moves again, it can't say that the farm has been down.
	untilStart := sample.Spans{{To: sample.At(e.started)}}
	table.Deaf = table.Deaf.Union(s.SeemsDeaf(untilStart, sample.Now()))
	if old := e.table.Swap(table); old == nil || old.View.Epoch != s.View.Epoch {
		e.opts.Log.Info("the farm's view has changed", "epoch", s.View.Epoch, "role", table.Member.Role,
			"joining", s.View.With(state.Joining), "down", s.View.With(state.Down))
	}
	// The source stages come first, so that they take every entry that the keeper thinks they do.
	e.sources.SetTable(table)
	e.keeper.SetTable(table)
	e.prefixes.Place(s, table)
	e.runner.Place(s, table)
}

// proposeView is the leader's check of who works. It reports whether it proposed a change.
func (e *Edge) proposeView() bool {
	if !e.ledger.Ready() {
		return false
	}
	var view state.View
	e.Read(func(s *state.State) { view = s.View })
	var members []string
	wasFading := e.mesh.Fading() // A peer that is given up after the statuses are read no longer counts as fading.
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
	if len(evicted) > 0 && (wasFading || e.mesh.Fading()) {
		return false
	}
	change := &state.ViewChange{Epoch: view.Epoch, Edges: next, Incarnation: newIncarnation()}
	e.ledger.Propose(entryOf(state.Command{View: change}))
	return true
}
