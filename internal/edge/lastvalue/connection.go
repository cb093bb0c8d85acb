package lastvalue

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// A connection vouches for its values only while it lasts. The process that has it logs a Doubt
// when it ends, unless the process itself has ended first. Then the group's primary must.

// isOf reports whether a Doubt or Unbind is about the connection that began at some time. It has that only to a millisecond.
func (n *Notice) isOf(gateway uint32, began sample.Time) bool {
	return n.Gateway == gateway && max(n.From-began, began-n.From) < sample.Millisecond
}

// ends reports whether a notice ends an earlier Doubt or Lost.
func (n *Notice) ends(doubt *Notice) bool {
	if doubt.Kind == Lost || n.Kind == Affirm {
		return n.Kind == Affirm
	}
	return n.Kind == Resume && doubt.Gateway == n.Gateway || n.Kind == Unbind && doubt.isOf(n.Gateway, n.From) && !n.isApartFrom(doubt)
}

// isFreed reports whether a Doubt's connection has been unbound by some time.
func (s *Sensor) isFreed(doubt *Notice, t sample.Time) bool {
	return slices.ContainsFunc(s.notices.through(t).after(doubt.From-sample.Millisecond), func(n Notice) bool { return n.Kind == Unbind && n.ends(doubt) })
}

// boundAt returns when a gateway's connection last vouched for the value, up to a time, or zero.
func (s *Sensor) boundAt(gateway uint32, t sample.Time) sample.Time {
	for _, n := range slices.Backward(s.notices.through(t)) {
		if n.vouches() && n.Gateway == gateway {
			return n.Time
		}
	}
	return 0
}

// vouches reports whether a notice begins a connection's word for a value.
func (n *Notice) vouches() bool { return n.Kind == Affirm || n.Kind == Resume && n.Gateway != 0 }

// Lasted is Outlast for a connection that still stands. It returns nil unless that was the last to vouch for the value.
func (s *Sensor) Lasted(gateway uint32, born, now sample.Time) *Notice {
	if s.boundAt(gateway, now) != born {
		return nil
	}
	return s.Outlast(gateway, born, now, now)
}

// HandOver returns the Unbind that voids the Doubts about a gateway's last connection up to a time, or nil if one had arrived by then.
func (s *Sensor) HandOver(gateway uint32, stood sample.Time) *Notice {
	const earliestDoubt = 30 * sample.Second // The farm knows of any process that it was alive since.
	own := s.ofGateway(gateway)
	born := own.boundAt(gateway, stood+1)
	if born == 0 || own.firstDoubt(gateway, born, stood) != nil {
		return nil
	}
	return &Notice{Kind: Unbind, Origin: Origin{Gateway: gateway}, From: born, Time: max(born+1, stood-earliestDoubt)}
}

// Outlast returns the Unbind that voids the Doubts about a birth from its end, and those that had arrived while it was known to stand.
func (s *Sensor) Outlast(gateway uint32, born, stood, ended sample.Time) *Notice {
	if doubt := s.firstDoubt(gateway, born, stood); doubt != nil {
		ended = min(ended, doubt.Time)
	}
	return &Notice{Kind: Unbind, Origin: Origin{Gateway: gateway}, From: born, Time: max(born, ended)}
}

// firstDoubt returns the earliest about a birth, of those that had arrived by a time, or nil.
func (s *Sensor) firstDoubt(gateway uint32, born, by sample.Time) *Notice {
	i := slices.IndexFunc(s.notices, func(n Notice) bool {
		return n.Kind == Doubt && n.isOf(gateway, born) && n.Arrived <= by && !s.isOutdated(&n)
	})
	if i < 0 {
		return nil
	}
	return &s.notices[i]
}

// Connection is one that has vouched for a value, which no Doubt has followed.
type Connection struct {
	// Taker is the process that has it.
	Taker uint64
	// Outlived says that its taker took a change after the farm had given it up.
	Outlived bool
	// Heard is when its taker was last seen at work. Replaced is when the next connection vouched, or sample.Forever.
	Heard, Replaced sample.Time
	affirm          Notice
}

// Connections takes the sensor's changes, in order.
func (s *Sensor) Connections(changes []Change) (open []Connection) {
	gateways := s.gateways(sample.Forever)
	if len(gateways) < 2 || slices.Contains(gateways, 0) {
		return s.legsConnections(changes)
	}
	for _, gateway := range gateways {
		own := slices.DeleteFunc(slices.Clone(changes), func(c Change) bool { return c.Gateway != gateway })
		open = append(open, s.ofGateway(gateway).legsConnections(own)...)
	}
	return open
}

// legsConnections follows each leg by itself.
func (s *Sensor) legsConnections(changes []Change) []Connection {
	open := slices.DeleteFunc(s.connections(changes), func(c Connection) bool { return c.affirm.Leg != 0 })
	for _, leg := range s.legs(sample.Forever) {
		open = append(open, s.OfLeg(leg).connections(changes)...)
	}
	return open
}

// connections takes each for the successor of the last.
func (s *Sensor) connections(changes []Change) (open []Connection) {
	replaced, successor := sample.Forever, uint64(0)
	var freed []uint64  // The takers that have unbound the next Affirm to be met.
	var doubts []Notice // Since that.
	for _, n := range slices.Backward(s.notices) {
		switch {
		case n.Kind == Doubt && !s.isOutdated(&n):
			doubts = append(doubts, n)
		case n.Kind == Unbind:
			freed = append(freed, n.Entry.Taker)
		case n.vouches():
			c := Connection{Taker: n.Entry.Taker, Replaced: replaced, affirm: n}
			c.hear(changes)
			hasGoneOn := c.Taker != 0 && c.Taker == successor // So it has told of any end itself.
			if !c.weigh(doubts) && !hasGoneOn && !slices.Contains(freed, c.Taker) && n.Time+1 < replaced {
				open = append(open, c)
			}
			if replaced, doubts, freed, successor = n.Time, nil, nil, 0; n.Kind == Affirm {
				successor = c.Taker
			}
		}
	}
	return open
}

// hear notes the last change before the next connection, if that was its own.
func (c *Connection) hear(changes []Change) {
	for _, change := range slices.Backward(changes) {
		if change.Dated > c.Replaced || change.Arrived >= c.Replaced-1 {
			continue
		}
		if change.Taker == c.Taker {
			c.Heard = change.Arrived
		}
		return
	}
}

// weigh reports whether one of the Doubts since it vouched is about the last value that came of it.
func (c *Connection) weigh(doubts []Notice) (doubted bool) {
	for i := range doubts {
		doubt := &doubts[i]
		isClosed := doubt.Entry.Taker == c.Taker && doubt.Gateway == c.affirm.Gateway // What follows is a will, or another connection's.
		doubted = doubted || isClosed || doubt.Time >= c.Heard
		c.Outlived = c.Outlived || doubt.isOf(c.affirm.Gateway, c.affirm.Time)
	}
	return doubted
}

// End returns the Doubt that ends the connection, given a time at which its taker was still alive.
func (c *Connection) End(alive sample.Time) Notice {
	began := c.affirm.Time
	t := min(max(began+1, c.Heard+1, min(alive, c.Replaced-sample.Second)), c.Replaced-1)
	return Notice{Kind: Doubt, From: began, Time: t, Origin: c.affirm.Origin, Leg: c.affirm.Leg}
}
