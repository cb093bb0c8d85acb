package promise

import (
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/promise/oracle"
)

const halfWindow = 30 * second

// group is the sensors of one kind on one turbine.
type group struct{ farm, turbine, kind int }

func groupOf(s api.Stream) group { return group{s.Farm, s.Turbine, s.Kind} }

func (g group) stream(sensor int) api.Stream {
	return api.Stream{Farm: g.farm, Key: api.Key{Turbine: g.turbine, Kind: g.kind, Sensor: sensor + 1}}
}

// window is the 30 s on each side of the triggering sample, with both ends.
func (a *alert) window() sample.Span {
	return sample.Span{From: a.time() - halfWindow - 1, To: a.time() + halfWindow}
}

// inputKinds lists the kinds that a key's value depends on. The zero key stands for all.
func inputKinds(r *oracle.Rule, key api.Key) (kinds []int) {
	for _, s := range r.Read {
		if key.Sensor == 0 || int(s.Kind) == key.Kind {
			kinds = append(kinds, int(s.Kind))
		}
	}
	var others []plan.Sensors
	for _, g := range r.While {
		others = append(others, g.Sensors...)
	}
	for _, s := range r.Steps {
		others = append(others, s.Other...)
	}
	for _, s := range others {
		kinds = append(kinds, int(s.Kind))
	}
	return kinds
}

// stages lists the derived streams that an alert's value is calculated from.
func (c *checker) stages(a *alert) (streams []api.Stream) {
	r := c.on(a.rule, a.Farm)
	keys := r.Members(len(r.Steps), a.Key)
	for step := len(r.Steps); step > 0; step-- {
		var inputs []api.Key
		for _, key := range keys {
			streams = append(streams, api.Stream{Step: step, Farm: a.Farm, Key: key})
			for _, in := range append(r.Members(step-1, key), r.Peers(step, key)...) {
				if step > 1 && !slices.Contains(inputs, in) {
					inputs = append(inputs, in)
				}
			}
		}
		keys = inputs
	}
	return streams
}

// scope lists the raw streams that an alert's rule says to save over its window.
func (c *checker) scope(a *alert) []api.Part {
	r, window := c.on(a.rule, a.Farm), a.window()
	span, own := api.Span{After: api.Time(window.From), Through: api.Time(window.To)}, r.Turbines(a.Key)
	parts := []api.Part{{Farm: a.Farm, Turbines: own, Kinds: inputKinds(r, a.Key), Span: span}}
	for _, related := range a.rule.plan.Related {
		var kinds []int
		for _, kind := range c.cat.Kinds {
			if slices.Contains(related.Kinds, kind.ID) || related.OwnComponent && slices.ContainsFunc(r.Read, func(s plan.Sensors) bool {
				return (a.Sensor == 0 || int(s.Kind) == a.Kind) && c.cat.Kinds[s.Kind].Component == kind.Component
			}) {
				kinds = append(kinds, int(kind.ID))
			}
		}
		farms := []int{a.Farm}
		if related.From == plan.Farms {
			farms = related.Farms
		}
		for _, farm := range farms {
			parts = append(parts, api.Part{Farm: farm, Turbines: around(c.cat.Farm(farm), own, related.From), Kinds: kinds, Span: span})
		}
	}
	return parts
}

// around lists a farm's turbines at some level around the given ones.
func around(farm *catalog.Farm, own []int, level plan.Level) (ids []int) {
	for _, t := range farm.Turbines {
		if level == plan.Farm || level == plan.Farms || slices.ContainsFunc(own, func(id int) bool {
			return id == t.ID || level == plan.Feeder && farm.Turbine(id).Feeder == t.Feeder ||
				level == plan.Neighbours && slices.Contains(farm.Turbine(id).Neighbours, t.ID)
		}) {
			ids = append(ids, t.ID)
		}
	}
	return ids
}

// spread turns blocks of streams into the times of each group that exists.
func (c *checker) spread(parts []api.Part) map[group]sample.Spans {
	size := 0
	for _, p := range parts {
		size += len(p.Turbines) * len(p.Kinds)
	}
	groups := make(map[group]sample.Spans, size)
	for _, p := range parts {
		alone := sample.Spans{spanOf(p.Span)}
		for _, id := range p.Turbines {
			turbine := c.cat.Farm(p.Farm).Turbine(id)
			for _, kind := range p.Kinds {
				if g := (group{p.Farm, id, kind}); groups[g] != nil {
					groups[g] = groups[g].Union(alone)
				} else if c.cat.Has(turbine, sample.KindID(kind)) {
					groups[g] = alone
				}
			}
		}
	}
	return groups
}

// within reports whether a block of streams lies in one of some others. It is the quick way for a storm's thousands of alerts.
func within(p api.Part, others []api.Part) bool {
	subset := func(a, b []int) bool {
		return !slices.ContainsFunc(a, func(n int) bool { return !slices.Contains(b, n) })
	}
	return slices.ContainsFunc(others, func(o api.Part) bool {
		return o.Farm == p.Farm && o.After <= p.After && o.Through >= p.Through && subset(p.Turbines, o.Turbines) && subset(p.Kinds, o.Kinds)
	})
}
