package mqtt

import (
	"errors"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// Field numbers in Sparkplug B's Payload, Metric and PropertySet.
const (
	payloadTimestamp, payloadMetric, payloadSeq = 1, 2, 3

	metricName, metricAlias, metricTimestamp, metricDatatype = 1, 2, 3, 4
	metricHistorical, metricNull, metricProperties           = 5, 7, 9
	metricInt, metricLong, metricFloat, metricDouble         = 10, 11, 12, 13
	metricBoolean                                            = 14

	propertyKey, propertyValue = 1, 2
	propertyInt                = 3
)

// Sparkplug's data types, as far as they need telling apart.
const (
	typeInt8, typeInt16, typeInt32, typeInt64 = 1, 2, 3, 4
	typeBoolean                               = 11
)

// Values of a metric's Quality property. Any other is bad.
const qualityGood, qualityStale = 192, 500

var errNotSparkplug = errors.New("the payload is not Sparkplug B")

// eachField visits a protobuf message's fields. A field has either a number or bytes.
func eachField(data []byte, visit func(id protowire.Number, number uint64, bytes []byte)) error {
	for len(data) > 0 {
		id, typ, n := protowire.ConsumeTag(data)
		if n < 0 {
			return errNotSparkplug
		}
		data = data[n:]
		var number uint64
		var bytes []byte
		switch typ {
		case protowire.VarintType:
			number, n = protowire.ConsumeVarint(data)
		case protowire.Fixed64Type:
			number, n = protowire.ConsumeFixed64(data)
		case protowire.Fixed32Type:
			var bits uint32
			bits, n = protowire.ConsumeFixed32(data)
			number = uint64(bits)
		case protowire.BytesType:
			bytes, n = protowire.ConsumeBytes(data)
		default:
			n = -1
		}
		if n < 0 {
			return errNotSparkplug
		}
		data = data[n:]
		visit(id, number, bytes)
	}
	return nil
}

type metric struct {
	name             []byte
	alias, millis    uint64
	hasAlias         bool
	datatype         uint64
	historical, null bool
	quality          sample.Quality
	valueField       protowire.Number
	bits             uint64
}

func parseMetric(data []byte) (m metric, err error) {
	var properties []byte
	err = eachField(data, func(id protowire.Number, number uint64, bytes []byte) {
		switch id {
		case metricName:
			m.name = bytes
		case metricAlias:
			m.alias, m.hasAlias = number, true
		case metricTimestamp:
			m.millis = number
		case metricDatatype:
			m.datatype = number
		case metricHistorical:
			m.historical = number != 0
		case metricNull:
			m.null = number != 0
		case metricProperties:
			properties = bytes
		case metricInt, metricLong, metricFloat, metricDouble, metricBoolean:
			m.valueField, m.bits = id, number
		}
	})
	if err == nil && properties != nil {
		m.quality, err = parseQuality(properties)
	}
	return m, err
}

// parseQuality finds the Quality property. A set lists its keys and its values apart.
func parseQuality(properties []byte) (sample.Quality, error) {
	keys, values, at := 0, 0, 0
	code := uint64(qualityGood)
	err := eachField(properties, func(id protowire.Number, _ uint64, bytes []byte) {
		if id == propertyKey {
			if keys++; string(bytes) == "Quality" {
				at = keys
			}
		}
	})
	var value []byte
	_ = eachField(properties, func(id protowire.Number, _ uint64, bytes []byte) {
		if id == propertyValue {
			if values++; values == at {
				value = bytes
			}
		}
	})
	err = errors.Join(err, eachField(value, func(id protowire.Number, number uint64, _ []byte) {
		if id == propertyInt {
			code = number
		}
	}))
	switch code {
	case qualityGood:
		return 0, err
	case qualityStale:
		return sample.Uncertain, err
	}
	return sample.Bad, err
}

// value needs the data type, since signed numbers travel in unsigned fields.
func (m *metric) value() (float64, error) {
	switch {
	case m.null:
		return math.NaN(), nil
	case m.valueField == 0:
		return 0, errors.New("it needs a number or a boolean")
	case m.valueField == metricFloat:
		return float64(math.Float32frombits(uint32(m.bits))), nil
	case m.valueField == metricDouble:
		return math.Float64frombits(m.bits), nil
	case m.datatype == typeInt8:
		return float64(int8(m.bits)), nil
	case m.datatype == typeInt16:
		return float64(int16(m.bits)), nil
	case m.datatype == typeInt32:
		return float64(int32(m.bits)), nil
	case m.datatype == typeInt64:
		return field.Exact(int64(m.bits))
	}
	return field.Exact(m.bits)
}

// rebirthCommand asks an edge node to send its births again.
func rebirthCommand(now sample.Time) []byte {
	number := func(dst []byte, id protowire.Number, v uint64) []byte {
		return protowire.AppendVarint(protowire.AppendTag(dst, id, protowire.VarintType), v)
	}
	millis := uint64(now / sample.Millisecond)
	m := protowire.AppendString(protowire.AppendTag(nil, metricName, protowire.BytesType), "Node Control/Rebirth")
	m = number(number(number(m, metricTimestamp, millis), metricDatatype, typeBoolean), metricBoolean, 1)
	return protowire.AppendBytes(protowire.AppendTag(number(nil, payloadTimestamp, millis), payloadMetric, protowire.BytesType), m)
}
