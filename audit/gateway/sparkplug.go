package gateway

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/eclipse/paho.golang/packets"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/windsnap/windsnap/audit/record"
)

// metric is a reading with its time.
type metric struct {
	record.Reading
	message *record.Message
}

// lastValues has each sensor's latest reading, for a birth. A sensor's place is its alias.
type lastValues []metric

func (v lastValues) alias(r record.Reading) int {
	return slices.IndexFunc(v, func(m metric) bool { return m.Kind == r.Kind && m.Sensor == r.Sensor })
}

func (v *lastValues) note(m *record.Message) {
	for _, r := range m.Readings {
		if i := v.alias(r); i >= 0 {
			(*v)[i] = metric{r, m}
		} else {
			*v = append(*v, metric{r, m})
		}
	}
}

// arrival is a message sent at QoS 0, and a time by which the edge had it.
type arrival struct {
	message *record.Message
	by      record.Time
}

// node writes a Sparkplug B edge node's payloads.
type node struct {
	source *gateway
	latest *lastValues
	seq    uint8
}

func (n *node) topic(verb string) string {
	return fmt.Sprintf("spBv1.0/farm1/%s/WTG%d", verb, n.source.turbine.Number)
}

func (n *node) birth() []byte {
	n.seq, n.source.births = 0, append(n.source.births, record.Now())
	var metrics [][]byte
	for _, m := range *n.latest {
		metrics = append(metrics, appendBytes(n.encode(m, false), metricName, []byte(sensorName(m.Reading))))
	}
	return n.payload(metrics)
}

func (n *node) data(messages []*record.Message, isHistorical func(*record.Message) bool) []byte {
	var metrics [][]byte
	for _, m := range messages {
		for _, r := range m.Readings {
			metrics = append(metrics, n.encode(metric{r, m}, isHistorical(m)))
		}
	}
	return n.payload(metrics)
}

// sparkplugLink is a node that stores and forwards: after each birth it
// sends its backlog as historical values, oldest first.
type sparkplugLink struct {
	*mqtt
	node
	acknowledged bool // It sends at QoS 1.
	arrivals     []arrival
}

func (l *sparkplugLink) deliver(ctx context.Context, messages []*record.Message) ([]*record.Message, string, error) {
	if err := l.beBorn(ctx); err != nil {
		return nil, "", err
	}
	if l.acknowledged {
		refusal, err := l.publish(l.topic("NDATA"), l.data(messages, l.isBacklog))
		return messages, refusal, err
	}
	if len(messages) > 0 {
		if err := l.post("NDATA", l.data(messages, l.isBacklog)); err != nil {
			return nil, "", err
		}
	}
	taken, err := l.ping(messages)
	return taken, "", err
}

// ping stands in for the acknowledgement that QoS 0 lacks. Its answer shows that what was just
// sent has arrived, and that the edge outlived earlier arrivals. Those count as taken after 1 s.
func (l *sparkplugLink) ping(sent []*record.Message) (taken []*record.Message, err error) {
	asked := record.Now()
	if _, err := l.ask(&packets.Pingreq{}, packets.PINGRESP); err != nil {
		return nil, err
	}
	for _, m := range sent {
		l.arrivals = append(l.arrivals, arrival{m, record.Now()})
	}
	for len(l.arrivals) > 0 && l.arrivals[0].by+record.Second <= asked {
		taken = append(taken, l.arrivals[0].message)
		l.arrivals = l.arrivals[1:]
	}
	return taken, nil
}

// beBorn sends a birth on a new connection, and when the edge has asked for one.
func (l *sparkplugLink) beBorn(ctx context.Context) error {
	if l.conn != nil && !l.commanded {
		return nil
	}
	if l.conn == nil {
		if err := l.connectForCommands(ctx, l.topic("NCMD")); err != nil {
			return err
		}
	}
	l.commanded = false
	noteSend(l.edge.Name, (*l.latest)[0].message)
	return l.post("NBIRTH", l.birth())
}

// post publishes at QoS 0.
func (l *sparkplugLink) post(verb string, payload []byte) error {
	return l.write(&packets.Publish{Topic: l.topic(verb), Payload: payload, Properties: &packets.Properties{}})
}

// Field numbers and data types of Sparkplug B's protobuf schema.
const (
	payloadTime, payloadMetric, payloadSeq                        = 1, 2, 3
	metricName, metricAlias, metricTime, metricType               = 1, 2, 3, 4
	metricHistorical, metricProperties, metricDouble              = 5, 9, 13
	propertyKey, propertyValue, propertyType, propertyWholeNumber = 1, 2, 1, 3
	typeInt32, typeDouble                                         = 3, 10
)

var qualityCodes = map[uint8]uint64{record.Bad: 0, record.Uncertain: 500}

func (n *node) payload(metrics [][]byte) []byte {
	b := appendNumber(nil, payloadTime, uint64(n.source.now()/record.Millisecond))
	for _, m := range metrics {
		b = appendBytes(b, payloadMetric, m)
	}
	b = appendNumber(b, payloadSeq, uint64(n.seq))
	n.seq++
	return b
}

func (n *node) encode(m metric, historical bool) []byte {
	b := appendNumber(nil, metricAlias, uint64(n.latest.alias(m.Reading)+1))
	b = appendNumber(b, metricTime, uint64(m.message.Time/record.Millisecond))
	b = appendNumber(b, metricType, typeDouble)
	if historical {
		b = appendNumber(b, metricHistorical, 1)
	}
	if m.Quality != 0 {
		value := appendNumber(nil, propertyType, typeInt32)
		value = appendNumber(value, propertyWholeNumber, qualityCodes[m.Quality])
		properties := appendBytes(nil, propertyKey, []byte("Quality"))
		b = appendBytes(b, metricProperties, appendBytes(properties, propertyValue, value))
	}
	b = protowire.AppendTag(b, metricDouble, protowire.Fixed64Type)
	return protowire.AppendFixed64(b, math.Float64bits(m.Value))
}

func appendNumber(b []byte, field protowire.Number, n uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.VarintType), n)
}

func appendBytes(b []byte, field protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(b, field, protowire.BytesType), value)
}
