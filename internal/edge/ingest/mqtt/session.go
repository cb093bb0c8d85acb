package mqtt

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	v5 "github.com/eclipse/paho.golang/packets"
	v3 "github.com/eclipse/paho.mqtt.golang/packets"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
)

// errorsTopic tells a client what was refused. MQTT 3.1.1 has no other way.
const errorsTopic = "windsnap/errors"

var errNotAuthorized = errors.New("the gateway may no longer send")

// session is what MQTT has a server remember of a client. It ends with its connection: the client
// may go on at another edge, and packet ids remembered here would then stand for other messages.
// What must outlast it, to take a QoS 2 message once, is in the farm's logs.
type session struct {
	inputs         *field.Inputs
	conn           politeConn
	codec          codec
	hello          packet
	who, certified trust.Identity

	out         []byte      // The answers to the packets in hand.
	heard       sample.Time // When the last packet was read.
	came        sample.Time // The earliest that it may have come, if this process had stood still.
	connected   sample.Time
	saidGoodbye atomic.Bool
	hungUp      chan struct{} // Closed once there is no more to read.
	filters     []string
	opening     opening
	// unreleased has the QoS 2 messages that have been taken, and whose PUBREL has not come.
	unreleased map[uint16]*field.Message
	sender     *field.Sender
	will       *packet
	sparkplug  sparkplug
}

// connect reads the CONNECT packet. It refuses the client, or else returns the CONNACK that accepts it.
func (s *session) connect() (accepted packet, err error) {
	if err := s.conn.SetDeadline(time.Now().Add(patience)); err != nil {
		return packet{}, err
	}
	s.hello, err = s.codec.read()
	if err != nil {
		return packet{}, err
	}
	if s.hello.code == v3.ErrProtocolViolation {
		return packet{}, errMalformed
	}
	reply := s.admit()
	if reply.code != 0 {
		_ = s.write(s.appendPacket(nil, reply)) // The connection ends either way.
		return packet{}, fmt.Errorf("refused with code %#x", reply.code)
	}
	s.heard, s.will, s.unreleased = sample.Now(), s.hello.will, map[uint16]*field.Message{}
	s.connected, s.came, s.sparkplug.connected = s.heard, s.heard, s.heard
	return reply, nil
}

// admit returns the CONNACK.
func (s *session) admit() packet {
	if s.hello.code != 0 {
		return packet{typ: v5.CONNACK, code: s.hello.code, reason: s.hello.reason}
	}
	if s.inputs.Sink.Catalog() == nil || s.inputs.IsOutdated() {
		return packet{typ: v5.CONNACK, code: serverUnavailable, reason: "this edge machine lacks its farm's catalogue"}
	}
	if err := s.identify(); err != nil {
		return packet{typ: v5.CONNACK, code: badCredentials, reason: err.Error()}
	}
	answer := packet{typ: v5.CONNACK}
	if s.hello.clientID == "" {
		s.hello.clientID = rand.Text()
		answer.clientID = s.hello.clientID
	}
	s.sparkplug.client = s.hello.clientID
	return answer
}

// identify is asked again for each commit, so that a revoked token ends the connection.
func (s *session) identify() error {
	state := s.conn.ConnectionState()
	who, err := s.inputs.Identify(&state, &s.certified, s.hello.password)
	if err != nil {
		s.inputs.Refused(protocol, s.who.Name, field.Unauthenticated, 1, err.Error())
		return err
	}
	s.who = who
	return nil
}

func (s *session) write(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	_ = s.conn.SetWriteDeadline(time.Now().Add(patience)) // If it fails, so does the write.
	_, err := s.conn.Write(data)
	return err
}

// appendPacket leaves out what the client has said that it doesn't take.
func (s *session) appendPacket(dst []byte, p packet) []byte {
	const headers = 64
	limit := int(s.hello.maxSize)
	tooBig := limit > 0 && len(p.reason)+len(p.topic)+len(p.payload)+headers > limit
	if tooBig && p.typ == v5.PUBLISH {
		return dst
	}
	mayExplain := !s.hello.terse || p.typ == v5.CONNACK || p.typ == v5.DISCONNECT
	if tooBig || !mayExplain {
		p.reason = ""
	}
	out := bytes.NewBuffer(dst)
	_ = s.codec.write(out, p) // A buffer takes anything.
	return out.Bytes()
}

func (s *session) send(p packet) { s.out = s.appendPacket(s.out, p) }

// begin starts a write, if the gateway may still send.
func (s *session) begin() (*field.Write, error) {
	if err := s.identify(); err != nil {
		return nil, fmt.Errorf("%w: %w", errNotAuthorized, err)
	}
	return s.inputs.NewWrite(protocol, s.who)
}

// handle adds packets to a write while it has room, and returns the rest. It leaves in s.out
// the answers that are due once the write is on two disks. An error ends the session.
func (s *session) handle(w *field.Write, packets []packet) (rest []packet, err error) {
	w.ReadOn(s.connected, s.hungUp)
	w.SaidGoodbye = &s.saidGoodbye
	s.heard, s.came, s.out = w.Arrived, w.Came, nil
	s.hear(w)
	s.sender.VouchAgain(w)
	s.sparkplug.begin(w)
	place := 0
	for err == nil && place < len(packets) && w.Len() < field.HalfFull {
		err = s.take(w, place, &packets[place])
		place++
	}
	s.sparkplug.finish(w)
	s.recallNodes(w)
	s.askForBirths(s.heard)
	return packets[place:], err
}

func (s *session) hear(w *field.Write) {
	if s.sender == nil {
		s.sender = w.NewSender(s.hello.clientID, s.connected)
		s.noteWill()
	}
	s.sender.Hear(w)
}

// hasJSONWill reports whether the will has samples. One on any other topic has nobody to hear it, and a Sparkplug one says what the end of its connection does.
func (s *session) hasJSONWill() bool {
	return s.will != nil && strings.HasPrefix(s.will.topic+"/", jsonRoot+"/")
}

// noteWill tells the sender which sensors the will is of.
func (s *session) noteWill() {
	if !s.hasJSONWill() {
		return
	}
	if trial, err := s.inputs.NewWrite(protocol, s.who); err == nil {
		s.decode(trial, 0, s.will)
		s.sender.SetWill(trial)
	}
}

// handleQuiet returns what is to be sent though no packet has come.
func (s *session) handleQuiet() []byte {
	s.out = nil
	s.sparkplug.eachLink(func(_ *link, n *edgeNode) { n.noteStanding() })
	s.askForBirths(sample.Now())
	return s.out
}

func (s *session) take(w *field.Write, place int, p *packet) error {
	s.opening.note(p)
	switch p.typ {
	case v5.PUBLISH:
		s.takePublish(w, place, p)
	case v5.PUBREL:
		reply := packet{typ: v5.PUBCOMP, id: p.id}
		if m := s.unreleased[p.id]; m != nil {
			w.Release(place, m)
		} else {
			reply.code = packetIDNotFound
			w.ReleaseID(s.sender, p.id)
		}
		delete(s.unreleased, p.id)
		s.send(reply)
	case v5.PINGREQ:
		s.sender.Idle(w)
		s.send(packet{typ: v5.PINGRESP})
	case v5.SUBSCRIBE:
		s.subscribe(p)
	case v5.UNSUBSCRIBE:
		s.unsubscribe(p)
	case v5.DISCONNECT:
		if p.code == 0 {
			s.will = nil
			s.sender.CancelWill(w)
		}
	default:
		return errMalformed
	}
	return nil
}

func (s *session) takePublish(w *field.Write, place int, p *packet) {
	defer p.release()
	message := s.unreleased[p.id]
	switch {
	case p.qos < 2:
		s.decode(w, place, p)
	case message == nil:
		message = &field.Message{From: s.sender, Name: p.name(), Resent: p.resent, ID: p.id}
		w.AddMessage(message, func() { s.decode(w, place, p) })
	}
	reply := packet{typ: v5.PUBACK, id: p.id}
	if problem, ok := w.ProblemAt(place); ok {
		reply.code, reply.reason = s.report(p.topic, problem), problem.Message
	}
	if p.qos == 2 {
		reply.typ = v5.PUBREC
		// In MQTT 5 a refusal ends the exchange, and frees its id.
		if reply.code == 0 || s.codec.version != 5 {
			s.unreleased[p.id] = message
		}
	}
	if p.qos > 0 {
		s.send(reply)
	}
}

// decode adds a message's samples.
func (s *session) decode(w *field.Write, place int, p *packet) {
	root, rest, _ := strings.Cut(p.topic, "/")
	switch {
	case p.tooBig:
		w.RefuseAll(place, field.TooLarge, errTooBig, func() { s.loseUnread(w, place, root, rest) })
	case root == jsonRoot && isEcho(w, rest, p.payload):
	case root == jsonRoot && s.isBridge() && p != s.will:
		w.AddRetained(s.mayBeReplay(p), func() { decodeJSON(w, place, rest, p.payload) })
	case root == jsonRoot:
		decodeJSON(w, place, rest, p.payload)
	case root == sparkplugRoot:
		s.sparkplug.tellsRefusals = p.qos > 0 && s.codec.version == 5
		s.sparkplug.isBridged = s.isBridge() || s.sparkplug.recalled
		s.sparkplug.isRelayed, s.sparkplug.isResent = p.qos > 0 && s.sparkplug.isBridged, p.resent
		if s.sparkplug.filters = s.filters; s.will != nil {
			s.sparkplug.will = s.will.topic
		}
		s.sparkplug.decode(w, place, rest, p.payload)
	case isBridgeState(p.topic):
	default:
		w.Malformed(place, fmt.Errorf("the topic must start with %s/ or %s/, and %.80q doesn't", jsonRoot, sparkplugRoot, p.topic))
	}
}

// loseUnread adds a message of which only the topic is known.
func (s *session) loseUnread(w *field.Write, place int, root, rest string) {
	switch root {
	case jsonRoot:
		decodeJSON(w, place, rest, []byte("{")) // As if it were cut short.
	case sparkplugRoot:
		s.sparkplug.lose(w, place, rest)
	}
}

// report publishes a refusal, and returns its reason code.
func (s *session) report(topic string, problem field.Problem) byte {
	text, _ := json.Marshal(map[string]string{"topic": topic, "reason": problem.Reason, "message": problem.Message})
	s.publish(packet{topic: errorsTopic, payload: text})
	switch problem.Reason {
	case field.Forbidden:
		return notAuthorized
	case field.Malformed:
		return payloadFormatInvalid
	}
	return unspecifiedError
}

// hangUp commits what the end of the connection means, given its cause. The client may already
// have gone on at another edge, so nothing here may outrank what it has sent there.
func (s *session) hangUp(ctx context.Context, cause error) (wait func() error) {
	w, err := s.inputs.NewWrite(protocol, s.who)
	if err != nil {
		return func() error { return err }
	}
	w.ReadOn(s.connected, s.hungUp)
	s.hear(w)
	s.sparkplug.hangUp(w, s.heard)
	ended := w.Came
	if errors.Is(cause, os.ErrDeadlineExceeded) {
		ended = s.came // The end was noticed late.
	}
	s.sender.End(w, s.came, ended, s.saidGoodbye.Load())
	if s.hasJSONWill() && !errors.Is(cause, errNotAuthorized) {
		s.sender.EndWithWill(w, ended)
		s.decode(w, 0, s.will)
	}
	return w.Start(ctx)
}

// farewell tells an MQTT 5 client why the edge ends the connection. MQTT 3.1.1 has no way.
func (s *session) farewell(cause error) []byte {
	if s.codec.version != 5 {
		return nil
	}
	p := packet{typ: v5.DISCONNECT, reason: cause.Error()}
	switch {
	case errors.Is(cause, errTakenOver):
		p.code, p.reason = sessionTakenOver, errTakenOver.Error()
	case errors.Is(cause, os.ErrDeadlineExceeded):
		p.code, p.reason = keepAliveTimeout, "nothing came within the keep-alive time"
	case errors.Is(cause, errMalformed):
		p.code, p.reason = malformedPacket, errMalformed.Error()
	case errors.Is(cause, errNotAuthorized):
		p.code = notAuthorized
	default:
		return nil // The client is to come back, and Mosquitto's doesn't after a DISCONNECT.
	}
	return s.appendPacket(nil, p)
}
