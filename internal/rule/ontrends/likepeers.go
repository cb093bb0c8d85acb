package ontrends

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
)

// A window with a hole may have only the night, where its peers' have the whole day. So before they are compared,
// it is moved by as much as that same hole would move the window of the other turbines' median. A whole window stays as it is.

// AllowForHoles marks the steps of a rule on trends that set a window against another of the same time.
func AllowForHoles(c *plan.Condition) {
	for i := range c.Steps {
		s, later := &c.Steps[i], c.Steps[i+1:]
		isCompared := slices.ContainsFunc(later, func(s plan.Step) bool { return s.Peers != "" }) && later[0].Curves == nil
		s.AllowsForHoles = s.Curves != nil || s.Op == plan.Rolling && isCompared
	}
}

// periodsOf returns a rolling step's input as one line for each of its outputs.
func (in *input) periodsOf(step int, lines []Line) []Line {
	s := &in.Steps[step]
	one := in.windowOf(step, 1)
	if s.Func == plan.StdDev {
		one.fn = plan.Mean
	}
	return in.merge(lines, s.Group, func(members []Line) Line { return Line{Values: one.over(members, in.From)} })
}

// allowForHoles moves a rolling step's outputs. periods has their input.
func (in *input) allowForHoles(step int, periods, outputs []Line) {
	s := &in.Steps[step]
	medians := in.medians(&plan.Step{Peers: plan.Farm, Wraps: s.Wraps}, periods)
	w := in.windowOf(step, Periods(s.Window))
	w.share = 0
	for i, own := range periods {
		whole, part, gate := medians[i], slices.Clone(medians[i]), in.gateOf(own.Key)
		holes := make([]int, len(whole)+1) // How many there are before each period.
		for at, v := range own.Values {
			if holes[at+1] = holes[at]; isKnown(v) {
				continue
			}
			if part[at] = math.NaN(); gate[at].isFalse() {
				whole[at] = math.NaN()
			} else if isKnown(whole[at]) {
				holes[at+1]++
			}
		}
		if holes[len(whole)] == 0 {
			continue
		}
		ofWhole, ofPart := w.over([]Line{{Values: whole}}, in.From), w.over([]Line{{Values: part}}, in.From)
		for at := w.length - 1; at < len(whole); at++ {
			if bias := stage.Subtract(ofPart[at], ofWhole[at], s.Wraps); holes[at+1] > holes[at+1-w.length] && isKnown(finite(bias)) {
				outputs[i].Values[at] = stage.Subtract(outputs[i].Values[at], bias, s.Wraps)
			}
		}
	}
}

func finite(v float64) float64 {
	if math.IsInf(v, 0) {
		return math.NaN()
	}
	return v
}

// windsOf loads the winds that a step's power must share its periods with, if it has any.
func (in *input) windsOf(step int) ([]Line, error) {
	if next := step + 1; next < len(in.Steps) && in.Steps[next].Curves != nil && in.Steps[next].AllowsForHoles {
		return in.load(in.Steps[next].Other, "")
	}
	return nil, nil
}

// keepPaired leaves out one turbine's wind in the periods that lack its power, or its power in those that lack its wind.
func keepPaired(lines, others []Line) {
	own := slices.DeleteFunc(slices.Clone(others), func(l Line) bool { return l.Key.Turbine != lines[0].Key.Turbine })
	for _, l := range lines {
		for at := range l.Values {
			if !anyLive(own, at) {
				l.Values[at] = math.NaN()
			}
		}
	}
}
