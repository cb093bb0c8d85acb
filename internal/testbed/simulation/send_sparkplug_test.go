package simulation

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/eclipse/paho.golang/packets"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// sparkplugWire is a Sparkplug B node that stores and forwards. Its data has no acknowledgement,
// and counts as taken a second after it arrives. The answer to a ping shows that a message has
// arrived, and the answer to one sent a second later that the edge has had its second.
type sparkplugWire struct {
	broker
	seq      uint8
	declared []*sensor
	bridge   *bridge // Nil unless it is behind one.
}

func (w *sparkplugWire) post(ctx context.Context, addr string, message []*reading) (acked []*reading, err error) {
	if w.bridge == nil {
		w.bridge = w.newBridge()
	}
	if w.bridge != nil {
		return w.relay(ctx, addr, message)
	}
	keepsAlive := slices.Contains(w.components, tapComponent) && !w.quiet // Its pings show that the switch has not changed.
	if len(message) == 0 && len(w.arrived) == 0 && !keepsAlive {
		return nil, nil
	}
	isNew, err := w.open(ctx, addr)
	if err != nil {
		return nil, err
	}
	if isNew {
		commands := &packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: w.topic("NCMD")}}, Properties: &packets.Properties{}}
		if _, err := w.ask(ctx, commands); err != nil {
			return nil, err
		}
	}
	var requests []io.WriterTo
	isUndeclared := func(x *reading) bool { return !slices.Contains(w.declared, x.sensor) }
	if isNew || w.commanded || slices.ContainsFunc(message, isUndeclared) {
		requests = append(requests, w.birth())
		w.run.sent.markBehindBirth(message)
	}
	if len(message) > 0 {
		requests = append(requests, w.publish("NDATA", message))
	}
	return w.sendUnanswered(ctx, message, requests...)
}

// wasInDoubt reports whether a span lies between a Sparkplug node's last message before an outage and its first after it,
// or around the moment that an edge failed which had its connection. The farm can't know that it has all the changes of that time.
func (g *gateway) wasInDoubt(span sample.Span) bool {
	cutOff := g.during(sim.Outage)
	for _, f := range g.run.faults {
		if g.isStruckBy(f) {
			// The others last knew it to be alive up to 2 s earlier.
			at := g.run.origin + f.at
			cutOff = cutOff.Add(sample.Span{From: at - 2*second, To: at + sample.Time(patience) + second})
		}
	}
	return g.protocol == sparkplug && slices.ContainsFunc(cutOff, func(outage sample.Span) bool {
		return outage.From-g.every <= span.From && span.To <= outage.To+g.every
	})
}

// isStruckBy reports whether a fault began at an edge that had the node's connection.
func (g *gateway) isStruckBy(f fault) bool {
	if f.farm != g.farm || !f.is(kill, powerOff, wipe, oldDisk, pause, isolate, blackout) {
		return false
	}
	addr := g.stays.at(g.run.origin + f.at)
	return addr != "" && (f.is(blackout) || slices.Index(g.edges, addr)+1 == f.machine)
}

func (w *sparkplugWire) topic(typ string) string {
	return fmt.Sprintf("spBv1.0/%s/%s/WTG%d", w.components[0], typ, w.turbine)
}

// birth declares each sensor with its latest sample.
func (w *sparkplugWire) birth() *packets.Publish {
	var latest []*reading
	w.seq, w.declared, w.commanded = 0, nil, false
	w.run.sent.mu.Lock()
	for _, s := range slices.Concat(w.kinds...) {
		if n := len(s.readings); n > 0 && s.readings[n-1].abandoned == 0 {
			latest, w.declared = append(latest, s.readings[n-1]), append(w.declared, s)
		}
	}
	w.run.sent.mu.Unlock()
	return w.publish("NBIRTH", latest)
}

// The numbers of fields and values in Sparkplug B's payload.
const (
	payloadTimestamp, metricAlias                             = 1, 2
	payloadMetric, payloadSeq                                 = 2, 3
	metricName, metricTimestamp, metricDatatype               = 1, 3, 4
	metricHistorical, metricProperties, metricFloat           = 5, 9, 12
	propertyKey, propertyValue, propertyType, propertyInteger = 1, 2, 1, 3
	typeInt32, typeFloat                                      = 3, 9
)

var sparkplugQualities = [...]uint64{192, 0, 500}

func (w *sparkplugWire) publish(typ string, readings []*reading) *packets.Publish {
	number := func(out []byte, field protowire.Number, v uint64) []byte {
		return protowire.AppendVarint(protowire.AppendTag(out, field, protowire.VarintType), v)
	}
	nested := func(out []byte, field protowire.Number, v []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(out, field, protowire.BytesType), v)
	}
	now := sample.Now()
	payload := number(nil, payloadSeq, uint64(w.seq))
	if w.bridge != nil {
		payload = number(payload, payloadTimestamp, uint64(now/milli))
	}
	for _, x := range readings {
		var metric []byte
		if w.bridge != nil {
			metric = number(nil, metricAlias, uint64(x.sensor.Kind<<8|x.sensor.Sensor))
		}
		if w.bridge == nil || typ == "NBIRTH" {
			metric = nested(metric, metricName, []byte(x.name()))
		}
		metric = number(metric, metricTimestamp, uint64(x.stamp/milli))
		metric = number(metric, metricDatatype, typeFloat)
		isStored := typ != "NBIRTH" && x.taken < now-w.every-second
		metric = number(metric, metricHistorical, protowire.EncodeBool(isStored))
		if x.quality != 0 {
			quality := number(number(nil, propertyType, typeInt32), propertyInteger, sparkplugQualities[x.quality])
			metric = nested(metric, metricProperties, nested(nested(nil, propertyKey, []byte("Quality")), propertyValue, quality))
		}
		metric = protowire.AppendFixed32(protowire.AppendTag(metric, metricFloat, protowire.Fixed32Type), math.Float32bits(x.value))
		payload = nested(payload, payloadMetric, metric)
	}
	w.seq++
	w.run.sent.markSent(readings, now)
	return &packets.Publish{Topic: w.topic(typ), Payload: payload, Properties: &packets.Properties{}}
}
