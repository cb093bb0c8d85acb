package mqtt

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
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
	unspecifiedError     = 0x80
	badCredentials       = 0x86
	notAuthorized        = 0x87
	serverUnavailable    = 0x88
	payloadFormatInvalid = 0x99
)

var errMalformed = errors.New("malformed MQTT packet")

// packet is a control packet of either version, in either direction. The two Paho
// libraries, one for each version, turn it into bytes and back.
type packet struct {
	typ     byte
	id      uint16
	qos     byte
	topic   string
	payload []byte
	tooBig  bool // The payload was skipped.
	filters []string

	clientID, password string
	keepAlive          uint16
	maxSize            uint32 // The largest packet that the client takes, or zero.

	borrowed *[]byte // Where the payload is, if that is from bodies.

	code   byte
	reason string
}

// codec reads and writes one connection's packets. CONNECT sets its version.
type codec struct {
	reader  *bufio.Reader
	version byte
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
	p.typ = first >> 4
	keep := size
	switch {
	case size >= 1<<28 || (p.typ == v5.CONNECT) != (c.version == 0) || p.typ != v5.PUBLISH && size > maxControl:
		return p, errMalformed
	case size > maxPublish:
		keep, p.tooBig = maxControl, true
	}
	body := p.room(int(keep))
	if _, err := io.ReadFull(c.reader, body); err != nil {
		return p, err
	}
	if _, err := c.reader.Discard(int(size - keep)); err != nil {
		return p, err
	}
	if p.typ == v5.CONNECT {
		if c.version = 4; bytes.HasPrefix(body, []byte("\x00\x04MQTT\x05")) {
			c.version = 5
		}
	}
	// Paho would copy a payload several times, so it gets only what comes before that.
	head := body[:c.payloadAt(first, body)]
	whole := bytes.NewReader(append(binary.AppendUvarint([]byte{first}, uint64(len(head))), head...))
	if c.version == 5 {
		err = p.from5(whole)
	} else {
		err = p.from3(whole)
	}
	if err != nil || p.qos > 2 {
		return p, errors.Join(errMalformed, err)
	}
	p.payload = body[len(head):]
	p.tooBig = p.tooBig || len(p.payload) > field.MaxMessage
	return p, nil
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
	case *v5.Publish:
		p.topic, p.qos = c.Topic, c.QoS
	case *v5.Subscribe:
		for _, s := range c.Subscriptions {
			p.filters = append(p.filters, s.Topic)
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
	case *v3.PublishPacket:
		p.topic, p.qos = c.TopicName, c.Qos
	case *v3.SubscribePacket:
		p.filters = c.Topics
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
		c.PacketID = p.id
	case *v5.Suback:
		c.PacketID, c.Reasons = p.id, make([]byte, len(p.filters))
	case *v5.Unsuback:
		c.PacketID, c.Reasons = p.id, make([]byte, len(p.filters))
	case *v5.Publish:
		c.Topic, c.Payload = p.topic, p.payload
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
		c.MessageID, c.ReturnCodes = p.id, make([]byte, len(p.filters))
	case *v3.UnsubackPacket:
		c.MessageID = p.id
	case *v3.PublishPacket:
		c.TopicName, c.Payload = p.topic, p.payload
	}
	return out
}
