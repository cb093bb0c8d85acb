package catalog

import (
	"reflect"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// Forerunner is another id that some of a kind's sensors may have had. It is out of use, or other turbines have it.
type Forerunner struct {
	Kind sample.KindID
	// Places has its index of each of the other's sensors, or -1.
	Places []int
}

// OtherIDs lists the ids that a kind's sensors may have had with the same unit, on any turbine. The latest comes first.
func (c *Catalog) OtherIDs(id sample.KindID) []Forerunner {
	return c.otherIDs(id, func(sample.KindID) bool { return true })
}

// Replaces reports whether a turbine, which may be nil, has one kind and lacks another. Only then can the other be an earlier id of its sensors.
func (c *Catalog) Replaces(t *Turbine, id, other sample.KindID) bool {
	return c.Has(t, id) && !c.Has(t, other)
}

// Forerunners lists those of a kind's other ids whose place it has taken on a turbine.
func (c *Catalog) Forerunners(t *Turbine, id sample.KindID) []Forerunner {
	return c.otherIDs(id, func(other sample.KindID) bool { return c.Replaces(t, id, other) })
}

// Elders lists those of a kind's other ids that were given out before it, unless a turbine has both. That stays so when one of them comes back into use.
func (c *Catalog) Elders(t *Turbine, id sample.KindID) []Forerunner {
	return c.otherIDs(id, func(other sample.KindID) bool { return other < id && (!c.Has(t, other) || !c.Has(t, id)) })
}

// HeldIDs lists those of a kind's other ids that report on change.
func (c *Catalog) HeldIDs(id sample.KindID) []Forerunner {
	return c.otherIDs(id, func(other sample.KindID) bool { return c.Kinds[other].OnChange })
}

func (c *Catalog) otherIDs(id sample.KindID, counts func(sample.KindID) bool) (list []Forerunner) {
	k := &c.Kinds[id]
	for i := len(c.Kinds) - 1; i >= 0; i-- {
		old := &c.Kinds[i]
		if old.ID == id || !counts(old.ID) || old.Unit != k.Unit || (old.Class == Direction) != (k.Class == Direction) {
			continue
		}
		places := make([]int, k.Count)
		for sensor := range places {
			places[sensor] = k.PlaceIn(old, sensor)
		}
		if slices.Max(places) >= 0 {
			list = append(list, Forerunner{old.ID, places})
		}
	}
	return list
}

// PlaceIn returns a sensor's index in another kind, or -1. Tags decide where both have them, and else names do.
func (k *Kind) PlaceIn(old *Kind, sensor int) int {
	if len(k.Tags) > 0 && len(old.Tags) > 0 {
		return old.placeOf(k.Tags[sensor])
	}
	if sensor < old.Places() && (Fold(k.Name) == Fold(old.Name) || k.renames(old)) {
		return sensor
	}
	return -1
}

// IsReadAs reports whether edges read one of its sensors from the same node or register as one of another kind's, and decode it alike.
func (k *Kind) IsReadAs(sensor int, other *Kind, place int) bool {
	if sensor < len(k.Nodes) {
		return len(other.Nodes) > 0 && k.Nodes[sensor] == other.Nodes[place]
	}
	return sensor < len(k.Registers) && len(other.Registers) > 0 && reflect.DeepEqual(k.Registers[sensor], other.Registers[place]) && reflect.DeepEqual(k.Coding, other.Coding)
}
