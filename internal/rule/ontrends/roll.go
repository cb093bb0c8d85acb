package ontrends

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/trend"
)

// roll is the roll call of the members behind one alert key, as in package stage. A nil one has none.
// The periods that it is asked to doubt must not fall.
type roll struct {
	job     *Job
	members []Line
	keys    []plan.Key
	missing []stage.Members // By period of the job.
	all     stage.Members

	jumps  stage.Jumps
	called int // How many periods those have been through.
	// seen is the period after the last of them in which some member had a value, or zero.
	seen int
}

// takeRolls notes the lines that the rule's Merge reads.
func (in *input) takeRolls(lines []Line) {
	finalOf := func(k plan.Key) plan.Key {
		for _, s := range in.Steps[in.Merge():] {
			k = in.widen(k, s.Group)
		}
		return in.widen(k, in.Tests[0].Group)
	}
	for _, members := range groups(lines, finalOf) {
		slices.SortFunc(members, func(a, b Line) int { return stage.CompareKeys(a.Key, b.Key) })
		r := &roll{job: in.Job, members: members, all: stage.Unknown(unknowns(len(members)))}
		for _, m := range members {
			r.keys = append(r.keys, m.Key)
		}
		for at := range members[0].Values {
			r.missing = append(r.missing, stage.Unknown(r.valuesAt(at)))
		}
		in.rolls[finalOf(members[0].Key)] = r
	}
}

func (r *roll) valuesAt(at int) []float64 {
	values := make([]float64, len(r.members))
	for i := range values {
		values[i] = r.members[i].live(at)
	}
	return values
}

// missingIn returns the members that have no value in a period.
func (r *roll) missingIn(p trend.Period) stage.Members {
	if r == nil {
		return ""
	}
	return r.missing[p-r.job.From]
}

// upTo returns who is missing in each of so many periods, which end with one.
func (r *roll) upTo(p, count trend.Period) []stage.Members {
	return r.missing[p+1-count-r.job.From:][:count]
}

// lacks reports whether a member, other than the excused, is missing in any of so many periods up to one.
func (r *roll) lacks(excused stage.Members, p, count trend.Period) bool {
	return r != nil && slices.ContainsFunc(r.upTo(p, count), func(m stage.Members) bool { return m.Exceeds(excused) })
}

// doubts reports whether members that left or came could put a period's value on either side of a test's limit.
func (r *roll) doubts(test *plan.Test, p trend.Period, v float64) bool {
	if r == nil {
		return false
	}
	r.callThrough(p)
	return r.jumps.Doubt(test, p.End(), v) && !r.comparesLikeWithLike(p)
}

// callThrough passes over the periods in which no member has a value, as windows on trends do.
// A jump across those counts from their start: a result that doesn't reach back so far has no part in it.
func (r *roll) callThrough(p trend.Period) {
	for ; r.called <= int(p-r.job.From); r.called++ {
		switch {
		case r.missing[r.called] == r.all:
			continue
		case r.seen == 0:
			r.jumps = stage.NewJumps(byReach(r.job.Condition), r.job.Catalog, r.keys, r.valuesAt(r.called))
		default:
			r.jumps.Call((r.job.From + trend.Period(r.seen)).Start(), r.valuesAt(r.called))
		}
		r.seen = r.called + 1
	}
}

// byReach returns a rule whose windows are only as long as the earlier periods that they hold.
func byReach(c *plan.Condition) *plan.Condition {
	short := *c
	short.Steps = slices.Clone(c.Steps)
	for i, s := range c.Steps {
		if s.Op == plan.Rolling {
			short.Steps[i].Window = (Periods(s.Window) - 1).Start()
		}
	}
	return &short
}

// comparesLikeWithLike reports whether the same members are behind both ends of the rule's longest change.
// What they did in between, which may be weeks, then has no bearing on a period's value.
func (r *roll) comparesLikeWithLike(p trend.Period) bool {
	var reach, apart trend.Period
	for _, s := range byReach(r.job.Condition).Steps[r.job.Merge():] {
		if reach += Periods(s.Window); s.Op != plan.Rolling {
			apart = max(apart, Periods(s.Window))
		}
	}
	ends := slices.Concat(r.upTo(p-apart, reach-apart+1), r.upTo(p, reach-apart+1))
	return len(slices.Compact(slices.DeleteFunc(ends, func(m stage.Members) bool { return m == r.all }))) == 1
}
