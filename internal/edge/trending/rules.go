package trending

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/ontrends"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/share"
	"github.com/windsnap/windsnap/internal/trend/store"
)

const (
	// judgedAfter is when a period's rows have normally reached every edge, and headquarters too.
	judgedAfter = 2 * sample.Minute
	// staleAfter is when a rule that has not been judged since no longer counts as running.
	staleAfter = 3 * trend.Step
	// findingsACommand keeps the ledger's entries short.
	findingsACommand = 200
	lacksTrends      = "its trends don't yet have enough values for the rule's windows"
)

// verdict is what the leader last found of one version of a rule.
type verdict struct {
	period trend.Period
	// judged is what the store had of the rule's input when each day was last judged.
	judged daySums
	status records.RuleStatus
	values []records.Probe
}

// verdicts has them by watch.
type verdicts struct {
	sync.Mutex
	byWatch map[int]*verdict
}

// runRules judges the rules on trends, for as long as this edge leads. It keeps nothing that a successor needs.
func (m *Maker) runRules(ctx context.Context) {
	past := history{}
	for chans.Sleep(ctx, chans.UntilNext(roundEvery)) {
		// Rows that this edge has yet to copy would pass for missing ones.
		var next map[int]*verdict
		if pulled := sample.Time(m.pulledAt.Load()); m.Leads() && pulled != 0 {
			past.update(ctx, m.Store, m.Farm)
			next = m.judgeDue(ctx, past, ontrends.JudgedAt(pulled-judgedAfter))
		}
		m.verdicts.Lock()
		m.verdicts.byWatch = next
		m.verdicts.Unlock()
	}
}

// judgeDue judges the last day of each rule that has a new period. If none has, one rule
// goes back to the first earlier day that has changed. A new leader takes all days for changed.
func (m *Maker) judgeDue(ctx context.Context, past history, last trend.Period) map[int]*verdict {
	cases, next := m.cases(), map[int]*verdict{}
	hasTime := !slices.ContainsFunc(cases, func(c *ruleCase) bool {
		v := m.verdicts.byWatch[c.watch]
		return v == nil || v.period != last && v.period != 0
	})
	for _, c := range cases {
		was, sums := cmp.Or(m.verdicts.byWatch[c.watch], &verdict{}), past.of(c.Condition, c.Catalog)
		v, changed := was, sums.changedSince(was.judged, last.Floor(trend.Day))
		isWhole := changed.Empty()
		if was.period != last {
			v = m.judge(ctx, c, last+1-ontrends.Rejudged, last, sample.Span{})
		} else if first := trend.PeriodOf(changed.From); !isWhole && hasTime {
			if was.judged == nil {
				changed = sample.Span{} // Nothing shows that any has.
			}
			v, isWhole, hasTime = m.judge(ctx, c, first, last, changed), true, false
		}
		if next[c.watch] = v; v != was {
			if v.judged = was.judged; isWhole && v.period != 0 {
				v.judged = sums
			}
		}
	}
	return next
}

// cases lists the rules on trends that are in force.
func (m *Maker) cases() (all []*ruleCase) {
	m.Read(func(farm *state.State) {
		for id, line := range farm.Lines {
			if rule, cat := farm.RuleOf(line.Latest()); rule.Plan.OnTrends && line.Span.To == sample.Forever {
				job := ontrends.Job{Condition: &rule.Plan.Condition, Catalog: cat, Farm: m.Farm}
				all = append(all, &ruleCase{Job: job, rule: rule, line: id, watch: line.Latest()})
			}
		}
	})
	slices.SortFunc(all, func(a, b *ruleCase) int { return a.watch - b.watch })
	return all
}

// judge brings the ledger up to date with a rule, in some periods, given the rows that are known to have changed. If that fails, the verdict has no period.
func (m *Maker) judge(ctx context.Context, c *ruleCase, first, last trend.Period, changed sample.Span) *verdict {
	v := &verdict{status: records.RuleStatus{Rule: c.rule.ID, Version: c.rule.Version, Blind: map[string][]int{}}}
	c.Source = store.Source(ctx, m.Store.Read, m.Farm)
	m.Read(c.recall)
	turn, err := sched.Take(ctx)
	if err != nil {
		return v
	}
	findings, lines, err := c.find(first, last)
	turn.Leave()
	if len(findings) > 0 {
		m.awaitSecondCopy(ctx)
	}
	for i := range findings {
		findings[i].Found = sample.Now()
	}
	for some := range slices.Chunk(findings, findingsACommand) {
		if err == nil {
			err = m.Commit(ctx, state.Command{Trends: &state.TrendFindings{Line: c.line, Watch: c.watch, Findings: some, Under: c.watchesOf(some)}})
		}
	}
	if err == nil && !c.unjudged(changed, last).Empty() {
		err = m.Commit(ctx, state.Command{Trends: &state.TrendFindings{Line: c.line, Watch: c.watch, Unjudged: new(c.unjudged(changed, last))}})
	}
	if err != nil {
		v.status.Blind["the rule could not be judged: "+err.Error()] = c.Watched(c.Catalog, m.Farm)
		return v
	}
	v.period = last
	v.describe(c, lines)
	return v
}

// awaitSecondCopy returns once another edge has all the rows, so that the next leader finds the same. An alert doesn't wait long for that.
func (m *Maker) awaitSecondCopy(ctx context.Context) {
	hasAll := func(edge string) bool {
		theirs, _ := m.share.Call(ctx, edge, share.Ask{Farm: m.Farm}) // One that fails has none.
		return edge != m.Self && slices.Equal(theirs.Digests, m.Store.Days(m.Farm, 0))
	}
	edges, began := m.Table().Edges(), time.Now()
	for len(edges) > 1 && !slices.ContainsFunc(edges, hasAll) && time.Since(began) < 3*pullEvery && ctx.Err() == nil {
		chans.Sleep(ctx, roundEvery)
	}
}

func (v *verdict) describe(c *ruleCase, lines []ontrends.Line) {
	for _, l := range lines {
		probe := records.Probe{Step: "the tested value", Key: l.Key, Time: v.period.End(), Value: l.Values[len(l.Values)-1], Note: l.Untested}
		if math.IsNaN(probe.Value) {
			probe.Note = cmp.Or(probe.Note, lacksTrends)
		}
		v.values = append(v.values, probe)
	}
	v.status.Sensors = records.SensorCounts{}
	for _, id := range c.Watched(c.Catalog, c.Farm) {
		var count records.SensorCount
		reason := lacksTrends
		for _, probe := range v.of(id, c.Catalog.Farm(c.Farm).Turbine(id).Feeder) {
			if count.All++; probe.Note != "" {
				count.Unknown, reason = count.Unknown+1, probe.Note
			}
		}
		if v.status.Sensors[id] = count; count.Unknown < count.All {
			reason = ""
		}
		v.status.Blind[reason] = append(v.status.Blind[reason], id)
	}
}

// of returns the values that a turbine has a part in.
func (v *verdict) of(turbine, feeder int) []records.Probe {
	return slices.DeleteFunc(slices.Clone(v.values), func(p records.Probe) bool {
		return p.Key.Turbine != 0 && p.Key.Turbine != turbine || p.Key.Feeder != 0 && p.Key.Feeder != feeder
	})
}

// Coverage says what the rules that this edge judges are watching. Those turbines are under the empty reason.
func (m *Maker) Coverage() (statuses []records.RuleStatus) {
	m.verdicts.Lock()
	defer m.verdicts.Unlock()
	for _, watch := range slices.Sorted(maps.Keys(m.verdicts.byWatch)) {
		if v := m.verdicts.byWatch[watch]; v.period == 0 || sample.Now() < v.period.End()+staleAfter {
			statuses = append(statuses, v.status)
		}
	}
	return statuses
}

// Probe returns a rule's last tested values on a turbine, or nil if this edge has not judged it.
func (m *Maker) Probe(rule, turbine int) []records.Probe {
	m.verdicts.Lock()
	defer m.verdicts.Unlock()
	for _, v := range m.verdicts.byWatch {
		if t := m.Table().Catalog.Farm(m.Farm).Turbine(turbine); v.status.Rule == rule && t != nil {
			return v.of(turbine, t.Feeder)
		}
	}
	return nil
}
