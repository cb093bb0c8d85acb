// Package catalog describes the fleet: which farms, turbines and sensors should
// exist, with their names, units and rates. A Catalog never changes once built;
// an edit makes the next version.
package catalog

import (
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/sample"
)

// Catalog is one version of the fleet's description.
type Catalog struct {
	Version int `json:"version"`
	// Kinds is indexed by sample.KindID. Later versions only append to it: a kind
	// that is dropped or changes its unit stays here, in no model.
	Kinds  []Kind  `json:"kinds"`
	Models []Model `json:"models"`
	Farms  []Farm  `json:"farms"` // By rising ID.
}

// Class says how a sensor's values behave.
type Class string

// The classes of sensor.
const (
	Analog    Class = ""
	Counter   Class = "counter"
	Switch    Class = "switch"
	State     Class = "state"
	Direction Class = "direction"
)

// The values of a turbine's State sensor, unless it has States of its own.
const (
	StateStopped = iota
	StateProducing
	StateCurtailed // Producing, below what the wind allows.
	StateService
	StateFault
)

// Kind is a numbered set of like sensors. Two models may each have a kind of the
// same name.
type Kind struct {
	ID        sample.KindID `json:"id"`
	Name      string        `json:"name"`
	Component string        `json:"component"`
	Count     int           `json:"count"`
	Unit      string        `json:"unit"`
	Hz        float64       `json:"hz"`
	Min       float64       `json:"min"`
	Max       float64       `json:"max"`
	// NoValue has the maker's marks for a failed reading. A register's are its numbers before the scale.
	NoValue []float64 `json:"no_value,omitempty"`
	Class   Class     `json:"class,omitempty"`
	// UsualMin and UsualMax, if they differ, bound a healthy turbine's values. They
	// serve only to question a limit. Equal Min and Max mean that no range is known.
	UsualMin float64 `json:"usual_min,omitempty"`
	UsualMax float64 `json:"usual_max,omitempty"`
	// OnChange sensors report only when their value changes.
	OnChange bool `json:"on_change,omitempty"`
	// MayBeSteady is for periodic nodes. Their server may send nothing while a value stays the same, so edges then ask for it.
	MayBeSteady bool `json:"may_be_steady,omitempty"`
	// Aliases are site tags for the whole kind; Tags, if set, has one for each sensor.
	Aliases []string `json:"aliases,omitempty"`
	Tags    []string `json:"tags,omitempty"`
	// Former holds the names that the kind had before it was renamed. They still find it.
	Former []string `json:"former,omitempty"`
	// WasOne says that the kind has grown from one sensor. A gateway's sample with no number is still that one's.
	WasOne bool `json:"was_one,omitempty"`
	// Retired has an entry for each place after Count that a sensor once had: its tag, or "". Its samples are still kept there.
	Retired []string `json:"retired,omitempty"`
	// FormerComponents holds those that the kind has left. A batch gateway for one of them may go on sending it.
	FormerComponents []string `json:"former_components,omitempty"`
	// States gives words to a maker's numbers, by rising number.
	States []StateName `json:"states,omitempty"`
	// Snapshot says whether alerts save the kind by default. If it is nil, the name decides.
	Snapshot *bool `json:"snapshot,omitempty"`
	// OfFarm says that a station has it, for all of its farm.
	OfFarm bool `json:"of_farm,omitempty"`
	// Nodes or Registers, if set, have for each sensor where edges read it, on a turbine with an address for that protocol.
	Nodes     []string   `json:"nodes,omitempty"`
	Registers []Register `json:"registers,omitempty"`
	Coding    *Coding    `json:"coding,omitempty"` // Of the registers.
}

// Model is a type of turbine.
type Model struct {
	Name  string          `json:"name"`
	Kinds []sample.KindID `json:"kinds"` // Rising.
	// PowerCurve, if set, is by rising wind speed.
	PowerCurve []CurvePoint `json:"power_curve,omitempty"`
}

// Farm is one site, with its own edge machines and link.
type Farm struct {
	ID       int       `json:"id"` // From 1.
	Name     string    `json:"name,omitempty"`
	Turbines []Turbine `json:"turbines"` // By rising ID.
}

// Turbine is one machine of a farm, or one of its stations.
type Turbine struct {
	ID         int    `json:"id"`             // From 1, within the farm.
	Name       string `json:"name,omitempty"` // The site's own, such as HOT_T10.
	Model      int    `json:"model"`          // Index into Models.
	Feeder     int    `json:"feeder"`         // Zero for a station that is on none.
	Neighbours []int  `json:"neighbours,omitempty"`
	// Station says that it is no turbine, but has sensors of the farm. People know it by its name alone.
	Station bool `json:"station,omitempty"`
	// Hz, if set, is the rate of all of this turbine's sensors.
	Hz float64 `json:"hz,omitempty"`
	// Addresses are where edges read it themselves, one for each protocol.
	Addresses []string `json:"addresses,omitempty"`
	// Certificates has the SHA-256 fingerprints of those that its OPC UA server may show, or else the word "unsecured".
	Certificates []string `json:"certificates,omitempty"`
}

// Farm returns the farm with that id, or nil.
func (c *Catalog) Farm(id int) *Farm {
	i := sort.Search(len(c.Farms), func(i int) bool { return c.Farms[i].ID >= id })
	if i == len(c.Farms) || c.Farms[i].ID != id {
		return nil
	}
	return &c.Farms[i]
}

// Turbine returns the turbine with that id, or nil. The farm may be nil.
func (f *Farm) Turbine(id int) *Turbine {
	if f == nil {
		return nil
	}
	i := sort.Search(len(f.Turbines), func(i int) bool { return f.Turbines[i].ID >= id })
	if i == len(f.Turbines) || f.Turbines[i].ID != id {
		return nil
	}
	return &f.Turbines[i]
}

// Has reports whether a turbine, which may be nil, has sensors of a kind.
func (c *Catalog) Has(t *Turbine, kind sample.KindID) bool {
	if t == nil {
		return false
	}
	_, ok := slices.BinarySearch(c.Models[t.Model].Kinds, kind)
	return ok
}

// Hz returns the declared rate of a kind on a turbine.
func (c *Catalog) Hz(t *Turbine, kind sample.KindID) float64 {
	if t.Hz > 0 {
		return t.Hz
	}
	return c.Kinds[kind].Hz
}
