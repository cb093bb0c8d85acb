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
	// until is set for a repeat. It is the last moment that would do as well.
	until sample.Time
}

func (m *moment) isRepeat() bool { return m.until != 0 }

func recorderOf(alert *state.Alert) recorder { return recorder{alert.Rule, alert.Key.Place()} }

// dueRecords returns the recordings of alerts' own times that can be asked for with no log read, since no repeat may come before them.
func dueRecords(farm *state.State, now sample.Time) (due []state.Record) {
	for _, moments := range dueMoments(farm, now, func(*moment) (scan, bool) { return scan{}, true }) {
		if !moments[0].isRepeat() {
			due = append(due, recordOf(farm, moments, now))
		}
	}
	return due
}

// dueMoments returns those of the earliest recording that each rule and place lacks, if its window is over.
// scanOf reports whether an alert counts, and what has been read of it.
func dueMoments(farm *state.State, now sample.Time, scanOf func(*moment) (scan, bool)) (due [][]moment) {
	moments, turns := map[recorder][]moment{}, &turns{farm: farm}
	for id, alert := range farm.Alerts {
		if !alert.Trial || farm.Lines[alert.Slot.Line] == nil || alert.Stands() != records.Confirmed {
			continue
		}
		rule, m := farm.Rules[alert.Watch], moment{Dated: state.Dated{Time: alert.Time, ID: id}, alert: alert, watch: alert.Watch}
		if rule.Plan.Records == nil || rule.Trial {
			continue
		}
		if scanned, counts := scanOf(&m); counts && (isOwnTimeDue(turns, alert, now) || m.moveToRepeat(turns, scanned, now)) {
			moments[recorderOf(alert)] = append(moments[recorderOf(alert)], m)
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
		isApart := func(m moment) bool {
			return m.Time > first.Time+together || m.watch != first.watch || first.isRepeat() && !m.isRepeat()
		}
		if next := slices.IndexFunc(all, isApart); next >= 0 && first.isRepeat() {
			all[0].until = max(first.Time, min(first.until, all[next].Time-1))
		}
		due = append(due, slices.DeleteFunc(all, isApart))
	}
	return due
}

// isOwnTimeDue reports whether an alert's own time is to be recorded. One from before the last recording must be news,
// since the farm may have forgotten why it passed over an old one.
func isOwnTimeDue(t *turns, alert *state.Alert, now sample.Time) bool {
	every, by := t.farm.Rules[alert.Watch].Plan.Records.Every, recorderOf(alert)
	if alert.Recorded || every == 0 {
		return !alert.Recorded
	}
	isNext := alert.Time >= t.farm.NextRecording(by.rule, by.place, every) && t.farm.Lines[alert.Slot.Line].Span.To > now-lookWithin
	return (isNext || alert.Raised > now-lookWithin) && t.has(by, every, alert.Time)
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
	record.Request.Key.Feeder = record.Place.Feeder
	if first.Time < farm.NextRecording(rule.ID, record.Place, record.Every) {
		// The ledger would refuse it. With no Every it takes one for each alert, and with a negative one a moment so long before its last.
		record.Every = first.Time - farm.Recordings[rule.ID].Last[record.Place].At
		if slices.ContainsFunc(moments, func(m moment) bool { return !m.alert.Recorded }) {
			record.Every = 0
		}
	}
	for _, m := range moments {
		record.For = append(record.For, m.ID)
	}
	return record
}
