package series

import "github.com/windsnap/windsnap/internal/sample"

// An edge that has not heard of an import goes on reading by the sheets that it has. Where the import has given a sensor another
// register, node, scale or address, what that edge reads from then on is not the sensor. It stays in the log, and is not served.

// Rewirings has such changes to a group's sensors, the latest first. It is a string, so that shapes can be compared.
type Rewirings string

// Each is the import's version u32, the sensor u16, and the import's time i64.
const rewiringSize = 14

// AppendRewiring appends one to the bytes of some Rewirings.
func AppendRewiring(dst []byte, version, sensor int, at sample.Time) []byte {
	return le.AppendUint64(le.AppendUint16(le.AppendUint32(dst, uint32(version)), uint16(sensor)), uint64(at))
}

// Outdate reports whether a reading was taken by a catalogue that no longer held for its sensor.
func (list Rewirings) Outdate(r *Reading) bool {
	for ; list != "" && r.Catalog != 0; list = list[rewiringSize:] {
		one := []byte(list[:rewiringSize])
		if r.Catalog >= le.Uint32(one) {
			break
		}
		if r.Sensor == le.Uint16(one[4:]) && r.Farm() > sample.Time(le.Uint64(one[6:])) {
			return true
		}
	}
	return false
}
