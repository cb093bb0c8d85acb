package pubsub

import (
	"time"

	"github.com/windsnap/windsnap/internal/edge/mesh"
)

const (
	// pulseSlack is how old the latest pulse may be on a farm that keeps up.
	pulseSlack = noticeEvery + 2*mesh.Beat
	// clockDrift is how much two machines' clocks may part between pulses.
	clockDrift = noticeEvery / 2000
)

// pulses tells how far behind the farm's own queues are. Each edge sends every other a pulse
// behind its batches. A batch that reached any edge before the oldest of the latest pulses
// has arrived here, so a source is taken for silent only up to then.
type pulses map[string]*pulse

type pulse struct {
	boot uint64
	// lead is this process's uptime less the sender's, by the quickest of its pulses.
	lead time.Duration
	sent time.Duration // Of the latest, in this process's uptime.
}

func (n *Node) sendPulses() {
	r, uptime := n.routing.Load(), time.Since(n.Started)
	if r == nil {
		return
	}
	for _, edge := range r.working {
		if n.Mesh.Reachable(edge) {
			n.Mesh.Send(edge, kindPulse, mesh.OnBeat, func(dst []byte) []byte {
				return appendWords(dst, uint64(n.Started.UnixNano()), uint64(uptime))
			})
		}
	}
}

func (n *Node) receivePulse(from string, body []byte) {
	w := words(body)
	boot, uptime := w.next(), time.Duration(w.next())
	lead := time.Since(n.Started) - uptime
	n.mu.Lock()
	defer n.mu.Unlock()
	p := n.pulses[from]
	if p == nil || p.boot != boot {
		p = &pulse{boot: boot, lead: lead}
		n.pulses[from] = p
	}
	p.lead = min(p.lead+clockDrift, lead)
	p.sent = uptime + p.lead
}

// carried returns the time up to which the edges in reach have passed on what gateways sent them.
func (n *Node) carried(r *Routing, now time.Time) time.Time {
	carried := now
	for _, edge := range r.working {
		if p := n.pulses[edge]; p != nil && n.Mesh.Reachable(edge) {
			if t := n.Started.Add(p.sent + pulseSlack); t.Before(carried) {
				carried = t
			}
		}
	}
	return carried
}
