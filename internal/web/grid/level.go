package grid

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// A level takes levelTime of values.
	levelTime = 3 * sample.Second
	// No grid swells to highestSwell times its level and stays there, so a voltage that does was in a dip before.
	highestSwell = 1.25
)

// faults has, by kind, the limits that the event's alerts say were passed.
type faults map[sample.KindID][]plan.Test

// add takes an alert's, if its rule tests values on their sensors' own scale.
func (f faults) add(c *plan.Condition, severity plan.Severity) {
	if slices.ContainsFunc(c.Steps, func(s plan.Step) bool { return !slices.Contains([]plan.Func{plan.Mean, plan.Min, plan.Max}, s.Func) }) {
		return
	}
	for _, t := range c.Tests {
		for _, s := range c.Read {
			if t.Severity == severity && !slices.Contains(f[s.Kind], t) {
				f[s.Kind] = append(f[s.Kind], t)
			}
		}
	}
}

func (s signal) isFault(v float64) bool {
	return s.isHigh(v) || slices.ContainsFunc(s.faults, func(t plan.Test) bool { return (t.Check == plan.Below || t.Check == plan.Outside) && v < t.Low })
}

func (s signal) isHigh(v float64) bool {
	return slices.ContainsFunc(s.faults, func(t plan.Test) bool { return (t.Check == plan.Above || t.Check == plan.Outside) && v > t.High })
}

// levelOf returns a phase's usual voltage, or zero. It is not sure if that may itself be a long dip.
func levelOf(phase signal, event sample.Time) (level float64, isSure bool) {
	level, ok := phase.median(0, event)
	if !ok {
		return 0, false
	}
	healthy := phase.without(phase.isFault)
	start, end := phase.stretches[0].from, phase.stretches[len(phase.stretches)-1].to
	first, _ := healthy.median(start, start+levelTime)
	later, _ := healthy.median(event, sample.Forever)
	last, _ := phase.median(end-levelTime, end)
	switch {
	case phase.isHigh(level) && first == 0: // It may always stand there.
		if v := phase.stretches[0].value; v < dipsAt*level && highestSwell*v >= level && !phase.isFault(v) {
			return v, false
		}
		if last < dipsAt*level && later != 0 {
			return later, false
		}
		return level, true
	case phase.isFault(level):
		if before, ok := healthy.median(0, event); ok {
			return before, true
		} else if later == 0 {
			return level, false
		}
		return later, true
	case later > highestSwell*level, dipsAt*min(first, later) > level:
		return later, true
	}
	return level, dipsAt*max(first, later, last) <= level
}

// isWaveform reports whether a voltage swings about zero, as no rms does.
func isWaveform(phase signal) bool {
	var below, above []float64
	for _, s := range phase.stretches {
		if s.value < 0 {
			below = append(below, -s.value)
		} else {
			above = append(above, s.value)
		}
	}
	if 4*len(below) <= len(above) || above == nil {
		return false
	}
	peak := func(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)*9/10] }
	return math.Abs(math.Log2(peak(below)/peak(above))) < 1
}

// idlePower is the most that a turbine may show while it is not producing.
func idlePower(kind *catalog.Kind) float64 {
	most := map[string]float64{"W": 10_000, "kW": 10, "MW": 0.01}[kind.Unit]
	if kind.Min < kind.Max {
		return min(most, kind.Max/100)
	}
	return most
}
