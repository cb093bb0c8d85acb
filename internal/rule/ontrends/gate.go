package ontrends

import (
	"fmt"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/trend"
)

// closure says why an "only while" did not hold throughout a period. It is zero if that did.
type closure struct {
	condition int16 // The first that failed, counted from 1.
	isBlind   bool  // One of the sensors had no value.
}

func (c closure) isClosed() bool { return c.condition > 0 }

// isFalse reports whether the gate is closed, and not for want of data.
func (c closure) isFalse() bool { return c.isClosed() && !c.isBlind }

// why describes a gate that is closed.
func (c closure) why(rule *plan.Condition, key plan.Key) string {
	switch step := rule.While[c.condition-1].Step(); {
	case c.isBlind:
		return `its trends have no data for "only while"`
	case key.Turbine == 0:
		return `"only while" is false on every turbine`
	default:
		return fmt.Sprintf("%q is false", step)
	}
}

// gateOf returns a key's, by period. That of a merged feeder or farm is closed while those of all its turbines are.
func (in *input) gateOf(key plan.Key) []closure {
	if key.Turbine != 0 {
		key = plan.Key{Turbine: key.Turbine}
	}
	if in.gates[key] != nil {
		return in.gates[key]
	}
	gate := slices.Repeat([]closure{{condition: math.MaxInt16}}, int(in.To-in.From))
	for _, id := range in.watched {
		if own := (plan.Key{Turbine: id}); key.Feeder == 0 || in.widen(own, plan.Feeder) == key {
			for at, c := range in.gates[own] {
				gate[at] = closure{min(gate[at].condition, c.condition), gate[at].isBlind || c.isBlind}
			}
		}
	}
	in.gates[key] = gate
	return gate
}

// readGates finds each watched turbine's.
func (in *input) readGates() error {
	for _, id := range in.watched {
		in.gates[plan.Key{Turbine: id}] = make([]closure, in.To-in.From)
	}
	for i := range in.While {
		g := &in.While[i]
		lines, err := in.read(g.Sensors, func(l *Line, at int, s trend.Stat) {
			if l.Values[at] = 0; holds(g, l.Key, s) || !in.Before5 && holdsInEachState(g, l.Key, s) {
				l.Values[at] = 1
			}
		})
		if err != nil {
			return err
		}
		for _, id := range in.watched {
			gate, own := in.gates[plan.Key{Turbine: id}], slices.DeleteFunc(slices.Clone(lines), func(l Line) bool { return l.Key.Turbine != id })
			for at := range gate {
				c := &gate[at]
				c.isBlind = c.isBlind || slices.ContainsFunc(own, func(l Line) bool { return !isKnown(l.Values[at]) })
				if !c.isClosed() && (c.isBlind || len(own) == 0 || slices.ContainsFunc(own, func(l Line) bool { return l.Values[at] == 0 })) {
					c.condition = int16(i + 1)
				}
			}
		}
	}
	return nil
}

// holds reports whether every sample of a period must have passed. An imported period with no extremes goes by its mean.
func holds(g *plan.Gate, key plan.Key, s trend.Stat) bool {
	low, high := float64(s.Min), float64(s.Max)
	if !isKnown(low + high) {
		low, high = float64(s.Mean), float64(s.Mean)
	}
	staysOnOneSide := low == high || isRange(g) && low < high && (!g.Not || high <= g.Low || low >= g.High)
	wrapsOutside := isRange(g) && g.Not && low >= g.High && high <= g.Low
	return (staysOnOneSide || wrapsOutside) && g.Passes(key.Kind, low) && g.Passes(key.Kind, high)
}

func isRange(g *plan.Gate) bool { return g.In == nil && g.InByKind == nil && g.Mask == 0 }

// holdsInEachState is holds for a period with several states or codes, which are whole numbers.
func holdsInEachState(g *plan.Gate, key plan.Key, s trend.Stat) bool {
	const mostExact = 1 << 24 // Of a float32.
	low, high, mean, deviation := float64(s.Min), float64(s.Max), float64(s.Mean), float64(s.Deviation)
	if isRange(g) || !(low < high) || !g.Passes(key.Kind, low) || !g.Passes(key.Kind, high) {
		return false
	}
	listed, isOwn := g.InByKind[key.Kind]
	if !isOwn {
		listed = g.In
	}
	if g.Not && g.Mask == 0 && !slices.ContainsFunc(listed, func(v float64) bool { return low < v && v < high }) {
		return true
	}
	if low != math.Trunc(low) || high != math.Trunc(high) || max(high, -low) >= mostExact {
		return false
	}
	// The variance is greatest if all values are at the extremes. Each second between them takes at least this from it.
	second := (high - low - 1) / trend.Step.Seconds()
	if math.Abs(float64((mean-low)*(high-mean))-float64(deviation*deviation)) < second/2 {
		return true
	}
	v := low
	for v < high && g.Passes(key.Kind, v) {
		v += float64(max(1, g.Mask&-g.Mask))
	}
	return v >= high
}
