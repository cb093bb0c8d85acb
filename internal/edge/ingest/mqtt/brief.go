package mqtt

import (
	"encoding/binary"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
)

// Nearly every metric of a busy node is brief: an alias, a time, perhaps a type, and a float or double, which may be historical.

// parseBrief reads such a metric, and leaves any other alone.
func (m *metric) parseBrief(data []byte) bool {
	// Both varints are read as eight bytes. So the alias may have two, and the time must have six, as all from 1971 to 2109 do.
	const shortest = 2 + 7 + 5
	if len(data) < shortest || data[0] != metricAlias<<3 {
		return false
	}
	alias, n := uint64(data[1]), 1
	if alias >= 0x80 {
		alias, n = alias&0x7f|uint64(data[2])<<7, 2
	}
	if data[n] >= 0x80 || data[1+n] != metricTimestamp<<3 {
		return false
	}
	millis, length := shortVarint(binary.LittleEndian.Uint64(data[2+n:]))
	if length != 6 {
		return false
	}
	var datatype uint64
	if data = data[8+n:]; data[0] == metricDatatype<<3 && data[1] < 0x80 {
		datatype, data = uint64(data[1]), data[2:]
	}
	// That flag may be on either side of the value, which has five bytes or nine.
	historical := len(data) == 7 || len(data) == 11
	switch {
	case !historical:
	case string(data[:2]) == isHistorical:
		data = data[2:]
	case string(data[len(data)-2:]) == isHistorical:
		data = data[:len(data)-2]
	}
	switch {
	case len(data) == 5 && data[0] == metricFloat<<3|byte(protowire.Fixed32Type):
		m.valueField, m.bits = metricFloat, uint64(binary.LittleEndian.Uint32(data[1:]))
	case len(data) == 9 && data[0] == metricDouble<<3|byte(protowire.Fixed64Type):
		m.valueField, m.bits = metricDouble, binary.LittleEndian.Uint64(data[1:])
	default:
		return false
	}
	m.alias, m.hasAlias, m.millis, m.datatype, m.historical = alias, true, millis, datatype, historical
	return true
}

const isHistorical = string(rune(metricHistorical<<3)) + "\x01"

// takeBrief does what take would, for as long as the metrics are brief and declared. It returns the rest.
// It takes none of a message in which anything is in doubt.
func (r *reader) takeBrief(data []byte) []byte {
	if r.part == nil || !r.isConfirmed || r.isBirth || r.isAgain || r.isInOrder || r.isUnstamped || r.mayPrecedeLoss {
		return data
	}
	var m metric
	reading := field.Reading{Born: r.d.since, Leg: r.d.leg}
	for {
		fields, rest, ok := cutMetric(data)
		if !ok || !m.parseBrief(fields) || m.millis == 0 {
			return data
		}
		entry := r.d.withAlias(m.alias)
		if entry == nil || entry.isHousekeeping {
			return data
		}
		reading.Time, reading.Value, reading.Mode = m.time(), math.Float64frombits(m.bits), field.Live
		if m.valueField == metricFloat {
			reading.Value = float64(math.Float32frombits(uint32(m.bits)))
		}
		r.oldestByAlias, r.hasRead, r.sent = min(r.oldestByAlias, m.millis), true, max(r.sent, reading.Time)
		if m.historical {
			r.history, reading.Mode = max(r.history, reading.Time), r.modeOf(&m)
		}
		entry.note(&m, reading.Value)
		r.w.AddAgain(r.place, r.part, entry.name, &entry.memo, &reading)
		data = rest
	}
}
