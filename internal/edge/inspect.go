package edge

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/edge/uplink"
	"github.com/windsnap/windsnap/internal/net/enrol"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
)

// inspection is one edge's account of itself.
type inspection struct {
	Health records.EdgeHealth
	Rules  []records.RuleStatus
	Link   *uplink.Link // From the leader.
}

var problemWords = map[records.Reason]string{
	records.HoldFull:   "The hold is at its budget, so data that a slow rule may ask for is being dropped.",
	records.OutboxFull: "The outbox is at its budget, so snapshots' data is being dropped.",
	records.DiskFailed: "The disk is full, failing or too slow, so snapshots' data is only in memory.",
}

func (e *Edge) answerInspect(context.Context, struct{}) (inspection, error) {
	usage, set := e.store.Usage(sample.Now()), e.opts.Settings
	out := inspection{Rules: e.runner.Coverage(), Health: records.EdgeHealth{
		Leader: e.ledger.Leader() == e.name, HorizonLag: sample.Time(e.horizonLag.Load()), MemoryBytes: usage.Memory,
		HoldBytes: usage.Hold, HoldBudget: budget(set.HoldMB, defaultHoldMB),
		OutboxBytes: usage.Outbox, OutboxBudget: budget(set.OutboxMB, defaultOutboxMB),
	}}
	out.Health.SensorsSeen, out.Health.SensorsDue = e.node.Sensors()
	for _, reason := range usage.Problems {
		out.Health.Problems = append(out.Health.Problems, problemWords[reason])
	}
	if problem := e.ledger.Problem(); problem != "" {
		out.Health.Problems = append(out.Health.Problems, problem)
	}
	out.Health.Problems = append(out.Health.Problems, enrol.Problems(e.opts.Creds)...)
	if mesh.WrongClock(e.mesh.Statuses(), e.name) {
		out.Health.Problems = append(out.Health.Problems, "Its clock is more than 5 s from the other machines', so it is given no work. Set its clock.")
	}
	if out.Health.Leader {
		out.Link = new(e.uplink.Link())
	}
	return out, nil
}

// survey asks every edge in reach about itself, and puts the answers together.
func (e *Edge) survey(ctx context.Context) web.Farm {
	statuses := e.mesh.Statuses()
	var mu sync.Mutex
	var work sync.WaitGroup
	answers := map[string]inspection{}
	for name := range statuses {
		work.Go(func() {
			if answer, err := e.inspect.Call(ctx, name, struct{}{}); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[name] = answer
			}
		})
	}
	work.Wait()

	out := web.Farm{ID: e.opts.Settings.Farm}
	e.Read(func(s *state.State) {
		out.Config, out.Health.Epoch, out.Rules = s.ConfigVersion(), s.View.Epoch, ruleStatuses(s, answers)
		for _, name := range slices.Sorted(maps.Keys(s.View.Edges)) {
			answer, answered := answers[name]
			health, member := answer.Health, s.View.Edges[name]
			health.Name, health.State, health.Since, health.Clock = name, string(member.Role), member.Since, statuses[name].Clock
			if !answered {
				health.State = string(state.Down)
			}
			out.Health.Edges = append(out.Health.Edges, health)
			if link := answer.Link; link != nil {
				out.LinkUp, out.LastContact, out.Health.LinkBits = link.Up, link.LastContact, link.Bits
				out.Health.OpenCuts, out.Health.BacklogBytes, out.Health.Oldest = link.OpenCuts, link.BacklogBytes, link.Oldest
			}
		}
	})
	return out
}

// ruleStatuses adds up the edges' coverage. A turbine that none of them accounts for is blind.
func ruleStatuses(s *state.State, answers map[string]inspection) []records.RuleStatus {
	shares := map[[2]int][]records.RuleStatus{}
	for _, answer := range answers {
		for _, share := range answer.Rules {
			key := [2]int{share.Rule, share.Version}
			shares[key] = append(shares[key], share)
		}
	}
	var out []records.RuleStatus
	for _, w := range s.WatchList() {
		rule, cat := s.RuleOf(w.ID)
		if w.Span.To != sample.Forever {
			continue
		}
		status := records.RuleStatus{Rule: rule.ID, Version: rule.Version, Since: w.Span.From, WouldFire: s.Lines[w.Line].WouldFire}
		reasons := map[int]string{}
		for _, share := range shares[[2]int{rule.ID, rule.Version}] {
			for reason, turbines := range share.Blind {
				for _, turbine := range turbines {
					reasons[turbine] = reason
				}
			}
		}
		for _, turbine := range rule.Plan.Watched(cat, s.Farm) {
			reason, known := reasons[turbine]
			if !known {
				reason = "no edge machine in reach is running the rule"
			}
			if reason == "" {
				status.Watched++
				continue
			}
			if status.Blind == nil {
				status.Blind = map[string][]int{}
			}
			status.Blind[reason] = append(status.Blind[reason], turbine)
		}
		out = append(out, status)
	}
	return out
}

func (e *Edge) answerProbe(_ context.Context, ask records.Ask) ([]records.Probe, error) {
	return e.runner.Probe(ask.Rule, ask.Turbine)
}

// probeRule asks the edge that runs a rule for a turbine.
func (e *Edge) probeRule(ctx context.Context, rule, turbine int) ([]records.Probe, error) {
	routing, config := e.node.Routing(), e.replica.config.Load()
	if routing != nil {
		for i := range config.Rules {
			if r := &config.Rules[i]; r.ID == rule && slices.Contains(r.Plan.Watched(config.Catalog, e.opts.Settings.Farm), turbine) {
				return e.probe.Call(ctx, routing.Owner(rule, state.Slot(&r.Plan.Condition, turbine)), records.Ask{Rule: rule, Turbine: turbine})
			}
		}
	}
	return nil, fmt.Errorf("%w: rule %d does not watch turbine %d of this farm", web.ErrNotFound, rule, turbine)
}

// uplinkFarm is the edge as an uplink.Farm.
type uplinkFarm struct{ *Edge }

func (f uplinkFarm) Leader() string { return f.ledger.Leader() }

func (f uplinkFarm) Pending(visit func(records.AlertID, *records.Alert)) {
	f.replica.mu.RLock()
	defer f.replica.mu.RUnlock()
	for id, p := range f.replica.pending {
		visit(id, &p.Alert.Alert)
	}
}

func (f uplinkFarm) Pull(ctx context.Context, g sample.Group, span sample.Span) (records.Piece, error) {
	piece, err := f.node.Pull(ctx, g, span)
	f.explainUnknown(&piece)
	return piece, err
}

func (f uplinkFarm) Rate(g sample.Group) float64 {
	if routing := f.node.Routing(); routing != nil {
		return routing.Rate(g.Turbine, g.Kind)
	}
	return 0
}

func (f uplinkFarm) Inspect(ctx context.Context) (records.Health, []records.RuleStatus) {
	found := f.survey(ctx)
	return found.Health, found.Rules
}

func (f uplinkFarm) Probe(ctx context.Context, rule, turbine int) ([]records.Probe, error) {
	return f.probeRule(ctx, rule, turbine)
}
