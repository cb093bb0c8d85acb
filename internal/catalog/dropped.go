package catalog

import (
	"maps"
	"slices"
)

// Dropped is the names and tags that one farm's report-on-change sensors and turbines once had.
// What is sent under one is refused, and the farm then knows whose change it has missed.
type Dropped struct {
	Sensors  map[string][]Sensor `cbor:",omitempty"` // By folded name.
	Turbines map[string]int      `cbor:",omitempty"`
}

// With returns a copy that also has the names which one catalogue has, and the next lacks.
func (d Dropped) With(farm int, old, next *Names) Dropped {
	out := Dropped{Sensors: map[string][]Sensor{}, Turbines: map[string]int{}}
	maps.Copy(out.Sensors, d.Sensors)
	maps.Copy(out.Turbines, d.Turbines)
	for name, had := range old.byName {
		for _, e := range had {
			stays := slices.ContainsFunc(next.byName[name], func(other named) bool { return other.Sensor == e.Sensor })
			if old.cat.Kinds[e.Kind].OnChange && !stays && !slices.Contains(out.Sensors[name], e.Sensor) {
				out.Sensors[name] = append(slices.Clip(out.Sensors[name]), e.Sensor)
			}
		}
	}
	for name, t := range old.turbines {
		if name.farm == farm && next.turbines[name] == nil {
			out.Turbines[name.folded] = t.ID
		}
	}
	return out
}

// Names finds the sensors of a catalogue by their dropped names alone.
func (d Dropped) Names(c *Catalog) *Names {
	n := &Names{cat: c, byName: map[string][]named{}}
	for name, sensors := range d.Sensors {
		for _, s := range sensors {
			if int(s.Kind) < len(c.Kinds) && s.Index < c.Kinds[s.Kind].Count {
				n.byName[name] = append(n.byName[name], named{Sensor: s})
			}
		}
	}
	return n
}
