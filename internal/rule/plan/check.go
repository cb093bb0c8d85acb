package plan

import (
	"errors"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// Check says why a stored plan can't be run, or returns nil. The language makes no such plan, but
// a release that didn't know all of its fields may have stored it, or it may have met another catalogue.
func (p *Plan) Check(cat *catalog.Catalog) error {
	if !p.Fits(cat) {
		return errors.New("the rule names sensors that this farm's catalogue lacks")
	}
	lacksCodes := func(t Test) bool { return (t.Check == Is || t.Check == Changes) && t.Match == nil }
	if len(p.Tests) == 0 || slices.ContainsFunc(p.Tests, lacksCodes) {
		return errors.New("an earlier release stored the rule without one of its tests")
	}
	return nil
}

// Fits reports whether a catalogue, which may be nil, has all the kinds that a plan names.
func (p *Plan) Fits(cat *catalog.Catalog) bool {
	kinds := p.InputKinds(Key{}, len(p.Steps))
	for _, r := range p.Related {
		kinds = append(kinds, r.Kinds...)
	}
	return cat != nil && len(p.Read) > 0 && int(slices.Max(kinds)) < len(cat.Kinds)
}

// HasKey reports whether a catalogue has what an alert is about, so that the alert has causes.
func (c *Condition) HasKey(cat *catalog.Catalog, farm int, key Key) bool {
	turbine := cat.Farm(farm).Turbine(key.Turbine)
	switch {
	case key.Sensor != 0:
		return cat.Has(turbine, key.Kind) && 0 < key.Sensor && key.Sensor <= cat.Kinds[key.Kind].Count
	case key.Turbine != 0:
		return slices.ContainsFunc(c.Read, func(s Sensors) bool { return cat.Has(turbine, s.Kind) })
	}
	return len(c.keyTurbines(cat, farm, key)) > 0
}

// Watches is HasKey for only the turbines and sensors that the rule selects.
func (c *Condition) Watches(cat *catalog.Catalog, farm int, key Key) bool {
	selects := func(s Sensors) bool {
		return s.Kind == key.Kind && (s.Only == nil || slices.Contains(s.Only, key.Sensor-1))
	}
	onTurbine := key.Turbine == 0 || c.Turbines == nil || slices.Contains(c.Turbines[farm], key.Turbine)
	return onTurbine && (key.Sensor == 0 || slices.ContainsFunc(c.Read, selects)) && c.HasKey(cat, farm, key)
}

// Uses reports whether the rule's values depend on which turbines are at a level around one.
func (c *Condition) Uses(level Level) bool {
	return slices.ContainsFunc(c.Steps, func(s Step) bool { return s.Group == level || s.Peers == level }) ||
		slices.ContainsFunc(c.Tests, func(t Test) bool { return t.Group == level })
}

// knows reports whether a kind has its place in a catalogue.
func knows(cat *catalog.Catalog, kind sample.KindID) bool { return int(kind) < len(cat.Kinds) }
