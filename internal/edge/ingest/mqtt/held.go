package mqtt

import (
	"bytes"
	"errors"
	"fmt"
	"hash/fnv"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// A bridge that moves to another edge brings data whose birth went to the last one. That data is held until the birth
// that the edge asks for. It is read by that one only if it declares just what the last did, as the ledger's digest shows.

const (
	// mostHeld bounds a connection's held metrics, so that they fit the write that has their birth.
	mostHeld = field.HalfFull - maxMetrics/2
	holdFor  = sample.Minute
	// declareEvery is how often a birth's digest is offered to the ledger, until it has it.
	declareEvery = 5 * sample.Second
	// noPacket is the place of a refusal that is not about a packet in hand.
	noPacket = -1
)

var (
	errNoRebirth    = errors.New("data that came before its birth was dropped, since no birth followed")
	errOtherAliases = errors.New("data that came before its birth was dropped, since that birth differs from the last")
)

// held is the metrics of one device that wait for its birth.
type held struct {
	digest  uint64 // Of the birth under which they were sent.
	since   sample.Time
	metrics []metric
	newest  sample.Time
	lost    []sample.Time // After which messages are missing.
}

func (t topic) source() string { return t.group + "/" + t.node + "/" + t.device }

// digest doesn't depend on the order of the birth's metrics, and is never zero.
func (d *device) digest() (sum uint64) {
	for _, m := range d.byName {
		h := fnv.New64a()
		_, _ = fmt.Fprintf(h, "%d %d %s", m.alias, m.datatype, m.name) // A hash takes anything.
		mixed := h.Sum64()
		sum += mixed * (mixed>>32 | 1)
	}
	return sum | 1
}

// hold reports whether it has kept a metric for the device's next birth.
func (sp *sparkplug) hold(w *field.Write, t topic, node *edgeNode, m metric) bool {
	if sp.tellsRefusals || sp.held >= mostHeld || m.millis == 0 || len(m.name) > maxName {
		return false
	}
	h := node.held[t.device]
	if h == nil {
		h = &held{digest: w.Declared(t.source()), since: w.Arrived}
		node.held[t.device] = h
	}
	if h.digest == 0 {
		return false
	}
	m.name = bytes.Clone(m.name)
	h.metrics, h.newest = append(h.metrics, m), max(h.newest, m.time())
	sp.held++
	return true
}

// release adds what was held for a device that has just been born.
func (sp *sparkplug) release(w *field.Write, t topic, node *edgeNode, d *device) {
	h := node.held[t.device]
	if h == nil || h.digest != d.declares {
		sp.drop(w, node, t.device, errOtherAliases)
		return
	}
	for i := range h.metrics {
		m := &h.metrics[i]
		if !d.identify(m) {
			w.Malformed(noPacket, undeclared(t, node, d, m))
		} else if part := w.Turbine(noPacket, d.turbine); part != nil && !isHousekeeping(m.name) {
			d.add(w, noPacket, part, m, field.Live)
		}
	}
	for _, after := range h.lost {
		d.doubt(w, noPacket, field.LostAfter, after)
	}
	sp.held -= len(h.metrics)
	delete(node.held, t.device)
}

// drop refuses what was held for a device.
func (sp *sparkplug) drop(w *field.Write, node *edgeNode, device string, why error) {
	if h := node.held[device]; h != nil {
		for range h.metrics {
			w.Malformed(noPacket, why)
		}
		sp.held -= len(h.metrics)
		delete(node.held, device)
	}
}

// dropHeld refuses what a node has had held since some time or before.
func (sp *sparkplug) dropHeld(w *field.Write, node *edgeNode, since sample.Time) {
	for device, h := range node.held {
		if h.since <= since {
			sp.drop(w, node, device, errNoRebirth)
		}
	}
}
