package edge

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// An edge that restarts by itself, for some purpose, goes through these steps:
//
//	takeRestartTurn, trial.File.Try, restart; and in the next life awaitHQ, awaitWell, Pass or Fail, endRestartTurn
//
// A life that has nothing on trial calls endRestartTurn too, since the one before may have ended at any step.

const (
	turnEvery = time.Second
	// windowPatience is the longest that windows which keep ending put a restart off.
	windowPatience = time.Minute
	// handOverPatience is ample for an election.
	handOverPatience = 3 * time.Second
)

// ErrRestart is what Start returns when it must be called again, with new listeners.
var ErrRestart = errors.New("the edge must start again")

// takeRestartTurn reports whether this edge has the farm's turn, or could get it now. Ask again every turnEvery.
func (e *Edge) takeRestartTurn(ctx context.Context, purpose string) (has bool) {
	var mayAsk bool
	e.Read(func(s *state.State) { has, mayAsk = s.HasTurn(e.name, purpose), s.MayAskTurn(e.name, sample.Now()) })
	if !e.isWell() || !has && (!mayAsk || e.Commit(ctx, state.Command{Turn: &state.Turn{Edge: e.name, For: purpose}}) != nil) {
		return false
	}
	for began, isEnding := time.Now(), true; ; {
		e.Read(func(s *state.State) {
			has, isEnding = s.HasTurn(e.name, purpose) && s.CanSpare(e.name), s.HasWindowEnding(sample.Now())
		})
		if !has || !isEnding || time.Since(began) > windowPatience {
			return has && e.isWell()
		}
		if !chans.Sleep(ctx, turnEvery) {
			return false
		}
	}
}

// endRestartTurn gives the turn back, if this edge has it. If that fails, the next call tries again.
func (e *Edge) endRestartTurn(ctx context.Context, purpose string) {
	var has bool
	if e.Read(func(s *state.State) { has = s.HasTurn(e.name, purpose) }); has && e.isWell() {
		_ = e.Commit(ctx, state.Command{Turn: &state.Turn{Edge: e.name, For: purpose, Ends: true}})
	}
}

// restart hands over the lead, and asks whoever has started the edge to close it and start it again.
func (e *Edge) restart(ctx context.Context, why string) {
	e.opts.Log.Info("restarting", "why", why)
	fellows := uplinkFarm{Edge: e}.Fellows()
	if deputy := e.deputy.Load(); deputy != nil && slices.Contains(fellows, *deputy) { // It has a connection ready.
		fellows = []string{*deputy}
	}
	for began := time.Now(); len(fellows) > 0 && e.ledger.Leader() == e.name && time.Since(began) < handOverPatience; {
		if e.ledger.HandOver(fellows[0], false); !chans.Sleep(ctx, mesh.Beat) {
			break
		}
	}
	chans.Signal(e.restarting)
}

// Restarting is signalled, for one listener, when the edge wants to be closed and started again.
func (e *Edge) Restarting() <-chan struct{} { return e.restarting }

// isWell reports whether this process works for its farm, and has caught up with it. The farm needs no catalogue for that.
func (e *Edge) isWell() (is bool) {
	e.Read(func(s *state.State) {
		is = s.View.Edges[e.name].Role == state.Live && s.View.Edges[e.name].Boot == e.boot
	})
	return is && e.Led() && e.verdict().Current && !e.stalled() && backend{e}.votes()
}

// awaitWell reports false if ctx ends first.
func (e *Edge) awaitWell(ctx context.Context) bool {
	for !e.isWell() {
		if !chans.Sleep(ctx, turnEvery) {
			return false
		}
	}
	return true
}

// awaitHQ returns nil once headquarters has answered this very edge. If ctx ends first, it returns the last failure.
func (e *Edge) awaitHQ(ctx context.Context) (last error) {
	for round := 0; !e.uplink.HearsHeadquarters(); round++ {
		if e.ledger.Leader() != e.name { // A leader is dialling already.
			err := e.uplink.Scout(ctx, round)
			if err == nil {
				break
			} else if ctx.Err() == nil {
				last = err
			}
		}
		if !chans.Sleep(ctx, turnEvery) {
			if last == nil {
				last = errors.New("no answer")
			}
			return last
		}
	}
	return nil
}
