package mqtt

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// A node behind a broker sees nothing of what happens at the farm.

// A node is asked for a birth every askEvery, or askSoonest if alerts wait for that, and it has answered before.
const askEvery, askSoonest = 5 * sample.Second, sample.Second

// noteCatalogue reads the devices' names again after an import, and wants the births that may mean more under it.
func (n *edgeNode) noteCatalogue(h hand) {
	if n.version >= h.w.Version() {
		return
	}
	n.version = h.w.Version()
	for name, d := range n.devices {
		if turbine := turbineOf(h.w, name, n.Node); turbine != nil && !bytes.Equal(turbine, d.turbine) && string(d.turbine) != name {
			d.doubt(h, field.Doubt, h.w.Arrived)
			d.turbine, n.needed = turbine, true
		} else if d.turbine == nil {
			d.turbine = turbine
		}
		n.needed = n.needed || d.refused
	}
}

// noteStanding has the node born again if the farm has dropped this edge meanwhile. It has then doubted its values.
func (n *edgeNode) noteStanding() {
	if standing := n.all.inputs.Sink.Standing(); standing != n.standing {
		n.standing, n.needed, n.dropped = standing, true, cmp.Or(n.dropped, sample.Now())
	}
}

// wantsBirth gives a missing message time to come. That is little, unless the node is often out of order.
func (n *edgeNode) wantsBirth(now sample.Time) bool {
	isMissing := len(n.order.gaps) > 0 && now-n.order.gaps[0].opened >= max(n.patience(), sample.Time(quietAfter))
	isUrgent := isMissing && n.born && n.birth.Came > n.asked
	return !n.isElsewhere && (n.needed || isMissing) && (now-n.asked >= askEvery || isUrgent && now-n.asked >= askSoonest)
}

func (id *nodeID) commandTopic() string { return sparkplugRoot + "/" + id.Group + "/NCMD/" + id.Node }

// askForBirths asks the nodes that need one.
func (s *session) askForBirths(now sample.Time) {
	sp := &s.sparkplug
	ask := func(n *edgeNode) bool {
		return s.publish(packet{topic: n.commandTopic(), payload: rebirthCommand(now)})
	}
	sp.eachLink(func(l *link, n *edgeNode) {
		if l.filters != len(s.filters) {
			l.filters, l.canAsk = len(s.filters), isSubscribed(s.filters, n.commandTopic())
		}
		isReplaced := func(other *link) bool {
			return other.canAsk && other.connected > l.heard && other.connected > l.connected
		}
		if n.wantsBirth(now) && !slices.ContainsFunc(n.links, isReplaced) && ask(n) {
			n.asked = now
		}
	})
	// A pool may take commands on a connection that brings no data.
	if !s.relaysCommands() || now-sp.askedOthers < sample.Time(quietAfter) {
		return
	}
	sp.askedOthers = now
	for _, n := range sp.all.ofGateway(s.who.Name) {
		n.mu.Lock()
		if len(n.links) > 0 && !slices.ContainsFunc(n.links, func(l *link) bool { return l.canAsk }) && n.wantsBirth(now) && ask(n) {
			n.asked = now
		}
		n.mu.Unlock()
	}
}

// relaysCommands reports whether the client has subscribed to those of any node.
func (s *session) relaysCommands() bool {
	return slices.ContainsFunc(s.filters, func(filter string) bool {
		levels := strings.SplitN(filter, "/", 5)
		return levels[0] == sparkplugRoot && hasWildcard(levels[min(3, len(levels)-1)])
	})
}

// whenQuiet returns when a connection that brings nothing is next checked for births that are needed, or nil.
func (s *session) whenQuiet() <-chan time.Time {
	if len(s.sparkplug.links) == 0 && !s.relaysCommands() {
		return nil
	}
	return time.After(quietAfter)
}

// recallNodes wants a birth of each node that a bridge had on its last connection. One that reports only changes may else never send.
func (s *session) recallNodes(w *field.Write) {
	sp := &s.sparkplug
	if sp.recalled && sp.listed == len(sp.links) || !s.relaysCommands() {
		return
	}
	list := "nodes of " + s.hello.clientID
	if !sp.recalled {
		for names := strings.Split(string(w.Declared(list)), "/"); len(names) >= 2; names = names[2:] {
			_, _ = sp.link(w, names[0], names[1]) // They were within the limits then.
		}
		sp.eachLink(func(l *link, n *edgeNode) {
			if isNew := !l.counts && l.connected >= n.stood; !n.born || isNew && !n.isDisorderly {
				n.needed, n.isDead = true, false
			}
		})
	}
	var names []string
	for key := range sp.links {
		names = append(names, key[0]+"/"+key[1])
	}
	slices.Sort(names)
	w.Declare(list, []byte(strings.Join(names, "/")))
	sp.recalled, sp.listed = true, len(sp.links)
}
