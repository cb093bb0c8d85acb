package mqtt

import (
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// A Sparkplug node's messages may come on several connections, to several edges, and out of order.
//
//	sparkplug.go  a connection, and its links to nodes
//	node.go       what one message does to its node, which an edge's connections share
//	order.go      the message's place among the node's numbers, and gap.go the doubt about those that are missing
//	device.go     names, aliases and values
//	rivals.go     births with other aliases that a message may as well be of, and tail.go what may be lost just before an NBIRTH
//	moved.go      values that stay known through a bridge's move, and unborn.go the same with no birth after it
//	summary.go    what the ledger has of a birth, with roster.go, and kin.go the births of a twin's other clients
//	memory.go     the bounds on what waits in memory
//	slip.go       what is parked in the logs of a message that can't be read yet
//	book.go       finding that again, on any edge, and settle.go reading it by the births on either side

const (
	// sparkplugRoot is the first level of Sparkplug B's topics.
	sparkplugRoot = "spBv1.0"
	// Limits on what one connection's births make an edge remember.
	maxNodes, maxMetrics, maxName = 256, 1 << 17, 512
)

// The types of message that a node sends.
const (
	nodeBirth, nodeData, nodeDeath       = "NBIRTH", "NDATA", "NDEATH"
	deviceBirth, deviceData, deviceDeath = "DBIRTH", "DDATA", "DDEATH"
)

// sparkplug is one connection's share in its gateway's nodes.
type sparkplug struct {
	all       *nodes
	client    string
	connected sample.Time
	links     map[[2]string]*link // By group and name.
	// metrics counts those that it has declared. Any connection may end them.
	metrics atomic.Int64
	// recalled says that it has the nodes of its client's last connection. listed is how many the farm knows of.
	recalled bool
	listed   int
	// came is when its last message did. That is before it was read, if this process had stood still.
	came, read sample.Time
	ahead      sample.Time // The most that a message's timestamp has been ahead of its reading.
	measured   bool        // A timestamp has been read as it came, so that ahead is all of the clock's error.
	// tellsRefusals says that the client hears of it if the message in hand is refused.
	tellsRefusals bool
	// isRelayed says that a bridge has sent that, and will again unless it is acknowledged. isResent says that it may have before.
	isRelayed, isResent bool
	isBridged           bool        // At any QoS.
	askedOthers         sample.Time // When it last asked for the births of nodes that it has no link to.
	// will is its will's topic, or empty, and filters are those that it has subscribed to.
	will    string
	filters []string
}

// link is a node on one connection. The node's lock guards it.
type link struct {
	node      *edgeNode
	connected sample.Time
	heard     sample.Time // When it last brought one of the node's messages.
	// counts says that the connection was open while the node was being followed. A bridge that has moved may have lost any number of messages.
	counts bool
	// canAsk says that it has subscribed to the node's commands. filters is how many it had when that was worked out.
	canAsk  bool
	filters int
}

// hand is where the message in hand came from, and where its samples go.
type hand struct {
	*sparkplug
	w     *field.Write
	place int
}

// noPacket is the place of a refusal that is not about a packet in hand.
const noPacket = -1

// topic is what follows the first level: GROUP/TYPE/NODE, and /DEVICE if TYPE starts with D.
type topic struct{ group, typ, node, device string }

func parseTopic(text string) (topic, error) {
	levels := strings.Split(text, "/")
	switch {
	case len(levels) == 2 && levels[0] == "STATE":
		return topic{typ: "STATE"}, nil
	case len(levels) == 3 && strings.HasPrefix(levels[1], "N"):
		return topic{levels[0], levels[1], levels[2], ""}, nil
	case len(levels) == 4 && strings.HasPrefix(levels[1], "D") && levels[3] != "":
		return topic{levels[0], levels[1], levels[2], levels[3]}, nil
	}
	return topic{}, errors.New("a Sparkplug topic is spBv1.0/GROUP/TYPE/NODE, with /DEVICE after it if TYPE starts with D")
}

func (sp *sparkplug) decode(w *field.Write, place int, topicText string, payload []byte) {
	t, err := parseTopic(topicText)
	if err == nil {
		err = sp.apply(hand{sp, w, place}, t, payload)
	}
	if err != nil {
		w.Malformed(place, err)
	}
}

func (sp *sparkplug) apply(h hand, t topic, payload []byte) error {
	switch t.typ {
	case "STATE", "NCMD", "DCMD":
		return nil // A bridge passes on what the site's own host sends.
	case nodeBirth, deviceBirth, nodeData, deviceData, nodeDeath, deviceDeath:
	default:
		return fmt.Errorf("an edge machine takes births, deaths and data, not %.20q", t.typ)
	}
	parsed, err := parseMessage(payload)
	if err != nil {
		sp.loseOf(h, t)
		return err
	}
	if len(t.device) > maxName {
		return errTooMany
	}
	sp.noteArrival(h.w, timeOf(parsed.millis))
	l, err := sp.link(h.w, t.group, t.node)
	if err != nil {
		return err
	}
	m := &incoming{message: parsed, payload: payload, slip: slip{
		Type: t.typ, Device: t.device, Seq: uint8(parsed.seq), Hash: crc32.ChecksumIEEE(payload),
		Stamp: parsed.stamp(t.typ == nodeBirth || t.typ == deviceBirth), IsStamped: parsed.millis != 0, Connected: sp.connected,
	}}
	if t.typ == nodeBirth || t.typ == nodeDeath {
		m.BdSeq = parsed.bdSeq()
	}
	l.node.mu.Lock()
	defer l.node.mu.Unlock()
	l.node.take(h, l, m)
	return nil
}

// noteArrival dates a message. That of a fast clock must not seem to follow a birth that was sent after it.
func (sp *sparkplug) noteArrival(w *field.Write, stamp sample.Time) {
	sent := w.Came
	if stamp != field.NoTime {
		sp.ahead = max(sp.ahead, stamp-w.Arrived)
		sp.measured = sp.measured || w.Came == w.Arrived
	}
	if stamp != field.NoTime && sp.measured {
		sent = stamp - sp.ahead
	}
	sp.came, sp.read = max(sp.came, w.CameAt(sent)), w.Arrived
}

// link returns the connection's to a node.
func (sp *sparkplug) link(w *field.Write, group, name string) (*link, error) {
	key := [2]string{group, name}
	switch {
	case sp.links[key] != nil:
		return sp.links[key], nil
	case len(sp.links) == maxNodes || len(group)+len(name) > maxName:
		return nil, fmt.Errorf("one connection may have %d edge nodes at most, with names of up to %d bytes", maxNodes, maxName)
	case sp.links == nil:
		sp.links = map[[2]string]*link{}
	}
	id := nodeID{Who: w.Who(), Group: group, Node: name}
	if w.IsTwin() {
		id.Client = sp.client
	}
	l := &link{node: sp.all.acquire(w.NodeKey(id.own()), id), connected: sp.connected}
	sp.links[key] = l
	l.node.mu.Lock()
	defer l.node.mu.Unlock()
	l.node.links = append(l.node.links, l)
	return l, nil
}

// eachLink calls a function under the lock of each of the connection's nodes.
func (sp *sparkplug) eachLink(visit func(*link, *edgeNode)) {
	for _, l := range sp.links {
		l.node.mu.Lock()
		visit(l, l.node)
		l.node.mu.Unlock()
	}
}

// begin comes before a write's packets.
func (sp *sparkplug) begin(w *field.Write) {
	sp.eachLink(func(_ *link, n *edgeNode) {
		n.noteStanding()
		n.noteCatalogue(hand{sp, w, noPacket})
	})
}

// finish comes after them. Packets of any sort show that the connection was alive when they came, and no later.
func (sp *sparkplug) finish(w *field.Write) {
	sp.came, sp.read = max(sp.came, w.Came), w.Arrived
	sp.eachLink(func(l *link, n *edgeNode) {
		if l.counts {
			n.stood = max(n.stood, sp.came)
		}
		if n.doubtGaps(hand{sp, w, noPacket}, n.patience()); n.isDead {
			sp.unlink(l)
		} else if n.hasOutlasted() {
			n.wake(sample.Forever)
		}
	})
}

// lose takes the topic of a message that could not be read.
func (sp *sparkplug) lose(w *field.Write, place int, topicText string) {
	if t, err := parseTopic(topicText); err == nil && !strings.HasSuffix(t.typ, "CMD") {
		sp.loseOf(hand{sp, w, place}, t)
	}
}

func (sp *sparkplug) loseOf(h hand, t topic) {
	if l := sp.links[[2]string{t.group, t.node}]; l != nil {
		l.node.mu.Lock()
		defer l.node.mu.Unlock()
		l.node.loseUnread(h, t.typ)
	}
}

// hangUp does what the nodes' wills would: they died when their last connection was last heard.
func (sp *sparkplug) hangUp(w *field.Write, heard sample.Time) {
	sp.eachLink(func(l *link, n *edgeNode) {
		if l.counts && !n.outlives(l) {
			n.end(hand{sp, w, 0}, heard)
		}
	})
	sp.close()
}

// close lets go of the nodes.
func (sp *sparkplug) close() { sp.eachLink(func(l *link, _ *edgeNode) { sp.unlink(l) }) }

// announceHost tells an edge node that waits for a primary host, by any name, that it is online.
// Sparkplug 3.0 and 2.2 differ in the topic and the payload.
func announceHost(s *session, filter string) {
	state := packet{topic: filter, retain: true}
	switch {
	case hasWildcard(filter):
		return
	case strings.HasPrefix(filter, sparkplugRoot+"/STATE/"):
		state.payload = fmt.Appendf(nil, `{"online":true,"timestamp":%d}`, s.heard/sample.Millisecond)
	case strings.HasPrefix(filter, "STATE/"):
		state.payload = []byte("ONLINE")
	default:
		return
	}
	s.publish(state)
}
