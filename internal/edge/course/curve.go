package course

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// A curve's step doubles from firstStep, so that it has no more than mostPoints.
	firstStep  = sample.Second
	mostPoints = 120
)

// scale ranks the values of one alert.
type scale struct {
	*plan.Condition
	severity plan.Severity
}

// worstOf returns the worse end of a point's range.
func (s scale) worstOf(p records.Point) float64 {
	if s.isWorse(p.Low, p.High) {
		return p.Low
	}
	return p.High
}

func (s scale) isWorse(x, y float64) bool { return s.Excess(s.severity, x) > s.Excess(s.severity, y) }

// join makes one point of two. The earlier of equal values counts as the worse.
func (s scale) join(p, q records.Point) records.Point {
	if x, y := s.worstOf(p), s.worstOf(q); s.isWorse(y, x) || !s.isWorse(x, y) && q.At < p.At {
		p.At = q.At
	}
	p.Low, p.High = min(p.Low, q.Low), max(p.High, q.High)
	return p
}

// steps has points by the number of their step.
type steps struct {
	scale
	step   sample.Time
	points map[sample.Time]records.Point
}

// stepFor returns that of a curve over some span.
func stepFor(span sample.Span, least sample.Time) sample.Time {
	step := max(firstStep, least)
	for widened(span, step).Len() > mostPoints*step {
		step *= 2
	}
	return step
}

// widened returns the whole steps that a span meets.
func widened(span sample.Span, step sample.Time) sample.Span {
	return sample.Span{From: span.From / step * step, To: (span.To + step - 1) / step * step}
}

func (s *steps) add(p records.Point) {
	n := (p.At - 1) / s.step
	if have, ok := s.points[n]; ok {
		p = s.join(have, p)
	}
	s.points[n] = p
}

func (s *steps) sorted() []records.Point {
	return slices.SortedFunc(maps.Values(s.points), func(p, q records.Point) int { return cmp.Compare(p.At, q.At) })
}

// worst returns the worst value of some points, which are by rising time.
func (s scale) worst(points []records.Point) (worst records.TestedValue) {
	if !s.HasWorst(s.severity) {
		return worst
	}
	for _, p := range points {
		if v := s.worstOf(p); worst.Time == 0 || s.isWorse(v, worst.Value) {
			worst = records.TestedValue{Time: p.At, Value: v}
		}
	}
	return worst
}

// latest returns the worst of the members' last values, among those that still held when the newest came.
func (s scale) latest(members map[int]records.TestedValue, holds sample.Time) (latest records.TestedValue) {
	var newest sample.Time
	for _, v := range members {
		newest = max(newest, v.Time)
	}
	for _, member := range slices.Sorted(maps.Keys(members)) {
		v := members[member]
		isBetter := latest.Time == 0 || s.isWorse(v.Value, latest.Value) || !s.isWorse(latest.Value, v.Value) && v.Time > latest.Time
		if newest-v.Time < holds && isBetter {
			latest = v
		}
	}
	return latest
}
