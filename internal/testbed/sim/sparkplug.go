package sim

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"sync/atomic"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/windsnap/windsnap/internal/sample"
)

// Field numbers in Sparkplug B's Payload and Metric, and its type for a float.
const (
	payloadTimestamp, payloadMetric, payloadSeq                           = 1, 2, 3
	metricName, metricAlias, metricTimestamp, metricDatatype, metricFloat = 1, 2, 3, 4, 12
	metricHistorical                                                      = 5
	typeFloat                                                             = 9
)

// sparkplugConnection is an edge node that publishes at QoS 0, as the standard has it.
type sparkplugConnection struct {
	gateway *gateway
	conn    net.Conn
	client  *paho.Client
	pinger  *pinger
	sensors []namedSensor // A sensor's place here is its alias.
	born    atomic.Bool
	seq     uint8
}

func connectSparkplug(ctx context.Context, g *gateway, addr, id string) (connection, error) {
	plain, err := g.dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	config := g.all.Publish.TLS.Clone()
	config.ServerName, _, _ = net.SplitHostPort(addr)
	c := &sparkplugConnection{gateway: g, conn: plain, pinger: newPinger(), sensors: g.sensors()}
	// The only command that a farm sends asks for a rebirth.
	rebirth := func(paho.PublishReceived) (bool, error) {
		c.born.Store(false)
		return true, nil
	}
	c.client = paho.NewClient(paho.ClientConfig{
		Conn:              packets.NewThreadSafeConn(tls.Client(plain, config)),
		OnPublishReceived: []func(paho.PublishReceived) (bool, error){rebirth},
		PingHandler:       c.pinger,
	})
	_, err = c.client.Connect(ctx, &paho.Connect{ClientID: id, CleanStart: true, KeepAlive: 30})
	if err == nil {
		_, err = c.client.Subscribe(ctx, &paho.Subscribe{Subscriptions: []paho.SubscribeOptions{{Topic: c.topic("NCMD")}}})
	}
	if err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

func (c *sparkplugConnection) topic(typ string) string {
	return fmt.Sprintf("spBv1.0/farm/%s/T%d", typ, c.gateway.ID)
}

// send declares each sensor by its first sample, if a birth is due, and sends the rest as data.
// A message from aside is marked as historical, and leaves the birth to the next live one.
func (c *sparkplugConnection) send(ctx context.Context, m message) (samples int, err error) {
	birthDue := !m.isFromAside && !c.born.Swap(true)
	var birth, data, metric []byte
	for alias := range c.sensors {
		s, declare := &c.sensors[alias], birthDue
		for p := range s.Points(m.Span) {
			metric = appendNumber(metric[:0], metricAlias, uint64(alias))
			metric = appendNumber(metric, metricTimestamp, c.millis(p.Time))
			metric = protowire.AppendTag(metric, metricFloat, protowire.Fixed32Type)
			metric = protowire.AppendFixed32(metric, math.Float32bits(float32(p.Value)))
			if m.isFromAside {
				metric = appendNumber(metric, metricHistorical, 1)
			}
			if declare {
				metric = appendNumber(metric, metricDatatype, typeFloat)
				metric = appendBytes(metric, metricName, []byte(s.name))
				birth = appendBytes(birth, payloadMetric, metric)
			} else {
				data = appendBytes(data, payloadMetric, metric)
			}
			declare = false
			samples++
		}
	}
	if birthDue {
		c.seq = 0
		if err := c.publish(ctx, "NBIRTH", birth); err != nil {
			return 0, err
		}
	}
	if err := c.publish(ctx, "NDATA", data); err != nil {
		return 0, err
	}
	if !m.isFromAside {
		c.pinger.follow(m.To)
	}
	return samples, nil
}

func (c *sparkplugConnection) taken(sample.Time) sample.Time {
	return sample.Time(c.pinger.taken.Load())
}

func (c *sparkplugConnection) millis(at sample.Time) uint64 {
	return uint64(c.gateway.stamp(at) / sample.Millisecond)
}

func (c *sparkplugConnection) publish(ctx context.Context, typ string, metrics []byte) error {
	payload := appendNumber(metrics, payloadTimestamp, c.millis(sample.Now()))
	payload = appendNumber(payload, payloadSeq, uint64(c.seq))
	c.seq++
	// A write to an edge that has stopped reading ends only with its connection.
	defer context.AfterFunc(ctx, c.close)()
	if _, err := c.client.Publish(ctx, &paho.Publish{Topic: c.topic(typ), Payload: payload}); err != nil {
		return err
	}
	select {
	case <-c.client.Done():
		return errors.New("the edge has hung up")
	default:
		return nil
	}
}

func (c *sparkplugConnection) close() { c.conn.Close() }

func appendNumber(dst []byte, field protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(dst, field, protowire.VarintType), value)
}

func appendBytes(dst []byte, field protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(dst, field, protowire.BytesType), value)
}
