package direct

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// If the farm ends with another value than a connection has, either that has missed a pulse, or it is behind. A message's span can't
// tell: a busy server publishes old notifications under new times. Only its readings can, or its having none.

// leastWitnesses is how many messages in a row must show that. The first after a server's stall may precede its sampling.
const leastWitnesses = 3

// dispute is such a difference, for as long as neither side has a new change.
type dispute struct {
	own, farms, connected sample.Time
	since                 sample.Time // When it was first seen.
	witnesses             int
}

// note takes a connection's next message, and reports whether the connection has got past the farm's last change without reporting it.
func (d *dispute) note(c *comparison, m *held, interval sample.Time) bool {
	if !c.belied || d.own != c.last.Time || d.farms != c.beliedAt || d.connected != m.connected {
		*d = dispute{own: c.last.Time, farms: c.beliedAt, connected: m.connected, since: sample.Now()}
	}
	isLater := func(r Reading) bool { return r.Time > c.beliedAt+interval }
	if isIdle := len(m.Readings) == 0 && m.at > d.since+interval; m.Confirms && (isIdle || slices.ContainsFunc(m.Readings, isLater)) {
		d.witnesses++
	} else {
		d.witnesses = 0
	}
	return d.witnesses >= leastWitnesses
}
