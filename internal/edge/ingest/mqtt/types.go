package mqtt

import (
	"bytes"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A signed number travels in an unsigned field, so it can't be read without its type. Some nodes give a template's members theirs only
// in its definition, which is in the NBIRTH. A metric's meaning goes by what its own birth says, so these are kept apart from that.

var errNoType = errors.New("its birth gives it no data type, so this value may be a negative one: give it one")

// mayBeNegative reports whether a whole number has the top bit of a signed type as its highest.
// Release 0.6.0 kept no definitions, so a member's may have a type that the farm lacks. It read the smaller ones, and they are still read.
func (m *metric) mayBeNegative() bool {
	return m.bits>>31 == 1 || m.parent == nil && (m.bits>>7 == 1 || m.bits>>15 == 1)
}

// definitions has, by template, the types of its members.
type definitions map[string]map[string]uint64

func (id *nodeID) definitionsName() string { return "templates of " + id.name() }

// define takes an NBIRTH. A device may be born again at an edge that has not had that, so the ledger has its definitions too.
func (n *edgeNode) define(w *field.Write, birth *message) {
	var note []byte
	if n.definitions = definitionsIn(birth); len(n.definitions) > 0 {
		note = records.Pack(n.definitions)
	}
	w.Declare(n.definitionsName(), note)
}

// impliedIn returns the types that a birth leaves to its node's definitions.
func (n *edgeNode) impliedIn(w *field.Write, birth *message) map[string]uint64 {
	if n.born {
		return n.definitions.imply(birth)
	}
	var noted definitions
	_ = records.Unmarshal(w.Declared(n.definitionsName()), &noted) // With no note, it has none.
	return noted.imply(birth)
}

func definitionsIn(birth *message) definitions {
	all := definitions{}
	birth.eachMetric(func(m *metric, unread error) {
		if unread != nil || !m.isDefinition() {
			return
		}
		types := map[string]uint64{}
		var note func(*metric, error)
		note = func(member *metric, _ error) {
			if len(member.name) > len(m.name) && len(member.name) <= maxName {
				types[string(member.name[len(m.name):])] = member.datatype
				member.eachMember(note)
			}
		}
		m.eachMember(note)
		all[string(m.name)] = types
	})
	return all
}

// imply returns, by name, the types that a birth leaves to them, or nil.
func (all definitions) imply(birth *message) (implied map[string]uint64) {
	var visit func(m *metric, outer []*metric)
	visit = func(m *metric, outer []*metric) {
		for _, instance := range outer {
			if m.datatype != 0 {
				break
			}
			rest, _ := bytes.CutPrefix(m.name, instance.name)
			if typ := all[instance.templateRef()][string(rest)]; typ != 0 {
				if implied == nil {
					implied = map[string]uint64{}
				}
				implied[string(m.name)] = typ
			}
		}
		if m.template != nil && len(m.name) <= maxName && !m.isDefinition() {
			m.eachMember(func(member *metric, _ error) { visit(member, append(outer, m)) })
		}
	}
	if len(all) > 0 {
		birth.eachMetric(func(m *metric, _ error) { visit(m, nil) })
	}
	return implied
}

// templateRef returns the name of an instance's definition.
func (m *metric) templateRef() (name string) {
	_ = eachField(m.template, func(id protowire.Number, _ uint64, text []byte) { // eachMember tells of an error.
		if id == templateRef {
			name = string(text)
		}
	})
	return name
}

// imply takes the types that its birth leaves to definitions.
func (d *device) imply(types map[string]uint64) {
	for name, typ := range types {
		if m := d.byName[name]; m != nil {
			m.implied = typ
		}
	}
}
