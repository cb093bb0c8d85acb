package catalog

import (
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/sample"
)

// Forerunner is a kind that is out of use, and had some of another's sensors.
type Forerunner struct {
	Kind sample.KindID
	// Places has its index of each of the other's sensors, or -1.
	Places []int
}

// Forerunners lists the ids that a kind's sensors have had before with the same unit, the latest first.
func (c *Catalog) Forerunners(id sample.KindID) []Forerunner {
	inUse := sample.KindsOf(c.InUse()...)
	return c.otherIDs(id, func(other sample.KindID) bool { return !inUse.Has(other) })
}

// Elders lists those of a kind's other ids that were given out before it. That stays so when one of them comes back into use.
func (c *Catalog) Elders(id sample.KindID) []Forerunner {
	inUse := sample.KindsOf(c.InUse()...)
	return c.otherIDs(id, func(other sample.KindID) bool { return other < id && (!inUse.Has(other) || !inUse.Has(id)) })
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
		return slices.IndexFunc(old.Tags, func(tag string) bool { return strings.EqualFold(tag, k.Tags[sensor]) })
	}
	if sensor < old.Count && (Fold(k.Name) == Fold(old.Name) || k.renames(old)) {
		return sensor
	}
	return -1
}
