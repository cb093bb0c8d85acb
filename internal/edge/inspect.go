package edge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/version"
	"github.com/windsnap/windsnap/internal/edge/flow"
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/edge/uplink"
	"github.com/windsnap/windsnap/internal/net/enrol"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// inspectionAsk is Brief from an edge that reads an inspection's Watched.
type inspectionAsk struct {
	Brief bool
	// HeardIn asks only for what has been heard in that time, and was taken after TakenAfter.
	HeardIn    *time.Duration `cbor:",omitempty"`
	TakenAfter sample.Time    `cbor:",omitempty"`
}

type heardLately struct{ Groups []source.Heard }

// inspection is one edge's account of itself.
type inspection struct {
	Health  records.EdgeHealth
	Rules   []records.RuleStatus
	Watched flow.Watched
	Heard   map[int]bool // By turbine, as source.Stages.Turbines gives it.
	Link    *uplink.Link // From the leader, or any edge that has none.
	// Alike has the settings that a farm's edges should agree on, in words.
	Alike   map[string]string `cbor:",omitempty"`
	HeardIn *heardLately      `cbor:",omitempty"`
}

var problemWords = map[records.Reason]string{
	records.HoldFull:   "The log is at its budget, so it keeps less than an hour of samples for late input and slow rules.",
	records.OutboxFull: "The outbox is at its budget, so snapshots' data is being dropped.",
	records.DiskFailed: "The disk is full, failing or damaged.",
}

const stalledDisk = "Its disk is stalled: writes fail, or take over 2 s. Check or replace the disk."

const noEdgeRunsIt = "no edge machine in reach is running the rule"

const smallDisk = "Its disk is too small for an hour of samples: they take about %s, and there is room for %s. Free some space, fit a larger disk or add an edge."

func (e *Edge) answerInspect(_ context.Context, ask inspectionAsk) (inspection, error) {
	if ask.HeardIn != nil {
		return inspection{HeardIn: &heardLately{e.sources.HeardIn(*ask.HeardIn, ask.TakenAfter)}}, nil
	}
	rules, watched := e.runner.Coverage(ask.Brief)
	usage, set := e.log.Usage(), e.opts.Settings
	out := inspection{Rules: append(e.trends.Coverage(), rules...), Watched: watched, Heard: e.sources.Turbines(), Health: records.EdgeHealth{
		Leader: e.ledger.Leader() == e.name, HorizonLag: e.runner.Lag(), MemoryBytes: usage.Memory + e.sources.RecorderBytes(),
		HoldBytes: usage.Kept, HoldBudget: usage.Budget, HoldFrom: usage.Oldest, HoldDropped: usage.Dropped,
		OutboxBytes: usage.Pinned, OutboxBudget: budget(set.OutboxMB, defaultOutboxMB),
		Cores: e.opts.Cores, Busy: e.headroom.busy(), MemoryLimit: e.opts.MemoryLimit, Release: version.String(),
		Problems: e.sources.Problems(),
	}}
	out.Health.Log, out.Health.Voteless = e.logHealth(), e.ledger.Stalled()
	e.reportSettings(&out)
	out.Health.SensorsSeen, out.Health.SensorsDue = e.sources.Sensors()
	for _, reason := range usage.Problems {
		out.Health.Problems = append(out.Health.Problems, problemWords[reason])
	}
	if e.stalled() && !slices.Contains(usage.Problems, records.DiskFailed) {
		out.Health.Problems = append(out.Health.Problems, stalledDisk)
	}
	if set.HoldMB == nil && usage.Room < usage.Hour {
		out.Health.Problems = append(out.Health.Problems, fmt.Sprintf(smallDisk, api.Size(usage.Hour), api.Size(usage.Room)))
	}
	if problem := e.ledger.Problem(); problem != "" {
		out.Health.Problems = append(out.Health.Problems, problem)
	}
	if problem := e.keeper.Problem(); problem != "" {
		out.Health.Problems = append(out.Health.Problems, problem)
	}
	out.Health.Problems = append(out.Health.Problems, e.aloneProblems()...)
	out.Health.Problems = append(out.Health.Problems, e.parkedProblems()...)
	out.Health.Problems = append(out.Health.Problems, e.parked.Load().Questions()...)
	out.Health.Problems = append(out.Health.Problems, e.trends.Store.Problems()...)
	out.Health.Problems = append(out.Health.Problems, e.teller.Problems()...)
	out.Health.Problems = append(out.Health.Problems, enrol.Problems(e.opts.Creds)...)
	if presence.WrongClock(e.mesh.Statuses(), e.name) {
		out.Health.Problems = append(out.Health.Problems, "Its clock is more than 5 s from the other machines', so it is given no work. Set its clock.")
	}
	if out.Health.Leader || !e.Led() {
		out.Link = new(e.uplink.Link())
		out.Link.Up = out.Link.Up && out.Health.Leader // Another's connection carries only alerts, and brings no changes.
	}
	if out.Link != nil && out.Link.Outdated {
		out.Health.Problems = append(out.Health.Problems, "Headquarters runs an earlier release, so snapshots' samples wait here. Upgrade all its machines.")
	}
	if out.Health.Leader {
		out.Health.Problems = append(out.Health.Problems, e.unjudged()...)
	}
	return out, nil
}

func (e *Edge) logHealth() *records.LogHealth {
	const mostStops = 4
	stops := e.log.Stops()
	return &records.LogHealth{Born: e.log.Born(), Synced: sample.Time(e.log.Synced()), Stops: stops[max(0, len(stops)-mostStops):]}
}

// unjudged declares input that has lately come too late to be judged.
func (e *Edge) unjudged() (problems []string) {
	e.Read(func(s *state.State) {
		if late := s.Unjudged; late != nil && s.Now-s.UnjudgedAt < state.LateLimit {
			problems = append(problems, fmt.Sprintf("Samples of turbine %s from %s came too late for some rule to judge: by over a day, or from before alerts that the farm has forgotten.",
				s.Catalog().TurbineLabel(s.Farm, late.Turbine), late.Span.From.UTC().Format(time.RFC3339)))
		}
	})
	return problems
}

// survey asks every edge in reach about itself, and puts the answers together.
func (e *Edge) survey(ctx context.Context) model.Farm {
	statuses := e.mesh.Statuses()
	var mu sync.Mutex
	var work sync.WaitGroup
	answers := map[string]inspection{}
	for name := range statuses {
		work.Go(func() {
			answer, err := e.inspect.Call(ctx, name, inspectionAsk{Brief: true})
			if errors.Is(err, context.DeadlineExceeded) && e.mesh.Reachable(name) {
				answer.Health.Problems, err = []string{"It is in reach, but too busy to report in time, so its figures and rules are not counted."}, nil
			}
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[name] = answer
			}
		})
	}
	work.Wait()
	noteDifferences(answers)

	out, addresses := model.Farm{ID: e.opts.Settings.Farm}, e.addresses()
	e.Read(func(s *state.State) {
		out.Config, out.Health.Epoch, out.Rules = s.ConfigVersion(), s.View.Epoch, ruleStatuses(s, answers, e.unheard(s))
		out.Health.Settings = s.Settings.Brief()
		for _, name := range slices.Sorted(maps.Keys(s.View.Edges)) {
			answer, answered := answers[name]
			health, member := answer.Health, s.View.Edges[name]
			health.Name, health.State, health.Since, health.Clock = name, string(member.Role), member.Since, statuses[name].Clock
			health.Addr, health.Problems = addresses[name], withEasing(health.Problems, s.Eased[name])
			if !answered && member.Role != state.Down { // The ledger has yet to say since when.
				health.State, health.Since = string(state.Down), 0
			}
			out.Health.Edges = append(out.Health.Edges, health)
		}
	})
	out.Health.Unread, out.Health.UnreadFor = e.farBehind()
	out.Health.CaughtUpAt = e.headroom.caughtUpAt()
	out.Health.Silent = silentTurbines(answers)
	out.Health.Troubles = troubles(e.gatherConnections(ctx))
	link := bestLink(answers)
	out.LinkUp, out.LastContact, out.Health.LinkBits, out.Health.Links = link.Up, link.LastContact, link.Bits, link.Each
	out.Health.OpenCuts, out.Health.BacklogBytes, out.Health.Oldest = link.OpenCuts, link.BacklogBytes, link.Oldest
	return out
}

// silentTurbines lists those that some edge listens for, and none hears.
func silentTurbines(answers map[string]inspection) []int {
	heard := map[int]bool{}
	for _, answer := range answers {
		for turbine, here := range answer.Heard {
			heard[turbine] = heard[turbine] || here
		}
	}
	maps.DeleteFunc(heard, func(_ int, isHeard bool) bool { return isHeard })
	return slices.Sorted(maps.Keys(heard))
}

// bestLink returns the leader's account of the link. With none, or two, the edge that last heard
// headquarters knows best, and one that never has still knows what its ledger has waiting.
func bestLink(answers map[string]inspection) uplink.Link {
	var best inspection
	for _, name := range slices.Sorted(maps.Keys(answers)) {
		switch answer := answers[name]; {
		case answer.Link == nil:
		case best.Link == nil, answer.Health.Leader && !best.Health.Leader:
			best = answer
		case answer.Health.Leader == best.Health.Leader && answer.Link.LastContact > best.Link.LastContact:
			best = answer
		}
	}
	return *cmp.Or(best.Link, &uplink.Link{})
}

// blameLag mends a task's reason for being blind, if the samples that it misses come steadily late. Only its reviews get those.
func blameLag(s *state.State, rule *records.Rule, turbine int, reason string) string {
	if reason != stage.NoData {
		return reason
	}
	for _, sensors := range rule.Plan.Read {
		if lag := s.LagOf(turbine, sample.KindsOf(sensors.Kind)); lag > 0 {
			return fmt.Sprintf("its samples come %.0f s after their times, and are judged then: its clock may be slow", lag.Seconds())
		}
	}
	return reason
}

// ruleStatuses adds up the edges' coverage. A turbine that none of them accounts for is blind.
func ruleStatuses(s *state.State, answers map[string]inspection, unheard sample.Spans) []records.RuleStatus {
	shares, plain := map[[2]int][]records.RuleStatus{}, map[int][]flow.Watching{}
	for _, answer := range answers {
		for w := range answer.Watched.All() {
			plain[w.Rule] = append(plain[w.Rule], w)
		}
		for _, share := range answer.Rules {
			key := [2]int{share.Rule, share.Version}
			shares[key] = append(shares[key], share)
		}
	}
	unjudged := map[int]sample.Spans{}
	for _, line := range s.Lines {
		unjudged[line.Rule] = unjudged[line.Rule].Union(line.Unjudged).Union(s.SilencesUnjudged(line, unheard))
	}
	ambiguous := s.AmbiguousByRule()
	var out []records.RuleStatus
	for _, line := range s.Running() {
		rule, cat := s.RuleOf(line.Latest())
		status := records.RuleStatus{Rule: rule.ID, Version: rule.Version, Since: line.Since(), WouldFire: line.WouldFire, Recorded: s.Recordings[rule.ID].Recorded, LostDisks: s.LostDisks, Unjudged: unjudged[rule.ID]}
		status.Predated, status.Ambiguous, status.Outlasted = line.Predated, ambiguous[rule.ID], s.Outlasted
		watching := slices.DeleteFunc(plain[rule.ID], func(w flow.Watching) bool { return w.Version != rule.Version })
		turbines := rule.Plan.Watched(cat, s.Farm)
		if shares[[2]int{rule.ID, rule.Version}] == nil && watchesAll(watching, turbines) {
			status.Watched = len(turbines)
			out = append(out, status)
			continue
		}
		reasons, sensors := map[int]string{}, records.SensorCounts{}
		for _, w := range watching {
			reasons[w.Turbine] = ""
			sensors.Add(w.Turbine, records.SensorCount{All: w.Sensors})
		}
		for _, share := range shares[[2]int{rule.ID, rule.Version}] {
			status.Unsure = status.Unsure.Add(share.Unsure...)
			for reason, turbines := range share.Blind {
				for _, turbine := range turbines {
					if other, known := reasons[turbine]; !known || reason < other { // It is watched if any edge watches it.
						reasons[turbine] = reason
					}
				}
			}
			for turbine, count := range share.Sensors {
				sensors.Add(turbine, count)
			}
		}
		notRunning := cmp.Or(rule.Plan.Check(cat), errors.New(noEdgeRunsIt))
		for _, turbine := range turbines {
			reason, known := reasons[turbine]
			if !known {
				reason = notRunning.Error()
			}
			if reason == "" {
				status.Watched++
				continue
			}
			reason = blameLag(s, rule, turbine, reason)
			if status.Blind == nil {
				status.Blind = map[string][]int{}
			}
			status.Blind[reason] = append(status.Blind[reason], turbine)
		}
		maps.DeleteFunc(sensors, func(turbine int, count records.SensorCount) bool { return count.Unknown == 0 || reasons[turbine] != "" })
		if len(sensors) > 0 {
			status.Sensors = sensors
		}
		out = append(out, status)
	}
	return out
}

func watchesAll(watching []flow.Watching, turbines []int) bool {
	slices.SortFunc(watching, func(a, b flow.Watching) int { return a.Turbine - b.Turbine })
	return slices.EqualFunc(watching, turbines, func(w flow.Watching, turbine int) bool { return w.Turbine == turbine })
}

func (e *Edge) answerProbe(_ context.Context, ask records.Ask) ([]records.Probe, error) {
	if probes := e.trends.Probe(ask.Rule, ask.Turbine); probes != nil {
		return probes, nil
	}
	return e.runner.Probe(ask.Rule, ask.Turbine)
}

// probeRule asks the edges that run a rule for a turbine.
func (e *Edge) probeRule(ctx context.Context, rule, turbine int) ([]records.Probe, error) {
	var owners []string
	if table := e.table.Load(); table != nil {
		leader := e.verdict().Leader
		e.Read(func(s *state.State) {
			isOnTrends := func(r records.Rule) bool { return r.ID == rule && r.Plan.OnTrends }
			if owners = ownersOf(s, table, rule, turbine); slices.ContainsFunc(s.Config.Rules, isOnTrends) {
				owners = []string{leader}
			}
		})
	}
	var probes []records.Probe
	for _, owner := range owners {
		some, err := e.probe.Call(ctx, owner, records.Ask{Rule: rule, Turbine: turbine})
		if err != nil {
			return nil, err
		}
		probes = append(probes, some...)
	}
	if len(owners) > 0 {
		return probes, nil
	}
	return nil, fmt.Errorf("%w: rule %d does not watch turbine %d of this farm", model.ErrNotFound, rule, turbine)
}

func ownersOf(s *state.State, table *route.Table, rule, turbine int) (owners []string) {
	for slot, t := range s.Tasks {
		version, cat := s.RuleOf(t.Watch)
		if version.ID != rule || t.Span.To != sample.Forever || slot.Turbine != 0 && slot.Turbine != turbine {
			continue
		}
		if slices.Contains(version.Plan.Watched(cat, s.Farm), turbine) {
			owners = append(owners, table.OwnerOf(slot))
		}
	}
	slices.Sort(owners)
	return slices.Compact(owners)
}
