package mqtt

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// sparkplugRoot is the first level of Sparkplug B's topics.
	sparkplugRoot = "spBv1.0"
	// Limits on what one connection's births make an edge remember.
	maxNodes, maxMetrics, maxName = 256, 1 << 17, 512
	askEvery, askSoonest          = 5 * sample.Second, sample.Second
	// birthsApart keeps a birth that is read on waking after the one that it replaces. A Doubt names its birth to within a millisecond.
	birthsApart = 2 * sample.Millisecond
)

// sparkplug is what a connection's births have declared. The births of an edge node last
// as long as its connection, so none of this has to be shared between machines.
type sparkplug struct {
	nodes   map[[2]string]*edgeNode // By group and name.
	metrics int
	version int // Of the catalogue by which devices have their turbines.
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
	filters             []string    // The client's, when that came.
	standing            sample.Time // This edge's, when it was last looked at.
}

type edgeNode struct {
	devices  map[string]*device // "" is the node itself.
	held     map[string]*held   // By device.
	born     bool
	bdSeq    uint64 // Of its birth.
	seq      uint8
	newest   int64 // The highest seq, counted on past 255.
	needed   bool  // A new birth is.
	asked    sample.Time
	isUrgent bool // Its aliases have been suspended since.
	// heard is when its last message arrived. sent is the newest source time in that, and history the newest historical one, or zero.
	heard, sent, history sample.Time
	// skipped says that a message has been lost since its birth, so that its history is not whole.
	skipped bool
	// suspended is when its aliases last were, or zero. isDeaf says that no birth followed that.
	suspended sample.Time
	isDeaf    bool
	stamps    stamps
	// These are for one behind a bridge, and may be nil.
	resumed  *resumption
	handover *field.Handover
	numbers  *field.Numbers
	// broken has the devices whose next birth can't vouch for the time since their last.
	broken map[string]bool
	// dropped, unless zero, is when this edge first saw that the farm had dropped it since its birth. outlasted has, by device, what follows from that when it is reborn.
	dropped   sample.Time
	outlasted map[string]*field.Handover
	reborn    sample.Time
}

type device struct {
	turbine []byte
	born    bool
	since   sample.Time // When its birth, or else its first data, came.
	byName  map[string]*declared
	byAlias map[uint64]*declared
	// recent is byAlias by an alias's low bits, which are cheaper to try. Most gateways count their aliases up.
	recent []*declared
	// refused says that some of its birth was.
	refused bool
	// isSuspended says that a later birth may have been lost, so that byAlias is not to be used.
	isSuspended bool
	// missed has the numbers of the messages that have not come since its birth.
	missed []int64
}

type declared struct {
	name            []byte
	alias, datatype uint64
	memo            field.Memo
	isHousekeeping  bool
}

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
		err = sp.apply(w, place, t, payload)
	}
	if err != nil {
		w.Malformed(place, err)
	}
}

func (sp *sparkplug) apply(w *field.Write, place int, t topic, payload []byte) error {
	switch t.typ {
	case "STATE", "NCMD", "DCMD":
		return nil // A bridge passes on what the site's own host sends.
	case "NBIRTH", "DBIRTH", "NDATA", "DDATA", "NDEATH", "DDEATH":
	default:
		return fmt.Errorf("an edge machine takes births, deaths and data, not %.20q", t.typ)
	}
	m, err := parseMessage(payload)
	if err != nil {
		sp.loseOf(w, place, t)
		return err
	}
	sp.noteArrival(w, timeOf(m.millis))
	if t.typ == "NDEATH" {
		sp.bury(w, place, t, m.bdSeq(), timeOf(m.millis))
		return nil
	}
	node, err := sp.node(t)
	if err != nil {
		return err
	}
	if strings.HasSuffix(t.typ, "BIRTH") && node.devices[t.device] != nil {
		sp.came = min(sp.came+birthsApart, w.Arrived)
	}
	if t.typ == "NBIRTH" {
		node.outlast(w, t, m.bdSeq(), sp.came, sp.isBridged)
		node.releaseDead(w, t, m.bdSeq())
		sp.forgetAll(w, place, node)
		node.born, node.needed, node.skipped, node.isDeaf = true, false, false, false
		node.bdSeq, node.seq, node.newest = m.bdSeq(), uint8(m.seq), int64(uint8(m.seq))
		node.handover, node.numbers = node.handOver(w, t), nil
	} else {
		node.follow(w, place, uint8(m.seq), func() bool { return isSubscribed(sp.filters, commandTopic(t.group, t.node)) })
	}
	if t.typ != "NBIRTH" && node.heard == 0 && sp.isRelayed {
		node.resumed = &resumption{uint8(m.seq), crc32.ChecksumIEEE(payload), sp.isResent}
	}
	if t.typ == "DDEATH" || t.typ == "DBIRTH" && !node.born {
		node.noteBreak(t.device)
	}
	if d := node.devices[t.device]; d != nil && t.typ == "DDEATH" {
		node.backdate(w, place, d, timeOf(m.millis))
	}
	if t.typ == "DBIRTH" && node.devices[t.device] != nil {
		node.outlast(w, t, node.bdSeq, sp.came, sp.isBridged)
	}
	node.heard, node.sent, node.history = w.Arrived, 0, 0
	node.stamps.note(timeOf(m.millis), w.Arrived)
	if t.typ == "DBIRTH" || t.typ == "DDEATH" {
		sp.forget(w, place, node, t.device)
	}
	if t.typ != "DDEATH" {
		err = sp.readMetrics(w, place, t, node, &m)
	}
	if err != nil {
		node.noteBreak(t.device)
	}
	if node.numbers != nil && sp.isRelayed {
		w.AddNumber(node.numbers, node.number(node.seq, crc32.ChecksumIEEE(payload)))
	}
	return err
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

// noteRead takes packets of any sort. They show that the connection was alive when they came, and no later.
func (sp *sparkplug) noteRead(w *field.Write) {
	sp.came, sp.read = max(sp.came, w.Came), w.Arrived
}

func (sp *sparkplug) node(t topic) (*edgeNode, error) {
	key := [2]string{t.group, t.node}
	switch {
	case sp.nodes[key] != nil:
		return sp.nodes[key], nil
	case len(sp.nodes) == maxNodes || len(t.group)+len(t.node) > maxName:
		return nil, fmt.Errorf("one connection may have %d edge nodes at most, with names of up to %d bytes", maxNodes, maxName)
	case sp.nodes == nil:
		sp.nodes = map[[2]string]*edgeNode{}
	}
	sp.nodes[key] = &edgeNode{devices: map[string]*device{}, held: map[string]*held{}, bdSeq: noBdSeq}
	return sp.nodes[key], nil
}

// lose notes that a message has been lost since the last. It may have held any change, live or else
// the next of the node's history, and only a new birth says what holds now.
func (n *edgeNode) lose(w *field.Write, place int) {
	n.skipped, n.needed, n.resumed, n.handover, n.outlasted = n.born, true, nil, nil, nil
	for _, h := range n.held {
		h.unbroken = false
	}
	for _, d := range n.devices {
		d.doubt(w, place, field.Lost, n.heard)
		for _, t := range slices.Compact([]sample.Time{n.sent, n.history}) {
			if t != 0 {
				d.doubt(w, place, field.LostAfter, t)
			}
		}
	}
}

// lose takes the topic of a message that could not be read.
func (sp *sparkplug) lose(w *field.Write, place int, topicText string) {
	if t, err := parseTopic(topicText); err == nil && !strings.HasSuffix(t.typ, "CMD") {
		sp.loseOf(w, place, t)
	}
}

func (sp *sparkplug) loseOf(w *field.Write, place int, t topic) {
	if node := sp.nodes[[2]string{t.group, t.node}]; node != nil {
		if node.lose(w, place); strings.HasSuffix(t.typ, "BIRTH") {
			node.suspendAliases(w.Arrived)
			for _, d := range node.devices {
				d.missed = []int64{missedForGood}
			}
		}
	}
}

func (sp *sparkplug) readMetrics(w *field.Write, place int, t topic, node *edgeNode, payload *message) error {
	birth := strings.HasSuffix(t.typ, "BIRTH")
	d := node.devices[t.device]
	if d == nil {
		if sp.metrics >= maxMetrics || len(t.device) > maxName {
			return errTooMany
		}
		d = &device{turbine: turbineOf(w, t.device, t.node), byName: map[string]*declared{}, byAlias: map[uint64]*declared{}}
		d.born, d.since = birth, sp.came
		node.devices[t.device] = d
		sp.metrics++
	}
	var part *field.Part
	hold := node.holder(w, place, t, d)
	payload.eachMetric(func(m *metric, unread error) {
		m.millis = cmp.Or(m.millis, payload.millis)
		var err error
		switch {
		case unread != nil && errors.Is(unread, errNotSparkplug):
			err = unread
			node.lose(w, place)
		case birth:
			err = sp.declare(d, m)
		case d.identify(m):
		case m.selfContained():
			node.needed, err = true, sp.declare(d, m)
		case (d.isSuspended || !d.born && !sp.tellsRefusals) && unread == nil && hold(m):
			node.needed = true
			return
		default:
			node.needed, err = true, undeclared(t, node, d, m)
		}
		if err != nil {
			node.noteBreak(t.device)
			w.Malformed(place, err)
			return
		}
		if m.declared.isHousekeeping {
			return
		}
		if part == nil {
			part = w.Turbine(place, d.turbine)
		}
		if part == nil {
			node.noteBreak(t.device)
			return
		}
		if birth { // Its values may have long been in force.
			node.sent = max(node.sent, timeOf(payload.millis))
		} else {
			node.sent = max(node.sent, m.time())
		}
		if m.historical {
			node.history = max(node.history, m.time())
		}
		if unread != nil {
			w.RefuseSample(place, part, m.name, m.time(), unread)
			return
		}
		d.add(w, place, part, m, node.modeOf(m, birth))
	})
	if birth {
		_, d.refused = w.ProblemAt(place)
		if isWhole := node.release(w, t, d); part != nil {
			node.carryOn(w, t, d, part, isWhole, sp.isRelayed)
		}
		w.Declare(t.source(), d.summary(w, part, node.bdSeq))
	}
	return nil
}

func undeclared(t topic, node *edgeNode, d *device, m *metric) error {
	switch {
	case d.born:
		return fmt.Errorf("no birth has declared the metric %.80q, alias %d", m.name, m.alias)
	case node.born:
		return fmt.Errorf("device %.40q has sent no DBIRTH", t.device)
	}
	return errors.New("the edge node has sent no NBIRTH on this connection")
}

var errTooMany = fmt.Errorf("one connection may declare %d metrics and devices, with names of up to %d bytes", maxMetrics, maxName)

// turbineOf takes a device's name and its node's, and returns the first that is a turbine's.
func turbineOf(w *field.Write, names ...string) []byte {
	for _, name := range names {
		if _, ok := w.TurbineNumber(name); ok {
			return []byte(name)
		}
	}
	return nil
}

func (sp *sparkplug) declare(d *device, m *metric) error {
	if sp.metrics >= maxMetrics || len(m.name) > maxName {
		return errTooMany
	}
	if d.identify(m) {
		return nil // A birth may carry history for a metric, after declaring it.
	}
	entry := &declared{name: bytes.Clone(m.name), alias: m.alias, datatype: m.datatype, isHousekeeping: isHousekeeping(m.name)}
	d.byName[string(m.name)], m.declared = entry, entry
	sp.metrics++
	if m.hasAlias {
		d.byAlias[m.alias] = entry
		if d.recent != nil {
			d.recent[m.alias&uint64(len(d.recent)-1)] = entry
		}
	}
	return nil
}

// identify fills in what a data message leaves out.
func (d *device) identify(m *metric) bool {
	var entry *declared
	if len(m.name) > 0 || !m.hasAlias {
		entry = d.byName[string(m.name)]
	} else if !d.isSuspended {
		entry, m.isGuessed = d.withAlias(m.alias), len(d.missed) > 0
	}
	if entry != nil {
		m.name, m.datatype, m.declared = entry.name, cmp.Or(entry.datatype, m.datatype), entry
	}
	return entry != nil
}

func (d *device) withAlias(alias uint64) *declared {
	if len(d.recent) <= len(d.byAlias) {
		d.recent = make([]*declared, 1<<bits.Len(uint(len(d.byAlias))))
	}
	slot := &d.recent[alias&uint64(len(d.recent)-1)]
	if *slot == nil || (*slot).alias != alias {
		*slot = d.byAlias[alias]
	}
	return *slot
}

func isHousekeeping(name []byte) bool {
	for _, prefix := range [...]string{"bdSeq", "Node Control/", "Device Control/", "Properties/"} {
		if len(name) >= len(prefix) && string(name[:len(prefix)]) == prefix {
			return true
		}
	}
	return false
}

func (n *edgeNode) modeOf(m *metric, birth bool) field.Mode {
	switch {
	case m.historical && !n.skipped:
		return field.Replayed
	case birth && !m.historical:
		return field.Birth
	}
	return field.Live
}

func (m *metric) time() sample.Time { return timeOf(m.millis) }

func timeOf(millis uint64) sample.Time {
	if millis == 0 {
		return field.NoTime
	}
	return sample.Time(min(millis, 9e12)) * sample.Millisecond
}

func (d *device) add(w *field.Write, place int, part *field.Part, m *metric, mode field.Mode) {
	r := field.Reading{Time: m.time(), Quality: m.quality, Mode: mode, Born: d.since}
	if m.null {
		r.Quality = sample.Bad
	}
	if m.isGuessed {
		w.Guess(&r, series.AliasHolds)
	}
	if m.valueField == 0 && !m.null {
		w.AddText(place, part, m.name, r)
		return
	}
	var err error
	r.Value, err = m.value()
	if err == nil {
		w.AddAgain(place, part, m.name, &m.declared.memo, &r)
	} else if w.Knows(part, m.name) {
		w.RefuseSample(place, part, m.name, r.Time, fmt.Errorf("%.80q: %w", m.name, err))
	}
}

// doubt says that the device's report-on-change sensors no longer vouch for their last values.
func (d *device) doubt(w *field.Write, place int, mode field.Mode, since sample.Time) {
	var part *field.Part
	for _, m := range d.byName {
		if isHousekeeping(m.name) {
			continue
		}
		if part == nil {
			part = w.Turbine(place, d.turbine)
		}
		if part == nil {
			return
		}
		w.Add(place, part, m.name, field.Reading{Mode: mode, Time: since, Born: d.since})
	}
}

func (sp *sparkplug) forget(w *field.Write, place int, node *edgeNode, name string) {
	if d := node.devices[name]; d != nil {
		sp.end(w, place, d, w.Arrived)
		sp.metrics -= len(d.byName) + 1
		delete(node.devices, name)
	}
}

// end doubts a device's values from when its connection was last read. After a stall, a birth on
// another may have come before that, so they are also doubted from when its last message came.
func (sp *sparkplug) end(w *field.Write, place int, d *device, read sample.Time) {
	d.doubt(w, place, field.Doubt, read)
	if sp.came < sp.read && sp.came < read {
		d.doubt(w, place, field.Doubt, sp.came)
	}
}

func (sp *sparkplug) forgetAll(w *field.Write, place int, node *edgeNode) {
	for name := range node.devices {
		sp.forget(w, place, node, name)
	}
}

// hangUp does what the nodes' wills would: they died when their connection was last heard. A
// node that has been born again on another connection is not affected.
func (sp *sparkplug) hangUp(w *field.Write, heard sample.Time) {
	for _, node := range sp.nodes {
		for _, d := range node.devices {
			sp.end(w, 0, d, heard)
		}
	}
}

// noteStanding has all nodes born again if the farm has dropped this edge meanwhile. It has then doubted their values.
func (sp *sparkplug) noteStanding(standing sample.Time) {
	if standing == sp.standing {
		return
	}
	sp.standing = standing
	for _, node := range sp.nodes {
		node.needed, node.dropped = true, cmp.Or(node.dropped, sample.Now())
	}
}

func commandTopic(group, node string) string { return sparkplugRoot + "/" + group + "/NCMD/" + node }

// askForBirths asks the nodes that need one.
func (sp *sparkplug) askForBirths(s *session, now sample.Time) {
	for key, node := range sp.nodes {
		if !node.needed || now-node.asked < askEvery && (!node.isUrgent || now-node.asked < askSoonest) {
			continue
		}
		command := packet{topic: commandTopic(key[0], key[1]), payload: rebirthCommand(now)}
		if s.publish(command) {
			node.asked, node.isUrgent = now, false
		}
	}
}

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
