package state

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// longestLate is the longest late span that is judged whole. A longer one begins with a value that has long been in force,
// as a gateway sends on connecting. A backlog of any age and length comes as many spans, each from its own samples on.
const longestLate = 7 * LateLimit

// judgedOf returns the parts of a late span that are judged again, and asked for again by snapshots.
func (a *applier) judgedOf(span sample.Span) sample.Spans {
	lastDay := sample.Spans{}.Add(sample.Span{From: max(span.From, a.now-LateLimit), To: span.To})
	switch {
	case a.logic < Logic5:
		return lastDay
	case span.From < span.To-longestLate:
		return lastDay.Add(sample.Span{From: span.From, To: span.From + sample.Hour})
	}
	return lastDay.Add(span)
}

// missesSomeRule reports whether a rule ran in part of a late span that is not judged.
// Where that is because the farm has forgotten alerts or a task, the rule's coverage lists it.
func (a *applier) missesSomeRule(late *Late, judged sample.Spans) (misses bool) {
	if late.Span.From >= max(a.now-LateLimit, a.ForgotThrough) {
		return false
	}
	a.unfoldForLate(late)
	unjudged := map[int]sample.Spans{}
	for slot, t := range a.Tasks {
		if !a.reads(t.Watch, slot.Turbine, late) {
			continue
		}
		forgotten := sample.Span{From: t.Began, To: t.Span.From}
		if a.logic >= Logic5 && a.lacksForerunner(slot) {
			forgotten.From = a.Lines[slot.Line].Span.From
		}
		forgotten = forgotten.Clip(late.Span)
		ran := sample.Spans{}.Add(late.Span.Clip(sample.Span{From: t.Began, To: t.Span.To}))
		misses = misses || !forgotten.Empty() || len(ran.Minus(judged)) > 0
		if a.logic >= Logic5 {
			unjudged[slot.Line] = unjudged[slot.Line].Union(judged.Clip(forgotten))
		}
	}
	for _, line := range slices.Sorted(maps.Keys(unjudged)) {
		for _, span := range unjudged[line] {
			a.Lines[line].declareUnjudged(span)
		}
	}
	return misses
}

// reads reports whether a task reads any of a late span's groups.
func (s *State) reads(watch, turbine int, late *Late) bool {
	rule, cat := s.RuleOf(watch)
	if turbine != 0 && !slices.Contains(rule.Plan.WithStations(cat, s.Farm, []int{turbine}), late.Turbine) {
		return false
	}
	return late.Kinds.Meets(inputKinds(rule))
}

// lacksForerunner reports whether a task is the heir of one that has been dropped.
func (s *State) lacksForerunner(slot Slot) bool {
	slot.Spell--
	return slot.Spell >= 0 && s.Tasks[slot] == nil
}
