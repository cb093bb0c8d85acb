package catalog

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// Dropped is the names and tags that one farm's report-on-change sensors and turbines once had.
// What is sent under one is refused, and the farm then knows whose change it has missed.
type Dropped struct {
	Sensors  map[string][]Sensor `cbor:",omitempty"` // By folded name.
	Turbines map[string]int      `cbor:",omitempty"`
	// These say when each kind and each turbine last lost one.
	KindAt    map[sample.KindID]sample.Time `cbor:",omitempty"`
	TurbineAt map[int]sample.Time           `cbor:",omitempty"`
}

// With returns a copy that also has the names which one catalogue has, and the next lacks.
func (d Dropped) With(farm int, old, next *Names, at sample.Time) Dropped {
	out := Dropped{copyOf(d.Sensors), copyOf(d.Turbines), copyOf(d.KindAt), copyOf(d.TurbineAt)}
	for name, had := range old.byName {
		for _, e := range had {
			stays := slices.ContainsFunc(next.byName[name], func(other named) bool { return other.Sensor == e.Sensor })
			if stays || !old.cat.Kinds[e.Kind].OnChange {
				continue
			}
			out.KindAt[e.Kind] = at
			if !slices.Contains(out.Sensors[name], e.Sensor) {
				out.Sensors[name] = append(slices.Clip(out.Sensors[name]), e.Sensor)
			}
		}
	}
	for name, t := range old.turbines {
		if name.farm == farm && next.turbines[name] == nil {
			out.Turbines[name.folded], out.TurbineAt[t.ID] = t.ID, at
		}
	}
	return out
}

func copyOf[K comparable, V any](m map[K]V) map[K]V { return maps.Collect(maps.All(m)) }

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
