package mqtt

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	v5 "github.com/eclipse/paho.golang/packets"
	v3 "github.com/eclipse/paho.mqtt.golang/packets"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
)

const (
	// maxControl bounds every packet but PUBLISH. It is also room for a PUBLISH's topic.
	maxControl = 68 << 10
	maxPublish = field.MaxMessage + maxControl
)

// Reason codes of MQTT 5.
const (
	noSubscriptionExisted = 0x11
	unspecifiedError      = 0x80
	malformedPacket       = 0x81
	badCredentials        = 0x86
	notAuthorized         = 0x87
	serverUnavailable     = 0x88
	badAuthMethod         = 0x8C
	keepAliveTimeout      = 0x8D
	sessionTakenOver      = 0x8E
	topicFilterInvalid    = 0x8F
	packetIDNotFound      = 0x92
	quotaExceeded         = 0x97
	payloadFormatInvalid  = 0x99
	sharedNotSupported    = 0x9E
)

var (
	errMalformed = errors.New("malformed MQTT packet")
	errTooBig    = errors.New("the payload is over 4 MiB: send fewer samples at a time")
)

// packet is a control packet of either version, in either direction. The two Paho
// libraries, one for each version, turn it into bytes and back.
type packet struct {
	typ     byte
	size    int // As it was read.
	id      uint16
	qos     byte
	topic   string
	payload []byte
	retain  bool
	resent  bool // The DUP flag.
	tooBig  bool // The payload was skipped.
	filters []string
	codes   []byte // For each filter, the QoS that is asked for, or the answer.

	clientID, password string
	keepAlive          uint16
	maxSize            uint32 // The largest packet that the client takes, or zero.
	terse              bool   // The client wants no reasons in words.
	will               *packet

	borrowed *[]byte // Where the payload is, if that is from bodies.

	code   byte
	reason string
}

// name is a hash of a PUBLISH's id and content.
func (p *packet) name() uint32 {
	name := crc32.Update(uint32(p.id), crc32.IEEETable, []byte(p.topic))
	return crc32.Update(name, crc32.IEEETable, p.payload)
}

// codec reads and writes one connection's packets. CONNECT sets its version.
type codec struct {
	reader   *bufio.Reader
	version  byte
	isBridge bool
}

func (c *codec) read() (p packet, err error) {
	first, err := c.reader.ReadByte()
	if err != nil {
		return p, err
	}
	// MQTT's variable byte integer is Go's uvarint.
	size, err := binary.ReadUvarint(c.reader)
	if err != nil {
		return p, err
	}
	p.typ, p.resent, p.retain = first>>4, first&0x08 != 0, first&0x01 != 0
	keep := size
	switch {
	case size >= 1<<28 || (p.typ == v5.CONNECT) != (c.version == 0) || p.typ != v5.PUBLISH && size > maxControl:
		return p, errMalformed
	case size > maxPublish:
		keep, p.tooBig = maxControl, true
	}
	p.size = int(keep)
	body := p.room(p.size)
	if _, err := io.ReadFull(c.reader, body); err != nil {
		return p, err
	}
	if _, err := c.reader.Discard(int(size - keep)); err != nil {
		return p, err
	}
	if err := c.parse(&p, first, body); err != nil {
		return p, errors.Join(errMalformed, err)
	}
	if !p.valid() {
		return p, errMalformed
	}
	return p, nil
}

func (c *codec) parse(p *packet, first byte, body []byte) error {
	switch p.typ {
	case v5.CONNECT:
		c.version = c.readVersion(body)
	case v5.DISCONNECT:
		// Only its reason matters. Paho can't read the usual one, which leaves that out.
		if len(body) > 0 {
			p.code = body[0]
		}
		return nil
	}
	// Paho would copy a payload several times, so it gets only what comes before that.
	head := body[:c.payloadAt(first, body)]
	p.payload = body[len(head):]
	p.tooBig = p.tooBig || len(p.payload) > field.MaxMessage
	whole := bytes.NewReader(append(binary.AppendUvarint([]byte{first}, uint64(len(head))), head...))
	if c.version == 5 {
		return p.from5(whole)
	}
	return p.from3(whole)
}

// readVersion returns 5, or else 4, which reads 3.1 too and refuses the rest. It clears the
// top bit of a CONNECT's version, with which Mosquitto says that it is a bridge.
func (c *codec) readVersion(connect []byte) byte {
	for _, name := range []string{"\x00\x04MQTT", "\x00\x06MQIsdp"} {
		if len(connect) > len(name) && bytes.HasPrefix(connect, []byte(name)) {
			c.isBridge = connect[len(name)]&0x80 != 0
			connect[len(name)] &^= 0x80
		}
	}
	if bytes.HasPrefix(connect, []byte("\x00\x04MQTT\x05")) {
		return 5
	}
	return 4
}

// valid checks what Paho leaves to its caller.
func (p *packet) valid() bool {
	switch p.typ {
	case v5.PUBLISH:
		return p.qos <= 2 && (p.qos == 0 || p.id != 0)
	case v5.SUBSCRIBE:
		return len(p.filters) > 0 && slices.Max(p.codes) <= 2
	case v5.UNSUBSCRIBE:
		return len(p.filters) > 0
	}
	return true
}

// bodies holds the buffers of large packets that have been decoded. A new one for each
// would be cleared, filled from cold memory, and collected.
var bodies = sync.Pool{New: func() any { return new([]byte) }}

func (p *packet) room(size int) []byte {
	const least, most = 4 << 10, 256 << 10
	if size < least || size > most {
		return make([]byte, size)
	}
	p.borrowed = bodies.Get().(*[]byte)
	*p.borrowed = slices.Grow((*p.borrowed)[:0], size)[:size]
	return *p.borrowed
}

// release ends the use of a packet's payload.
func (p *packet) release() {
	if p.borrowed != nil {
		bodies.Put(p.borrowed)
	}
	p.payload, p.borrowed = nil, nil
}

// payloadAt steps over a PUBLISH's topic, packet id and properties. It returns the end
// of any other packet, and of one that is cut short.
func (c *codec) payloadAt(first byte, body []byte) int {
	if first>>4 != v5.PUBLISH || len(body) < 2 {
		return len(body)
	}
	at := 2 + int(binary.BigEndian.Uint16(body))
	if qos := first >> 1 & 3; qos > 0 {
		at += 2
	}
	if c.version == 5 && at < len(body) {
		size, n := binary.Uvarint(body[at:])
		if n <= 0 || size > uint64(len(body)) {
			return len(body)
		}
		at += n + int(size)
	}
	return min(at, len(body))
}

func (p *packet) from5(r io.Reader) error {
	read, err := v5.ReadPacket(r)
	if err != nil {
		return err
	}
	p.id = read.PacketID()
	switch c := read.Content.(type) {
	case *v5.Connect:
		p.clientID, p.password, p.keepAlive = c.ClientID, string(c.Password), c.KeepAlive
		if c.Properties.MaximumPacketSize != nil {
			p.maxSize = *c.Properties.MaximumPacketSize
		}
		p.terse = c.Properties.RequestProblemInfo != nil && *c.Properties.RequestProblemInfo == 0
		if c.WillFlag {
			p.will = &packet{topic: c.WillTopic, payload: c.WillMessage}
		}
		if c.Properties.AuthMethod != "" {
			p.code, p.reason = badAuthMethod, "send the token as the password, with no authentication method"
		}
	case *v5.Publish:
		p.topic, p.qos = c.Topic, c.QoS
	case *v5.Subscribe:
		for _, s := range c.Subscriptions {
			p.filters = append(p.filters, s.Topic)
			p.codes = append(p.codes, s.QoS)
		}
	case *v5.Unsubscribe:
		p.filters = c.Topics
	}
	return nil
}

func (p *packet) from3(r io.Reader) error {
	read, err := v3.ReadPacket(r)
	if err != nil {
		return err
	}
	p.id = read.Details().MessageID
	switch c := read.(type) {
	case *v3.ConnectPacket:
		p.clientID, p.password, p.keepAlive, p.code = c.ClientIdentifier, string(c.Password), c.Keepalive, c.Validate()
		if c.WillFlag {
			p.will = &packet{topic: c.WillTopic, payload: c.WillMessage}
		}
	case *v3.PublishPacket:
		p.topic, p.qos = c.TopicName, c.Qos
	case *v3.SubscribePacket:
		p.filters, p.codes = c.Topics, c.Qoss
	case *v3.UnsubscribePacket:
		p.filters = c.Topics
	}
	return nil
}

func (c *codec) write(w io.Writer, p packet) error {
	if c.version != 5 {
		return p.to3().Write(w)
	}
	_, err := p.to5().WriteTo(w)
	return err
}

func (p *packet) to5() *v5.ControlPacket {
	out := v5.NewControlPacket(p.typ)
	properties := &v5.Properties{ReasonString: p.reason}
	switch c := out.Content.(type) {
	case *v5.Connack:
		properties.AssignedClientID, properties.SessionExpiryInterval = p.clientID, new(uint32(0))
		properties.SharedSubAvailable, properties.SubIDAvailable = new(byte(0)), new(byte(0))
		c.ReasonCode, c.Properties = p.code, properties
	case *v5.Puback:
		c.PacketID, c.ReasonCode, c.Properties = p.id, p.code, properties
	case *v5.Pubrec:
		c.PacketID, c.ReasonCode, c.Properties = p.id, p.code, properties
	case *v5.Pubcomp:
		c.PacketID, c.ReasonCode = p.id, p.code
	case *v5.Suback:
		c.PacketID, c.Reasons = p.id, p.codes
	case *v5.Unsuback:
		c.PacketID, c.Reasons = p.id, p.codes
	case *v5.Publish:
		c.Topic, c.Payload, c.Retain = p.topic, p.payload, p.retain
	case *v5.Disconnect:
		c.ReasonCode, c.Properties = p.code, properties
	case *v5.Pingresp:
	default:
		panic(fmt.Sprint("a server does not send packets of type ", p.typ))
	}
	return out
}

func (p *packet) to3() v3.ControlPacket {
	out := v3.NewControlPacket(p.typ)
	switch c := out.(type) {
	case *v3.ConnackPacket:
		switch c.ReturnCode = p.code; p.code {
		case badCredentials:
			c.ReturnCode = v3.ErrRefusedBadUsernameOrPassword
		case serverUnavailable:
			c.ReturnCode = v3.ErrRefusedServerUnavailable
		}
	case *v3.PubackPacket:
		c.MessageID = p.id
	case *v3.PubrecPacket:
		c.MessageID = p.id
	case *v3.PubcompPacket:
		c.MessageID = p.id
	case *v3.SubackPacket:
		c.MessageID = p.id
		for _, code := range p.codes {
			c.ReturnCodes = append(c.ReturnCodes, min(code, unspecifiedError)) // It has one code for all failures.
		}
	case *v3.UnsubackPacket:
		c.MessageID = p.id
	case *v3.PublishPacket:
		c.TopicName, c.Payload, c.Retain = p.topic, p.payload, p.retain
	}
	return out
}
