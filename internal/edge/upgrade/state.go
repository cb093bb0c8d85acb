package upgrade

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/upgrade/level3"
	"github.com/windsnap/windsnap/internal/edge/upgrade/oldstate"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// converted returns the ledger's state in the form of release 0.2.0. It depends only on what an old snapshot
// holds, so edges agree whichever entries they have replayed. It leaves the ledger as it is.
func (l *firstLedger) converted() *level3.State {
	old, s := l.Old, level3.New(l.Old.Farm)
	s.Incarnation, s.Started, s.View = old.Incarnation, old.Started, old.View
	s.Index, s.CutsAt, s.Now = old.CutsAt, old.CutsAt, stoppedAt(old)
	s.Config, s.LastWatch, s.LastSnapshot = old.Config, old.LastWatch, old.LastSnapshot
	s.Order, s.Shelves, s.Open = slices.Clone(old.Order), old.Shelves, slices.Clone(old.Open)
	s.Relayed, s.RelayAt = old.Relayed, old.RelayAt
	maps.Copy(s.Catalogs, old.Catalogs)
	maps.Copy(s.Rules, old.Rules)
	maps.Copy(s.Unsent, old.Unsent)
	for id := range old.Unsealed {
		s.Unsealed[id] = 0
	}
	convertWatches(old, s)
	convertAlerts(old, s)
	declareWaits(s)
	convertCuts(old, s)
	s.Resume()
	return s
}

// stoppedAt returns the last time at which the farm is known to have worked.
func stoppedAt(old *oldstate.State) sample.Time {
	at := old.View.At
	for _, w := range old.Watches {
		for _, waiver := range w.Waivers {
			at = max(at, waiver.Through)
		}
	}
	return at
}

// convertWatches makes the lines and tasks. A task begins where 0.1.0 had come to: the samples
// from before that are mostly gone, so those times can't be judged again.
func convertWatches(old *oldstate.State, s *level3.State) {
	for _, w := range old.WatchList() {
		rule, cat := old.RuleOf(w.ID)
		line := s.Lines[w.Line]
		if line == nil {
			line = &level3.Line{Rule: rule.ID, Span: w.Span, DataFrom: w.DataFrom, WouldFire: old.Lines[w.Line].WouldFire}
			s.Lines[w.Line] = line
		}
		line.Span.To = w.Span.To
		line.Watches = append(line.Watches, level3.Watch{ID: w.ID, From: w.Span.From})
		for _, p := range stage.Partitions(&rule.Plan.Condition, cat, old.Farm) {
			slot := level3.SlotOf(w.Line, p)
			t := s.Tasks[slot]
			if t == nil {
				t = &level3.Task{}
				s.Tasks[slot] = t
			}
			// The version before may not have finished, and this one then waited for it.
			if t.Span.Empty() {
				t.Span.From = max(w.Span.From, w.Waivers[p.Turbine].Through)
			}
			t.Span.To, t.Watch = w.Span.To, w.ID
		}
	}
}

// declareWaits says that a rule which waits or counts may miss a fault that spans the upgrade. It begins again, without the samples before.
func declareWaits(s *level3.State) {
	for slot, t := range s.Tasks {
		rule, _ := s.RuleOf(t.Watch)
		line := s.Lines[slot.Line]
		for _, test := range rule.Plan.Tests {
			waited := t.Span.Clip(sample.Span{From: t.Span.From, To: max(s.Now, t.Span.From) + test.For + test.Within})
			if test.For+test.Within > 0 && !waited.Empty() {
				line.Unjudged = line.Unjudged.Add(waited)
			}
		}
	}
}

// convertAlerts copies every alert, and lists under their tasks those that can still change.
func convertAlerts(old *oldstate.State, s *level3.State) {
	lineOf := map[records.AlertID]int{}
	for id, line := range old.Lines {
		for _, episode := range line.Episodes {
			for _, alert := range episode.Alerts {
				lineOf[alert] = id
			}
		}
	}
	for _, id := range old.Order {
		was := old.Alerts[id]
		alert := &level3.Alert{Alert: was.Alert, Watch: was.Watch, AtHQ: was.AtHQ, State: was.State, Revision: was.Revision, Saved: was.Saved}
		alert.Standing = records.Confirmed
		alert.Shelved = false // It is now worked out when it is shown.
		if was.ClearedBy == "" {
			alert.Ended = was.Cleared
		} else {
			alert.Stopped, alert.StoppedBy = was.Cleared, was.ClearedBy
		}
		s.Alerts[id] = alert

		line, active := lineOf[id]
		if active {
			alert.Missing = old.Lines[line].Episodes[was.Key].Missing
		} else if w := old.Watches[was.Watch]; w != nil {
			line = w.Line
		}
		rule, cat := old.RuleOf(was.Watch)
		slot := level3.SlotOf(line, stage.PartitionOf(&rule.Plan.Condition, cat, was.Key))
		if t := s.Tasks[slot]; t != nil {
			alert.Slot = slot
			if active && len(old.Lines[line].Episodes[was.Key].Alerts) > 0 {
				alert.Missing = excusedUnder(old, t.Watch, old.Lines[line].Episodes[was.Key], was.Key)
			}
			t.Alerts = append(t.Alerts, level3.Dated{Time: was.Time, ID: id})
			t.Span.From = min(max(t.Span.From, was.Time, alert.Ended), t.Span.To)
		}
	}
}

// excusedUnder returns the members that an episode may end without, among those of a later watch. An import may have added some.
func excusedUnder(old *oldstate.State, watch int, episode oldstate.Episode, key plan.Key) []byte {
	rose := old.Alerts[episode.Alerts[len(episode.Alerts)-1]]
	if rose == nil || rose.Watch == watch {
		return episode.Missing
	}
	membersIn := func(watch int) []plan.Key {
		rule, cat := old.RuleOf(watch)
		return stage.MembersOf(&rule.Plan.Condition, cat, old.Farm, key)
	}
	return []byte(stage.Members(episode.Missing).Among(membersIn(rose.Watch), membersIn(watch)))
}

// convertCuts copies the open cuts. They also stay on record, for what gateways send once the farm is back.
func convertCuts(old *oldstate.State, s *level3.State) {
	causes := map[string]map[sample.Group]bool{}
	unsealed := map[string][]records.AlertID{}
	for _, id := range s.Order {
		alert := s.Alerts[id]
		if old.Cuts[alert.Snapshot] == nil {
			continue
		}
		if causes[alert.Snapshot] == nil {
			causes[alert.Snapshot] = map[sample.Group]bool{}
		}
		part := s.CausesOf(alert)
		for _, g := range s.Groups(&part) {
			causes[alert.Snapshot][g] = true
		}
		// What 0.1.0 has sealed stays so: some of its causes may have been sent and deleted.
		if old.Unsealed[id] {
			unsealed[alert.Snapshot] = append(unsealed[alert.Snapshot], id)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(old.Cuts)) {
		c := &level3.Cut{ID: id, Rev: old.Cuts[id].Rev, Wants: slices.Clone(old.Cuts[id].Wants)}
		past := &level3.Past{ID: id, Stepped: unsealed[id]}
		for i := range c.Wants {
			want := &c.Wants[i]
			want.Cause = slices.ContainsFunc(s.Groups(&want.Part), func(g sample.Group) bool { return causes[id][g] })
			past.Span = past.Span.Hull(want.Span)
		}
		past.Wants = slices.Clone(c.Wants)
		s.Cuts[id] = c
		s.Past = append(s.Past, past)
	}
}
