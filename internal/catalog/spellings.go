package catalog

import (
	"fmt"
	"slices"
)

// Spellings lists the names and tags by which a gateway may send one of a kind's sensors.
func (k *Kind) Spellings(index int) []string {
	names := slices.Concat([]string{k.Name}, k.Aliases, k.Former)
	if k.Count > 1 {
		for i := range names {
			names[i] = fmt.Sprint(names[i], " ", index+1)
		}
	}
	if index < len(k.Tags) {
		names = append(names, k.Tags[index])
	}
	return names
}

// Means reports whether a name or tag stands for a sensor on a turbine.
func (n *Names) Means(t *Turbine, name string, s Sensor) bool {
	found, ok := n.Lookup(t, name)
	return ok && found == s
}
