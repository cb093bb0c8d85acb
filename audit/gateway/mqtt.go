package gateway

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/windsnap/windsnap/audit/cluster"
	"github.com/windsnap/windsnap/audit/record"
)

// mqtt is an MQTT 5 connection that works on bare packets,
// since the audit must see each answer, pings included.
type mqtt struct {
	gateway *gateway
	edge    *cluster.Machine

	conn     net.Conn
	packetID uint16
	// commanded says that the edge has published to this client.
	commanded bool
}

func (c *mqtt) connect(ctx context.Context) error {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: patience}, Config: c.gateway.farm.Anonymous}
	conn, err := dialer.DialContext(ctx, "tcp", c.edge.MQTT)
	if err != nil {
		return err
	}
	c.conn = conn
	answer, err := c.ask(&packets.Connect{
		ProtocolName: "MQTT", ProtocolVersion: 5, ClientID: c.gateway.name, CleanStart: true, KeepAlive: 60,
		UsernameFlag: true, Username: "gateway", PasswordFlag: true, Password: []byte(c.gateway.farm.Token), Properties: &packets.Properties{},
	}, packets.CONNACK)
	if err != nil {
		return err
	}
	if code := answer.(*packets.Connack).ReasonCode; code != 0 {
		return fmt.Errorf("the connection was refused with reason %#x", code)
	}
	return nil
}

func (c *mqtt) write(packet io.WriterTo) error {
	if err := c.conn.SetDeadline(time.Now().Add(patience)); err != nil {
		return err
	}
	_, err := packet.WriteTo(c.conn)
	return err
}

// ask writes a packet, and reads up to the next one of the wanted type.
func (c *mqtt) ask(packet io.WriterTo, want byte) (packets.Packet, error) {
	if err := c.write(packet); err != nil {
		return nil, err
	}
	return c.await(want)
}

func (c *mqtt) await(want byte) (packets.Packet, error) {
	for {
		answer, err := packets.ReadPacket(c.conn)
		if err != nil {
			return nil, err
		}
		switch answer.Type {
		case want:
			return answer.Content, nil
		case packets.PUBLISH:
			c.commanded = true
		}
	}
}

func (c *mqtt) nextID() uint16 {
	c.packetID = c.packetID%65535 + 1
	return c.packetID
}

// publish sends at QoS 1, and returns the edge's words if it refuses.
func (c *mqtt) publish(topic string, payload []byte) (refusal string, err error) {
	packet := &packets.Publish{Topic: topic, Payload: payload, QoS: 1, PacketID: c.nextID(), Properties: &packets.Properties{}}
	answer, err := c.ask(packet, packets.PUBACK)
	if err != nil {
		return "", err
	}
	return refusalIn(answer), nil
}

func refusalIn(puback packets.Packet) string {
	const firstRefusal = 0x80
	ack := puback.(*packets.Puback)
	if ack.ReasonCode < firstRefusal {
		return ""
	}
	return fmt.Sprintf("PUBACK %#x %s", ack.ReasonCode, ack.Properties.ReasonString)
}

// connectForCommands connects, and subscribes to a topic.
func (c *mqtt) connectForCommands(ctx context.Context, topic string) error {
	if err := c.connect(ctx); err != nil {
		return err
	}
	_, err := c.ask(&packets.Subscribe{PacketID: c.nextID(), Subscriptions: []packets.SubOptions{{Topic: topic}}, Properties: &packets.Properties{}}, packets.SUBACK)
	return err
}

func (c *mqtt) close() {
	if c.conn != nil {
		c.conn.Close()
	}
}

// isBacklog reports whether a message is old enough to be flagged as replayed.
func (c *mqtt) isBacklog(m *record.Message) bool {
	return len(m.Sends) > 1 || c.gateway.now()-m.Time > record.Second
}

// jsonLink sends JSON over MQTT.
type jsonLink struct{ *mqtt }

func (l *jsonLink) deliver(ctx context.Context, messages []*record.Message) ([]*record.Message, string, error) {
	if l.conn == nil {
		if err := l.connect(ctx); err != nil {
			return nil, "", err
		}
	}
	type entry struct {
		Time     int64              `json:"time"`
		Values   map[string]float64 `json:"values"`
		Quality  string             `json:"quality"`
		Replayed bool               `json:"replayed,omitempty"`
	}
	var entries []entry
	for _, m := range messages {
		for _, part := range byQuality(m) {
			values := map[string]float64{}
			for _, r := range part {
				values[sensorName(r)] = r.Value
			}
			entries = append(entries, entry{int64(m.Time / record.Millisecond), values, qualityWords[part[0].Quality], l.isBacklog(m)})
		}
	}
	payload, err := json.Marshal(entries)
	if err != nil {
		return nil, "", err
	}
	refusal, err := l.publish(fmt.Sprint("windsnap/", l.gateway.turbine.Number), payload)
	return messages, refusal, err
}
