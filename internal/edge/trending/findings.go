package trending

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/ontrends"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend"
)

// ruleCase is one version of a rule on trends, and what the ledger has of it.
type ruleCase struct {
	ontrends.Job
	rule        *records.Rule
	line, watch int
	// since is when the version came into force, and forgotten the end of the last alert that the ledger has dropped.
	since, forgotten sample.Time
	alerts           []*state.Alert
}

type alertName struct {
	key      plan.Key
	severity plan.Severity
	period   trend.Period
}

// timeOf returns when a period counts as judged: at its end or, for the last one before the version, as that begins.
func (c *ruleCase) timeOf(p trend.Period) sample.Time { return max(p.End(), c.since) }

// find judges the last day, as far as the version has been in force, and returns where that differs from the ledger.
func (c *ruleCase) find(last trend.Period) (findings []state.Finding, lines []ontrends.Line, err error) {
	first := max(ontrends.JudgedAt(c.since), last+1-ontrends.Rejudged)
	if c.timeOf(first) <= c.forgotten {
		first = ontrends.JudgedAt(c.forgotten) + 1
	}
	known, unfound := map[alertName]*state.Alert{}, map[*state.Alert]bool{}
	past := ontrends.Past{IsCleared: func(a *ontrends.Alert, p trend.Period) bool {
		have := known[alertName{a.Key, a.Severity, a.Period}]
		return have != nil && have.Stopped != 0 && have.Stopped < c.timeOf(p) && p > a.Period
	}}
	for _, a := range c.alerts {
		name := alertName{a.Key, a.Severity, ontrends.JudgedAt(a.Time)}
		if stands := a.Standing != records.Withdrawn; a.Time >= c.timeOf(first) {
			known[name], unfound[a] = a, stands
		} else if stands && (a.Ended == 0 || a.Ended >= c.timeOf(first)) {
			known[name], past.Active = a, append(past.Active, ontrends.Alert{Key: a.Key, Severity: a.Severity, Period: name.period, Value: a.Value})
		}
	}
	c.From, c.To = min(first, last), last+1
	alerts, lines, err := c.Judge(past)
	if err != nil || first > last {
		return nil, lines, err
	}
	for _, a := range alerts {
		f := state.Finding{
			Slot: state.Slot{Line: c.line}, Key: a.Key, Severity: a.Severity, Time: c.timeOf(a.Period),
			Value: a.Value, Unchecked: a.Unchecked, Standing: records.Confirmed,
		}
		if a.Ended != 0 {
			f.Ended = c.timeOf(a.Ended - 1)
		}
		have := known[alertName{a.Key, a.Severity, a.Period}]
		if have != nil {
			f.Time, unfound[have] = have.Time, false
		}
		if have == nil || have.Differs(&f) && have.Ended <= c.timeOf(last) { // An earlier leader may have come further.
			findings = append(findings, f)
		}
	}
	for _, a := range c.alerts {
		isDisproved := func(l ontrends.Line) bool { // Rows that are gone with their disks prove nothing.
			at := int(ontrends.JudgedAt(a.Time) - first)
			return l.Key == a.Key && at < len(l.Values) && !math.IsNaN(l.Values[at])
		}
		if f := a.Finding(); unfound[a] && slices.ContainsFunc(lines, isDisproved) {
			f.Standing = records.Withdrawn
			findings = append(findings, f)
		}
	}
	return findings, lines, nil
}
