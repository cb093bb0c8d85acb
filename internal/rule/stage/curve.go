package stage

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// curve sets each value against its turbine's power curve, at the mean wind of the same time.
type curve struct {
	plan    *plan.Step
	in, out *stream
	wind    *reader
	mean    *rolling               // Of the wind, by key.
	points  [][]catalog.CurvePoint // By key.
	slow    []*slowWind            // By key. Nil where the wind is fast.

	power    *rolling   // The step before. Nil unless the plan allows for holes.
	unpaired []unpaired // By key.
	now      sample.Time
}

func newCurve(l *layout, s *plan.Step, before calculator, in, out *stream) *curve {
	c := &curve{plan: s, in: in, out: out, slow: make([]*slowWind, len(in.keys))}
	if s.AllowsForHoles {
		c.power, c.unpaired = before.(*rolling), filled(len(in.keys), unpaired{last: never, tooLongAt: never})
	}
	var sensors []plan.Key
	columns, inputs := map[int][]int{}, make([][]int, len(in.keys))
	for i, key := range in.keys {
		if columns[key.Turbine] == nil {
			for _, sensor := range l.sensors(key.Turbine, s.Other) {
				columns[key.Turbine], sensors = append(columns[key.Turbine], len(sensors)), append(sensors, sensor)
			}
		}
		inputs[i], c.points = columns[key.Turbine], append(c.points, s.CurveOf(l.farm.ID, key.Turbine))
		if own := inputs[i]; s.SlowWind && len(own) > 0 && s.HasSlowWind(l.cat, l.farm.Turbine(sensors[own[0]].Turbine)) {
			c.slow[i] = new(slowWind)
		}
	}
	c.wind = l.newReader(sensors, s.Other)
	means := &stream{keys: in.keys, value: filled(len(in.keys), unknown)}
	c.mean = newRolling(aggregate{fn: plan.Mean, holds: true}, s.OtherWindow, inputs, &c.wind.stream, means)
	return c
}

func (c *curve) calculate(t sample.Time) {
	c.mean.calculate(t)
	c.now = t
	for key, wind := range c.mean.out.value {
		power := powerAt(c.points[key], wind)
		if c.slow[key] != nil {
			if power = c.followSlowWind(key, t); !known(wind) {
				power = unknown
			}
		}
		if c.power != nil && c.power.hasValue(key, t) != c.mean.hasValue(key, t) {
			c.unpaired[key].add(t, c.plan.OtherWindow)
		}
		if c.isUnpaired(key) {
			power = unknown
		}
		c.out.value[key] = contrast(c.plan, c.in.latest(key, t), power)
	}
}

func (c *curve) isUnpaired(key int) bool {
	return c.power != nil && c.unpaired[key].spoils(c.now, c.plan.OtherWindow)
}

// followSlowWind takes in a tick, and returns the reference.
func (c *curve) followSlowWind(key int, t sample.Time) float64 {
	wind := c.mean.held(c.mean.inputs[key], t)
	c.slow[key].add(t, wind, powerAt(c.points[key], wind))
	return c.slow[key].mean(t, c.plan.OtherWindow)
}

func (c *curve) idle(span sample.Span) {
	c.mean.idle(span)
	for key, slow := range c.slow {
		for t := max(span.From, span.To-c.plan.OtherWindow) + plan.Tick; slow != nil && t <= span.To; t += plan.Tick {
			c.followSlowWind(key, t)
		}
	}
}

// powerAt goes in a straight line between two points. Beyond the table, the power is unknown.
func powerAt(points []catalog.CurvePoint, wind float64) float64 {
	i, exact := slices.BinarySearchFunc(points, wind, func(p catalog.CurvePoint, wind float64) int { return cmp.Compare(p.Wind, wind) })
	switch {
	case exact:
		return points[i].Power
	case i == 0 || i == len(points):
		return unknown
	}
	a, b := points[i-1], points[i]
	return a.Power + float64((b.Power-a.Power)*((wind-a.Wind)/(b.Wind-a.Wind)))
}

// whyUnknown says why a key with a known power has no value.
func (c *curve) whyUnknown(key int) string {
	switch wind := c.mean.out.value[key]; {
	case c.points[key] == nil:
		return "its model has no power curve"
	case !known(wind):
		return "the power curve is waiting for a full window of wind speed"
	case c.isUnpaired(key):
		return "the power curve is waiting for a window in which power and wind speed cover the same time"
	case !known(powerAt(c.points[key], wind)) || c.slow[key] != nil && slices.ContainsFunc(c.slow[key].spells, windSpell.isOutside):
		return "the wind is outside the power curve"
	}
	return "the power curve gives no power at this wind"
}
