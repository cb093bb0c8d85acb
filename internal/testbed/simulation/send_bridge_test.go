package simulation

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

// In a million seeds from this one on, every gateway is a Sparkplug node that sends by alias, behind a bridge at QoS 1.
// The bridge may have a pool of connections, and lets messages overtake each other. The node is born only when asked, so a move parks its data.
const firstOfBridges = 78_000_000

// From this one on, for a million, the bridges have one connection, keep the order, and relay no commands. Aliases are declared fixed, and imports move sensors.
// A story with no other fault loses an edge twice.
const firstOfFixedAliases = 978_000_000

func hasFixedAliases(seed uint64) bool { return seed/1_000_000 == firstOfFixedAliases/1_000_000 }

func playBridges(t *testing.T, seed uint64, allowed []kind) {
	allowed = slices.DeleteFunc(slices.Clone(allowed), func(k kind) bool { return isProtocol(k) || k == clocks })
	s := draw(seed, append(allowed, kind(sparkplug)))
	if !hasFixedAliases(seed) {
		play(t, s, nil, nil)
		return
	}
	for i := range s.gateways {
		s.gateways[i].declared.quality, s.gateways[i].declared.aliases = api.QualityOPCClassic, api.AliasesFixed
	}
	if rng := rand.New(rand.NewPCG(seed, 8)); len(s.faults) == 0 {
		for _, at := range []sample.Time{10 * second, 40 * second} {
			s.add(fault{kind: []faultKind{kill, powerOff, pause}[rng.IntN(3)], farm: 1, machine: 1 + rng.IntN(s.edges), at: at, length: 8 * second})
		}
	}
	playMoves(t, s)
}

// bridge is what lies between such a node and the edges.
type bridge struct {
	rng *rand.Rand
	// pool has its connections. With spreads, they go to different edges.
	pool    []*broker
	spreads bool
	// queue is what no edge has acknowledged, and queued the message that has last been put there.
	queue  []*packets.Publish
	queued *reading
	// overtaken counts those at the start of queue that a later one has passed. overtaking is for how long some have been, so far for ever.
	overtaken  int
	overtaking *sample.Span
	isReborn   bool // It has delivered a birth since its queue was last empty.
}

// newBridge returns nil for the other seeds.
func (w *sparkplugWire) newBridge() *bridge {
	if hasFixedAliases(w.run.seed) {
		return &bridge{rng: rand.New(rand.NewPCG(w.run.seed, uint64(w.turbine))), pool: []*broker{{fieldSender: w.fieldSender}}}
	}
	if w.run.seed/1_000_000 != firstOfBridges/1_000_000 {
		return nil
	}
	b := &bridge{rng: rand.New(rand.NewPCG(w.run.seed, uint64(w.turbine)))}
	for range []int{1, 1, 2, 4}[b.rng.IntN(4)] {
		b.pool = append(b.pool, &broker{fieldSender: w.fieldSender})
	}
	// A pool that waited for an edge which is away would hold up all of the node's samples.
	b.spreads = len(w.run.faults) == 0 && b.rng.IntN(2) == 0
	return b
}

// relay is post for a bridge.
func (w *sparkplugWire) relay(ctx context.Context, addr string, message []*reading) (acked []*reading, err error) {
	b := w.bridge
	if len(message) > 0 && b.queued != message[0] {
		if slices.ContainsFunc(message, func(x *reading) bool { return !slices.Contains(w.declared, x.sensor) }) {
			b.queue = append(b.queue, w.birth())
		}
		cut := b.rng.IntN(len(message))
		b.queue, b.queued = append(b.queue, w.publish("NDATA", message[:cut]), w.publish("NDATA", message[cut:])), message[0]
	}
	if len(b.queue) == 0 && b.pool[0].conn != nil {
		if err := w.heedCommands(ctx); err != nil {
			return nil, err
		}
	}
	for len(b.queue) > 0 {
		if err := w.joinPool(ctx, addr); err != nil {
			return nil, err
		}
		next := 0
		if b.rng.IntN(5) == 0 && !hasFixedAliases(w.run.seed) {
			next = b.rng.IntN(min(len(b.queue), 3))
		}
		p, on := b.queue[next], b.pool[b.rng.IntN(len(b.pool))]
		p.QoS, p.PacketID = 1, 1
		w.noteOvertaken(max(b.overtaken, next))
		sent, isBirth := sample.Now(), strings.Contains(p.Topic, "/NBIRTH/")
		answer, err := on.ask(ctx, p)
		if isBirth {
			w.run.sent.mu.Lock()
			w.births = w.births.Add(sample.Span{From: sent, To: sample.Now() + milli})
			w.run.sent.mu.Unlock()
		}
		if p.Duplicate = true; err != nil {
			return nil, err
		}
		if ack, ok := answer.(*packets.Puback); !ok || ack.ReasonCode >= packets.PubackUnspecifiedError {
			return nil, fmt.Errorf("%w: %v", errRefused, answer)
		}
		if next < b.overtaken {
			w.noteOvertaken(b.overtaken - 1)
		}
		b.isReborn = b.isReborn || isBirth
		if b.queue = slices.Delete(b.queue, next, next+1); len(b.queue) > 0 {
			continue
		}
		if b.isReborn {
			w.run.sent.mu.Lock()
			w.rebirths, b.isReborn = append(w.rebirths, sample.Now()), false
			w.run.sent.mu.Unlock()
		}
		if err := w.heedCommands(ctx); err != nil {
			return nil, err
		}
	}
	b.queued = nil
	return message, nil
}

func (w *sparkplugWire) noteOvertaken(count int) {
	b := w.bridge
	w.run.sent.mu.Lock()
	defer w.run.sent.mu.Unlock()
	switch {
	case count > 0 && b.overtaken == 0:
		b.overtaking = &sample.Span{From: sample.Now(), To: sample.Forever}
		w.overtakings = append(w.overtakings, b.overtaking)
	case count == 0 && b.overtaken > 0:
		b.overtaking.To = sample.Now()
	}
	b.overtaken = count
}

// cameAfterAGap reports whether a sensor has samples in a span, and each overtook a message that then did not come for as long as a farm waits,
// or followed before the next birth. That message may have been a birth. A bridge that restarts loses its queue, and so leaves such a gap for good.
func (s *sensor) cameAfterAGap(span sample.Span) bool {
	const birthPatience = 5 * second
	var guessed sample.Spans
	for _, gap := range s.gateway.overtakings {
		until := sample.Forever
		if i := slices.IndexFunc(s.gateway.rebirths, func(at sample.Time) bool { return at > gap.From }); i >= 0 {
			until = s.gateway.rebirths[i]
		}
		if gap.Len() >= birthPatience {
			guessed = guessed.Add(sample.Span{From: gap.From - 1, To: until})
		}
	}
	marked := slices.DeleteFunc(slices.Clone(s.readings), func(x *reading) bool { return x.sent == 0 || !span.Has(x.stamp) })
	return len(marked) > 0 && !slices.ContainsFunc(marked, func(x *reading) bool {
		return !guessed.Meets(sample.Span{From: x.sent - 1, To: cmp.Or(x.acked, sample.Forever)})
	})
}

// A node sends each second. The message of 20 s overtakes another, and a birth has come by 30 s.
func TestChecksAllowAnUnconfirmedAliasOnlyFromAGapToABirth(t *testing.T) {
	for _, c := range []struct {
		gap, from, to sample.Time
		isRight       bool
	}{{9, 19, 20, true}, {9, 19, 30, true}, {4, 19, 20, false}, {9, 10, 15, false}, {9, 10, 20, false}, {9, 19, 40, false}} {
		s := &sensor{gateway: &gateway{overtakings: []*sample.Span{{From: 20 * second, To: (20 + c.gap) * second}}, rebirths: []sample.Time{second, 30 * second}}}
		for at := second; at <= minute; at += second {
			s.readings = append(s.readings, &reading{stamp: at, sent: at, acked: at + milli})
		}
		if c.isRight != s.cameAfterAGap(sample.Span{From: c.from * second, To: c.to * second}) {
			t.Errorf("the checks are wrong about %+v", c)
		}
	}
}

// heedCommands reads each connection, and has the node born again if one has asked for that.
func (w *sparkplugWire) heedCommands(ctx context.Context) error {
	for _, member := range w.bridge.pool {
		if _, err := member.ask(ctx, &packets.Pingreq{}); err != nil {
			return err
		}
		w.commanded, member.commanded = w.commanded || member.commanded, false
	}
	if w.commanded {
		w.bridge.queue = append(w.bridge.queue, w.birth())
	}
	return nil
}

func (w *sparkplugWire) joinPool(ctx context.Context, addr string) (err error) {
	for i, member := range w.bridge.pool {
		to := addr
		if w.bridge.spreads {
			to = w.edges[(slices.Index(w.edges, addr)+i)%len(w.edges)]
		}
		if member.conn != nil {
			continue
		}
		if member.conn, err = w.connect(ctx, to, mqttService); err != nil {
			return err
		}
		w.stays.begin(addr)
		hello := &packets.Connect{ProtocolName: "MQTT", ProtocolVersion: 5, CleanStart: true, ClientID: fmt.Sprint(w.gateway.addr, " ", i), Properties: &packets.Properties{}}
		commands := &packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "spBv1.0/+/NCMD/+"}}, Properties: &packets.Properties{}}
		if hasFixedAliases(w.run.seed) {
			hello.Password, hello.PasswordFlag = []byte(w.token()), true
			hello.WillFlag, hello.WillTopic, hello.WillMessage, hello.WillProperties = true, "$SYS/broker/connection/site/state", []byte("0"), &packets.Properties{}
			commands.Subscriptions[0].Topic = "windsnap/errors"
		}
		if _, err := member.ask(ctx, hello); err != nil {
			return err
		}
		if _, err := member.ask(ctx, commands); err != nil {
			return err
		}
	}
	return nil
}

func (w *sparkplugWire) hangUp() (again []*reading) {
	if w.bridge != nil {
		for _, member := range w.bridge.pool {
			member.close()
		}
	}
	return w.broker.hangUp()
}

func TestASwitchIsKnownThroughTheMovesOfABridgeThatRelaysNoCommands(t *testing.T) {
	playBridges(t, firstOfFixedAliases+105, []kind{switches})
}
