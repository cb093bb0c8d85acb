// Package mqtt takes samples over MQTT 3.1.1 and 5, as JSON or Sparkplug B. It is the
// end of the line, not a broker: it relays nothing between clients, and keeps no session
// past its connection. A PUBACK means that two machines hold every sample not refused.
package mqtt

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	v5 "github.com/eclipse/paho.golang/packets"
	"golang.org/x/net/netutil"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/net/trust"
)

const (
	protocol = "mqtt"
	// errorsTopic tells a client what was refused. MQTT 3.1.1 has no other way.
	errorsTopic = "windsnap/errors"

	patience       = 10 * time.Second
	maxConnections = 1024
	maxFilters     = 256
	// One commit takes the packets that came during the last, up to these limits.
	maxGroup, maxGroupBytes = 1024, 1 << 20
)

// Serve answers on a listener until ctx ends.
func Serve(ctx context.Context, l net.Listener, config *tls.Config, inputs *field.Inputs) {
	mtls.Serve(ctx, netutil.LimitListener(mtls.Sockets(l), maxConnections), func(raw net.Conn) {
		conn := tls.Server(raw, config)
		s := &session{inputs: inputs, conn: conn, out: bufio.NewWriter(conn), codec: codec{reader: bufio.NewReaderSize(conn, 32<<10)}}
		err := s.connect()
		if err == nil {
			err = s.serve(ctx)
			s.sparkplug.hangUp(ctx, s)
		}
		if errors.Is(err, errMalformed) {
			inputs.Refused(protocol, s.who.Name, field.Malformed, 1, errMalformed.Error())
		}
	})
}

// session is one connection.
type session struct {
	inputs *field.Inputs
	conn   *tls.Conn
	codec  codec
	out    *bufio.Writer

	hello     packet
	who       trust.Identity
	filters   []string
	sparkplug sparkplug
}

func (s *session) connect() (err error) {
	if err := s.conn.SetDeadline(time.Now().Add(patience)); err != nil {
		return err
	}
	if s.hello, err = s.codec.read(); err != nil {
		return err
	}
	reply := packet{typ: v5.CONNACK, code: s.hello.code}
	if reply.code != 0 {
		reply.reason = "the CONNECT packet is not valid"
	} else if err := s.identify(); err != nil {
		reply.code, reply.reason = badCredentials, err.Error()
	} else if s.inputs.Sink.Catalog() == nil {
		reply.code, reply.reason = serverUnavailable, "this edge machine has no catalogue yet"
	} else if s.hello.clientID == "" {
		reply.clientID = rand.Text()
	}
	s.send(reply)
	if err := s.out.Flush(); err != nil || reply.code == 0 {
		return err
	}
	return errors.New(reply.reason)
}

// identify is asked again for each commit, so that a revoked token ends the connection.
func (s *session) identify() error {
	state := s.conn.ConnectionState()
	who, err := s.inputs.Identify(&state, s.hello.password)
	if err != nil {
		s.inputs.Refused(protocol, s.who.Name, field.Unauthenticated, 1, err.Error())
		return err
	}
	s.who = who
	return nil
}

// send buffers a packet. An error shows at the next flush.
func (s *session) send(p packet) {
	if limit := int(s.hello.maxSize); limit > 0 && len(p.reason)+len(p.topic)+len(p.payload)+64 > limit {
		if p.reason = ""; p.typ == v5.PUBLISH {
			return
		}
	}
	_ = s.codec.write(s.out, p)
}

// serve reads on while a commit waits for its second copy, so that small messages share the next.
func (s *session) serve(ctx context.Context) error {
	groups, quit := make(chan []packet, 1), make(chan struct{})
	var readErr error
	go func() {
		defer close(groups)
		readErr = s.readGroups(groups, quit)
	}()
	defer func() {
		close(quit)
		s.conn.NetConn().Close()
		for range groups {
		}
	}()
	for group := range groups {
		err := s.handle(ctx, group)
		if err != nil && s.codec.version == 5 {
			s.send(packet{typ: v5.DISCONNECT, code: unspecifiedError, reason: err.Error()})
		}
		// A client that has hung up takes no answers, but what it sent still counts.
		if _ = s.out.Flush(); err != nil {
			return err
		}
	}
	return readErr
}

// readGroups keeps at most one group waiting, and adds to it while nobody has taken it.
func (s *session) readGroups(groups chan []packet, quit <-chan struct{}) error {
	for size := 0; ; {
		var deadline time.Time
		if s.hello.keepAlive > 0 {
			deadline = time.Now().Add(time.Duration(s.hello.keepAlive) * 1500 * time.Millisecond)
		}
		_ = s.conn.SetReadDeadline(deadline) // If it fails, so does the read.
		p, err := s.codec.read()
		if err != nil || p.typ == v5.DISCONNECT {
			return err
		}
		var group []packet
		select {
		case group = <-groups:
		default:
			size = 0
		}
		if size += len(p.payload) + len(p.topic); group != nil && (len(group) == maxGroup || size > maxGroupBytes) {
			groups <- group
			group, size = nil, len(p.payload)
		}
		select {
		case groups <- append(group, p):
		case <-quit:
			return nil
		}
	}
}

// handle commits a group's samples, and then answers its packets in order.
func (s *session) handle(ctx context.Context, group []packet) error {
	if err := s.identify(); err != nil {
		return err
	}
	w, err := s.inputs.NewWrite(protocol, s.who)
	if err != nil {
		return err
	}
	for place := range group {
		if p := &group[place]; p.typ == v5.PUBLISH {
			s.decode(w, place, p)
			p.release()
		}
	}
	problems, _, err := w.Commit(ctx)
	_ = s.conn.SetWriteDeadline(time.Now().Add(patience))
	if err != nil {
		return err
	}
	for place, p := range group {
		reply := packet{id: p.id, filters: p.filters}
		if len(problems) > 0 && problems[0].Place == place {
			reply.code, reply.reason = s.report(p.topic, problems[0]), problems[0].Message
			problems = problems[1:]
		}
		if err := s.answer(p, reply); err != nil {
			return err
		}
	}
	s.sparkplug.askForBirths(s)
	return nil
}

func (s *session) decode(w *field.Write, place int, p *packet) {
	if p.tooBig {
		w.Refuse(place, field.TooLarge, func() string { return "the payload is over 4 MiB: send fewer samples at a time" })
	} else if rest, ok := strings.CutPrefix(p.topic, "windsnap/"); ok {
		decodeJSON(w, place, rest, p.payload)
	} else if rest, ok := strings.CutPrefix(p.topic, namespace); ok {
		s.sparkplug.decode(w, place, rest, p.payload)
	} else {
		w.Malformed(place, fmt.Errorf("the topic must start with windsnap/ or %s, and %.80q doesn't", namespace, p.topic))
	}
}

// report publishes a refusal, and returns its reason code.
func (s *session) report(topic string, problem field.Problem) byte {
	text, _ := json.Marshal(map[string]string{"topic": topic, "reason": problem.Reason, "message": problem.Message})
	s.publish(errorsTopic, text)
	switch problem.Reason {
	case field.Forbidden:
		return notAuthorized
	case field.Malformed:
		return payloadFormatInvalid
	}
	return unspecifiedError
}

func (s *session) answer(p, reply packet) error {
	switch p.typ {
	case v5.PUBLISH:
		// QoS 2 needs no memory of packet ids, since resends are dropped by their times.
		reply.typ = [...]byte{0, v5.PUBACK, v5.PUBREC}[p.qos]
	case v5.PUBREL:
		reply.typ = v5.PUBCOMP
	case v5.PINGREQ:
		reply.typ = v5.PINGRESP
	case v5.SUBSCRIBE, v5.UNSUBSCRIBE:
		reply.typ = p.typ + 1
		s.filters = slices.DeleteFunc(s.filters, func(f string) bool { return slices.Contains(p.filters, f) })
		if p.typ == v5.SUBSCRIBE {
			if s.filters = append(s.filters, p.filters...); len(s.filters) > maxFilters {
				return fmt.Errorf("a client may have %d subscriptions at most", maxFilters)
			}
			defer announceHost(s, p.filters)
		}
	default:
		return errMalformed
	}
	if reply.typ != 0 {
		s.send(reply)
	}
	return nil
}

// publish sends at QoS 0, if the client has subscribed.
func (s *session) publish(topic string, payload []byte) {
	if slices.ContainsFunc(s.filters, func(filter string) bool { return matches(filter, topic) }) {
		s.send(packet{typ: v5.PUBLISH, topic: topic, payload: payload})
	}
}

func matches(filter, topic string) bool {
	levels := strings.Split(topic, "/")
	for want := range strings.SplitSeq(filter, "/") {
		switch {
		case want == "#":
			return true
		case len(levels) == 0 || want != "+" && want != levels[0]:
			return false
		}
		levels = levels[1:]
	}
	return len(levels) == 0
}
