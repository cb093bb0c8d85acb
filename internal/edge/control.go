package edge

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/course"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// control is what the edge's own loops share. routing and sealing say that the ledger has
// changed something since the loop that reads them last looked.
type control struct {
	table                   atomic.Pointer[route.Table]
	eased                   atomic.Pointer[presence.Eased]
	retired                 atomic.Bool
	routing, sealing        atomic.Bool
	routedAt                atomic.Uint64 // The ledger's RoutingAt that the stages and the keeper have been given.
	wake, looked, cutsMoved chan struct{}
	pinAsked                chan chan struct{}
	looking                 sync.Mutex // Held from the start of a look until it is judged.
	claims                  claims
	notes                   unsavedNotes
	late                    course.LateInput
}

func newControl() control {
	signal := func() chan struct{} { return make(chan struct{}, 1) }
	return control{wake: signal(), looked: signal(), cutsMoved: signal(), pinAsked: make(chan chan struct{})}
}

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
		e.Read(e.late.Note)
	}
	if c.Cuts {
		chans.Signal(e.cutsMoved)
	}
	if c.Cuts || len(c.Alerts) > 0 {
		e.uplink.Changed()
	}
}

// runControl keeps the routing, the tasks and the markers in step with the ledger.
func (e *Edge) runControl(ctx context.Context) {
	var usable map[string]uint64
	var proposed time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-e.wake:
			e.look(false)
		case <-e.looked:
		}
		e.replica.setCurrent(e.ledger.Ready())
		if e.verdict().Leader == e.name && time.Since(proposed) > mesh.Beat/2 && e.proposeView() {
			proposed = time.Now()
		}
		e.Read(func(s *state.State) {
			if next := e.presence.Usable(route.LiveBoots(s.View)); !maps.Equal(next, usable) {
				usable = next
				e.routing.Store(true)
			}
		})
		e.follow(usable)
	}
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
	now := time.Now()
	table.Alone = table.Alone && e.verdict().MayBeAlone(now)
	// Until the ledger moves again, it can't say that the farm has been down, nor what this edge knows of that time.
	table.Deaf, _ = s.Listening(e.presence.Diary(now), sample.At(now))
	if old := e.table.Swap(table); old == nil || old.View.Epoch != s.View.Epoch {
		e.opts.Log.Info("the farm's view has changed", "epoch", s.View.Epoch, "role", table.Member.Role,
			"joining", s.View.With(state.Joining), "down", s.View.With(state.Down))
	}
	e.followEasing(s)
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
		if status, ok := statuses[m.Name]; ok {
			hasWrongClock := presence.WrongClock(statuses, m.Name)
			seen[m.Name] = state.Sighting{
				Boot: status.Boot, Deaf: status.Deaf, Filled: status.Filled == view.Edges[m.Name].Since,
				Unfit: status.Stalled || hasWrongClock, OnlyDisk: !hasWrongClock,
			}
		}
	}
	easing, benched := e.relieve(members)
	if sighting, ok := seen[benched]; ok {
		sighting.Unfit = true
		seen[benched] = sighting
	}
	now := sample.Now()
	next := view.Next(now, e.name, members, seen)
	evicted := slices.DeleteFunc(view.With(state.Live), func(name string) bool { return next == nil || next[name].Role != state.Down })
	change := state.Command{Easing: easing}
	awaited := len(evicted)
	if next == nil {
		awaited = view.AwaitedAfterBlackout(seen)
	}
	if e.presence.MayDrop(time.Now(), awaited, wasFading || e.mesh.Fading() || e.presence.MayMishear(evicted)) && next != nil {
		change.View, change.Woken = &state.ViewChange{Epoch: view.Epoch, Edges: next}, e.verdict().Woken
	}
	if change.View == nil && easing == nil {
		return false
	}
	e.ledger.Propose(entryOf(change))
	return true
}
