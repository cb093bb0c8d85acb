package mqtt

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zlib"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// Field numbers in Sparkplug B's Payload, Metric and PropertySet.
const (
	payloadTimestamp, payloadMetric, payloadSeq = 1, 2, 3
	payloadUUID, payloadBody                    = 4, 5

	metricName, metricAlias, metricTimestamp, metricDatatype = 1, 2, 3, 4
	metricHistorical, metricNull, metricProperties           = 5, 7, 9
	metricInt, metricLong, metricFloat, metricDouble         = 10, 11, 12, 13
	metricBoolean                                            = 14

	propertyKey, propertyValue                                 = 1, 2
	propertyInt, propertyLong, propertyBoolean, propertyString = 3, 4, 7, 8
)

// Sparkplug's data types, as far as they need telling apart.
const (
	typeInt8, typeInt16, typeInt32, typeInt64 = 1, 2, 3, 4
	typeBoolean                               = 11
)

// compressedUUID marks a payload whose body is the real one, compressed.
const compressedUUID = "SPBV1.0_COMPRESSED"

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

// message is a Payload.
type message struct {
	data        []byte // Has the metrics.
	millis, seq uint64
	packed      []byte // The body of one that is compressed.
}

func parseMessage(data []byte) (message, error) {
	m, err := parseHeader(data)
	if err != nil || m.packed == nil {
		return m, err
	}
	data, err = unpack(m.packed)
	if err != nil {
		return m, fmt.Errorf("the compressed payload could not be read: %w", err)
	}
	return parseHeader(data)
}

func parseHeader(data []byte) (message, error) {
	m := message{data: data}
	var uuid, body []byte
	err := eachField(data, func(id protowire.Number, number uint64, bytes []byte) {
		switch id {
		case payloadTimestamp:
			m.millis = number
		case payloadSeq:
			m.seq = number
		case payloadUUID:
			uuid = bytes
		case payloadBody:
			body = bytes
		}
	})
	if string(uuid) == compressedUUID {
		m.packed = body
	}
	return m, err
}

// unpack reads GZIP, or what Eclipse Tahu calls DEFLATE, which is zlib.
func unpack(packed []byte) (data []byte, err error) {
	var from io.Reader
	if bytes.HasPrefix(packed, []byte("\x1f\x8b")) {
		from, err = gzip.NewReader(bytes.NewReader(packed))
	} else {
		from, err = zlib.NewReader(bytes.NewReader(packed))
	}
	if err != nil {
		return nil, err
	}
	data, err = io.ReadAll(io.LimitReader(from, field.MaxMessage+1))
	if len(data) > field.MaxMessage {
		return nil, errTooBig
	}
	return data, err
}

// eachMetric visits the metrics, each with the error that reading it gave.
func (m *message) eachMetric(visit func(metric, error)) {
	// parseHeader has found the fields well formed.
	_ = eachField(m.data, func(id protowire.Number, _ uint64, data []byte) {
		if id == payloadMetric {
			visit(parseMetric(data))
		}
	})
}

// bdSeq returns the number that ties a node's death to its birth, or noBdSeq.
func (m *message) bdSeq() uint64 {
	found := uint64(noBdSeq)
	m.eachMetric(func(each metric, err error) {
		if err == nil && string(each.name) == "bdSeq" && each.valueField != 0 {
			found = each.bits
		}
	})
	return found
}

const noBdSeq = math.MaxUint64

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
	err := eachField(properties, func(id protowire.Number, _ uint64, bytes []byte) {
		if id == propertyKey {
			keys++
			if field.IsKey(bytes, "quality") {
				at = keys
			}
		}
	})
	if err != nil || at == 0 {
		return 0, err
	}
	var value []byte
	_ = eachField(properties, func(id protowire.Number, _ uint64, bytes []byte) {
		if id == propertyValue {
			values++
			if values == at {
				value = bytes
			}
		}
	})
	return parseQualityValue(value)
}

// parseQualityValue reads the Int32 that the standard asks for, and the types that the other formats take.
func parseQualityValue(value []byte) (q sample.Quality, err error) {
	malformed := eachField(value, func(id protowire.Number, number uint64, bytes []byte) {
		switch id {
		case propertyInt, propertyLong:
			q = sample.QualityOfCode(uint32(number))
		case propertyBoolean:
			q, err = field.ParseQuality(strconv.AppendBool(nil, number != 0))
		case propertyString:
			q, err = field.ParseQuality(bytes)
		}
	})
	return q, errors.Join(malformed, err)
}

// selfContained reports whether a metric can be read with no birth. A whole number's sign depends on its type.
func (m *metric) selfContained() bool {
	whole := m.valueField == metricInt || m.valueField == metricLong
	return len(m.name) > 0 && (m.datatype != 0 || !whole)
}

// value needs the data type, since signed numbers travel in unsigned fields.
func (m *metric) value() (float64, error) {
	switch {
	case m.null:
		return math.NaN(), nil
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
