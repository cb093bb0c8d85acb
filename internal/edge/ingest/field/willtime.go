package field

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// A will is dated by the farm's clock, at the end of its connection. But a client has one connection at a time.
// So if it has already reported on another, this one had ended by then, and the network has held up the close.
// If this one has been heard since, that shows no time for its end. But while the later one lasts, its will stands in for this one's.

const (
	// longestClose is how long the network may hold up the end of a connection.
	longestClose = 5 * sample.Minute
	// A later connection is looked for since this one's last long pause, and for heldUp before its last packet in any case.
	heldUp = 30 * sample.Second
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
// It leaves out of the write each value that can't be put before such a report, if that connection's will has taken its place.
func (s *Sender) nextReport(ctx context.Context, w *Write, heard sample.Time) report {
	first := noReport
	from := max(s.connected, w.Arrived-longestClose, min(heard-heldUp, cmp.Or(s.pause.From, heard)))
	for turbine, entries := range s.gatherWilled(ctx, w, from) {
		entries = slices.DeleteFunc(entries, func(e log.Entry) bool { return e.Form != log.Field || e.Flags != log.Changes })
		sinceHeard := slices.DeleteFunc(slices.Clone(entries), func(e log.Entry) bool { return e.Arrived <= heard })
		for _, one := range s.will {
			if one.id != turbine {
				continue
			}
			next := one.reportedIn(sinceHeard, w.gateway(), s.client, heard)
			first = first.earliest(next)
			sensor := turbineSensor{turbine, idOf(one.sensor)}
			if next.dated == sample.Forever && one.vouchedFor(entries, w.gateway(), s.client) > max(from, one.since, s.latest[sensor]) {
				w.superseded = append(w.superseded, sensor)
			}
		}
	}
	return first
}

// vouchedFor returns when one of a client's connections last began to vouch for the sensor, or zero if any of its gateway's has ended since.
func (one *willed) vouchedFor(entries []log.Entry, gateway, client uint32) sample.Time {
	var began, ended sample.Time
	for _, r := range one.readingsIn(entries) {
		switch {
		case isFirstReport(r, client):
			began = max(began, r.Time)
		case (r.Mode == series.Doubt || r.Mode == series.Unbind) && r.Gateway == gateway:
			ended = max(ended, r.Time)
		}
	}
	if ended > began {
		return 0
	}
	return began
}

func isFirstReport(r series.Reading, client uint32) bool {
	return r.Mode == series.Named && r.Gateway == client && r.Value == firstReport
}

// readingsIn ranges over the sensor's in some entries, each with its arrival.
func (one *willed) readingsIn(entries []log.Entry) iter.Seq2[sample.Time, series.Reading] {
	return func(yield func(sample.Time, series.Reading) bool) {
		for i := range entries {
			for kind, section := range entries[i].FieldSections {
				for r := range series.Readings(log.SectionBody(section)) {
					if kind == one.sensor.Kind && int(r.Sensor) == one.sensor.Index && !yield(entries[i].Arrived, r) {
						return
					}
				}
			}
		}
	}
}

// reportedIn returns the first report of the sensor with which one of a client's connections began, in some entries.
// Only times after heard count, since the will's own connection was alive until then. After a goodbye none does: that may have been a visit to another edge.
func (one *willed) reportedIn(entries []log.Entry, gateway, client uint32, heard sample.Time) report {
	arrived := sample.Forever
	dated := map[sample.Time]sample.Time{} // The first sample's time, by arrival.
	for at, r := range one.readingsIn(entries) {
		switch {
		case r.IsSample() && r.Gateway == gateway && r.Farm() > heard:
			dated[at] = min(cmp.Or(dated[at], sample.Forever), r.Farm())
		case isFirstReport(r, client):
			arrived = min(arrived, at)
		case r.Mode == series.Unbind && r.Gateway == gateway:
			return noReport
		}
	}
	return report{arrived, cmp.Or(dated[arrived], sample.Forever)}
}
