package flow

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// episode is what must be the same of an alert, however its input came.
type episode struct {
	turbine  int
	severity plan.Severity
	// cleared is zero while it is active, and -1 if a person did that.
	raised, cleared float64
	standing        records.Standing
	unchecked       bool
}

func compareEpisodes(a, b episode) int {
	return cmp.Or(a.turbine-b.turbine, cmp.Compare(a.raised, b.raised))
}

func (f *farm) episodeOf(alert *state.Alert) episode {
	e := episode{alert.Key.Turbine, alert.Severity, (alert.Time - f.t0).Seconds(), max(0, (alert.Cleared - f.t0).Seconds()), alert.Standing, alert.Unchecked}
	if isInAnothersPlace := alert.StoppedBy != operator && alert.Ended != 0; alert.ClearedBy == operator && !isInAnothersPlace {
		e.cleared, e.unchecked = -1, false
	}
	return e
}

// episodes lists the alerts that stand.
func (f *farm) episodes() (list []episode) {
	for _, alert := range f.alerts() {
		if alert.Standing != withdrawn {
			list = append(list, f.episodeOf(alert))
		}
	}
	slices.SortFunc(list, compareEpisodes)
	return list
}

// calmEpisodes lists those that the stages alone give, in one pass over all that the farm has in the end.
func (f *farm) calmEpisodes() (list []episode) {
	f.Read(func(s *state.State) {
		for slot := range s.Tasks {
			for _, alert := range f.runCalmly(s, slot) {
				list = append(list, f.episodeOf(alert))
			}
		}
	})
	slices.SortFunc(list, compareEpisodes)
	return list
}

// calmRun is the alerts of a task that has one key. Those from open on are of its present episode.
type calmRun struct {
	*stage.Task
	condition *plan.Condition
	alerts    []*state.Alert
	open      int
}

func (f *farm) runCalmly(s *state.State, slot state.Slot) []*state.Alert {
	entry, until := s.Tasks[slot], min(s.Tasks[slot].Span.To, sample.Now())
	rule, _ := s.RuleOf(entry.Watch)
	r := calmRun{Task: f.fedStages(s, slot), condition: &rule.Plan.Condition}
	var clears []*state.Alert
	for _, dated := range entry.Alerts {
		if alert := s.Alerts[dated.ID]; alert.StoppedBy == operator {
			clears = append(clears, alert)
		}
	}
	slices.SortStableFunc(clears, func(a, b *state.Alert) int { return cmp.Compare(a.Stopped, b.Stopped) })
	for _, cleared := range clears {
		r.advance(min(until, cleared.Stopped))
		r.clear(cleared)
	}
	r.advance(until)
	if until == entry.Span.To {
		r.end(until)
	}
	return r.alerts
}

func (f *farm) fedStages(s *state.State, slot state.Slot) *stage.Task {
	line := s.Lines[slot.Line]
	rule, cat := s.RuleOf(line.Latest())
	stages := stage.New(&rule.Plan.Condition, cat, 1, slot.Partition(), line.DataFrom)
	stages.InForceAt(line.Span.From)
	stages.Resume(line.Span.From, nil)
	f.feedAll(s, stages, line.DataFrom)
	return stages
}

func (f *farm) feedAll(s *state.State, stages *stage.Task, from sample.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	all := sample.Span{From: from, To: sample.Now()}
	for _, g := range stages.Inputs() {
		stages.FeedAll(g.Turbine, f.stretch(g.Turbine, all).Runs, all)
		for _, span := range s.Deaf {
			stages.Deaf(g, span)
		}
	}
}

func (r *calmRun) advance(to sample.Time) {
	for _, e := range r.Advance(to, nil) {
		for _, alert := range r.alerts[r.open:] {
			alert.Unchecked = e.Type == stage.Unchecked && alert.Cleared == 0
		}
		switch e.Type {
		case stage.Raised:
			r.alerts = append(r.alerts, &state.Alert{Alert: records.Alert{Key: e.Key, Severity: e.Severity, Time: e.Time, Standing: confirmed}, Missing: []byte(e.Missing)})
		case stage.Cleared:
			r.end(e.Time)
		}
	}
}

func (r *calmRun) end(at sample.Time) {
	for _, alert := range r.alerts[r.open:] {
		alert.Cleared, alert.Unchecked = cmp.Or(alert.Cleared, at), false
	}
	r.open = len(r.alerts)
}

// clear ends the open episode if a person has cleared its last alert, or a withdrawn one in whose place that stands.
func (r *calmRun) clear(cleared *state.Alert) {
	isIt := func(a *state.Alert) bool { return a.Time == cleared.Time && a.Severity == cleared.Severity }
	if i := slices.IndexFunc(r.alerts, isIt); i >= 0 {
		r.alerts[i].ClearedBy = operator
	}
	if r.open == len(r.alerts) {
		return
	}
	open := r.alerts[r.open:]
	last := open[len(open)-1]
	open = slices.DeleteFunc(slices.Clone(open), func(a *state.Alert) bool { return a != last && (a.ClearedBy == operator || a.Cleared != 0) })
	isAsGrave := func(a *state.Alert) bool { return a.Severity >= cleared.Severity }
	isAnotherFault := open[0].Time > cleared.Time+r.condition.Leeway(cleared.Severity) ||
		last.Time > cleared.Time && slices.ContainsFunc(open[:len(open)-1], isAsGrave)
	if isIt(last) || cleared.Standing == withdrawn && last.Severity <= cleared.Severity && !isAnotherFault {
		r.End(last.Key, cleared.Stopped)
		r.end(cleared.Stopped)
		return
	}
	// A later fault keeps the episode open, but not the alert in the cleared one's place.
	next := slices.IndexFunc(open, func(a *state.Alert) bool { return a.Time > cleared.Time })
	moved := open[max(0, next-1)]
	isNear := moved.Time <= cleared.Time+r.condition.Leeway(cleared.Severity)
	if cleared.Standing == withdrawn && next >= 0 && moved != last && moved.Severity == cleared.Severity && isNear {
		moved.Cleared, moved.Unchecked = cleared.Stopped, false
	}
}
