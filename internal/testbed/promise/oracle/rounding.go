package oracle

import (
	"math"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// rounder returns the limit if a stream's value at some time is within rounding of it, and else the value.
type rounder func(t sample.Time, v, limit float64) float64

func (r *Run) rounder(step int, key api.Key) rounder {
	sizes := sync.OnceValue(func() func(sample.Time) float64 { return r.sizes(step, key) })
	return func(t sample.Time, v, limit float64) float64 {
		apart, isAt := math.Abs(v-limit), false
		if step == 0 {
			isAt = math.Abs(limit) < 1e6 && (v-limit)*(v-float64(float32(limit))) <= 0
		} else if apart <= (math.Abs(limit)+1)/1000 {
			size := sizes()(t)
			isAt = apart <= size/(1<<40) || apart <= math.Abs(limit)/1000 && (!known(size) || apart <= size/(1<<24))
		}
		if isAt {
			return limit
		}
		return v
	}
}

// sizes gives the size of the numbers behind each value of a step, or of a sensor at step 0.
func (r *Run) sizes(step int, key api.Key) func(sample.Time) float64 {
	values := r.stream(step, key)
	own := func(t sample.Time) float64 {
		v := math.Abs(values.latest(t))
		if v >= 1e6 {
			return v / (1 << 16)
		}
		return v
	}
	keepsSize := func(s plan.Step) bool {
		return !s.Wraps && (s.Counts() || slices.Contains([]plan.Func{plan.Mean, plan.Max, plan.Min, plan.RMS, plan.Peak}, s.Func))
	}
	if !slices.ContainsFunc(r.Steps[:step], func(s plan.Step) bool { return !keepsSize(s) }) || r.Steps[step-1].Counts() {
		return own
	}
	s, keys := &r.Steps[step-1], r.Members(step-1, key)
	members, inputs := r.streams(step-1, keys), make([]func(sample.Time) float64, len(keys))
	for i, member := range keys {
		inputs[i] = r.sizes(step-1, member)
	}
	return func(t sample.Time) float64 {
		var all summary
		for i, m := range members {
			if known(m.latest(t)) {
				all = all.with(one(inputs[i](t), false))
			}
		}
		switch {
		case s.Percent:
			return 200 + 2*own(t)
		case s.Wraps:
			return perWindow(s, 720)
		case all.n == 0:
			return unknown
		case s.Func == "":
			return perWindow(s, 2*all.high+2*math.Abs(s.Shift)) + own(t)
		case s.Func == plan.Spread:
			return 2 * all.high
		case s.Func == plan.Total:
			return max(all.sum, own(t))
		}
		return max(all.high, own(t))
	}
}

// atLimits returns the one of a rule's limits that a tested value is at, or else the value.
func (round rounder) atLimits(r *Rule, t sample.Time, v float64) float64 {
	for _, test := range append(slices.Clip(r.Tests), plan.Test{Check: r.Clear.Check, Low: r.Clear.Limit, High: r.Clear.Limit}) {
		switch test.Check {
		case plan.Above:
			v = round(t, v, test.High)
		case plan.Below:
			v = round(t, v, test.Low)
		case plan.Outside, plan.Between:
			v = round(t, round(t, v, test.Low), test.High)
		}
	}
	return v
}
