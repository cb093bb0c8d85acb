package promise

import (
	"fmt"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/trend"
)

const (
	stormLength = 300 * sample.Millisecond
	// longestSnapshot is the most time between the first and the last alert of a snapshot.
	longestSnapshot = 20 * second
)

// The most that a farm may put on its link. The codec's size can't be known from outside,
// so a sample is allowed what plain delta coding and zstd need on vibration.
const (
	bitsPerSample  = 12
	bitsPerJitter  = 12 // One of 2,001 times.
	bytesPerAlert  = 2_000
	bytesPerStream = 100   // Of each snapshot: its last moments are sent redundantly.
	bytesPerSecond = 5_000 // Heartbeats, health and acknowledgements.
	// bytesPerTrend is for one sensor and period. It is the 0.6% of 4 Mbps that docs/trends.md gives 90,000 sensors.
	bytesPerTrend = 20
	// A new connection costs handshakes, and the padding that measures the link. Those are first taken from sparePerSecond of the above.
	bytesPerDial, sparePerSecond = 60_000, 1_000
)

// checkStorms checks that the alerts of each grid fault share one snapshot. One that a
// fault kept from being raised with the others may have its own, and so may those
// that come after the end of the longest snapshot.
func (c *checker) checkStorms() {
	for _, e := range c.rec.Script {
		if e.Type != sim.GridFault {
			continue
		}
		members := map[string]int{}
		for _, a := range c.standing() {
			if a.Farm != e.Farm || a.time() < e.At || a.time() > e.At+stormLength || a.Snapshot == "" {
				continue
			}
			if sent, due := c.raisable(a); due == sent || sample.At(a.sightings[0].At) <= sent+alertWithin {
				members[a.Snapshot]++
			}
		}
		straddles := len(members) == 2 && slices.ContainsFunc(c.alerts, func(a *alert) bool {
			return members[a.Snapshot] > 0 && a.Farm == e.Farm && a.time() <= e.At+stormLength-longestSnapshot
		})
		if len(members) > 1 && !straddles {
			c.broken(StormsMerge, "the storm at "+clock(e.At), "on farm %d is split over %d snapshots, with %v alerts",
				e.Farm, len(members), slices.Sorted(maps.Values(members)))
		}
	}
}

// checkLink checks that no farm sent much more than one copy of what its snapshots hold.
func (c *checker) checkLink() {
	allowed := map[int]int64{}
	for g, spans := range c.saved {
		sensors := int64(c.cat.Kinds[g.kind].Count)
		rows := int64(spans.Len() / c.model.Turbine(g.farm, g.turbine).Step(sample.KindID(g.kind)))
		if c.cat.Kinds[g.kind].OnChange {
			rows = int64(spans.Len() / second) // Its value is restated that often.
		}
		bits := int64(bitsPerSample)
		if c.protocol(g) == sim.Line {
			bits += bitsPerJitter
		}
		allowed[g.farm] += sensors * (rows*bits/8 + int64(len(spans))*bytesPerStream)
	}
	for _, a := range c.alerts {
		allowed[a.Farm] += bytesPerAlert
	}
	for farm, bytes := range c.rec.LinkBytes {
		var dials float64
		for _, f := range c.rec.Faults {
			if (f.Farm == farm || f.Farm == 0) && (stopsMachine(f) || disconnects(f)) {
				dials++
			}
		}
		seconds := c.rec.Ended.Sub(c.rec.Origin).Seconds()
		overhead := seconds*bytesPerSecond + max(0, dials*bytesPerDial-seconds*sparePerSecond)
		if limit := allowed[farm] + c.trendBytes(farm) + int64(overhead); bytes > limit {
			c.broken(StormsMerge, fmt.Sprint("farm ", farm), "sent %d bytes, and one copy of its snapshots needs at most %d", bytes, limit)
		}
	}
}

// trendBytes is the most that a farm's trends need, for the periods that ended during the run.
func (c *checker) trendBytes(farm int) int64 {
	var sensors int64
	for _, t := range c.cat.Farm(farm).Turbines {
		for id, kind := range c.cat.Kinds {
			if c.cat.Has(&t, sample.KindID(id)) {
				sensors += int64(kind.Count)
			}
		}
	}
	return sensors * bytesPerTrend * int64(trend.PeriodOf(sample.At(c.rec.Ended))-trend.PeriodOf(sample.At(c.rec.Start)))
}
