package series

import (
	"encoding/binary"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Carry returns a section for a Carry entry: the field readings that are in force at a time.
// It is nil if there are none.
func Carry(had []log.Entry, shape Shape, at sample.Time) (section []byte) {
	g := gather(had, shape)
	var body []byte
	if follows := g.life.follows.fromLast(at); len(follows) > 0 {
		body = appendCarried(body, logged{Reading: Reading{Time: follows[0], Mode: Follow}})
	}
	if replays := g.life.replays.fromLast(at); len(replays) > 0 {
		body = appendCarried(body, logged{Reading: Reading{Time: replays[0], Mode: Replay}})
	}
	for i := range g.sensors {
		s := &g.sensors[i]
		if n := countThrough(s.notices, at); n > 0 {
			body = appendCarried(body, s.notices[n-1])
			if t, ok := g.life.replayNear(s.notices[n-1].Farm()); ok {
				body = appendCarried(body, logged{Reading: Reading{Time: t, Mode: Replay}})
			}
		}
		if n := countThrough(s.kept, at); n > 0 {
			// All samples of the last time go, so that a resend of them is still known for one.
			for _, l := range s.kept[countThrough(s.kept, s.kept[n-1].Farm()-1):n] {
				body = appendCarried(body, l)
			}
		}
	}
	if body == nil {
		return nil
	}
	return log.AppendSection(nil, shape.Kind, body)
}

// appendCarried writes a reading with its origin, so that it is never counted beside the one that it repeats:
//
//	arrived i64, taker u64, number u64, place uvarint, size u8, and a section's body of one reading
func appendCarried(dst []byte, l logged) []byte {
	dst = le.AppendUint64(dst, uint64(l.arrived))
	dst = le.AppendUint64(dst, l.entry.Taker)
	dst = le.AppendUint64(dst, l.entry.Number)
	dst = binary.AppendUvarint(dst, uint64(l.place))
	body := AppendReadings(nil, []Reading{l.Reading})
	dst = append(dst, byte(len(body)))
	return append(dst, body...)
}

func (g *group) addCarried(in cursor) {
	for len(in) > 0 {
		var l logged
		l.arrived = sample.Time(in.uint64())
		l.entry.Taker = in.uint64()
		l.entry.Number = in.uint64()
		l.place = int32(in.uvarint())
		size := int(in.byte())
		for l.Reading = range Readings(in.take(size)) {
			g.addReading(l)
		}
	}
}
