package mqtt

import (
	"fmt"
	"math"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/sample"
)

func discardingFarm(b *testing.B) *ingesttest.Log {
	farm := ingesttest.NewLog(b, catalog.Reference(1, 3))
	farm.Discard = true
	return farm
}

func BenchmarkDecodeJSON(b *testing.B) {
	for _, c := range []struct{ name, start, item, end string }{
		{"records", "[", `{"time":%[3]d,"%[1]s":%[2]v},`, "]"},
		{"telegraf", `{"metrics":[`, `{"fields":{"%[1]s":%[2]v},"name":"scada","tags":{"host":"gw1","turbine":"1"},"timestamp":%[3]d},`, "]}"},
		{"kepware", `{"values":[`, `{"id":"Farm.T1.%[1]s","v":%[2]v,"q":true,"t":%[3]d},`, "]}"},
	} {
		farm := discardingFarm(b)
		farm.EachSize(b, c.name, true, func(b *testing.B, message []ingesttest.Said) {
			payload := []byte(c.start)
			for _, s := range message {
				payload = fmt.Appendf(payload, c.item, s.Name, s.Value, int64(s.Time/sample.Millisecond))
			}
			payload = append(payload[:len(payload)-1], c.end...)
			ingesttest.DecodeCost(b, farm.Field(), message, func(w *field.Write) { decodeJSON(w, 0, "1", payload) })
		})
	}
}

// appendWordyMetric writes a name in place of an alias, and a type, flags and a quality, as Ignition does by default.
func appendWordyMetric(dst []byte, s ingesttest.Said) []byte {
	nest := func(dst []byte, id protowire.Number, data []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(dst, id, protowire.BytesType), data)
	}
	m := appendNumber(nest(nil, metricName, []byte(s.Name)), metricTimestamp, int64(s.Time/sample.Millisecond))
	m = appendNumber(appendNumber(appendNumber(m, metricDatatype, 9), metricHistorical, 0), metricNull, 0)
	m = nest(m, metricProperties, nest(nest(nil, propertyKey, []byte("Quality")), propertyValue, appendNumber(appendNumber(nil, 1, typeInt32), propertyInt, 192)))
	return nest(dst, payloadMetric, protowire.AppendFixed32(protowire.AppendTag(m, metricFloat, protowire.Fixed32Type), math.Float32bits(s.Value)))
}

func BenchmarkDecodeSparkplug(b *testing.B) {
	for _, name := range []string{"by-sensor", "by-time", "named"} {
		farm := discardingFarm(b)
		farm.EachSize(b, name, name != "by-sensor", func(b *testing.B, message []ingesttest.Said) {
			inputs := farm.Field()
			var birth, data []byte
			for _, s := range message {
				millis := int64(s.Time / sample.Millisecond)
				if birth = appendMetric(birth, s.Name, s.Alias, millis, 0); name == "named" {
					data = appendWordyMetric(data, s)
				} else {
					data = appendMetric(data, "", s.Alias, millis, s.Value)
				}
			}
			sp := connectionTo(b, inputs)
			w, err := inputs.NewWrite(protocol, ingesttest.Gateway)
			must(b, err)
			sp.decode(w, 0, "farm/NBIRTH/T1", birth)
			var seq uint8
			size := len(data)
			ingesttest.DecodeCost(b, inputs, message, func(w *field.Write) {
				seq++
				data = appendNumber(data[:size], payloadSeq, int64(seq))
				sp.decode(w, 0, "farm/NDATA/T1", data)
			})
		})
	}
}
