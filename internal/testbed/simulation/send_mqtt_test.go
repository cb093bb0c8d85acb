package simulation

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"

	"github.com/eclipse/paho.golang/packets"

	"github.com/windsnap/windsnap/internal/sample"
)

// broker is an MQTT 5 connection to an edge, with one request under way at a time.
type broker struct {
	*fieldSender
	addr string
	conn net.Conn
	// commanded says that the edge has published something.
	commanded bool
	asked     sample.Time // When it last sent.
	// arrived is what it has sent at QoS 0, and doesn't yet count as acknowledged.
	arrived []arrival
}

// open connects, unless it is connected to that edge.
func (b *broker) open(ctx context.Context, addr string) (isNew bool, err error) {
	if b.conn != nil && b.addr == addr {
		return false, nil
	}
	b.close()
	b.conn, err = b.connect(ctx, addr, mqttService)
	if err != nil {
		return false, err
	}
	b.addr = addr
	b.stays.begin(addr)
	hello := &packets.Connect{ProtocolName: "MQTT", ProtocolVersion: 5, CleanStart: true, KeepAlive: 60, ClientID: b.gateway.addr + []string{"", "'s twin"}[b.connection], Properties: &packets.Properties{}}
	b.introduce(hello)
	answer, err := b.ask(ctx, hello)
	if err != nil {
		return false, err
	}
	if ack, ok := answer.(*packets.Connack); !ok || ack.ReasonCode != 0 {
		return false, fmt.Errorf("connect: %v", answer)
	}
	return true, nil
}

// ask sends packets, and returns the first that the edge sends in answer.
func (b *broker) ask(ctx context.Context, requests ...io.WriterTo) (packets.Packet, error) {
	conn := b.conn
	b.asked = sample.Now()
	defer context.AfterFunc(ctx, func() { _ = conn.SetDeadline(sample.Now().UTC()) })()
	var out bytes.Buffer
	for _, p := range requests {
		if _, err := p.WriteTo(&out); err != nil {
			return nil, err
		}
	}
	if _, err := conn.Write(out.Bytes()); err != nil {
		return nil, err
	}
	for {
		p, err := packets.ReadPacket(conn)
		switch {
		case err != nil:
			return nil, err
		case p.Type == packets.DISCONNECT:
			return nil, fmt.Errorf("disconnected: %v", p.Content)
		case p.Type != packets.PUBLISH:
			return p.Content, nil
		}
		b.commanded = true
	}
}

func (b *broker) close() {
	if b.conn != nil {
		b.conn.Close()
		b.conn = nil
		b.stays.end()
	}
}

// jsonWire sends JSON records.
type jsonWire struct{ broker }

// keepAlive sends a ping, if its keep-alive time calls for one.
func (b *broker) keepAlive(ctx context.Context) (err error) {
	if b.conn != nil && sample.Now()-b.asked >= minute {
		_, err = b.ask(ctx, &packets.Pingreq{})
	}
	return err
}

func (w *jsonWire) post(ctx context.Context, addr string, message []*reading) ([]*reading, error) {
	if len(message) == 0 && len(w.arrived) > 0 {
		return w.sendUnanswered(ctx, nil)
	}
	if len(message) == 0 {
		return nil, w.keepAlive(ctx)
	}
	type record struct {
		Time    int64              `json:"time,omitempty"`
		Quality json.RawMessage    `json:"quality"`
		Values  map[string]float64 `json:"values"`
	}
	var records []record
	for _, moment := range moments(message) {
		values := map[string]float64{}
		for _, x := range moment {
			values[x.name()] = float64(x.value)
		}
		r := record{Quality: json.RawMessage(w.qualityText(moment[0].quality)), Values: values}
		if !w.untimed {
			r.Time = int64(moment[0].stamp / milli)
		}
		records = append(records, r)
	}
	payload, err := json.Marshal(records)
	if err != nil {
		return nil, err
	}
	isNew, err := w.open(ctx, addr)
	if err == nil && isNew && w.declared.retained != "" {
		err = w.replay(ctx)
	}
	if err != nil {
		return nil, err
	}
	w.run.sent.markSent(message, sample.Now())
	publish := &packets.Publish{Topic: fmt.Sprint("windsnap/", w.turbine), QoS: 1, PacketID: 1, Payload: payload, Properties: &packets.Properties{}}
	switch {
	case w.atMostOnce:
		publish.QoS = 0
		return w.sendUnanswered(ctx, message, publish)
	case w.exactlyOnce:
		return w.sendExactlyOnce(ctx, message, publish)
	}
	answer, err := w.ask(ctx, publish)
	if err != nil {
		return nil, err
	}
	ack, ok := answer.(*packets.Puback)
	switch {
	case !ok:
		return nil, fmt.Errorf("publish: %v", answer)
	case ack.ReasonCode >= packets.PubackUnspecifiedError:
		return nil, fmt.Errorf("%w: %s", errRefused, ack.Properties.ReasonString)
	}
	return message, nil
}

type arrival struct {
	at       sample.Time
	readings []*reading
}

// sendUnanswered sends a message at QoS 0. It counts as acknowledged once the edge has answered a ping that was sent a second after its arrival.
func (b *broker) sendUnanswered(ctx context.Context, message []*reading, requests ...io.WriterTo) (acked []*reading, err error) {
	asked := sample.Now()
	if _, err := b.ask(ctx, append(requests, &packets.Pingreq{})...); err != nil {
		return nil, err
	}
	for len(b.arrived) > 0 && b.arrived[0].at+second <= asked {
		acked, b.arrived = append(acked, b.arrived[0].readings...), b.arrived[1:]
	}
	if len(message) > 0 {
		b.arrived = append(b.arrived, arrival{sample.Now(), message})
	}
	return acked, nil
}

func (b *broker) sendExactlyOnce(ctx context.Context, message []*reading, publish *packets.Publish) (acked []*reading, err error) {
	publish.QoS = 2
	answer, err := b.ask(ctx, publish)
	if err != nil {
		return nil, err
	}
	received, ok := answer.(*packets.Pubrec)
	switch {
	case !ok:
		return nil, fmt.Errorf("publish: %v", answer)
	case received.ReasonCode >= packets.PubrecUnspecifiedError:
		return nil, fmt.Errorf("%w: %s", errRefused, received.Properties.ReasonString)
	}
	_, err = b.ask(ctx, &packets.Pubrel{PacketID: publish.PacketID, Properties: &packets.Properties{}})
	return message, err
}

func (b *broker) hangUp() (again []*reading) {
	b.close()
	for _, a := range b.arrived {
		again = append(again, a.readings...)
	}
	b.arrived = nil
	return again
}
