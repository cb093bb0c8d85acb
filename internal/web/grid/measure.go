package grid

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// A stream's earlier level is the median of its first levelTime.
	levelTime = 5 * sample.Second
	// These are shares of that level.
	dipsAt, recoversAt, stopsAt = 0.9, 0.92, 0.05
	// A turbine has tripped if its power stays down for tripTime.
	tripTime = 10 * sample.Second
)

// track is a stream's good samples.
type track struct {
	kind   *catalog.Kind
	points []sample.Point
}

// level is zero unless the track begins well before the event.
func (t track) level(event sample.Time) (level float64, ok bool) {
	if len(t.points) == 0 || t.points[0].Time+levelTime > event {
		return 0, false
	}
	var values []float64
	for _, p := range t.points {
		if p.Time < t.points[0].Time+levelTime {
			values = append(values, p.Value)
		}
	}
	slices.Sort(values)
	return values[len(values)/2], true
}

// findDips leaves out a phase that swings through zero, since that is a waveform and no rms.
func findDips(out *api.GridTurbine, phases []track, event sample.Time) {
	type reading struct {
		sample.Point
		phase int
		share float64
	}
	var readings []reading
	for i, phase := range phases {
		level, _ := phase.level(event)
		if level <= 0 || slices.ContainsFunc(phase.points, func(p sample.Point) bool { return p.Value < -level }) {
			continue
		}
		for _, p := range phase.points {
			readings = append(readings, reading{p, i, p.Value / level})
		}
	}
	slices.SortStableFunc(readings, func(a, b reading) int { return cmp.Compare(a.Time, b.Time) })
	var dips []api.GridDip
	isLow := make([]bool, len(phases))
	for _, r := range readings {
		was := slices.Contains(isLow, true)
		if isLow[r.phase] = r.share < dipsAt || isLow[r.phase] && r.share < recoversAt; !was && !isLow[r.phase] {
			continue
		} else if !was {
			dips = append(dips, api.GridDip{From: api.Time(r.Time), Percent: 100})
		}
		d := &dips[len(dips)-1]
		d.Seconds, d.Unfinished = (r.Time - sample.Time(d.From)).Seconds(), slices.Contains(isLow, true)
		if 100*r.share < d.Percent {
			d.Lowest, d.Unit, d.Percent = r.Value, phases[r.phase].kind.Unit, 100*r.share
		}
	}
	if out.HasVoltage, out.Dips = readings != nil, len(dips); dips != nil {
		out.Deepest = new(slices.MinFunc(dips, func(a, b api.GridDip) int { return cmp.Compare(a.Percent, b.Percent) }))
	}
}

// findTrip calls nothing a ride through unless the power is whole, and long enough to have shown a trip.
func findTrip(out *api.GridTurbine, power track, isWhole bool, event sample.Time) {
	level, ok := power.level(event)
	if out.Outcome = api.NotKnown; !ok {
		return
	} else if level <= 0 {
		out.Outcome = api.NotProducing
		return
	}
	var down, last sample.Time
	for _, p := range power.points {
		if last = p.Time; p.Value > stopsAt*level {
			down = 0
		} else if down = cmp.Or(down, p.Time); p.Time-down >= tripTime {
			out.Outcome, out.TrippedAt = api.Tripped, api.Time(down)
			return
		}
	}
	if isWhole && down == 0 && last >= event+tripTime {
		out.Outcome = api.RodeThrough
	}
}
