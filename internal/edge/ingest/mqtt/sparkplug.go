package mqtt

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	namespace = "spBv1.0/"
	// Limits on what one connection's births make an edge remember.
	maxNodes, maxMetrics, maxName = 256, 1 << 17, 512
	askEvery                      = 5 * sample.Second
)

// sparkplug is what a connection's births have declared. The births of an edge node last
// as long as its connection, so none of this has to be shared between machines.
type sparkplug struct {
	nodes   map[[2]string]*edgeNode // By group and name.
	metrics int
	heard   sample.Time
}

type edgeNode struct {
	devices map[string]*device // "" is the node itself. Nil before its birth.
	seq     uint8
	needed  bool // A new birth is.
	asked   sample.Time
}

type device struct {
	turbine []byte
	byName  map[string]*declared
	byAlias map[uint64]*declared
	last    *declared // The last that was found by its alias.
}

type declared struct {
	name            []byte
	alias, datatype uint64
	next            *declared // What came after it last time, which is cheaper to try than the map.
}

// decode takes a message whose topic, after the namespace, is GROUP/TYPE/NODE[/DEVICE].
func (sp *sparkplug) decode(w *field.Write, place int, topic string, payload []byte) {
	sp.heard = w.Arrived
	if err := sp.apply(w, place, strings.Split(topic, "/"), payload); err != nil {
		w.Malformed(place, err)
	}
}

func (sp *sparkplug) apply(w *field.Write, place int, levels []string, payload []byte) error {
	if len(levels) < 3 || len(levels) > 4 || len(levels[1]) < 2 || levels[1][0] != "ND"[len(levels)-3] {
		return errors.New("a Sparkplug topic is spBv1.0/GROUP/TYPE/NODE, with /DEVICE after it if TYPE starts with D")
	}
	typ, key, name := levels[1], [2]string{levels[0], levels[2]}, strings.Join(levels[3:], "")
	var millis, seq uint64
	if err := eachField(payload, func(id protowire.Number, number uint64, _ []byte) {
		switch id {
		case payloadTimestamp:
			millis = number
		case payloadSeq:
			seq = number
		}
	}); err != nil {
		return err
	}
	node := sp.nodes[key]
	if node == nil {
		if len(sp.nodes) == maxNodes {
			return fmt.Errorf("one connection may have %d edge nodes at most", maxNodes)
		}
		if node = new(edgeNode); sp.nodes == nil {
			sp.nodes = map[[2]string]*edgeNode{}
		}
		sp.nodes[key] = node
	}

	switch {
	case typ == "NBIRTH" || typ == "NDEATH":
		for name := range node.devices {
			sp.forget(w, place, node, name)
		}
		if node.devices, node.needed = nil, false; typ == "NDEATH" {
			return nil
		}
		node.devices = map[string]*device{}
	case typ[1:] != "BIRTH" && typ[1:] != "DATA" && typ != "DDEATH":
		return fmt.Errorf("an edge machine takes births, deaths and data, not %.20q", typ)
	case node.devices == nil:
		node.needed = true
		return errors.New("the edge node has sent no NBIRTH on this connection")
	case uint8(seq) != node.seq+1:
		// A lost message may have held any change, and only a new birth says what holds now.
		node.needed = true
		for _, d := range node.devices {
			d.doubt(w, place, sample.Forever)
		}
	}
	node.seq = uint8(seq)

	birth := typ[1:] == "BIRTH"
	if birth || typ == "DDEATH" {
		if sp.forget(w, place, node, name); !birth {
			return nil
		}
		if sp.metrics++; sp.metrics > maxMetrics || len(name) > maxName {
			sp.metrics--
			return errTooMany
		}
		node.devices[name] = newDevice(w, name, key[1])
	}
	d := node.devices[name]
	if d == nil {
		node.needed = true
		return fmt.Errorf("device %.40q has sent no DBIRTH", name)
	}
	var part *field.Part
	return eachField(payload, func(id protowire.Number, _ uint64, data []byte) {
		if id != payloadMetric {
			return
		}
		m, err := parseMetric(data)
		if err == nil && birth {
			err = sp.declare(d, &m)
		} else if err == nil && !d.identify(&m) {
			node.needed, err = true, fmt.Errorf("no birth has declared the metric %.80q, alias %d", m.name, m.alias)
		}
		if err != nil {
			w.Malformed(place, err)
			return
		}
		if isHousekeeping(m.name) {
			return
		}
		if part == nil {
			part = w.Turbine(place, d.turbine)
		}
		if m.millis = cmp.Or(m.millis, millis); part != nil {
			add(w, place, part, &m, birth)
		}
	})
}

var errTooMany = fmt.Errorf("one connection may declare %d metrics and devices, with names of up to %d bytes", maxMetrics, maxName)

// newDevice takes its turbine from the device's name, or else from its node's.
func newDevice(w *field.Write, names ...string) *device {
	d := &device{byName: map[string]*declared{}, byAlias: map[uint64]*declared{}}
	for _, name := range names {
		if _, ok := w.TurbineNumber(name); ok && d.turbine == nil {
			d.turbine = []byte(name)
		}
	}
	return d
}

func (sp *sparkplug) declare(d *device, m *metric) error {
	if sp.metrics >= maxMetrics || len(m.name) > maxName {
		return errTooMany
	}
	if d.byName[string(m.name)] != nil {
		return nil // A birth may carry history for a metric, after declaring it.
	}
	entry := &declared{name: bytes.Clone(m.name), alias: m.alias, datatype: m.datatype}
	if d.byName[string(m.name)], sp.metrics = entry, sp.metrics+1; m.hasAlias {
		d.byAlias[m.alias] = entry
	}
	return nil
}

// identify fills in what a data message leaves out.
func (d *device) identify(m *metric) bool {
	var entry *declared
	switch {
	case len(m.name) > 0 || !m.hasAlias:
		entry = d.byName[string(m.name)]
	case d.last == nil:
		entry = d.byAlias[m.alias]
		d.last = entry
	default:
		if next := d.last.next; next == nil || next.alias != m.alias {
			d.last.next = d.byAlias[m.alias]
		}
		entry, d.last = d.last.next, d.last.next
	}
	if entry != nil {
		m.name, m.datatype = entry.name, entry.datatype
	}
	return entry != nil
}

func isHousekeeping(name []byte) bool {
	for _, prefix := range [...]string{"bdSeq", "Node Control/", "Device Control/", "Properties/"} {
		if len(name) >= len(prefix) && string(name[:len(prefix)]) == prefix {
			return true
		}
	}
	return false
}

func add(w *field.Write, place int, part *field.Part, m *metric, birth bool) {
	value, err := m.value()
	if err != nil {
		if w.Knows(part, m.name) {
			w.Malformed(place, fmt.Errorf("%.80q: %w", m.name, err))
		}
		return
	}
	r := field.Reading{Time: field.NoTime, Value: value, Quality: m.quality}
	if m.millis != 0 {
		r.Time = sample.Time(min(m.millis, 9e12)) * sample.Millisecond
	}
	if m.null {
		r.Quality = sample.Bad
	}
	if m.historical {
		r.Mode = field.Replayed
	} else if birth {
		r.Mode = field.Birth
	}
	w.Add(place, part, m.name, r)
}

// doubt says that the device's report-on-change sensors no longer vouch for their last values.
func (d *device) doubt(w *field.Write, place int, since sample.Time) {
	var part *field.Part
	for _, m := range d.byName {
		if isHousekeeping(m.name) {
			continue
		}
		if part == nil {
			if part = w.Turbine(place, d.turbine); part == nil {
				return
			}
		}
		w.Add(place, part, m.name, field.Reading{Mode: field.Doubt, Time: since})
	}
}

func (sp *sparkplug) forget(w *field.Write, place int, node *edgeNode, name string) {
	if d := node.devices[name]; d != nil {
		d.doubt(w, place, sample.Forever)
		sp.metrics -= len(d.byName) + 1
		delete(node.devices, name)
	}
}

// hangUp does what the nodes' wills would: the end of a connection is their death. A
// node that has been born again on another connection is not affected.
func (sp *sparkplug) hangUp(ctx context.Context, s *session) {
	w, err := s.inputs.NewWrite(protocol, s.who)
	if err != nil || ctx.Err() != nil {
		return
	}
	for _, node := range sp.nodes {
		for _, d := range node.devices {
			d.doubt(w, 0, sp.heard)
		}
	}
	_, _, _ = w.Commit(ctx) // A failure is counted, and there is nobody left to tell.
}

// askForBirths asks the nodes that need one.
func (sp *sparkplug) askForBirths(s *session) {
	for key, node := range sp.nodes {
		if node.needed && sp.heard-node.asked >= askEvery {
			node.asked = sp.heard
			s.publish(namespace+key[0]+"/NCMD/"+key[1], rebirthCommand(sp.heard))
		}
	}
}

// announceHost tells an edge node that waits for a primary host, by any name, that it is online.
func announceHost(s *session, filters []string) {
	for _, topic := range filters {
		if strings.HasPrefix(topic, namespace+"STATE/") && !strings.ContainsAny(topic, "+#") {
			s.publish(topic, fmt.Appendf(nil, `{"online":true,"timestamp":%d}`, sample.Now()/sample.Millisecond))
		}
	}
}
