package course

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// recordsACommand keeps the ledger's entries short.
const recordsACommand = 100

// recorder is a rule that records, on one turbine, feeder or farm.
type recorder struct {
	rule  int
	place plan.Key
}

// moment is when one of a rule's hidden alerts calls for a recording.
type moment struct {
	state.Dated
	alert *state.Alert
	watch int
}

// isRepeat reports whether it is later than its alert. The ledger doesn't know whether the test was met then.
func (m *moment) isRepeat() bool { return m.Time != m.alert.Time }

// dueRecords returns the recordings of alerts' own times that can be asked for.
func dueRecords(farm *state.State, now sample.Time) (due []state.Record) {
	for _, moments := range dueMoments(farm, now, func(m *moment) bool { return !m.isRepeat() }) {
		due = append(due, recordOf(farm, moments, now))
	}
	return due
}

// dueMoments returns those of the next recording of each rule and place, among the wanted ones, if its window is over.
func dueMoments(farm *state.State, now sample.Time, isWanted func(*moment) bool) (due [][]moment) {
	moments := map[recorder][]moment{}
	for id, alert := range farm.Alerts {
		if !alert.Trial {
			continue
		}
		if m, ok := momentOf(farm, id, alert, now); ok && isWanted(&m) {
			by := recorder{alert.Rule, alert.Key.Place()}
			moments[by] = append(moments[by], m)
		}
	}
	for _, by := range slices.SortedFunc(maps.Keys(moments), func(a, b recorder) int {
		return cmp.Or(a.rule-b.rule, a.place.Feeder-b.place.Feeder, a.place.Turbine-b.place.Turbine)
	}) {
		all := moments[by]
		slices.SortFunc(all, func(a, b moment) int { return earlier(a.Dated, b.Dated) })
		first := all[0]
		if now < plan.Window(first.Time).To+settled {
			continue
		}
		all = slices.DeleteFunc(all, func(m moment) bool { return m.Time > first.Time+together || m.watch != first.watch })
		due = append(due, all)
	}
	return due
}

// momentOf returns an alert's own time or, if that was too soon after the last recording, a time since then at which it was still active.
func momentOf(farm *state.State, id records.AlertID, alert *state.Alert, now sample.Time) (m moment, ok bool) {
	rule, line := farm.Rules[alert.Watch], farm.Lines[alert.Slot.Line]
	if rule.Plan.Records == nil || rule.Trial || line == nil || alert.Stands() != records.Confirmed {
		return m, false
	}
	m = moment{state.Dated{Time: alert.Time, ID: id}, alert, alert.Watch}
	every := rule.Plan.Records.Every
	if every == 0 {
		return m, !alert.Recorded
	}
	next := farm.NextRecording(alert.Rule, alert.Key.Place(), every)
	if alert.Time >= next {
		return m, line.Span.To > now-lookWithin
	}
	m.Time, m.watch = now-plan.After-settled, line.Latest()
	return m, alert.Cleared == 0 && !alert.Unchecked && m.Time >= next
}

// recordOf asks for one snapshot that has the streams of each moment's alert, around the first.
func recordOf(farm *state.State, moments []moment, now sample.Time) state.Record {
	first := moments[0]
	rule, cat := farm.RuleOf(first.watch)
	var wishes []wish
	for _, m := range moments {
		wishes = append(wishes, wish{Dated: m.Dated, reason: records.OfRule, key: m.alert.Key, plan: &rule.Plan, cat: cat})
	}
	l := linking(farm.Farm, wishes, now)
	asked := l.Request.ByHand
	asked.Number ^= uint64(rule.ID) // Two rules may ask for the same.
	asked.MoreOf, asked.Rule, asked.Note = "", rule.ID, cmp.Or(rule.Plan.Message, rule.Name)
	record := state.Record{Request: asked.Alert(farm.Farm, l.Request.Key.Turbine, now, first.Time), Place: first.alert.Key.Place(), Every: rule.Plan.Records.Every}
	for _, m := range moments {
		record.For = append(record.For, m.ID)
	}
	return record
}
