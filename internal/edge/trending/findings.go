package trending

import (
	"errors"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/ontrends"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend"
)

// ruleCase is a rule on trends, in its latest version, and what the ledger has of it.
type ruleCase struct {
	ontrends.Job
	rule        *records.Rule
	line, watch int
	// forgotten is the end of the last alert that the ledger has dropped.
	forgotten sample.Time
	inForce   sample.Span
	watches   []state.Watch
	terms     []term
	alerts    []*state.Alert
}

// term is a time in which all versions of a rule found the same. It lasts until the next begins.
type term struct {
	ontrends.Job
	since sample.Time
}

// timeOf returns when a period counts as judged: at its end or, for the last one before the term, as that begins.
func (t *term) timeOf(p trend.Period) sample.Time { return max(p.End(), t.since) }

type alertName struct {
	key      plan.Key
	severity plan.Severity
	period   trend.Period
}

func nameOf(a *ontrends.Alert) alertName { return alertName{a.Key, a.Severity, a.Period} }

func asJudged(a *state.Alert) ontrends.Alert {
	return ontrends.Alert{Key: a.Key, Severity: a.Severity, Period: ontrends.JudgedAt(a.Time), Value: a.Value, Missing: stage.Members(a.Missing), Waited: a.Waited}
}

// recall reads the rule's past from the ledger.
func (c *ruleCase) recall(farm *state.State) {
	line := farm.Lines[c.line]
	if line == nil || line.Latest() != c.watch {
		return
	}
	c.alerts, c.forgotten, c.watches = farm.TrendAlerts(c.line), farm.ForgotThrough, slices.Clone(line.Watches)
	c.inForce = line.Span
	for i, w := range c.watches {
		if i == 0 || !farm.FindTheSame(c.watches[i-1].ID, w.ID) {
			c.terms = append(c.terms, term{since: w.From})
		}
		rule, cat := farm.RuleOf(w.ID)
		c.terms[len(c.terms)-1].Job = ontrends.Job{Condition: &rule.Plan.Condition, Catalog: cat, Farm: c.Farm, Source: c.Source}
	}
	c.splitAt(farm.Before5())
}

// splitAt begins a term at the farm's upgrade to 0.5.0, so that the upgrade changes no earlier alert.
func (c *ruleCase) splitAt(upgrade sample.Time) {
	n := 0
	for n < len(c.terms) && c.terms[n].since < upgrade {
		n++
	}
	if n > 0 && upgrade != sample.Forever && (n == len(c.terms) || c.terms[n].since > upgrade) {
		c.terms = slices.Insert(c.terms, n, term{c.terms[n-1].Job, upgrade})
	}
	for i := range n {
		c.terms[i].Before5 = true
	}
}

// handOver gives the alerts that are active from before a term the places that their missing members have in it.
func (c *ruleCase) handOver(h *hearing, from, to *term) {
	for i := range h.active {
		a := &h.active[i]
		if have := h.known[nameOf(a)]; have == nil || have.Time < to.since {
			a.Missing = a.Missing.Among(stage.MembersOf(from.Condition, from.Catalog, c.Farm, a.Key), stage.MembersOf(to.Condition, to.Catalog, c.Farm, a.Key))
		}
	}
}

// watchesOf returns the watch that was in force at the time of each finding.
func (c *ruleCase) watchesOf(findings []state.Finding) (watches []int) {
	line := state.Line{Watches: c.watches}
	for i := range findings {
		watches = append(watches, line.At(findings[i].Time+1))
	}
	return watches
}

// hearing is one pass through a rule's past.
type hearing struct {
	known  map[alertName]*state.Alert
	raised []*state.Alert   // Those of that time that stand.
	active []ontrends.Alert // As the next term begins.
	found  []state.Finding
	places map[alertName]int // In found.
}

// earliest returns the first period that can still be judged: the farm has its version of the rule, its alerts and all its rows.
func (c *ruleCase) earliest(last trend.Period) trend.Period {
	first := ontrends.JudgedAt(c.terms[0].since)
	for _, t := range c.terms {
		first = max(first, last+1-trend.FarmKeeps+ontrends.LookBack(t.Condition)+ontrends.Hold(t.Condition))
	}
	if c.terms[0].timeOf(first) <= c.forgotten {
		first = ontrends.JudgedAt(c.forgotten) + 1
	}
	return first
}

// unjudged returns the rule's time that depends on some changed rows, and can no longer be judged.
func (c *ruleCase) unjudged(changed sample.Span, last trend.Period) sample.Span {
	if changed.Empty() {
		return sample.Span{}
	}
	changed.To = min(changed.To+(ontrends.LookBack(c.Condition)+ontrends.Hold(c.Condition)).Start(), c.earliest(last).Start())
	return changed.Clip(c.inForce)
}

// find judges some periods, each by the version that was in force, and returns where that differs from the ledger.
func (c *ruleCase) find(first, last trend.Period) (findings []state.Finding, lines []ontrends.Line, err error) {
	if len(c.terms) == 0 {
		return nil, nil, errors.New("it has just been changed")
	}
	first = max(first, c.earliest(last))
	h := c.open(c.terms[0].timeOf(first))
	for i, t := range c.terms {
		if i > 0 {
			c.handOver(h, &c.terms[i-1], &t)
		}
		until := sample.Forever
		t.From, t.To = max(first, ontrends.JudgedAt(t.since)), last+1
		if i+1 < len(c.terms) {
			until = c.terms[i+1].since
			t.To = min(t.To, ontrends.JudgedAt(until)+1)
		}
		if t.From < t.To {
			lines, err = h.judgeInParts(t, until)
		} else if until == sample.Forever { // Its coverage needs the latest values.
			t.From = last
			lines, err = t.Calculate()
		}
		if err != nil {
			return nil, nil, err
		}
	}
	for _, f := range h.found {
		have := h.known[alertName{f.Key, f.Severity, ontrends.JudgedAt(f.Time)}]
		if have == nil || have.Differs(&f) && ontrends.JudgedAt(have.Ended) <= last { // An earlier leader may have come further.
			findings = append(findings, f)
		}
	}
	for _, a := range h.raised {
		name := nameOf(new(asJudged(a)))
		if _, isFound := h.places[name]; !isFound && name.period <= last {
			f := a.Finding()
			f.Standing = records.Withdrawn
			findings = append(findings, f)
		}
	}
	for i := range findings {
		findings[i].Slot = state.Slot{Line: c.line}
	}
	return findings, lines, nil
}

// open returns a hearing that begins at some time.
func (c *ruleCase) open(from sample.Time) *hearing {
	h := &hearing{known: map[alertName]*state.Alert{}, places: map[alertName]int{}}
	for _, a := range c.alerts {
		judged, stands := asJudged(a), a.Standing != records.Withdrawn
		if stands || h.known[nameOf(&judged)] == nil {
			h.known[nameOf(&judged)] = a
		}
		if stands && a.Time >= from {
			h.raised = append(h.raised, a)
		} else if stands && (a.Ended == 0 || a.Ended >= from) {
			h.active = append(h.active, judged)
		}
	}
	return h
}

// judgeInParts goes through a term, which lasts until some time, in parts that fit in memory.
func (h *hearing) judgeInParts(t term, until sample.Time) (lines []ontrends.Line, err error) {
	for end := t.To; t.From < end && err == nil; t.From = t.To {
		t.To = min(end, t.From+ontrends.MostJudged(t.Condition, t.Catalog, t.Farm))
		lines, err = h.judge(&t, until)
	}
	return lines, err
}

func (h *hearing) judge(t *term, until sample.Time) ([]ontrends.Line, error) {
	past := ontrends.Past{Active: h.active, IsCleared: func(a *ontrends.Alert, p trend.Period) bool {
		have := h.known[nameOf(a)]
		return have != nil && have.Stopped != 0 && have.Stopped < t.timeOf(p) && p > a.Period
	}}
	for _, a := range h.raised {
		if judged := asJudged(a); t.since <= a.Time && a.Time < until && t.From <= judged.Period && judged.Period < t.To {
			past.Raised = append(past.Raised, judged)
		}
	}
	t.Holes = ontrends.Holes{}
	alerts, lines, err := t.Judge(past)
	for _, a := range h.active { // The ledger stopped those that it had when their keys went.
		place, isFound := h.places[nameOf(&a)]
		if have := h.known[nameOf(&a)]; isFound && (have == nil || have.Stopped == 0) && !t.Watches(t.Catalog, t.Farm, a.Key) {
			h.found[place].Ended = t.since
		}
	}
	h.active = nil
	for _, a := range alerts {
		f := h.findingOf(t, &a)
		if f.Unchecked, f.Waited = a.Unchecked, a.Waited; a.Ended != 0 {
			f.Ended = t.timeOf(a.Ended - 1)
		} else {
			h.active = append(h.active, a)
		}
	}
	return lines, err
}

// findingOf adds an alert's finding, unless an earlier term has.
func (h *hearing) findingOf(t *term, a *ontrends.Alert) *state.Finding {
	name := nameOf(a)
	if _, isFound := h.places[name]; !isFound {
		f := state.Finding{Key: a.Key, Severity: a.Severity, Time: t.timeOf(a.Period), Value: a.Value, Missing: []byte(a.Missing), Standing: records.Confirmed}
		have := h.known[name]
		if have != nil {
			f.Time, f.Without = have.Time, have.Without
			if a.Period < t.From || have.Time < t.since {
				f.Missing = have.Missing // It has the places of its own term.
			}
		}
		// At its start, a job doesn't know how many samples are usual, and may see holes that are none.
		if without := t.Without(a); have == nil || have.Value != a.Value || without == nil || a.Period > t.From+trend.Hour {
			f.Without = without
		}
		h.places[name], h.found = len(h.found), append(h.found, f)
	}
	return &h.found[h.places[name]]
}
