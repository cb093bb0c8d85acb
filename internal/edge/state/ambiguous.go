package state

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Ambiguous says that samples which are dated in a span would fit on the other side of a clock's step too.
type Ambiguous struct {
	Turbine int
	Kinds   sample.Kinds
	Span    sample.Span
}

func (a *applier) noteAmbiguous(samples *Ambiguous) {
	for _, line := range a.Lines {
		if samples.Span.Clip(sample.Span{From: line.DataFrom, To: line.Span.To}).Empty() {
			continue
		}
		if reads, turbines := a.inputOf(line); samples.Kinds.Meets(reads) && slices.Contains(turbines, samples.Turbine) {
			line.Ambiguous = joinAmbiguous(line.Ambiguous, records.Ambiguous{Span: samples.Span, Turbines: []int{samples.Turbine}})
		}
	}
}

func (s *State) inputOf(line *Line) (reads sample.Kinds, turbines []int) {
	rule, cat := s.RuleOf(line.Latest())
	return sample.KindsOf(rule.Plan.InputKinds(plan.Key{}, len(rule.Plan.Steps))...), rule.Plan.WithStations(cat, s.Farm, rule.Plan.Watched(cat, s.Farm))
}

// AmbiguousByRule joins that of each rule's lines.
func (s *State) AmbiguousByRule() map[int][]records.Ambiguous {
	byRule := map[int][]records.Ambiguous{}
	for _, line := range s.Lines {
		if len(line.Ambiguous) > 0 {
			byRule[line.Rule] = append(byRule[line.Rule], line.Ambiguous...)
		}
	}
	for rule, list := range byRule {
		byRule[rule] = joinAmbiguous(list)
	}
	return byRule
}

// joinAmbiguous returns a new list, in order. Those that meet become one, and so do the oldest beyond a few.
func joinAmbiguous(list []records.Ambiguous, more ...records.Ambiguous) (joined []records.Ambiguous) {
	const most = 10
	list = slices.Concat(list, more)
	slices.SortFunc(list, func(a, b records.Ambiguous) int {
		return cmp.Or(cmp.Compare(a.Span.From, b.Span.From), cmp.Compare(a.Span.To, b.Span.To))
	})
	join := func(a, b records.Ambiguous) records.Ambiguous {
		turbines := slices.Concat(a.Turbines, b.Turbines)
		slices.Sort(turbines)
		return records.Ambiguous{Span: a.Span.Hull(b.Span), Turbines: slices.Compact(turbines)}
	}
	for _, one := range list {
		if last := len(joined) - 1; last >= 0 && one.Span.From <= joined[last].Span.To {
			joined[last] = join(joined[last], one)
		} else {
			joined = append(joined, one)
		}
	}
	for ; len(joined) > most; joined = joined[1:] {
		joined[1] = join(joined[0], joined[1])
	}
	return joined
}
