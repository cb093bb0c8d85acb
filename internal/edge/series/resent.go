package series

import (
	"math"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Stamped is all that a sample shares with its resends.
type Stamped struct {
	sensor  records.SensorID
	time    sample.Time
	value   uint64
	quality sample.Quality
	Farm    sample.Time
}

// FirstArrivals returns when each sample of some kinds, in a span, first came to the farm with a time of its own.
func FirstArrivals(entries []log.Entry, kinds sample.Kinds, span sample.Span) map[Stamped]sample.Time {
	first := map[Stamped]sample.Time{}
	for i := range entries {
		e := &entries[i]
		for kind := range e.Kinds.And(kinds).All() {
			for r := range readingsOf(e, kind) {
				if !r.HasTime() || !span.Has(r.Farm()) {
					continue
				}
				s := Stamped{records.SensorOf(kind, r.Sensor), r.Time, math.Float64bits(r.Value), r.Quality, r.Farm()}
				if had, ok := first[s]; !ok || e.Arrived < had {
					first[s] = e.Arrived
				}
			}
		}
	}
	return first
}
