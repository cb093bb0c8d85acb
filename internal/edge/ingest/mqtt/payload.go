package mqtt

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zlib"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/windsnap/windsnap/internal/base/swar"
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
	metricBoolean, metricBytes, metricDataSet                = 14, 16, 17
	metricTemplate, metricExtension                          = 18, 19

	propertyKey, propertyValue                                 = 1, 2
	propertyInt, propertyLong, propertyBoolean, propertyString = 3, 4, 7, 8
)

// Sparkplug's data types, as far as they need telling apart.
const (
	typeInt8, typeInt16, typeInt32, typeInt64 = 1, 2, 3, 4
	typeBoolean, typeTemplate                 = 11, 19
)

// compressedUUID marks a payload whose body is the real one, compressed.
const compressedUUID = "SPBV1.0_COMPRESSED"

var errNotSparkplug = errors.New("the payload is not Sparkplug B")

// protoField is one of a protobuf message's. It has either a number or bytes.
type protoField struct {
	id     protowire.Number
	number uint64
	bytes  []byte
}

// read takes the first field of some data, and returns its length, or zero if it is malformed.
func (f *protoField) read(data []byte) int {
	id, typ, at := protowire.Number(data[0]>>3), protowire.Type(data[0]&7), 1
	if id == 0 || data[0] >= 0x80 {
		id, typ, at = protowire.ConsumeTag(data)
	}
	if at < 0 || at == len(data) {
		return 0
	}
	f.id, f.number, f.bytes, data = id, 0, nil, data[at:]
	n, first := -1, int(data[0])
	switch {
	case typ == protowire.BytesType && first < min(0x80, len(data)):
		f.bytes, n = data[1:1+first], 1+first
	case typ == protowire.BytesType:
		f.bytes, n = protowire.ConsumeBytes(data)
	case typ == protowire.VarintType && first < 0x80:
		f.number, n = uint64(first), 1
	case typ == protowire.VarintType && len(data) >= 8 && ^binary.LittleEndian.Uint64(data)&continued != 0:
		f.number, n = shortVarint(binary.LittleEndian.Uint64(data))
	case typ == protowire.VarintType:
		f.number, n = protowire.ConsumeVarint(data)
	case typ == protowire.Fixed32Type:
		var bits uint32
		bits, n = protowire.ConsumeFixed32(data)
		f.number = uint64(bits)
	case typ == protowire.Fixed64Type:
		f.number, n = protowire.ConsumeFixed64(data)
	}
	if n < 0 {
		return 0
	}
	return at + n
}

// continued has the bit of each byte that says that a varint goes on.
const continued = 0x8080808080808080

// shortVarint reads one that ends within eight bytes, such as a time.
func shortVarint(word uint64) (number uint64, length int) {
	ends := ^word & continued
	word &= (ends - 1) &^ ends &^ continued
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0xfffffff | word>>32<<28, swar.First(ends) + 1
}

// cutMetric returns the first field of a Payload and the rest, if that is a metric of under 128 bytes, as nearly all are.
func cutMetric(data []byte) (metric, rest []byte, ok bool) {
	if len(data) < 2 || data[0] != payloadMetric<<3|byte(protowire.BytesType) || int(data[1]) > min(0x7f, len(data)-2) {
		return nil, data, false
	}
	end := 2 + int(data[1])
	return data[2:end], data[end:], true
}

// eachField visits a protobuf message's fields.
func eachField(data []byte, visit func(id protowire.Number, number uint64, bytes []byte)) error {
	var f protoField
	for len(data) > 0 {
		n := f.read(data)
		if n == 0 {
			return errNotSparkplug
		}
		data = data[n:]
		visit(f.id, f.number, f.bytes)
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
	var f protoField
	for len(data) > 0 {
		if _, rest, ok := cutMetric(data); ok {
			data = rest
			continue
		}
		n := f.read(data)
		if n == 0 {
			return m, errNotSparkplug
		}
		switch data = data[n:]; f.id {
		case payloadTimestamp:
			m.millis = f.number
		case payloadSeq:
			m.seq = f.number
		case payloadUUID:
			uuid = f.bytes
		case payloadBody:
			body = f.bytes
		}
	}
	if string(uuid) == compressedUUID {
		m.packed = body
	}
	return m, nil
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

// eachMetric visits the metrics, each with the error that reading it gave. One is good until the next.
func (m *message) eachMetric(visit func(*metric, error)) { m.eachMetricLeft(visit, nil) }

// eachMetricLeft is eachMetric for a caller that can take some by itself. After each visit, take is given the data
// that follows, and returns what it has left of that. It may be nil.
func (m *message) eachMetricLeft(visit func(*metric, error), take func(data []byte) []byte) {
	var each metric
	var f protoField
	var last lastProperties
	for data := m.data; len(data) > 0; { // parseHeader has found the fields well formed.
		if fields, rest, ok := cutMetric(data); ok {
			visit(&each, each.parse(fields, &last))
			if data = rest; take != nil {
				data = take(data)
			}
		} else if data = data[f.read(data):]; f.id == payloadMetric {
			visit(&each, each.parse(f.bytes, &last))
		}
	}
}

// stamp returns its timestamp. The standard wants one. With none, it gives that of a birth's newest live metric, or zero.
// Of data that begins with a metric, only that is looked at.
func (m *message) stamp(isBirth bool) sample.Time {
	millis, some := m.millis, *m
	if millis != 0 {
		return timeOf(millis)
	}
	if _, rest, ok := cutMetric(m.data); ok && !isBirth {
		some.data = m.data[:len(m.data)-len(rest)]
	}
	some.eachMetric(func(each *metric, _ error) {
		if !each.historical {
			millis = max(millis, each.millis)
		}
	})
	return max(0, timeOf(millis))
}

// bdSeq returns the number that ties a node's death to its birth, or noBdSeq.
func (m *message) bdSeq() uint64 {
	found := uint64(noBdSeq)
	m.eachMetric(func(each *metric, err error) {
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
	declared         *declared // Nil until it is known.
	template         []byte    // Nil unless it is one.
	holdsOthers      bool      // Its value is a data set, an array or other bytes.
	// parent is the template that it is a member of, or nil. isUnderAlias says that its name may have come from a birth.
	parent       *declared
	isUnderAlias bool
	isByLast     bool // Its name is from a birth that may not have been the last.
	isByAlias    bool // It came with no name, or its template did.
}

// lastProperties remembers a set, since a message's metrics nearly all have the same.
type lastProperties struct {
	bytes   []byte
	quality sample.Quality
	err     error
}

func (m *metric) parse(data []byte, last *lastProperties) error {
	if *m = (metric{}); m.parseBrief(data) {
		return nil
	}
	return m.parseAny(data, last)
}

func (m *metric) parseAny(data []byte, last *lastProperties) error {
	var properties []byte
	var f protoField
	for len(data) > 0 {
		n := f.read(data)
		if n == 0 {
			return errNotSparkplug
		}
		switch data = data[n:]; f.id {
		case metricName:
			m.name = f.bytes
		case metricAlias:
			m.alias, m.hasAlias = f.number, true
		case metricTimestamp:
			m.millis = f.number
		case metricDatatype:
			m.datatype = f.number
		case metricHistorical:
			m.historical = f.number != 0
		case metricNull:
			m.null = f.number != 0
		case metricProperties:
			properties = f.bytes
		case metricInt, metricLong, metricFloat, metricDouble, metricBoolean:
			m.valueField, m.bits = f.id, f.number
		case metricTemplate:
			m.template = f.bytes
		case metricBytes, metricDataSet, metricExtension:
			m.holdsOthers = true
		}
	}
	if properties == nil {
		return nil
	}
	if !bytes.Equal(properties, last.bytes) {
		last.bytes = properties
		last.quality, last.err = parseQuality(properties)
	}
	m.quality = last.quality
	return last.err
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
	case m.datatype == 0 && m.mayBeNegative():
		return 0, errNoType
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
