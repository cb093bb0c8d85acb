package ontrends

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

// MostValues bounds those that one job has in memory.
const MostValues = 8_000_000

// sensorsOf lists those that a rule's gates and first steps read.
func sensorsOf(c *plan.Condition, steps int) []plan.Sensors {
	lists := slices.Clone(c.Read)
	for _, g := range c.While {
		lists = append(lists, g.Sensors...)
	}
	for _, s := range c.Steps[:steps] {
		lists = append(lists, s.Other...)
	}
	return lists
}

// Values counts those that a rule reads on a farm, to judge some periods.
func Values(c *plan.Condition, cat *catalog.Catalog, farm int, judged trend.Period) (values int) {
	lists := sensorsOf(c, len(c.Steps))
	for _, id := range c.Watched(cat, farm) {
		for _, s := range lists {
			if holderOf(cat, farm, id, s) != nil {
				values += cmp.Or(len(s.Only), cat.Kinds[s.Kind].Count)
			}
		}
	}
	return values * int(LookBack(c)+Hold(c)+judged)
}

// MostJudged returns how many periods one job may judge.
func MostJudged(c *plan.Condition, cat *catalog.Catalog, farm int) trend.Period {
	before := Values(c, cat, farm, 0)
	return max(Rejudged, trend.Period((MostValues-before)/max(1, Values(c, cat, farm, 1)-before)))
}

// NeedsSamples returns the words of a part of a rule of which ten-minute values show nothing, or "".
func NeedsSamples(c *plan.Condition) string {
	for _, g := range c.While {
		if g.Within > 0 {
			return "only within"
		}
		if g.For > 0 {
			return g.Step() + " for ..."
		}
	}
	for _, s := range c.Steps {
		if s.Op == plan.Band || (s.Op == plan.Change || s.Op == plan.Rate) && s.Window%trend.Step != 0 {
			return s.Text
		}
	}
	for _, t := range c.Tests {
		if !t.HasLimit() {
			return string(t.Check)
		}
		if t.Times > 0 {
			return "times in"
		}
	}
	return ""
}

// CouldAlert reports whether a line has values for long enough to meet one of a rule's tests.
func CouldAlert(c *plan.Condition, l Line) bool {
	var run trend.Period
	return slices.ContainsFunc(l.Values, func(v float64) bool {
		if run++; !isKnown(v) {
			run = 0
		}
		return slices.ContainsFunc(c.Tests, func(t plan.Test) bool { return run >= max(1, Periods(t.For)) })
	})
}

// Bound returns the extremes of each period that bound what a rule's tests can have seen in it, or nil if they don't.
// exact says that they have seen just those.
func Bound(c *plan.Condition, cat *catalog.Catalog) (extremes []plan.Func, exact bool) {
	losesOrder := slices.ContainsFunc(c.Steps, func(s plan.Step) bool {
		return !slices.Contains([]plan.Func{plan.Mean, plan.Max, plan.Min, plan.Total}, s.Func)
	})
	// A direction's extremes may lie across north.
	isRound := slices.ContainsFunc(c.Read, func(s plan.Sensors) bool { return cat.Kinds[s.Kind].Class == catalog.Direction })
	tests := func(checks ...plan.Check) bool {
		return slices.ContainsFunc(c.Tests, func(t plan.Test) bool { return slices.Contains(checks, t.Check) })
	}
	if c.OnTrends || losesOrder || isRound || tests(plan.Between) {
		return nil, false
	}
	if tests(plan.Above, plan.Outside) {
		extremes = append(extremes, plan.Max)
	}
	if tests(plan.Below, plan.Outside) {
		extremes = append(extremes, plan.Min)
	}
	// The highest of some highest values is a sample too.
	keepsExtreme := !slices.ContainsFunc(c.Steps, func(s plan.Step) bool { return !slices.Equal(extremes, []plan.Func{s.Func}) })
	return extremes, keepsExtreme && !slices.ContainsFunc(c.Tests, func(t plan.Test) bool { return t.For > 0 })
}

// Caveats says in plain words how a rule on samples differs when it is judged by their means or, if exact, by the extremes of its Bound.
func Caveats(c *plan.Condition, exact bool) (sentences []string) {
	say := func(applies bool, format string, args ...any) {
		if applies && !c.OnTrends {
			sentences = append(sentences, fmt.Sprintf(format, args...))
		}
	}
	say(exact, "This goes by the extremes of each ten minutes. They show whether a limit was passed, but not how often, so alerts that were close together count as one. Imported values with no extremes go by their means, which hide anything brief.")
	say(!exact, "This goes by ten-minute values, which hide what is over sooner. On samples, the rule may raise more alerts, or others.")
	for _, s := range c.Steps {
		say(s.Window%trend.Step != 0, "'%s' is taken over %d min.", s.Text, Periods(s.Window).Start()/sample.Minute)
	}
	say(slices.ContainsFunc(c.Tests, func(t plan.Test) bool { return t.For > 0 }), "'for' counts whole ten minutes, and can't see a break within them.")
	say(len(c.While) > 0, "Ten minutes count only if 'only while' held all through them, so starts and stops are left out.")
	return sentences
}

// Causes returns the groups and the time of the rows from which an alert's value is calculated.
func Causes(c *plan.Condition, cat *catalog.Catalog, farm int, key plan.Key, at sample.Time) plan.Part {
	live, last := *c, JudgedAt(at)
	live.OnTrends = false
	part := live.Causes(cat, farm, key, sample.Span{}, 0)
	if slices.ContainsFunc(c.Steps, func(s plan.Step) bool { return s.AllowsForHoles && s.Op == plan.Rolling }) {
		part.Turbines = c.WithStations(cat, farm, c.Watched(cat, farm))
	}
	part.Span = sample.Span{From: (last - LookBack(c)).Start(), To: last.End()}
	return part
}
