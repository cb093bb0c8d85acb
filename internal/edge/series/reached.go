package series

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// SourceReached returns the source time that the slowest of a turbine's periodic field sensors has got to,
// by the entries that arrived in a span. It is zero if those have no such sample.
func SourceReached(entries []log.Entry, arrived sample.Span) sample.Time {
	newest := map[records.SensorID]sample.Time{}
	for i := range entries {
		e := &entries[i]
		if e.Form != log.Field || e.Flags != 0 || !arrived.Has(e.Arrived) {
			continue
		}
		for kind, section := range e.FieldSections {
			for r := range Readings(log.SectionBody(section)) {
				if sensor := records.SensorOf(kind, r.Sensor); r.Mode == Timed {
					newest[sensor] = max(newest[sensor], r.Time)
				}
			}
		}
	}
	if len(newest) == 0 {
		return 0
	}
	return slices.Min(slices.Collect(maps.Values(newest)))
}
