// Package ontrends runs a rule over ten-minute values. Farms judge long windows with it, headquarters checks their alerts,
// and people try rules on the past.
//
// A period's result depends only on the rows that its windows hold, and has the same bits wherever the calculation began.
// So every product is converted to float64, which forbids fusing it into a sum. It reads no clock.
package ontrends

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

// Rejudged is how far back a farm always judges again, in case late samples have changed its trends.
const Rejudged = trend.Day

// Line is one key's value in each period, or NaN.
type Line struct {
	Key    plan.Key
	Values []float64
	// Untested says why the last period can't be tested, unless it just has no value.
	Untested string
	lapsed   []bool // By period, or nil.
	// gate and roll are set on the tested values.
	gate []closure
	roll *roll
	// deviations is set while a first step needs those too.
	deviations []float64
	// sizes is nil until a step could make a value much smaller than the numbers behind it.
	sizes []float32
}

// Job is one rule on one farm, from one period up to but not including another.
type Job struct {
	*plan.Condition
	Catalog  *catalog.Catalog
	Farm     int
	From, To trend.Period
	Source   trend.Source
	// Extremes has plan.Max, plan.Min or both, if tests are to see those of each period in place of its mean, unless an import lacks them.
	Extremes []plan.Func
	// Holes, if it is not nil, is told of those in the rows that are read.
	Holes Holes
	// Before5 has it find what release 0.4.0 did, so that the alerts of that time stand.
	Before5 bool
	// extreme is the one that is being calculated.
	extreme plan.Func
	// standsIn puts made-up values in place of absent rows.
	standsIn bool
}

// Periods returns how many it takes to fill a length of time.
func Periods(t sample.Time) trend.Period { return trend.PeriodOf(t + trend.Step - 1) }

// LookBack returns how many earlier periods a result depends on.
func LookBack(c *plan.Condition) (back trend.Period) {
	for _, s := range c.Steps {
		switch s.Op {
		case plan.Rolling:
			back += Periods(s.Window) - 1
		case plan.Change, plan.Rate:
			back += Periods(s.Window)
		default:
			back = max(back, Periods(s.OtherWindow)-1)
		}
	}
	return back
}

// JudgedAt returns the period whose result raises an alert at some time: the last that is over.
func JudgedAt(t sample.Time) trend.Period { return trend.PeriodOf(t) - 1 }

// ValueAt returns what a key's alert at some time should have as its value.
func (j Job) ValueAt(key plan.Key, t sample.Time) (float64, error) {
	j.From, j.To = JudgedAt(t), JudgedAt(t)+1
	lines, err := j.Calculate()
	if i := slices.IndexFunc(lines, func(l Line) bool { return l.Key == key }); i >= 0 {
		return lines[i].Values[0], nil
	}
	return math.NaN(), err
}

// Recompute is ValueAt for an alert that may be from before release 0.5.0, and is said to have some value.
func (j Job) Recompute(key plan.Key, t sample.Time, said float64) (float64, error) {
	value, err := j.ValueAt(key, t)
	if j.Before5 = true; err == nil && value != said {
		if earlier, err := j.ValueAt(key, t); earlier == said {
			return earlier, err
		}
	}
	return value, err
}

// Calculate returns the tested values.
func (j Job) Calculate() ([]Line, error) {
	back := LookBack(j.Condition)
	j.From -= back
	in, err := j.open()
	if err != nil {
		return nil, err
	}
	first := j.extreme
	if len(j.Steps) > 0 && j.Steps[0].Op == plan.Rolling && first == "" {
		first = j.Steps[0].Func
	}
	lines, err := in.load(j.Read, first)
	for i := 0; i < len(j.Steps) && err == nil; i++ {
		lines, err = in.step(i, lines)
	}
	if err != nil {
		return nil, err
	}
	for i, l := range lines {
		lines[i] = in.result(&l, back)
	}
	return lines, nil
}

// result returns what the tests need of a line, less its first periods.
func (in *input) result(l *Line, back trend.Period) Line {
	gate := in.gateOf(l.Key)
	out := Line{Key: l.Key, Values: slices.Clone(l.Values[back:]), gate: gate[back:], roll: in.rolls[in.widen(l.Key, in.Tests[0].Group)]}
	if l.sizes != nil {
		out.sizes = slices.Clone(l.sizes[back:])
	}
	if l.lapsed != nil {
		out.lapsed = l.lapsed[back:]
	}
	switch last := len(gate) - 1; {
	case gate[last].isClosed():
		out.Untested = gate[last].why(in.Condition, l.Key)
	case l.hasLapsed(last) && isKnown(l.Values[last]):
		out.Untested = "its trends lack a value for the last ten minutes"
	}
	return out
}

func (in *input) step(i int, lines []Line) (_ []Line, err error) {
	s := &in.Steps[i]
	if i == in.Merge() {
		in.takeRolls(lines)
	}
	if s.Op == plan.Rolling || s.Op == plan.Take {
		winds, err := in.windsOf(i)
		if err != nil {
			return nil, err
		}
		outputs := in.merge(lines, s.Group, func(members []Line) Line {
			lapsed := in.dropLapsed(i, members)
			if winds != nil {
				keepPaired(members, winds)
			}
			l := merged(s, members, func() []float64 { return in.take(i, members) })
			l.lapsed = lapsed
			return l
		})
		if s.AllowsForHoles {
			in.allowForHoles(i, in.periodsOf(i, lines), outputs)
		}
		return outputs, nil
	}
	switch keepSizes(lines); {
	case s.Op == plan.Change || s.Op == plan.Rate:
		change(s, lines)
	case s.Peers != "":
		in.compare(s, lines)
	default:
		lines, err = in.pair(s, lines)
	}
	growSizes(s, lines)
	return lines, err
}

func unknowns(periods int) []float64 { return slices.Repeat([]float64{math.NaN()}, periods) }

func isKnown(v float64) bool { return !math.IsNaN(v) }
