package mqtt

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// An alias means the name that it had in its birth, and a name what the catalogue says. So beside a device's summary the ledger has
// its roster: all that its last birth declared, on any of its gateway's connections. It says nothing of sensors.

// listed is one metric of a roster. It is stored.
type listed struct {
	_               struct{} `cbor:",toarray"`
	Name            []byte
	Alias, Datatype uint64
	// Among is where its alias counts: nowhere, in the device, or from inTemplate on in the template with that place in the roster.
	Among   int
	Implied uint64
}

const inDevice, inTemplate = 1, 2

func (id *nodeID) rosterName(device string) string { return "metrics of " + id.name() + "/" + device }

// roster returns it, encoded.
func (d *device) roster() []byte {
	names, among := slices.Sorted(maps.Keys(d.byName)), map[*declared]int{}
	for _, m := range d.byAlias {
		among[m] = inDevice
	}
	for i, name := range names {
		for _, member := range d.byName[name].members {
			among[member] = inTemplate + i
		}
	}
	list := make([]listed, len(names))
	for i, name := range names {
		m := d.byName[name]
		list[i] = listed{Name: m.name, Alias: m.alias, Datatype: m.datatype, Among: among[m], Implied: m.implied}
	}
	return records.Pack(list)
}

// rostered returns a device as the ledger has it. That is nil if an edge of release 0.6.0, which keeps no roster, has had its last birth.
func (n *edgeNode) rostered(w *field.Write, name string) *device {
	var list []listed
	if records.Unmarshal(w.Declared(n.rosterName(name)), &list) != nil {
		return nil
	}
	d := n.blank(w, name)
	for _, l := range list {
		d.byName[string(l.Name)] = &declared{name: l.Name, alias: l.Alias, datatype: l.Datatype, implied: l.Implied, isHousekeeping: isHousekeeping(l.Name)}
	}
	for _, l := range list {
		switch m := d.byName[string(l.Name)]; {
		case l.Among == inDevice:
			d.byAlias[l.Alias] = m
		case l.Among >= inTemplate:
			d.byName[string(list[l.Among-inTemplate].Name)].addMember(l.Alias, m)
		}
	}
	noted := lastBirth(w.Declared(n.source(name))).Aliases
	if noted != nil && !maps.EqualFunc(noted, d.byAlias, func(a alias, m *declared) bool { return a.Meaning == m.meaning() }) {
		return nil
	}
	return d
}

// blank returns a device that has no metrics, and counts for no connection.
func (n *edgeNode) blank(w *field.Write, name string) *device {
	d := newDevice(hand{sparkplug: new(sparkplug)}, turbineOf(w, name, n.Node))
	d.leg = n.leg(w)
	return d
}
