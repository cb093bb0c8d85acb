package ontrends

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
)

// leastPeers is how many other turbines a comparison needs.
const leastPeers = 3

// groups returns the lines that share each name, in the order of their first.
func groups[Name comparable](lines []Line, nameOf func(plan.Key) Name) (all [][]Line) {
	places := map[Name]int{}
	for _, l := range lines {
		at, found := places[nameOf(l.Key)]
		if !found {
			at, places[nameOf(l.Key)], all = len(all), len(all), append(all, nil)
		}
		all[at] = append(all[at], l)
	}
	return all
}

// widen returns the key of the group to which one belongs at a level. With no level, each is a group.
func (j *Job) widen(k plan.Key, level plan.Level) plan.Key {
	switch level {
	case plan.Turbine:
		return plan.Key{Turbine: k.Turbine}
	case plan.Feeder:
		if k.Turbine != 0 {
			return plan.Key{Feeder: j.Catalog.Farm(j.Farm).Turbine(k.Turbine).Feeder}
		}
	case plan.Farm:
		return plan.Key{}
	}
	return k
}

// merge makes one line of each group at a level.
func (j *Job) merge(lines []Line, level plan.Level, combine func([]Line) Line) (all []Line) {
	for _, members := range groups(lines, func(k plan.Key) plan.Key { return j.widen(k, level) }) {
		l := combine(members)
		l.Key = j.widen(members[0].Key, level)
		all = append(all, l)
	}
	return all
}

// knownAt appends the values that some lines have in a period, but for one turbine's.
func knownAt(values []float64, lines []Line, at, but int) []float64 {
	for i := range lines {
		if v := lines[i].Values[at]; isKnown(v) && lines[i].Key.Turbine != but {
			values = append(values, v)
		}
	}
	return values
}

// take is a rolling step too. It has no total or count while a member lacks data, since that would look like a fall.
func (in *input) take(step int, members []Line) []float64 {
	s := &in.Steps[step]
	if !s.Adds() && s.Func != plan.Spread {
		return in.windowOf(step, max(1, Periods(s.Window))).over(members, in.From)
	}
	out := unknowns(len(members[0].Values))
	var values []float64
	for at := range out {
		switch values = knownAt(values[:0], members, at, -1); {
		case s.Func == plan.Spread && len(values) > 1:
			stage.Sort(values, s.Wraps)
			out[at] = values[len(values)-1] - values[0]
		case s.Adds() && len(values) > 0 && !in.lacksData(members, at):
			out[at] = 0
			for i := range members {
				v := members[i].Values[at]
				if !isKnown(v) {
					continue
				}
				if s.Rounds {
					v = members[i].snap(at, s.Limit)
				}
				if s.Func == plan.Total {
					out[at] += v
				} else if s.Func == plan.CountAbove && v > s.Limit || s.Func == plan.CountBelow && v < s.Limit {
					out[at]++
				}
			}
		}
	}
	return out
}

// lacksData reports whether a member of a total or a count does. One whose "only while" is false just adds nothing.
func (in *input) lacksData(members []Line, at int) bool {
	return slices.ContainsFunc(members, func(l Line) bool { return !isKnown(l.Values[at]) && (in.Before5 || !in.gateOf(l.Key)[at].isFalse()) })
}

func change(s *plan.Step, lines []Line) {
	back := int(Periods(s.Window))
	for _, l := range lines {
		before, last, fell := slices.Clone(l.Values), math.Inf(-1), 0
		for at, v := range before {
			if s.Counter && v < last {
				fell = at
			}
			if l.Values[at] = math.NaN(); isKnown(v) {
				last = v
			}
			if at-back >= fell {
				l.Values[at] = stage.Subtract(v, before[at-back], s.Wraps)
			}
			if s.Op == plan.Rate {
				l.Values[at] /= float64(s.Window) / float64(s.Per)
			}
		}
	}
}

// against returns what a step makes of a value and its reference.
func against(s *plan.Step, v, reference float64) float64 {
	switch v = stage.Subtract(v, reference, s.Wraps); {
	case s.Op == plan.Difference:
		return math.Abs(v)
	case !s.Percent:
		return v
	case reference == 0:
		return math.NaN()
	}
	return float64(100*v) / math.Abs(reference)
}

// medianWithout is that of some sorted values, less the one at an index, which may be beyond them.
func medianWithout(sorted []float64, index int) float64 {
	count := len(sorted)
	if index < count {
		count--
	}
	if count < leastPeers {
		return math.NaN()
	}
	nth := func(n int) float64 {
		if n >= index {
			n++
		}
		return sorted[n]
	}
	return (nth((count-1)/2) + nth(count/2)) / 2
}

func (j *Job) compare(s *plan.Step, lines []Line) {
	for i, medians := range j.medians(s, lines) {
		for at, median := range medians {
			lines[i].Values[at] = against(s, lines[i].Values[at], median)
		}
	}
}

// medians returns for each line those of its peers, by period.
func (j *Job) medians(s *plan.Step, lines []Line) [][]float64 {
	all, byKey := make([][]float64, len(lines)), map[plan.Key][]float64{}
	for i, l := range lines {
		all[i] = make([]float64, len(l.Values))
		byKey[l.Key] = all[i]
	}
	nameOf := func(k plan.Key) string {
		if k.Sensor == 0 {
			return ""
		}
		return j.Catalog.Kinds[k.Kind].SensorName(k.Sensor - 1)
	}
	for _, alike := range groups(lines, nameOf) {
		peers := make([][]Line, len(alike))
		for i, l := range alike {
			neighbours := j.Catalog.Farm(j.Farm).Turbine(l.Key.Turbine).Neighbours
			peers[i] = slices.DeleteFunc(slices.Clone(alike), func(o Line) bool { return s.Peers == plan.Neighbours && !slices.Contains(neighbours, o.Key.Turbine) })
		}
		var sorted []float64
		medians := make([][]float64, len(alike))
		for i, l := range alike {
			medians[i] = byKey[l.Key]
		}
		for at := range alike[0].Values {
			sorted = knownAt(sorted[:0], alike, at, -1)
			slices.Sort(sorted)
			for i, l := range alike {
				own, _ := slices.BinarySearch(sorted, l.Values[at])
				if !isKnown(l.Values[at]) {
					own = len(sorted)
				}
				if s.Wraps || s.Peers == plan.Neighbours { // Each then has an order of its own.
					sorted = knownAt(sorted[:0], peers[i], at, l.Key.Turbine)
					stage.Sort(sorted, s.Wraps)
					own = len(sorted)
				}
				medians[i][at] = medianWithout(sorted, own)
			}
		}
	}
	return all
}

// references returns, by turbine, what a step sets its values against: its second sensors, or the power curve at their mean.
func (in *input) references(s *plan.Step) (map[int][]Line, error) {
	loaded, err := in.load(s.Other, "")
	var powers []Line
	if s.Curves != nil && s.AllowsForHoles && err == nil {
		powers, err = in.load(in.Read, "")
	}
	if s.Curves != nil {
		mean := window{fn: plan.Mean, length: int(max(1, Periods(s.OtherWindow))), share: LeastShare(in.Condition)}
		loaded = in.merge(loaded, plan.Turbine, func(winds []Line) Line {
			lapsed := in.lapses(winds, s.Other)
			if s.AllowsForHoles {
				keepPaired(winds, powers)
			}
			return Line{Values: mean.over(winds, in.From), lapsed: lapsed}
		})
	}
	others := map[int][]Line{}
	for _, l := range loaded {
		curve := s.CurveOf(in.Farm, l.Key.Turbine)
		for at, v := range l.Values {
			if l.Values[at] = float64(v*s.Scale) + s.Shift; s.Curves != nil {
				l.Values[at] = stage.PowerAt(curve, v)
			}
		}
		others[l.Key.Turbine] = append(others[l.Key.Turbine], l)
	}
	return others, err
}

// pair leaves out the lines whose turbines have no second sensor for them.
func (in *input) pair(s *plan.Step, lines []Line) (paired []Line, err error) {
	others, err := in.references(s)
	for _, own := range groups(lines, func(k plan.Key) int { return k.Turbine }) {
		theirs := others[own[0].Key.Turbine]
		for i, l := range own {
			partner := slices.IndexFunc(theirs, func(o Line) bool { return len(theirs) == 1 || o.Key.Sensor == l.Key.Sensor })
			if len(theirs) == len(own) {
				partner = i
			}
			if partner < 0 {
				continue
			}
			for at, reference := range theirs[partner].Values {
				l.Values[at] = against(s, l.Values[at], reference)
			}
			l.lapseWith(&theirs[partner])
			paired = append(paired, l)
		}
	}
	return paired, err
}
