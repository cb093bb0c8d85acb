package opcua

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/gopcua/opcua/ua"

	"github.com/windsnap/windsnap/internal/sample"
)

// These have the first fields of the library's types of such names, and leave a notification's data as it came.
type (
	publishResponse struct {
		Header         *ua.ResponseHeader
		SubscriptionID uint32
		Available      []uint32
		More           bool
		Notification   notification
	}
	republishResponse struct {
		Header       *ua.ResponseHeader
		Notification notification
	}
	notification struct {
		SequenceNumber uint32
		PublishTime    time.Time
		Data           []extensionObject
	}
	extensionObject struct {
		Type     *ua.NodeID
		Encoding byte
		Body     []byte
	}
)

var (
	le            = binary.LittleEndian
	errUnreadable = errors.New("the server has sent a notification that can't be read")
)

// addChanges takes the body of a DataChangeNotification.
func (sub *subscription) addChanges(body []byte, published sample.Time) error {
	const numberSize = 4
	if len(body) < numberSize {
		return errUnreadable
	}
	count, rest := int32(le.Uint32(body)), body[numberSize:]
	sub.message.Readings = slices.Grow(sub.message.Readings, min(max(0, int(count)), perNotification))
	var v value
	for range count {
		if len(rest) <= numberSize {
			return errUnreadable
		}
		handle, isClock := le.Uint32(rest)-1, le.Uint32(rest) == clockHandle
		if !isClock && handle >= uint32(len(sub.former)+len(sub.items)) {
			return errors.New("the server reports a node that it was not asked for")
		}
		size := v.readUsual(rest[numberSize:])
		if size == 0 {
			var data dataValue
			var err error
			if size, err = data.Decode(rest[numberSize:]); err != nil {
				return errUnreadable
			}
			v = valueOf((*ua.DataValue)(&data), published)
		}
		if rest = rest[numberSize+size:]; isClock {
			continue
		}
		sensor := int32(handle) - int32(len(sub.former))
		if sensor < 0 {
			sensor = sub.former[handle]
		}
		if sensor >= 0 {
			sub.addValue(sensor, &v)
		}
	}
	return nil
}

// readUsual reads a DataValue that is a finite number with a likely source time, and returns its size. It returns zero for any other.
func (v *value) readUsual(data []byte) (size int) {
	const (
		needs       = ua.DataValueValue | ua.DataValueSourceTimestamp
		longest     = 2 + 8 + 4 + 2*(8+2)
		ticksTo1970 = 116_444_736_000_000_000 // Of 100 ns, from 1601.
		perSecond   = 10_000_000
	)
	if len(data) < longest || data[0]&needs != needs {
		return 0
	}
	has := data[0]
	if v.number, size = scalarOf(ua.TypeID(data[1]), le.Uint64(data[2:])); size == 0 || v.number-v.number != 0 {
		return 0
	}
	size, v.status, v.unusable, v.isUndated = size+2, sample.Status{}, nil, false
	if has&ua.DataValueStatusCode != 0 {
		size, v.status = size+4, sample.StatusOf(le.Uint32(data[size:]))
	}
	ticks := le.Uint64(data[size:]) - ticksTo1970
	if ticks < perSecond || ticks > furthestSecond*perSecond {
		return 0
	}
	size, v.time = size+8, sample.Time(100*ticks)
	if has&ua.DataValueServerTimestamp != 0 {
		size += 8
	}
	for _, picoseconds := range [...]byte{ua.DataValueSourcePicoseconds, ua.DataValueServerPicoseconds} {
		if has&picoseconds != 0 {
			size += 2
		}
	}
	return size
}

// scalarOf reads a value from the start of eight bytes. Its size is zero unless a float64 has room for all of that type.
func scalarOf(of ua.TypeID, bits uint64) (number float64, size int) {
	switch of {
	case ua.TypeIDFloat:
		return float64(math.Float32frombits(uint32(bits))), 4
	case ua.TypeIDDouble:
		return math.Float64frombits(bits), 8
	case ua.TypeIDBoolean:
		return float64(min(1, uint8(bits))), 1
	case ua.TypeIDByte:
		return float64(uint8(bits)), 1
	case ua.TypeIDInt16:
		return float64(int16(bits)), 2
	case ua.TypeIDUint16:
		return float64(uint16(bits)), 2
	case ua.TypeIDInt32:
		return float64(int32(bits)), 4
	case ua.TypeIDUint32:
		return float64(uint32(bits)), 4
	}
	return 0, 0
}
