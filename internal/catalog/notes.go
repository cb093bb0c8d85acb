package catalog

import (
	"fmt"
	"slices"
	"strings"
)

// Notes tells whoever imports a catalogue what they may not expect of it, a sentence or two each.
func (c *Catalog) Notes(previous *Catalog) []string {
	var notes, directions, undeclared []string
	for i := range c.Models {
		if missing := c.missingRoles(&c.Models[i]); missing != nil && !c.isStations(&c.Models[i]) {
			notes = append(notes, fmt.Sprintf("Found no sensor of the model %q for: %s. Snapshots save those by default. If the sheet has one under another name, give it that alias, or put yes under 'snapshot'.",
				c.Models[i].Name, strings.Join(missing, ", ")))
		}
	}
	for _, id := range c.InUse() {
		k := &c.Kinds[id]
		wasDirection := int(id) < len(previous.Kinds) && previous.Kinds[id].Class == Direction
		if k.Class == Direction && !wasDirection {
			directions = append(directions, k.Name)
		}
		if k.MayBeSteady && !k.OnChange {
			undeclared = append(undeclared, k.Name)
		}
		if k.Class == State && len(k.States) == 0 && (k.Min != StateStopped || k.Max != StateFault) {
			notes = append(notes, fmt.Sprintf("%q has no 'states', so rules take 0 as stopped, 1 as producing, 2 as curtailed, 3 as in service mode and 4 as faulted. If its maker's numbers differ, list them: 0=stopped; 7=producing.", k.Name))
		}
	}
	if directions != nil {
		notes = append(notes, fmt.Sprintf("These are directions, so 359 and 1 average to 0: %s. If one isn't, put analog under 'kind'.", SomeOf(directions)))
	}
	if undeclared != nil {
		notes = append(notes, fmt.Sprintf("Does the server send these nodes only when they change: %s? Most do: then put yes under 'on change'. Put no if it gives every sample a new source time. While the cell is empty, edges ask for a steady value each second, and may date it after a change that comes late.", SomeOf(undeclared)))
	}
	return append(notes, c.changeNotes(previous)...)
}

// changeNotes says which sensors have a new name, which are retired, and which have lost their id.
func (c *Catalog) changeNotes(previous *Catalog) (notes []string) {
	var dropped, retired []string
	inUse := c.InUse()
	for _, id := range previous.InUse() {
		old, k := &previous.Kinds[id], &c.Kinds[id]
		if !slices.Contains(inUse, id) {
			dropped = append(dropped, old.Name)
			continue
		}
		if Fold(k.Name) != Fold(old.Name) {
			notes = append(notes, fmt.Sprintf("%q is now %q. Its old name still works in rules and gateways.", old.Name, k.Name))
		}
		for place := k.Count; place < min(old.Count, k.Places()); place++ {
			retired = append(retired, old.SensorName(place))
		}
	}
	if retired != nil {
		notes = append(notes, fmt.Sprintf("These are retired, since their set has a smaller count: %s.", SomeOf(retired)))
	}
	if dropped != nil {
		notes = append(notes, fmt.Sprintf("These are gone, or have a new id because their unit, 'on change' or places in their set changed: %s. Restart any batch gateway that sends them. To rename a sensor, keep its tag, or put its old name under 'aliases'.", SomeOf(dropped)))
	}
	return notes
}

// SomeOf lists the first few of some names.
func SomeOf(names []string) string {
	const most = 8
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}
