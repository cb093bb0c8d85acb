package catalog

import (
	"regexp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// An OPC UA node id, such as ns=2;s=WTUR.W, has a semicolon after its server and after its namespace.
var (
	nodeIDPrefix   = regexp.MustCompile(`(?i)^((svr|ns)=\d+|(svu|nsu)=.+)$`)
	nodeID         = regexp.MustCompile(`(?i)(^|;)[isgb]=`)
	commaAtAPrefix = regexp.MustCompile(`(?i), ?((svr|ns|svu|nsu)=)`)
)

// splitNames parts a list of tags at its semicolons, and keeps each node id whole.
func splitNames(text string) (names []string) {
	goesOn := false
	for _, item := range splitAt(commaAtAPrefix.ReplaceAllString(text, ";$1"), ";") {
		if goesOn {
			names[len(names)-1] += ";" + item
		} else {
			names = append(names, item)
		}
		goesOn = nodeIDPrefix.MatchString(item)
	}
	return names
}

// mayCutANodeID reports whether a node id is followed by a name that is none, and so may be the rest of it.
func mayCutANodeID(names []string) bool {
	for i := 1; i < len(names); i++ {
		if nodeID.MatchString(names[i-1]) && !nodeID.MatchString(names[i]) {
			return true
		}
	}
	return false
}

// movedTags reports each tag that has gone from one sensor to another that was there before. Samples are
// kept by a sensor's place, so the tag would take on the other's past, and its value until it next reports.
func (c *Catalog) movedTags(previous *Catalog) (faults Faults) {
	had := map[string][]Sensor{}
	for i := range previous.Kinds {
		for place, tag := range previous.Kinds[i].Tags {
			had[Fold(tag)] = append(had[Fold(tag)], Sensor{sample.KindID(i), place})
		}
	}
	wasInUse := previous.InUse()
	for _, id := range c.InUse() {
		for place, tag := range c.Kinds[id].Tags {
			isNew := int(id) >= len(previous.Kinds) || place >= previous.Kinds[id].Count
			if isNew || slices.Contains(had[Fold(tag)], Sensor{id, place}) {
				continue
			}
			for _, from := range had[Fold(tag)] {
				hasLeft := !c.Kinds[from.Kind].isTagged(from.Index, tag)
				if hasLeft && (from.Kind == id || slices.Contains(wasInUse, from.Kind)) {
					faults.add("the tag %q was %q, and would take on the past of %q: keep each tag in its place and add new ones at the end or, if the tags were wrong, import once without them",
						tag, previous.Kinds[from.Kind].SensorName(from.Index), c.Kinds[id].SensorName(place))
				}
			}
		}
	}
	return faults
}

func (k *Kind) isTagged(place int, tag string) bool {
	return place < len(k.Tags) && Fold(k.Tags[place]) == Fold(tag)
}
