package fieldbench

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/windsnap/windsnap/internal/sample"
)

// Format is one way in which a gateway writes its samples.
type Format struct {
	mqtt   bool
	spell  func(name string) string
	encode func(g *gateway, dst []byte, rows []row) (topic string, payload []byte)
}

// Formats has line protocol with a line for each time and for each sample, and MQTT's two.
var Formats = map[string]Format{
	"influx":         {false, underscores, lines(math.MaxInt)},
	"influx-samples": {false, underscores, lines(1)},
	"json":           {true, strconv.Quote, records},
	"sparkplug":      {true, strings.Clone, metrics},
}

func underscores(name string) string { return strings.ReplaceAll(name, " ", "_") }

func (g *gateway) appendReading(dst []byte, r reading, between byte) []byte {
	return strconv.AppendFloat(append(append(dst, g.names[r.alias]...), between), float64(r.value), 'f', -1, 32)
}

func lines(fields int) func(*gateway, []byte, []row) (string, []byte) {
	return func(g *gateway, dst []byte, rows []row) (string, []byte) {
		head := fmt.Sprintf("scada,turbine=%d ", g.ID)
		for _, row := range rows {
			tail := fmt.Sprintf(" %d\n", row.time)
			for i, r := range row.readings {
				if i%fields == 0 {
					dst = append(dst, head...)
				}
				if dst = g.appendReading(dst, r, '='); (i+1)%fields == 0 || i+1 == len(row.readings) {
					dst = append(dst, tail...)
				} else {
					dst = append(dst, ',')
				}
			}
		}
		return "", dst
	}
}

func records(g *gateway, dst []byte, rows []row) (string, []byte) {
	dst = append(dst, '[')
	for i, row := range rows {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = fmt.Appendf(dst, `{"time":%d,"values":{`, row.time/sample.Millisecond)
		for _, r := range row.readings {
			dst = append(g.appendReading(dst, r, ':'), ',')
		}
		dst = append(dst[:len(dst)-1], "}}"...)
	}
	return fmt.Sprint("windsnap/", g.ID), append(dst, ']')
}

// Field numbers in Sparkplug B's Payload and Metric, and its type for a float.
const (
	payloadMetric, payloadSeq                                             = 2, 3
	metricName, metricAlias, metricTimestamp, metricDatatype, metricFloat = 1, 2, 3, 4, 12
	typeFloat                                                             = 9
)

// metrics starts with a birth, which declares a sensor that has no sample yet by its last.
func metrics(g *gateway, dst []byte, rows []row) (string, []byte) {
	number := func(dst []byte, id protowire.Number, v int64) []byte {
		return protowire.AppendVarint(protowire.AppendTag(dst, id, protowire.VarintType), uint64(v))
	}
	typ := "NDATA"
	if g.messages == 0 {
		end := rows[len(rows)-1].time
		typ = "NBIRTH"
		rows, _ = g.rows(sample.Span{From: end - sample.Second, To: end})
	}
	var m []byte
	for _, row := range rows {
		for _, r := range row.readings {
			m = number(number(m[:0], metricAlias, int64(r.alias)), metricTimestamp, int64(row.time/sample.Millisecond))
			if g.messages == 0 {
				m = protowire.AppendString(protowire.AppendTag(number(m, metricDatatype, typeFloat), metricName, protowire.BytesType), g.names[r.alias])
			}
			m = protowire.AppendFixed32(protowire.AppendTag(m, metricFloat, protowire.Fixed32Type), math.Float32bits(r.value))
			dst = protowire.AppendBytes(protowire.AppendTag(dst, payloadMetric, protowire.BytesType), m)
		}
	}
	return fmt.Sprintf("spBv1.0/farm/%s/T%d", typ, g.ID), number(dst, payloadSeq, int64(g.messages%256))
}
