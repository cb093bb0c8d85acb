package mqtt

import (
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// The farm hears of a death behind a broker only later. To date it, a node's timestamps are compared only with each other.

// willTakes is how long after a death a broker sends the will, with the usual keep-alive of a minute.
const willTakes = 90 * sample.Second

// stamps is what the timestamps of a node's births and data show.
type stamps struct {
	last sample.Time // Zero if there is none.
	// lag is the least by which one has come after its time, since they last went back.
	lag sample.Time
}

// note takes a timestamp, or field.NoTime.
func (s *stamps) note(stamp, arrived sample.Time) {
	if stamp == field.NoTime {
		stamp = arrived - s.lag
	}
	if lag := arrived - stamp; s.last == 0 || stamp < s.last || lag < s.lag {
		s.lag = lag
	}
	s.last = stamp
}

// backdate takes the timestamp of a device's death, or field.NoTime. A will has none, or that of its connection's start.
func (n *edgeNode) backdate(w *field.Write, place int, d *device, stamp sample.Time) {
	mode, alive := field.Suspect, n.stamps.last+n.stamps.lag
	heldUp := n.heard - alive
	died := max(alive, w.Arrived-heldUp-willTakes)
	if stamp > n.stamps.last {
		mode, died = field.Lost, stamp+n.stamps.lag
	}
	if died < w.Arrived-records.OnTime {
		d.doubt(w, place, mode, died)
	}
}

// bury ends a node, unless the death is an earlier session's, which a broker may notice after the next birth.
func (sp *sparkplug) bury(w *field.Write, place int, t topic, bdSeq uint64, stamp sample.Time) {
	key := [2]string{t.group, t.node}
	node := sp.nodes[key]
	if node == nil {
		releaseUnborn(w, t, bdSeq)
		return
	}
	if isStale := bdSeq != noBdSeq && node.bdSeq != noBdSeq && bdSeq != node.bdSeq; isStale {
		return
	}
	for _, d := range node.devices {
		node.backdate(w, place, d, stamp)
	}
	sp.forgetAll(w, place, node)
	node.releaseDead(w, t, bdSeq)
	delete(sp.nodes, key)
}
