package plan

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// Recording makes a rule save snapshots in place of raising alerts. Its one test has the severity Warn, which nobody is shown.
type Recording struct {
	// Every, if set, is the least time between two of one place, and how often it saves one while its test stays met.
	Every sample.Time `cbor:",omitempty"`
}

// Together is how long after a linked snapshot's first moment others share it.
const Together = 10 * sample.Second

// Place returns the turbine, feeder or farm that a key is of.
func (k Key) Place() Key { return Key{Feeder: k.Feeder, Turbine: k.Turbine} }

// PlaceOf returns that of the alerts in which a turbine has a part.
func (c *Condition) PlaceOf(t *catalog.Turbine) Key {
	switch {
	case !c.MergesTurbines():
		return Key{Turbine: t.ID}
	case slices.ContainsFunc(c.Steps, func(s Step) bool { return s.Group == Farm }) || c.Tests[0].Group == Farm:
		return Key{}
	}
	return Key{Feeder: t.Feeder}
}
