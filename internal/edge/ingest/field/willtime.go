package field

import (
	"cmp"
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// A will is dated by the farm's clock, at the end of its connection. But a client has one connection at a time.
// So if it has already reported on another, this one had ended by then, and the network has held up the close.

const (
	// longestClose is how long the network may hold up the end of a connection.
	longestClose = 5 * sample.Minute
	// firstReport is the name under which a client's first report of a will's sensor is logged, on each connection.
	firstReport = 0
)

// DateWill is for the write that is to have the will. It takes when the connection seems to have ended, and when its last packet came.
func (s *Sender) DateWill(ctx context.Context, w *Write, ended, heard sample.Time) {
	next := noReport
	if ended == w.Arrived {
		next = s.nextReport(ctx, w, heard)
	}
	ended = s.endWill(w, min(ended, next.arrived-1))
	w.untimed = min(ended+1, next.dated-1)
}

// report is a sample's times.
type report struct{ arrived, dated sample.Time }

var noReport = report{sample.Forever, sample.Forever}

func (r report) earliest(other report) report {
	return report{min(r.arrived, other.arrived), min(r.dated, other.dated)}
}

// nextReport returns the client's first report of the will's sensors on a later connection, as far as the logs in reach show.
func (s *Sender) nextReport(ctx context.Context, w *Write, heard sample.Time) report {
	ctx, cancel := context.WithTimeout(ctx, lookPatience)
	defer cancel()
	kinds := map[int]sample.Kinds{}
	for _, one := range s.will {
		kinds[one.id] = kinds[one.id].Or(sample.KindsOf(one.sensor.Kind))
	}
	first := noReport
	span := sample.Span{From: max(heard, w.Arrived-longestClose), To: sample.Forever}
	for turbine, kinds := range kinds {
		entries := w.in.Sink.Gather(ctx, log.Query{Turbine: turbine, Kinds: kinds, Span: span})
		entries = slices.DeleteFunc(entries, func(e log.Entry) bool { return e.Form != log.Field || e.Flags != log.Changes || e.Arrived <= heard })
		for _, one := range s.will {
			if one.id == turbine {
				first = first.earliest(one.reportedIn(entries, w.gateway(), s.client, heard))
			}
		}
	}
	return first
}

// reportedIn returns the first report of the sensor with which one of a client's connections began, in some entries.
// Only times after heard count, since the will's own connection was alive until then. After a goodbye none does: that may have been a visit to another edge.
func (one *willed) reportedIn(entries []log.Entry, gateway, client uint32, heard sample.Time) report {
	arrived := sample.Forever
	dated := map[sample.Time]sample.Time{} // The first sample's time, by arrival.
	for i := range entries {
		e := &entries[i]
		for kind, section := range e.FieldSections {
			for r := range series.Readings(log.SectionBody(section)) {
				switch {
				case kind != one.sensor.Kind || int(r.Sensor) != one.sensor.Index:
				case r.IsSample() && r.Gateway == gateway && r.Farm() > heard:
					dated[e.Arrived] = min(cmp.Or(dated[e.Arrived], sample.Forever), r.Farm())
				case r.Mode == series.Named && r.Gateway == client && r.Value == firstReport:
					arrived = min(arrived, e.Arrived)
				case r.Mode == series.Unbind && r.Gateway == gateway:
					return noReport
				}
			}
		}
	}
	return report{arrived, cmp.Or(dated[arrived], sample.Forever)}
}
