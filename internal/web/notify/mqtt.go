package notify

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"github.com/windsnap/windsnap/internal/web/model"
)

// Brokers are spoken to in MQTT 5. An earlier version acknowledges a message that it drops for want of permission.

// keepAlive is in seconds. A broker publishes the will after one and a half times as much silence.
const keepAlive = 10

// broker is a connection to one.
type broker struct {
	*paho.Client
	wire    net.Conn
	largest int // The most bytes of a packet, or zero.
	// refused is the length of the shortest payload that it has called too large, or zero. It may have a limit
	// that it doesn't announce, and Mosquitto hangs up on a payload over that.
	refused atomic.Int64
}

// isWithin reports whether a length is within the limit that the broker has announced.
func (b *broker) isWithin(topic string, payload []byte) bool {
	const mostOverhead = 16
	return b.largest == 0 || len(topic)+len(payload)+mostOverhead <= b.largest
}

// mayRefuse reports whether it has refused a payload of some length, or a shorter one.
func (b *broker) mayRefuse(length int) bool {
	refused := b.refused.Load()
	return refused != 0 && int64(length) >= refused
}

// connectBroker ends any other connection of the same client.
func connectBroker(ctx context.Context, address, client string, will *paho.WillMessage) (*broker, error) {
	u, err := url.Parse(address)
	if err != nil {
		return nil, errAddress
	}
	dial, usualPort := (&net.Dialer{}).DialContext, "1883"
	if u.Scheme == "mqtts" {
		dial, usualPort = (&tls.Dialer{}).DialContext, "8883"
	}
	ctx, cancel := context.WithTimeout(ctx, postLimit)
	defer cancel()
	wire, err := dial(ctx, "tcp", net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), usualPort)))
	if err != nil {
		return nil, transportError(err)
	}
	password, hasPassword := u.User.Password()
	b := &broker{Client: paho.NewClient(paho.ClientConfig{Conn: packets.NewThreadSafeConn(wire), PacketTimeout: postLimit}), wire: wire}
	answer, err := b.Connect(ctx, &paho.Connect{
		ClientID: client, CleanStart: true, KeepAlive: keepAlive, WillMessage: will,
		Username: u.User.Username(), UsernameFlag: u.User != nil, Password: []byte(password), PasswordFlag: hasPassword,
	})
	switch {
	case err == nil && answer.ReasonCode == 0:
		if p := answer.Properties; p != nil && p.MaximumPacketSize != nil {
			b.largest = int(*p.MaximumPacketSize)
		}
		return b, nil
	case answer == nil && (ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded)):
		err = transportError(err)
	case answer == nil || answer.ReasonCode < 0x80 || answer.ReasonCode == packets.ConnackUnsupportedProtocolVersion:
		err = errors.New("it did not answer as a broker of MQTT 5 does: check its version and port, and whether it wants mqtts://")
	case answer.ReasonCode == packets.ConnackBadUsernameOrPassword || answer.ReasonCode == packets.ConnackNotAuthorized:
		err = errors.New("the broker refused the user or password")
	default:
		err = answerError{fmt.Errorf("the broker refused the connection with code %#x", answer.ReasonCode), err.Error()}
	}
	wire.Close()
	return nil, err
}

// publish returns once the broker has taken a message. That retains it for some time, unless this is zero.
func (b *broker) publish(ctx context.Context, topic string, payload []byte, retainedFor time.Duration) error {
	if !b.isWithin(topic, payload) {
		return fmt.Errorf("%w: the broker takes no more than %d bytes", ErrContent, b.largest)
	}
	ctx, cancel := context.WithTimeout(ctx, postLimit)
	defer cancel()
	defer context.AfterFunc(ctx, func() { b.wire.Close() })() // The library's write heeds no context.
	message := &paho.Publish{Topic: topic, Payload: payload, QoS: 1, Retain: retainedFor > 0}
	if message.Retain {
		message.Properties = &paho.PublishProperties{MessageExpiry: new(uint32(retainedFor / time.Second))}
	}
	answer, err := b.Publish(ctx, message)
	switch {
	case err == nil:
		return nil
	case errors.Is(err, paho.ErrInvalidArguments):
		return errors.New("the broker must allow QoS 1 and retained messages")
	case answer == nil && ctx.Err() != nil:
		return transportError(ctx.Err())
	case answer == nil:
		return errors.New("the broker closed the connection")
	case answer.ReasonCode == packets.PubackNotAuthorized:
		return fmt.Errorf("the broker doesn't let this user publish to %s", topic)
	case answer.ReasonCode == packets.DisconnectPacketTooLarge:
		if !b.mayRefuse(len(payload)) {
			b.refused.Store(int64(len(payload)))
		}
		return fmt.Errorf("%w: the broker takes no message of %d bytes", ErrContent, len(payload))
	case answer.ReasonCode == packets.PubackPayloadFormatInvalid:
		return fmt.Errorf("%w: the broker answered with code %#x", ErrContent, answer.ReasonCode)
	}
	return fmt.Errorf("the broker refused a message with code %#x", answer.ReasonCode)
}

// leave ends the connection, and has the broker publish any will.
func (b *broker) leave() {
	_ = b.wire.SetDeadline(time.Now().Add(time.Second)) // A broker that misses the goodbye publishes the will too.
	_ = b.Disconnect(&paho.Disconnect{ReasonCode: packets.DisconnectDisconnectWithWillMessage})
}

func brokerKey(hook model.Webhook) [2]string { return [2]string{hook.URL, hook.Topic} }

// publishEvent uses the states' connection if this machine has that, since a broker may allow a user only one.
func (s *Sender) publishEvent(ctx context.Context, hook model.Webhook, event string, body []byte) error {
	topic := hook.Topic + "/events/" + event
	if shared, isShown := s.brokers.Load(brokerKey(hook)); isShown && !shared.(*broker).mayRefuse(len(body)) {
		return shared.(*broker).publish(ctx, topic, body, 0)
	}
	b, err := connectBroker(ctx, hook.URL, clientID(rand.Text()), nil)
	if err != nil {
		return err
	}
	defer b.leave()
	return b.publish(ctx, topic, body, 0)
}

// clientID makes one that every broker must accept: 23 letters and digits.
func clientID(of ...any) string {
	return fmt.Sprintf("windsnap%x", sha256.Sum256(fmt.Appendln(nil, of...)))[:23]
}
