package mqtt

import (
	"fmt"
	"hash/crc32"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// Older data folders have parked samples one by one, each with a hash of what its alias stood for. Nothing writes those now.

// These are in such a sample's Form, above the number of its value's field.
const (
	isNull = 1 << (8 + iota)
	followsGap
)

// byMeaning finds a metric by any of the hashes.
func (d *device) byMeaning() map[uint32]*declared {
	all, digest := map[uint32]*declared{}, d.digest()
	for _, m := range d.byName {
		all[crc32.ChecksumIEEE(m.name)] = m
	}
	for alias, m := range d.byAlias {
		all[m.meaning()], all[crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %d", digest, alias))] = m, m
	}
	return all
}

// unparkOld adds those of a device that has just been born, and reports whether there were none.
func (d *device) unparkOld(h hand, source string) (hadNone bool) {
	var newest sample.Time
	byMeaning := sync.OnceValue(d.byMeaning)
	h.place = noPacket
	h.w.Unpark(source, func(w *field.Write, s field.Parked) {
		into := hand{h.sparkplug, w, noPacket}
		if s.Form&followsGap != 0 && newest != 0 && newest < s.Time {
			d.doubt(into, field.LostAfter, newest)
		}
		newest = max(newest, s.Time)
		of := byMeaning()[s.Sensor]
		if of == nil {
			w.Malformed(noPacket, errOtherAliases)
		} else if part := w.Turbine(noPacket, d.turbine); part != nil && !of.isHousekeeping {
			d.add(into, part, &metric{
				name: of.name, datatype: of.datatype, declared: of, millis: uint64(s.Time / sample.Millisecond),
				bits: s.Bits, valueField: protowire.Number(uint8(s.Form)), null: s.Form&isNull != 0, quality: s.Quality,
			}, field.Live, nil)
		}
	})
	if newest != 0 {
		d.doubt(h, field.LostAfter, newest)
	}
	return newest == 0
}
