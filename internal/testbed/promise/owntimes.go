package promise

import (
	"math"
	"slices"
	"strconv"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/promise/oracle"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// changeLead is how long before its window a report-on-change stream starts.
const changeLead = 6 * second

// timetable says when a sensor has its samples, if all is well.
type timetable interface {
	After(sample.Time) sample.Time
	Before(sample.Time) sample.Time
}

// changeTimes is the timetable of a sensor that reports on change.
type changeTimes []sample.Time

func (times changeTimes) After(at sample.Time) sample.Time {
	if i, _ := slices.BinarySearch(times, at+1); i < len(times) {
		return times[i]
	}
	return sample.Forever
}

func (times changeTimes) Before(at sample.Time) sample.Time {
	if i, _ := slices.BinarySearch(times, at); i > 0 {
		return times[i-1]
	}
	return 0
}

func (c *checker) sensor(s api.Stream) *sim.Sensor {
	sensor := c.model.Turbine(s.Farm, s.Turbine).Sensor(sample.KindID(s.Kind), s.Sensor-1)
	return &sensor
}

func (c *checker) timetable(s api.Stream) timetable {
	if !c.cat.Kinds[s.Kind].OnChange {
		return c.sensor(s)
	}
	if times, ok := c.changes.Load(s); ok {
		return times.(changeTimes)
	}
	var times changeTimes
	for p := range c.sensor(s).Points(sample.Span{From: sample.At(c.rec.Start), To: sample.At(c.rec.Ended)}) {
		times = append(times, p.Time)
	}
	c.changes.Store(s, times)
	return times
}

func (c *checker) protocol(g group) sim.Protocol {
	return c.model.Wiring().Protocol(c.cat.Kinds[g.kind].Component)
}

// decimals remembers what line protocol has made of some values. A converter's steps come again and again.
type decimals [1 << 12]struct{ value, sent float64 }

// asSent returns the number that a protocol carries for a sensor's value. Line protocol sends a short decimal.
func (known *decimals) asSent(value float64, protocol sim.Protocol) float64 {
	if protocol != sim.Line {
		return value
	}
	slot := &known[math.Float64bits(value)*0x9e3779b97f4a7c15>>52]
	if slot.value != value {
		var text [32]byte
		slot.value, slot.sent = value, must.Get(strconv.ParseFloat(string(sim.AppendDecimal(text[:0], value)), 64))
	}
	return slot.sent
}

// takeOwnTimes compares one sensor's samples in a run with those sent, and adds them to its
// track. They are matched by time, since the farm numbers those of the field protocols. No
// story gives such a sensor a wrong clock.
func (c *checker) takeOwnTimes(subject any, d *share, g group, r *api.Run, sensor int, isCause bool) {
	stream, protocol := g.stream(sensor), c.protocol(g)
	t := d.track(stream, c.model.Turbine(g.farm, g.turbine).Step(r.Kind))
	if t.times == nil {
		t.times, t.known = c.timetable(stream), r.Time(0)
	}
	span := sample.Span{From: max(r.Time(0)-1, sample.At(c.rec.Start)), To: r.End()}
	d.sent, d.got = slices.AppendSeq(d.sent[:0], c.sensor(stream).Points(span)), r.AppendPoints(d.got[:0], sensor)
	sent := d.sent
	for _, p := range d.got {
		if isCause {
			t.points = append(t.points, oracle.Point{Time: p.Time, Value: p.Value})
		}
		if p.Quality == sample.Restated && c.cat.Kinds[g.kind].OnChange {
			c.checkRestatement(subject, stream, p)
			continue
		}
		for len(sent) > 0 && sent[0].Time < p.Time {
			sent = sent[1:]
		}
		switch {
		case len(sent) == 0 || sent[0].Time != p.Time || p.Offset != 0:
			c.broken(Contiguous, subject, "has a sample of %v at %v with an offset of %d ns, which was never sent", stream, api.Time(p.Time), p.Offset)
		case p.Quality != 0 || p.Value != d.asSent(sent[0].Value, protocol):
			c.broken(Contiguous, subject, "has a value of %v at %s that is not the one sent", stream, clock(p.Time))
		case protocol == sim.Batch && (p.Seq != sent[0].Seq || p.Incarnation != sent[0].Incarnation):
			c.broken(Contiguous, subject, "has the sample of %v at %s with another number than it was sent with", stream, clock(p.Time))
		default:
			c.follow(subject, stream, t, p)
		}
	}
}

// follow adds a sample to its track. Its number must rise by one exactly if no sample lies between.
func (c *checker) follow(subject any, stream api.Stream, t *track, p sample.Point) {
	if len(t.stretches) > 0 {
		end := t.stretches[len(t.stretches)-1]
		nextInTime := t.times.After(end.to) == p.Time
		nextInNumber := p.Incarnation == end.incarnation && p.Seq == end.last+1
		// Over a time in which a switch was not read, nobody knows how often it changed.
		unknowable := func() bool {
			return nextInTime && c.model.Turbine(stream.Farm, stream.Turbine).Lost(sample.KindID(stream.Kind), sample.Span{From: end.to, To: p.Time}) != nil
		}
		if nextInTime != nextInNumber && !unknowable() {
			c.broken(Contiguous, subject, "numbers %v %d at %s, and then %d at %s", stream, end.last, clock(end.to), p.Seq, clock(p.Time))
		}
	}
	if !t.add(stretch{p.Incarnation, p.Seq, p.Seq, p.Time, p.Time}) {
		c.broken(Contiguous, subject, "repeats or reorders samples of %v at %s", stream, clock(p.Time))
	}
}

// checkRestatement checks that a restated sample is the last change before it.
func (c *checker) checkRestatement(subject any, stream api.Stream, p sample.Point) {
	changed := c.timetable(stream).Before(p.Time + 1)
	t := c.model.Turbine(stream.Farm, stream.Turbine)
	if p.Time-p.Offset != changed || p.Value != float64(t.Value(sample.KindID(stream.Kind), stream.Sensor-1, changed)) {
		c.broken(Contiguous, subject, "restates %v at %s with a value or a source time that is not its last change's", stream, clock(p.Time))
	}
}

// checkOpeningValues checks that a download says how some switches stood when its first window began.
func (c *checker) checkOpeningValues(subject any, g group, due sample.Spans, d *download) {
	opens := due[0].From + changeLead + 1
	for sensor := range c.cat.Kinds[g.kind].Count {
		if t := d.tracks[g.stream(sensor)]; t == nil || t.known > opens {
			c.broken(PartialIsTrue, subject, "lacks the value that %v had at %s without saying so", g.stream(sensor), clock(opens))
		}
	}
}
