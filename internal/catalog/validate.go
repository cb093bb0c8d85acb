package catalog

import (
	"fmt"
	"math"
	"slices"
)

// Follows says in plain words why a catalogue from outside can't be the version
// after previous, or returns nil. One that passes is safe to index.
func (c *Catalog) Follows(previous *Catalog) error {
	if len(c.Kinds) > math.MaxUint16 || len(c.Kinds) < len(previous.Kinds) {
		return fmt.Errorf("the catalogue must keep its %d kinds, even those in no model, and may have at most %d", len(previous.Kinds), math.MaxUint16)
	}
	for i := range c.Kinds {
		switch k := &c.Kinds[i]; {
		case int(k.ID) != i:
			return fmt.Errorf("kind %q has the id %d, but ids count up from 0, and this is number %d", k.Name, k.ID, i)
		case k.Name == "" || k.Component == "":
			return fmt.Errorf("kind %d needs a name and a component", i)
		case k.Count < 1 || k.Count > math.MaxUint16 || len(k.Tags) != 0 && len(k.Tags) != k.Count:
			return fmt.Errorf("kind %q needs a count from 1 to %d, and a tag for each sensor or none", k.Name, math.MaxUint16)
		case k.Hz <= 0 && !k.OnChange:
			return fmt.Errorf("kind %q needs a rate above 0 Hz", k.Name)
		case !slices.Contains([]Class{Analog, Counter, Switch, State, Direction}, k.Class):
			return fmt.Errorf("kind %q has the class %q, which is not known", k.Name, k.Class)
		case i < len(previous.Kinds) && k.Component != previous.Kinds[i].Component:
			return fmt.Errorf("kind %q can't move to another component: add it as a new kind, and take this one out of the models", k.Name)
		}
	}
	for _, m := range c.Models {
		for i, kind := range m.Kinds {
			if int(kind) >= len(c.Kinds) || i > 0 && kind <= m.Kinds[i-1] {
				return fmt.Errorf("model %q must list ids of kinds, rising, but has %d", m.Name, kind)
			}
		}
	}
	for i := range c.Farms {
		farm := &c.Farms[i]
		if farm.ID < 1 || farm.ID > math.MaxUint16 || i > 0 && farm.ID <= c.Farms[i-1].ID {
			return fmt.Errorf("farms must have rising ids from 1 to %d, but one has %d", math.MaxUint16, farm.ID)
		}
		if err := c.checkTurbines(farm); err != nil {
			return fmt.Errorf("farm %d: %w", farm.ID, err)
		}
	}
	return nil
}

func (c *Catalog) checkTurbines(farm *Farm) error {
	for i, t := range farm.Turbines {
		switch {
		case t.ID < 1 || t.ID > math.MaxUint16 || i > 0 && t.ID <= farm.Turbines[i-1].ID:
			return fmt.Errorf("turbines must have rising ids from 1 to %d, but one has %d", math.MaxUint16, t.ID)
		case t.Model < 0 || t.Model >= len(c.Models):
			return fmt.Errorf("turbine %d has the model %d, which is not an index into models", t.ID, t.Model)
		case t.Feeder < 0 || t.Hz < 0:
			return fmt.Errorf("turbine %d has a feeder or rate below 0", t.ID)
		case slices.ContainsFunc(t.Neighbours, func(id int) bool { return farm.Turbine(id) == nil }):
			return fmt.Errorf("turbine %d has a neighbour that the farm lacks", t.ID)
		}
	}
	return nil
}
