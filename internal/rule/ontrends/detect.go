package ontrends

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/trend"
)

// Alert is one that a rule raises when a period is over.
type Alert struct {
	Key      plan.Key
	Severity plan.Severity
	Period   trend.Period
	Value    float64
	// Ended is the period after the one in which its value recovered, or zero. Unchecked says that it is active, and now has no value.
	Ended     trend.Period
	Unchecked bool
}

// Past is what bears on alerts besides the trends. The zero Past has nothing.
type Past struct {
	// Active lists the alerts that were as the job begins.
	Active []Alert
	// Raised lists those of the job's own periods that stand. One is taken as given if the rows that could disprove it are absent.
	Raised []Alert
	// IsCleared reports whether a person has cleared an alert before a period is judged.
	IsCleared func(*Alert, trend.Period) bool
}

// Hold returns how many earlier periods a rule's tests and clearing count.
func Hold(c *plan.Condition) trend.Period {
	longest := c.Clear.For
	for _, t := range c.Tests {
		longest = max(longest, t.For)
	}
	return max(0, Periods(longest)-1)
}

// Judge returns the past's active alerts and then the job's, key by key, and the tested values.
func (j Job) Judge(past Past) (alerts []Alert, lines []Line, err error) {
	held, hold := j, Hold(j.Condition)
	held.From -= hold
	if lines, err = held.Calculate(); err != nil {
		return nil, nil, err
	}
	given, err := held.unproven(past.Raised, lines)
	active := map[plan.Key][]Alert{}
	for _, a := range past.Active {
		active[a.Key] = append(active[a.Key], a)
	}
	for i, l := range lines {
		d := detector{Job: &j, past: &past, alerts: active[l.Key], beyond: make([]trend.Period, len(j.Tests))}
		for at, v := range l.Values {
			if met := d.count(v); at >= int(hold) {
				period := held.From + trend.Period(at)
				d.decide(Alert{Key: l.Key, Severity: met, Period: period, Value: v})
				for _, a := range given[l.Key] {
					if a.Unchecked = true; a.Period == period {
						d.alerts = append(d.alerts, a)
					}
				}
			}
		}
		alerts, lines[i].Values = append(alerts, d.alerts...), l.Values[hold:]
	}
	return alerts, lines, err
}

// detector follows one key.
type detector struct {
	*Job
	past    *Past
	alerts  []Alert
	episode int // Where those of the open one begin.
	// These count the periods in a row that have been beyond each test's limit, and back to normal.
	beyond []trend.Period
	back   trend.Period
}

func isBeyond(v float64, check plan.Check, low, high float64) bool {
	lowest, _ := plan.Readings(low)
	_, highest := plan.Readings(high)
	switch check {
	case plan.Above:
		return v > highest
	case plan.Below:
		return v < lowest
	case plan.Between:
		return v >= lowest && v <= highest
	}
	return v < lowest || v > highest
}

// count takes the next value, and returns the highest severity that is met.
func (d *detector) count(v float64) (met plan.Severity) {
	isBack := isKnown(v)
	for i, t := range d.Tests {
		if d.beyond[i]++; !isBeyond(v, t.Check, t.Low, t.High) {
			d.beyond[i] = 0
		} else if isBack = false; d.beyond[i] >= Periods(t.For) {
			met = t.Severity
		}
	}
	if c := &d.Clear; c.Check != "" {
		isBack = isBeyond(v, c.Check, c.Limit, c.Limit)
	}
	if d.back++; !isBack || d.Clear.Manual {
		d.back = 0
	}
	return met
}

func (d *detector) decide(next Alert) {
	ends := next.Severity == 0 && d.back >= max(1, Periods(d.Clear.For))
	var highest plan.Severity
	for i := d.episode; i < len(d.alerts); i++ {
		a := &d.alerts[i]
		if a.Unchecked = !isKnown(next.Value); ends {
			a.Ended = next.Period + 1
		} else if d.past.IsCleared == nil || !d.past.IsCleared(a, next.Period) {
			highest = max(highest, a.Severity)
		}
	}
	if ends {
		d.episode = len(d.alerts)
	} else if next.Severity > highest {
		d.alerts = append(d.alerts, next)
	}
}

// Possible counts, by turbine, the periods in which an extreme of the samples takes some key beyond a limit.
func (j Job) Possible(extreme plan.Func) (map[int]int, error) {
	j.Extreme = extreme
	lines, err := j.Calculate()
	counts := map[int]int{}
	for _, own := range groups(lines, func(k plan.Key) int { return k.Turbine }) {
		for at := range own[0].Values {
			if slices.ContainsFunc(own, func(l Line) bool {
				return slices.ContainsFunc(j.Tests, func(t plan.Test) bool { return isBeyond(l.Values[at], t.Check, t.Low, t.High) })
			}) {
				counts[own[0].Key.Turbine]++
			}
		}
	}
	return counts, err
}
