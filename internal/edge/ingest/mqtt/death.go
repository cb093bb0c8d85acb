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
func (n *edgeNode) backdate(h hand, d *device, stamp sample.Time) {
	w := h.w
	mode, alive := field.Suspect, n.stamps.last+n.stamps.lag
	heldUp := n.heard - alive
	died := max(alive, w.Arrived-heldUp-willTakes)
	if stamp > n.stamps.last {
		mode, died = field.Lost, stamp+n.stamps.lag
	}
	if died < w.Arrived-records.OnTime {
		d.doubt(h, mode, died)
	}
}

// bury ends a node, unless the death is an earlier session's, which a broker may notice after the next birth.
func (n *edgeNode) bury(h hand, m *incoming) {
	n.park(h, m)
	if isStale := m.BdSeq != noBdSeq && n.bdSeq != noBdSeq && m.BdSeq != n.bdSeq; isStale || n.isElsewhere {
		return
	}
	for _, d := range n.devices {
		n.backdate(h, d, timeOf(m.millis))
	}
	n.end(h, h.w.Arrived)
	n.isDead = true
}

// buryDevice takes a DDEATH. If that may have overtaken data, the device's birth is kept for it.
func (n *edgeNode) buryDevice(h hand, m *incoming) {
	n.noteBreak(m.Device)
	n.park(h, m)
	if !n.isWholeUpTo(m) && n.bornAt(m.Device) >= n.order.lost {
		if d := n.devices[m.Device]; d != nil {
			n.doubtDevice(h, d, h.w.Arrived)
		}
		n.hold(m)
		return
	}
	n.forget(h, m.Device, h.w.Arrived)
	if d := n.device(h, m); d != nil {
		d.from = m.number
	}
}
