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

// Values counts those that a rule reads on a farm, to judge some periods.
func Values(c *plan.Condition, cat *catalog.Catalog, farm int, judged trend.Period) (values int) {
	lists := slices.Clone(c.Read)
	for _, g := range c.While {
		lists = append(lists, g.Sensors...)
	}
	for _, s := range c.Steps {
		lists = append(lists, s.Other...)
	}
	for _, id := range c.Watched(cat, farm) {
		for _, s := range lists {
			if holderOf(cat, farm, id, s) != nil {
				values += cmp.Or(len(s.Only), cat.Kinds[s.Kind].Count)
			}
		}
	}
	return values * int(LookBack(c)+Hold(c)+judged)
}

// NeedsSamples returns the words of a part of a rule of which ten-minute values show nothing, or "".
func NeedsSamples(c *plan.Condition) string {
	for _, g := range c.While {
		if g.Within > 0 {
			return "only within"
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

// Bound returns the extreme of each period that bounds what a rule's tests can have seen in it, or "" if neither does.
// exact says that they have seen just that.
func Bound(c *plan.Condition) (extreme plan.Func, exact bool) {
	keepsOrder := !slices.ContainsFunc(c.Steps, func(s plan.Step) bool {
		return s.Wraps || !slices.Contains([]plan.Func{plan.Mean, plan.Max, plan.Min, plan.Total}, s.Func)
	})
	oneSided := !slices.ContainsFunc(c.Tests, func(t plan.Test) bool { return t.Check != c.Tests[0].Check })
	if c.OnTrends || !keepsOrder || !oneSided {
		return "", false
	}
	extreme = map[plan.Check]plan.Func{plan.Above: plan.Max, plan.Below: plan.Min}[c.Tests[0].Check]
	return extreme, extreme != "" && len(c.Steps) == 0 && !slices.ContainsFunc(c.Tests, func(t plan.Test) bool { return t.For > 0 })
}

// Caveats says in plain words how a rule on samples differs when it is judged by their means or, if exact, by the extremes of its Bound.
func Caveats(c *plan.Condition, exact bool) (sentences []string) {
	say := func(applies bool, format string, args ...any) {
		if applies && !c.OnTrends {
			sentences = append(sentences, fmt.Sprintf(format, args...))
		}
	}
	say(exact, "This goes by the extremes of each ten minutes. They show whether a limit was passed, but not how often, so alerts that were close together count as one.")
	say(!exact, "This goes by ten-minute values, which hide what is over sooner. On samples, the rule may raise more alerts, or others.")
	for _, s := range c.Steps {
		say(s.Window%trend.Step != 0, "'%s' is taken over %d min.", s.Text, Periods(s.Window).Start()/sample.Minute)
	}
	say(slices.ContainsFunc(c.Tests, func(t plan.Test) bool { return t.For > 0 }), "'for' counts whole ten minutes, and can't see a break within them.")
	say(len(c.While) > 0, "Ten minutes count only if 'only while' held all through them, so starts and stops are left out.")
	say(c.Tests[0].Group != "", "Each member of a group has its own alerts.")
	return sentences
}

// Causes returns the groups and the time of the rows from which an alert's value is calculated.
func Causes(c *plan.Condition, cat *catalog.Catalog, farm int, key plan.Key, at sample.Time) plan.Part {
	live, last := *c, JudgedAt(at)
	live.OnTrends = false
	part := live.Causes(cat, farm, key, sample.Span{}, 0)
	part.Span = sample.Span{From: (last - LookBack(c)).Start(), To: last.End()}
	return part
}
