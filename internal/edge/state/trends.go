package state

import (
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A rule on trends has a line and no tasks. The leader judges it.

// TrendFindings is where one version of such a rule differs from the ledger.
type TrendFindings struct {
	Line, Watch int
	Findings    []Finding
	// Under has, by finding, the watch that was in force at its time. Without it, that is Watch.
	Under []int `cbor:",omitempty"`
	// Unjudged is a time whose rows have changed too late to be judged again.
	Unjudged *sample.Span `cbor:",omitempty"`
}

func (a *applier) reasonOnTrends(f *Finding) string {
	switch {
	case f.Standing == records.Withdrawn:
		return "Judged again on the trends that the farm now has, the rule raises no alert at this time."
	case a.logic < Logic5:
		return "It goes by ten-minute trends. For a day, late samples or an import that change those can change it too."
	}
	return strings.TrimSpace(f.standingReason() + " It goes by ten-minute trends. Late samples or an import that change those can change it too.")
}

func (a *applier) findOnTrends(found *TrendFindings) {
	line := a.Lines[found.Line]
	if line == nil || line.Span.To != sample.Forever || line.Latest() != found.Watch {
		return
	}
	if found.Unjudged != nil {
		line.declareUnjudged(*found.Unjudged)
	}
	for i := range found.Findings {
		f, watch := &found.Findings[i], found.Watch
		if i < len(found.Under) && a.Rules[found.Under[i]] != nil {
			watch = found.Under[i]
		}
		raised := &Alert{Alert: f.Alert(a.Farm, a.Rules[watch], line.DataFrom), Watch: watch}
		raised.OnTrends = true
		switch id := raised.ID(); {
		case a.Alerts[id] == nil && f.Standing != records.Withdrawn && f.Time > a.ForgotThrough:
			a.raise(raised, f)
			raised.StandingReason = a.reasonOnTrends(f)
		case a.Alerts[id] != nil && a.Alerts[id].Differs(f):
			a.count(line, a.Alerts[id], -1)
			a.revise(id, func(alert *Alert) {
				a.take(alert, f)
				alert.StandingReason = a.reasonOnTrends(f)
			})
			a.count(line, a.Alerts[id], +1)
		}
	}
}

// FindTheSame reports whether two watches give the same alerts on the whole farm.
func (s *State) FindTheSame(x, y int) bool { return sameWork(s.bindingOf(x), s.bindingOf(y))(0) }

// TrendAlerts lists those of a line that is on trends, or with zero of all such, in the order of their commitment.
func (s *State) TrendAlerts(line int) (alerts []*Alert) {
	for _, id := range s.Order {
		if alert := s.Alerts[id]; (line == 0 || alert.Slot.Line == line) && alert.OnTrends {
			alerts = append(alerts, alert)
		}
	}
	return alerts
}

// endTrendAlerts ends the active ones whose keys no rule watches any more.
func (a *applier) endTrendAlerts() {
	for _, alert := range slices.DeleteFunc(a.TrendAlerts(0), func(alert *Alert) bool { return alert.Cleared != 0 }) {
		if line := a.Lines[alert.Slot.Line]; line != nil && line.Span.To == sample.Forever {
			if rule, cat := a.RuleOf(line.Latest()); rule.Plan.Watches(cat, a.Farm, alert.Key) {
				continue
			}
		}
		a.revise(alert.ID(), func(alert *Alert) { alert.stop(a.now, RuleGone) })
	}
}

// episodeOf lists the alerts that may share one with an alert.
func (s *State) episodeOf(named *Alert) (alerts []*Alert) {
	if named.OnTrends {
		return s.TrendAlerts(named.Slot.Line)
	}
	for _, dated := range s.Tasks[named.Slot].Alerts {
		alerts = append(alerts, s.Alerts[dated.ID])
	}
	return alerts
}
