package assemble

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// unnumbered reports whether an incarnation's samples came with no sequence numbers.
func unnumbered(incarnation uint32) bool { return incarnation >= sample.Stepped }

// counter numbers one stream's samples that came with no numbers, from zero at the stream's start.
// It passes over numbers in each span that the record lists as missing, as many as the rate gives.
type counter struct {
	shape
	lost          sample.Spans
	sure          sample.Spans                 // The part of lost that takes a number however short it is.
	trickles      map[sample.Time]sample.Spans // The parts that have samples, by their own period.
	last          sample.Point                 // The latest that was not Stepped, or a zero one.
	next, stepped uint64
}

// newCounter takes all that a stream's group lacks, and its sheet's ByRate.
func newCounter(id StreamID, want shape, missing []Missing, byRate bool) *counter {
	c := &counter{shape: want, trickles: map[sample.Time]sample.Spans{}}
	for i := range missing {
		m := &missing[i]
		if !m.Covers(id) || m.Reason == SourceRestarted {
			continue
		}
		c.lost = c.lost.Add(m.Span)
		// A silence is found by the sensor's real spacing, so a sample was due in it.
		if m.Period != 0 {
			c.trickles[m.Period] = c.trickles[m.Period].Add(m.Span)
		} else if !byRate || m.Reason.IsSilence() {
			c.sure = c.sure.Add(m.Span)
		}
	}
	return c
}

// number takes the stream's next sample, and returns its sequence number.
func (c *counter) number(p sample.Point) uint64 {
	switch {
	case !unnumbered(p.Incarnation):
		return p.Seq
	case p.Incarnation == sample.Stepped:
		c.stepped++
		return c.stepped - 1
	case c.last.Time == 0:
	case restates(p, c.last):
		c.next--
	case !c.onChange && c.lost.Meets(sample.Span{From: c.last.Time, To: p.Time - 1}):
		c.next += c.passedOver(p.Time)
	}
	c.last = p
	c.next++
	return c.next - 1
}

// passedOver returns how many samples are missing between the last and one at some time.
func (c *counter) passedOver(t sample.Time) uint64 {
	pause, period := sample.Span{From: c.last.Time, To: t - 1}, c.period
	for own, spans := range c.trickles {
		if spans.Covers(pause) {
			period = own
		}
	}
	steps := (t - c.last.Time + period/2) / period
	if c.sure.Meets(pause) {
		return uint64(max(1, steps-1))
	}
	return uint64(max(0, steps-1))
}

func restates(p, last sample.Point) bool {
	sameSample := p.Time-p.Offset == last.Time-last.Offset && math.Float64bits(p.Value) == math.Float64bits(last.Value)
	return sameSample && p.Quality == last.Quality|sample.Restated
}

// numberRuns gives sequence numbers to a group's runs that have none. Sensors go on sharing
// a run as long as they share their numbers.
func numberRuns(runs []byte, place Place, want shape, missing []Missing, byRate bool) []byte {
	var some bool
	for r := range sample.Runs(runs) {
		some = some || unnumbered(r.Incarnation)
	}
	if !some {
		return runs
	}
	counters := map[int]*counter{}
	out := make([]byte, 0, len(runs))
	var points []sample.Point
	for r, encoded := range sample.Runs(runs) {
		if !unnumbered(r.Incarnation) {
			out = append(out, encoded...)
			continue
		}
		numbers, shared := make([][]uint64, r.Sensors), true
		for column := range numbers {
			sensor := r.First + column
			if counters[sensor] == nil {
				counters[sensor] = newCounter(sensorID(place, sensor), want, missing, byRate)
			}
			points = r.AppendPoints(points[:0], sensor)
			for _, p := range points {
				numbers[column] = append(numbers[column], counters[sensor].number(p))
			}
			shared = shared && slices.Equal(numbers[column], numbers[0])
		}
		if shared {
			out = appendNumbered(out, r, numbers[0])
			continue
		}
		for column := range numbers {
			one, _ := r.Column(r.First + column)
			out = appendNumbered(out, &one, numbers[column])
		}
	}
	return out
}

// appendNumbered appends a run in parts whose numbers rise by one.
func appendNumbered(out []byte, r *sample.Run, numbers []uint64) []byte {
	first := 0
	for row := 1; row <= r.Count; row++ {
		if row < r.Count && numbers[row] == numbers[row-1]+1 {
			continue
		}
		part := r.Rows(first, row)
		part.Seq = numbers[first]
		out, first = part.Append(out), row
	}
	return out
}
