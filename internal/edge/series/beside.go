package series

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A change that comes late proves nothing of its clock, and its gateway may relay several. But if it was sent
// between periodic samples that have its own source time, it has their clock. The taker logs that beside the change.

// BesideWithin is how near to a change's source time a periodic sample's must be, to show that they share a clock.
const BesideWithin = sample.Second

// Beside returns the notice that a change was sent beside a periodic sensor's sample of about the same source time.
// It is a Named notice of no client, so that every release skips it.
func Beside(change Reading, periodic records.SensorID) Reading {
	return Reading{Time: change.Time, Offset: change.Offset, Sensor: change.Sensor, Value: float64(periodic), Mode: Named}
}

// besideNotice is what Beside says, and when its message arrived.
type besideNotice struct {
	sensor        records.SensorID
	time, arrived sample.Time
}

// besideNotices returns those in some entries, by periodic sensor.
func besideNotices(entries []log.Entry) map[records.SensorID][]besideNotice {
	notices := map[records.SensorID][]besideNotice{}
	for i := range entries {
		e := &entries[i]
		if e.Form != log.Field || e.Flags != log.Changes {
			continue
		}
		for kind, section := range e.FieldSections {
			for r := range Readings(log.SectionBody(section)) {
				if periodic := records.SensorID(r.Value); r.Mode == Named && r.Gateway == 0 {
					notices[periodic] = append(notices[periodic], besideNotice{records.SensorOf(kind, r.Sensor), r.Time, e.Arrived})
				}
			}
		}
	}
	return notices
}

// fastRun is a periodic sensor's samples that should have one offset, and have no jump in their times.
type fastRun struct {
	sensor          records.SensorID
	offset          sample.Time
	times, arrivals sample.Span
}

func (r *fastRun) has(source, arrived sample.Time) bool {
	return r.arrivals.Has(arrived) && source > r.times.From-BesideWithin && source <= r.times.To+BesideWithin
}

// fastRuns returns a periodic sensor's. Each ends with the last sample that proves its offset: later ones may follow a step back that has yet to be seen.
func fastRuns(all []dating, sensor records.SensorID, shape Shape) (runs []fastRun) {
	type proof struct{ time, arrived sample.Time }
	last := map[sample.Time]proof{} // By offset.
	for _, d := range all {
		if d.right < 0 && d.Time > d.arrived+mostAhead {
			last[d.right] = proof{max(last[d.right].time, d.Time), max(last[d.right].arrived, d.arrived)}
		}
	}
	proved := slices.DeleteFunc(slices.Clone(all), func(d dating) bool { return d.Time > last[d.right].time || d.arrived > last[d.right].arrived })
	slices.SortFunc(proved, func(a, b dating) int { return cmp.Or(cmp.Compare(a.right, b.right), cmp.Compare(a.Time, b.Time)) })
	for i, d := range proved {
		if i == 0 || d.right != proved[i-1].right || d.Time-proved[i-1].Time > longestInRun(shape.Period) {
			runs = append(runs, fastRun{sensor: sensor, offset: d.right})
		}
		r := &runs[len(runs)-1]
		r.times = r.times.Hull(sample.Span{From: d.Time - 1, To: d.Time})
		r.arrivals = r.arrivals.Hull(sample.Span{From: d.arrived - 1, To: d.arrived})
	}
	return runs
}

// noteShared finds the report-on-change sensors that have had a periodic sensor's clock while that was fast.
func (c *Correction) noteShared(all []dating, periodic records.SensorID, shape Shape, notices []besideNotice) {
	if len(notices) == 0 {
		return
	}
	if c.shared == nil {
		c.shared = map[records.SensorID][]fastRun{}
	}
	for _, run := range fastRuns(all, periodic, shape) {
		for _, n := range notices {
			// Before a step forward, every right clock agrees with this one.
			if run.has(n.time, n.arrived) && n.time >= run.times.From && !slices.Contains(c.shared[n.sensor], run) {
				c.shared[n.sensor] = append(c.shared[n.sensor], run)
			}
		}
	}
}

// Sharing returns the report-on-change kinds that have had the fast clock of some periodic kind that has been added.
func (c *Correction) Sharing() sample.Kinds {
	var kinds []sample.KindID
	for sensor := range c.shared {
		kind, _ := sensor.Split()
		kinds = append(kinds, kind)
	}
	return sample.KindsOf(kinds...)
}

// followShared gives a sensor's changes the offsets of the clock that it shares. It takes them all, and those that have been worked out.
func (c *Correction) followShared(all, redated []dating, sensor records.SensorID) []dating {
	if len(c.shared[sensor]) == 0 {
		return redated
	}
	rights := map[*Reading]sample.Time{}
	for _, d := range redated {
		rights[d.Reading] = d.right
	}
	for i := range all {
		d := &all[i]
		if right, ok := rights[d.Reading]; ok {
			d.right = right
		}
		for _, run := range c.shared[sensor] {
			if run.has(d.Time, d.arrived) && run.offset <= d.right-mostAhead {
				d.right = run.offset
			}
		}
	}
	return all
}

// SharedClocks returns those that the ledger lacks, for sensors that share one which is still fast. With them, a resend gets the same time.
func (c *Correction) SharedClocks() (found []records.Clock) {
	for _, sensor := range slices.Sorted(maps.Keys(c.shared)) {
		own := records.LastClock(c.Clocks, sensor, sample.Forever)
		if own == nil {
			own = new(records.Clock)
		}
		for _, run := range c.shared[sensor] {
			periodic := records.LastClock(c.Clocks, run.sensor, sample.Forever)
			isStillFast := periodic != nil && periodic.IsFast() && periodic.Agrees(run.offset)
			hasEndedSince := !own.IsFast() && own.At > run.arrivals.From
			if isStillFast && periodic.At <= run.arrivals.To && !hasEndedSince && run.offset <= own.Offset-mostAhead {
				found = append(found, records.Clock{
					Turbine: periodic.Turbine, Sensors: []records.SensorID{sensor}, From: run.times.From - BesideWithin, Offset: run.offset, At: c.Now,
				})
				break
			}
		}
	}
	return found
}
