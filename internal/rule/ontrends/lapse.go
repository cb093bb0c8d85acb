package ontrends

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/trend"
)

// A window's value has lapsed in a period that brings it no input. It then moves only because old periods drop out, so it
// decides nothing. It still serves as a peer or as the start of a change, which would otherwise leap with each hole.

func (l *Line) hasLapsed(at int) bool { return l.lapsed != nil && l.lapsed[at] }

// live returns a period's value, unless that has lapsed.
func (l *Line) live(at int) float64 {
	if l.hasLapsed(at) {
		return math.NaN()
	}
	return l.Values[at]
}

func anyLive(lines []Line, at int) bool {
	for i := range lines {
		if isKnown(lines[i].live(at)) {
			return true
		}
	}
	return false
}

// dropLapsed takes from a step's members the values that it must not read, and returns the periods in which its own has lapsed.
func (in *input) dropLapsed(step int, members []Line) []bool {
	s := &in.Steps[step]
	var sensors []plan.Sensors
	if s.Op == plan.Rolling && !slices.ContainsFunc(in.Steps[:step], func(s plan.Step) bool { return s.Op == plan.Rolling }) {
		sensors = sensorsOf(in.Condition, step)
	}
	lapsed := in.lapses(members, sensors)
	for _, l := range members {
		for at, gate := range in.gateOf(l.Key) {
			switch {
			case !l.hasLapsed(at):
			case s.Adds() && !gate.isFalse():
				lapsed[at] = true
			case s.Adds() || s.Op == plan.Rolling || !lapsed[at]:
				l.Values[at] = math.NaN()
			}
		}
	}
	return lapsed
}

// lapses returns the periods in which no member is live. Where those come straight from some sensors, a slow one's value lasts until it is stale.
func (in *input) lapses(members []Line, sensors []plan.Sensors) []bool {
	if in.Before5 {
		return nil
	}
	lapsed, lasts, liveThrough := make([]bool, in.To-in.From), 0, -1
	for _, s := range sensors {
		lasts = max(lasts, int(s.Stale/trend.Step))
	}
	for at := range lapsed {
		switch {
		case anyLive(members, at):
			liveThrough = at + lasts
		case at > liveThrough || !slices.ContainsFunc(members, func(l Line) bool { return !in.gateOf(l.Key)[at].isFalse() }):
			lapsed[at], liveThrough = true, -1
		}
	}
	return lapsed
}

// lapseWith has a line lapse where another does.
func (l *Line) lapseWith(other *Line) {
	if other.lapsed == nil {
		return
	}
	both := slices.Clone(other.lapsed)
	for at := range both {
		both[at] = both[at] || l.hasLapsed(at)
	}
	l.lapsed = both
}
