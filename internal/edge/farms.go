package edge

import (
	"context"
	"errors"

	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/edge/uplink"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// flowFarm is the edge as a flow.Farm.
type flowFarm struct{ *Edge }

func (f flowFarm) Cores() int { return f.opts.Cores }

func (f flowFarm) Fetch(ctx context.Context, g sample.Group, span sample.Span, heard bool, seen uint64) (series.Stretch, error) {
	return f.sources.Fetch(ctx, g, span, heard, seen)
}

func (f flowFarm) Secure(ctx context.Context, edge string, boot uint64, turbines []int, hurry bool) (uint64, error) {
	return f.keeper.Secure(ctx, edge, boot, turbines, hurry)
}

// lull is the runner's, for a group that no leading steps read.
func (f flowFarm) lull(g sample.Group) series.Lull {
	if f.prefixes.Reads(g) {
		return series.Lull{}
	}
	return f.runner.Lull(g)
}

func (f flowFarm) Seen() uint64 { return f.sources.Seen() }

func (f flowFarm) Steady() sample.Time { return sample.At(f.verdict().SteadySince) }

func (f flowFarm) CutOffUntil() sample.Time { return f.verdict().CutOffUntil }

func (f flowFarm) Show(notices []state.Notice) { f.notices.raise(notices) }

// uplinkFarm is the edge as an uplink.Farm.
type uplinkFarm struct {
	*Edge
	scout *mesh.Method[int, struct{}]
	brief *mesh.Method[uplink.Briefing, uplink.Readiness]
	knows *mesh.Method[[]state.Notice, []bool]
}

func newUplink(e *Edge) *uplink.Uplink {
	scout := mesh.NewMethod(e.mesh, mesh.Scout, func(ctx context.Context, round int) (struct{}, error) {
		return struct{}{}, e.uplink.Scout(ctx, round)
	})
	brief := mesh.NewMethod(e.mesh, mesh.Brief, func(_ context.Context, b uplink.Briefing) (uplink.Readiness, error) { return e.uplink.Briefed(b), nil })
	knows := mesh.NewMethod(e.mesh, mesh.Knows, func(_ context.Context, offered []state.Notice) ([]bool, error) { return e.uplink.Knows(offered), nil })
	set := e.opts.Settings
	return uplink.New(uplink.Options{
		Self: e.name, HQ: set.HQ, Standby: set.Standby, MaxBits: set.LinkMbps * 1e6, Copies: uplink.Copies(set.LinkCopies),
		Dial: overLinks(&set, e.opts.Dial), Farm: uplinkFarm{e, scout, brief, knows}, Log: e.opts.Log, Trends: e.tradeTrends, Heard: e.hearConfig,
		Accounts: e.latestAccounts, Upgrades: e.attachUpdater(),
	})
}

func (f uplinkFarm) Fellows() (names []string) {
	reachable := f.mesh.Statuses()
	for _, m := range f.ledger.Members() {
		if _, ok := reachable[m.Name]; ok && m.Voter && m.Name != f.name {
			names = append(names, m.Name)
		}
	}
	return names
}

func (f uplinkFarm) Scout(ctx context.Context, fellow string, round int) error {
	_, err := f.scout.Call(ctx, fellow, round)
	return err
}

func (f uplinkFarm) Brief(ctx context.Context, fellow string, b uplink.Briefing) (uplink.Readiness, error) {
	f.deputy.Store(&fellow)
	return f.brief.Call(ctx, fellow, b)
}

func (f uplinkFarm) AskKnows(ctx context.Context, edge string, offered []state.Notice) ([]bool, error) {
	knows, err := f.knows.Call(ctx, edge, offered)
	if errors.Is(err, mesh.ErrUnknownCall) {
		return nil, nil
	}
	return knows, err
}

func (f uplinkFarm) SetEager(eager bool) { f.ledger.SetEager(eager) }

func (f uplinkFarm) HandOver(fellow string, evenIfSlow bool) { f.ledger.HandOver(fellow, evenIfSlow) }

func (f uplinkFarm) Leader() string { return f.ledger.Leader() }

func (f uplinkFarm) HearsLeader() bool { return f.mesh.HasHeard(f.ledger.Leader(), mesh.Beat) }

func (f uplinkFarm) Stranded() bool {
	// Leaders that come and go may never commit a notice.
	unheard := f.verdict().Lead >= presence.Stranded || f.replica.hasNoticeOlderThan(2*adoptAfter)
	if !unheard {
		return false
	}
	for name, status := range f.mesh.Statuses() {
		if name < f.name && !status.Unrouted {
			return false
		}
	}
	return true
}

func (f uplinkFarm) LongUnled() bool { return f.verdict().Lead == presence.LongUnled }

func (f uplinkFarm) SetUnrouted(unrouted bool) { f.mesh.SetUnrouted(unrouted) }

func (f uplinkFarm) Pending(cursor *state.NewsCursor) (alerts map[records.AlertID]*records.Alert, isAll bool) {
	f.replica.mu.RLock()
	defer f.replica.mu.RUnlock()
	ids, isAll := f.replica.pendingSince(cursor)
	alerts = make(map[records.AlertID]*records.Alert, len(ids))
	for _, id := range ids {
		alerts[id] = nil
		if p := f.replica.pending[id]; p != nil {
			alerts[id] = new(shown(f.replica.State.Alerts[id], p).Alert)
		}
	}
	return alerts, isAll
}

func (f uplinkFarm) HasPending() bool {
	f.replica.mu.RLock()
	defer f.replica.mu.RUnlock()
	return len(f.replica.pending) > 0
}

func (f uplinkFarm) PullOn(ctx context.Context, g sample.Group, span sample.Span, through sample.Time, edition uint64) (records.Piece, records.Mark, error) {
	return f.sources.PullOn(ctx, g, span, through, edition)
}

func (f uplinkFarm) PullCopies(ctx context.Context, turbine int, kinds sample.Kinds, span sample.Span) ([]records.Piece, []records.Mark) {
	return f.sources.PullCopies(ctx, turbine, kinds, span)
}

func (f uplinkFarm) Rate(g sample.Group) float64 {
	if table := f.table.Load(); table != nil {
		return table.Rate(g)
	}
	return 0
}

func (f uplinkFarm) Inspect(ctx context.Context) (records.Health, []records.RuleStatus) {
	found := f.survey(ctx)
	return found.Health, found.Rules
}

func (f uplinkFarm) Hearing() (sensors int) {
	for _, status := range f.mesh.Statuses() {
		sensors += status.Hearing
	}
	return sensors
}

func (f uplinkFarm) IsFarBehind() bool {
	turbines, _ := f.farBehind()
	return turbines > 0
}

func (f uplinkFarm) Reception(ctx context.Context, turbine int) (*records.Reception, error) {
	return f.reception(ctx, turbine)
}

func (f uplinkFarm) Rehearse(ctx context.Context, ask *records.Rehearsal) (*records.Rehearsed, error) {
	return f.rehearse(ctx, ask)
}

func (f uplinkFarm) Probe(ctx context.Context, rule, turbine int) ([]records.Probe, error) {
	return f.probeRule(ctx, rule, turbine)
}
