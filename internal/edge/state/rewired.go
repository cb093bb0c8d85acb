package state

import (
	"reflect"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// Rewiring is what an import has changed about where edges read sensors, or how they decode them.
type Rewiring struct {
	Version int // The import's.
	// Sensors has, by kind, those with another node, register or coding. Turbines has the kinds that each has somewhere else.
	Sensors  map[sample.KindID][]int `cbor:",omitempty"`
	Turbines map[int]sample.Kinds    `cbor:",omitempty"`
}

// rewiringOf returns nil for none.
func rewiringOf(old, next *catalog.Catalog, farm int) *Rewiring {
	r := &Rewiring{Version: next.Version, Sensors: map[sample.KindID][]int{}, Turbines: map[int]sample.Kinds{}}
	for id := range sample.KindID(min(len(old.Kinds), len(next.Kinds))) {
		was, is := &old.Kinds[id], &next.Kinds[id]
		for i := range min(was.Count, is.Count) {
			hasOtherNode := len(was.Nodes) > 0 && (len(is.Nodes) == 0 || was.Node(new(catalog.Turbine), i) != is.Node(new(catalog.Turbine), i))
			hasOtherRegister := len(was.Registers) > 0 && (len(is.Registers) == 0 || !reflect.DeepEqual(was.Registers[i], is.Registers[i]))
			if hasOtherNode || hasOtherRegister || was.Coding != nil && !reflect.DeepEqual(was.Coding, is.Coding) {
				r.Sensors[id] = append(r.Sensors[id], i)
			}
		}
	}
	for i, f := 0, old.Farm(farm); f != nil && i < len(f.Turbines); i++ {
		was := &f.Turbines[i]
		if moved := movedKinds(old, was, next.Farm(farm).Turbine(was.ID)); moved != nil {
			r.Turbines[was.ID] = sample.KindsOf(moved...)
		}
	}
	if len(r.Sensors)+len(r.Turbines) == 0 {
		return nil
	}
	return r
}

// movedKinds takes a turbine as a catalogue has it, and as the next does or nil.
func movedKinds(cat *catalog.Catalog, was, is *catalog.Turbine) (moved []sample.KindID) {
	if is == nil {
		return nil
	}
	hasMoved := func(protocol string) bool {
		from, wasRead := was.Address(protocol)
		to, _ := is.Address(protocol)
		return wasRead && from != to
	}
	server, device := hasMoved(catalog.OPCUA), hasMoved(catalog.Modbus)
	for _, id := range cat.Models[was.Model].Kinds {
		if k := &cat.Kinds[id]; len(k.Nodes) > 0 && (server || k.Node(was, 0) != k.Node(is, 0)) || len(k.Registers) > 0 && device {
			moved = append(moved, id)
		}
	}
	return moved
}
