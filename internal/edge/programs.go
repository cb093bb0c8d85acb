package edge

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/edge/updater"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const forProgram = "program"

// updaterEdge is the edge as an updater.Edge.
type updaterEdge struct {
	*Edge
	ask   *mesh.Method[updater.Request, updater.Reply]
	still *standstill
}

// newUpdater returns nil for an edge that no launcher has started.
func (e *Edge) newUpdater() (u *updater.Updater) {
	if e.opts.Programs == nil {
		return nil
	}
	ask := mesh.NewMethod(e.mesh, mesh.Upgrade, func(ctx context.Context, r updater.Request) (updater.Reply, error) { return u.Answer(ctx, r) })
	u = updater.New(updater.Options{Self: e.name, Keys: e.opts.Settings.UpgradeKeys, Store: e.opts.Programs, Edge: updaterEdge{e, ask, &standstill{}}, Log: e.opts.Log})
	return u
}

// attachUpdater is for uplink.Options.Upgrades.
func (e *Edge) attachUpdater() func(satlink.Conn) (func(*records.UpgradeDown), func()) {
	if e.updater == nil {
		return nil
	}
	return func(conn satlink.Conn) (func(*records.UpgradeDown), func()) { return e.updater.Attach(conn) }
}

func (e updaterEdge) Leader() string { return e.ledger.Leader() }

func (e updaterEdge) Members() []string { return slices.Sorted(maps.Keys(e.addresses())) }

func (e updaterEdge) Call(ctx context.Context, edge string, r updater.Request) (updater.Reply, error) {
	return e.ask.Call(ctx, edge, r)
}

func (e updaterEdge) TakeTurn(ctx context.Context) bool { return e.takeRestartTurn(ctx, forProgram) }

func (e updaterEdge) EndTurn(ctx context.Context) { e.endRestartTurn(ctx, forProgram) }

func (e updaterEdge) Restart(ctx context.Context, why string) { e.restart(ctx, why) }

func (e updaterEdge) AwaitHQ(ctx context.Context) error { return e.awaitHQ(ctx) }

func (e updaterEdge) Unwatched(ctx context.Context) (unwatched, all int) {
	for _, rule := range e.survey(ctx).Rules {
		unwatched += len(rule.Blind[stage.NoData]) + len(rule.Blind[noEdgeRunsIt])
		all += rule.Watched
		for _, turbines := range rule.Blind {
			all += len(turbines)
		}
	}
	return unwatched, all
}

func (e updaterEdge) Trouble() (err error) {
	if !e.isWell() {
		return errors.New("it has not caught up with its farm")
	}
	e.Read(func(s *state.State) {
		switch {
		case s.Started == 0: // There is no work yet.
		case len(s.Astray(e.name)) > 0 && !hasLane(s, e.name): // All its work can take many minutes.
			err = errors.New("it has taken no work back")
		case !s.HasJudged(e.name, max(sample.At(e.started), sample.Now()-sample.Minute)):
			err = errors.New("its rules are not being judged")
		}
	})
	return err
}

func (e updaterEdge) HasJudged(t sample.Time) (has bool) {
	e.Read(func(s *state.State) { has = s.Started == 0 || s.HasJudged(e.name, t) })
	return has
}

func (e updaterEdge) StandsStill() (does bool) {
	if !e.isWell() { // The ledger may be what stands still.
		*e.still = standstill{}
		return false
	}
	owing, isCrowded := e.runner.Owing(), e.sched.IsCrowded()
	e.Read(func(s *state.State) { does = e.still.look(s, e.name, owing, isCrowded) })
	return does
}

func hasLane(s *state.State, edge string) bool {
	for _, lanes := range s.Lanes {
		for _, lane := range lanes {
			if lane.Primary == edge {
				return true
			}
		}
	}
	return false
}
