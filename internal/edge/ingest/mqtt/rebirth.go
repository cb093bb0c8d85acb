package mqtt

import (
	"bytes"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
)

// A node behind a broker sees nothing of what happens at the farm.

// noteCatalogue reads the devices' names again after an import, and wants the births that may mean more under it.
func (sp *sparkplug) noteCatalogue(w *field.Write) {
	if sp.version == w.Version() {
		return
	}
	sp.version = w.Version()
	for key, node := range sp.nodes {
		for name, d := range node.devices {
			if turbine := turbineOf(w, name, key[1]); turbine != nil && !bytes.Equal(turbine, d.turbine) && string(d.turbine) != name {
				d.doubt(w, noPacket, field.Doubt, w.Arrived)
				d.turbine, node.needed = turbine, true
			} else if d.turbine == nil {
				d.turbine = turbine
			}
			node.needed = node.needed || d.refused
		}
	}
}

// recallNodes wants a birth of each node that a bridge had on its last connection. One that reports only changes may else never send.
func (s *session) recallNodes(w *field.Write) {
	relaysCommands := func(filter string) bool {
		levels := strings.SplitN(filter, "/", 5)
		return levels[0] == sparkplugRoot && hasWildcard(levels[min(3, len(levels)-1)])
	}
	sp := &s.sparkplug
	if sp.recalled && sp.listed == len(sp.nodes) || !slices.ContainsFunc(s.filters, relaysCommands) {
		return
	}
	list := "nodes of " + s.hello.clientID
	if !sp.recalled {
		names := strings.Split(string(w.Declared(list)), "/")
		for ; len(names) >= 2; names = names[2:] {
			if node, err := sp.node(topic{group: names[0], node: names[1]}); err == nil && !node.born {
				node.needed = true
			}
		}
	}
	var names []string
	for key := range sp.nodes {
		names = append(names, key[0]+"/"+key[1])
	}
	slices.Sort(names)
	w.Declare(list, []byte(strings.Join(names, "/")))
	sp.recalled, sp.listed = true, len(sp.nodes)
}
