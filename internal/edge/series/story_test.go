package series

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	ms, second = sample.Millisecond, sample.Second
	// t0 is a whole second in 2027.
	t0   = 1_799_150_400 * second
	kind = sample.KindID(9)
)

var (
	tenHertz = Shape{Kind: kind, Sensors: 1, Period: 100 * ms}
	switches = Shape{Kind: kind, Sensors: 1, Period: second, OnChange: true}
)

// between takes times since t0.
func between(from, to sample.Time) sample.Span { return sample.Span{From: t0 + from, To: t0 + to} }

// says takes a time since t0.
func says(t sample.Time, value float64) Reading { return Reading{Time: t0 + t, Value: value} }

// story is the entries of one turbine.
type story struct {
	shape   Shape
	entries []log.Entry
}

// add takes an arrival since t0.
func (s *story) add(arrived sample.Time, e log.Entry) *log.Entry {
	e.ID, e.Arrived = log.ID{Taker: uint64(len(s.entries) % 3), Number: uint64(len(s.entries))}, t0+arrived
	e.Kinds = sample.KindsOf(kind, kind+1)
	s.entries = append(s.entries, e)
	return &s.entries[len(s.entries)-1]
}

// send adds a message as a taker would, with another kind's section before ours.
func (s *story) send(arrived sample.Time, readings ...Reading) *log.Entry {
	e := log.Entry{Form: log.Field}
	if s.shape.OnChange {
		e.Flags = log.Changes
	}
	for _, r := range readings {
		e.Span = e.Span.Hull(sample.Span{From: r.Farm() - 1, To: r.Farm()})
	}
	e.Data = log.AppendSection(nil, kind+1, AppendReadings(nil, []Reading{{Time: e.Span.To, Value: -1}}))
	e.Data = log.AppendSection(e.Data, kind, AppendReadings(nil, slices.Clone(readings)))
	return s.add(arrived, e)
}

// live adds a gateway's periodic samples of another kind.
func (s *story) live(arrived sample.Time, span sample.Span, gateway uint32) *log.Entry {
	alive := AppendReadings(nil, []Reading{{Time: span.To, Gateway: gateway, Mode: Alive}})
	return s.add(arrived, log.Entry{Form: log.Field, Span: span, Data: log.AppendSection(nil, kind, alive)})
}

// batch adds a batch with a row every 100 ms, whose values tell the row and the incarnation.
func (s *story) batch(arrived sample.Time, span sample.Span, incarnation uint32, before records.Reason) *log.Entry {
	first := span.From/(100*ms) + 1
	r := sample.Run{
		Kind: kind, Sensors: s.shape.Sensors, Count: int(span.To/(100*ms) - first + 1), Incarnation: incarnation,
		Seq: uint64(first), Start: first * 100 * ms, Step: 100 * ms,
	}
	for cell := range r.Count * r.Sensors {
		r.Values = le.AppendUint32(r.Values, 0x4000_0000+incarnation<<16+uint32(uint16(int(first)+cell/r.Sensors)))
	}
	e := log.Entry{Form: log.Batch, Span: span, Before: before}
	if r.Count > 0 {
		other := r
		other.Kind++
		e.Data = r.Append(other.Append(nil))
	}
	return s.add(arrived, e)
}

func (s *story) read(span sample.Span) Stretch {
	return Read(found(s.entries, Around(s.shape, span)), s.shape, span, true)
}

// found picks what a log would give for a span.
func found(entries []log.Entry, span sample.Span) []log.Entry {
	var carry, next *log.Entry
	carryAt := -1
	for i := range entries {
		e := &entries[i]
		if e.Flags&log.Carry != 0 && e.Span.To <= span.From {
			carry, carryAt = e, i
		}
		if e.Form == log.Batch && e.Span.From >= span.To && (next == nil || e.Span.From < next.Span.From) {
			next = e
		}
	}
	var out []log.Entry
	for i, e := range entries {
		superseded := i < carryAt && e.Span.To <= carry.Span.To
		inForce := e.Flags&(log.Changes|log.Carry) != 0 && e.Span.To <= span.From && !superseded
		explains := next != nil && e.Form == log.Batch && e.Span.From == next.Span.From
		if !e.Span.Clip(span).Empty() || span.Has(e.Arrived) || inForce || explains {
			out = append(out, e)
		}
	}
	return out
}

// told is what some stretches say, however it is cut into runs and stretches.
type told struct {
	Samples [][]sample.Point
	Heard   [][]sample.Time
	Holes   []Hole
}

func tell(shape Shape, stretches ...Stretch) told {
	out := told{Samples: make([][]sample.Point, shape.Sensors), Heard: make([][]sample.Time, shape.Sensors)}
	for _, stretch := range stretches {
		heard := stretch.Runs
		if stretch.HeardApart {
			heard = stretch.Heard
		}
		for sensor := range shape.Sensors {
			out.Samples[sensor] = append(out.Samples[sensor], pointsOf(stretch.Runs, sensor)...)
			for _, p := range pointsOf(heard, sensor) {
				out.Heard[sensor] = append(out.Heard[sensor], p.Time)
			}
		}
		for _, hole := range stretch.Holes {
			if n := len(out.Holes) - 1; n >= 0 {
				last := out.Holes[n]
				if last.Span.To == hole.Span.From && last.Reason == hole.Reason && last.Open == hole.Open && last.Some == hole.Some {
					out.Holes[n].Span.To = hole.Span.To
					continue
				}
			}
			out.Holes = append(out.Holes, hole)
		}
	}
	return out
}

func pointsOf(runs []byte, sensor int) []sample.Point {
	var points []sample.Point
	for r := range sample.Runs(runs) {
		points = r.AppendPoints(points, sensor)
	}
	for i := range points {
		if points[i].Incarnation >= sample.Stepped {
			points[i].Seq = 0
		}
	}
	return points
}

// differs describes the first difference, or returns "".
func (a told) differs(b told) string {
	for sensor := range a.Samples {
		if d := firstDifference(a.Samples[sensor], b.Samples[sensor]); d != "" {
			return "samples: " + d
		}
		if d := firstDifference(a.Heard[sensor], b.Heard[sensor]); d != "" {
			return "heard: " + d
		}
	}
	if d := firstDifference(a.Holes, b.Holes); d != "" {
		return "holes: " + d
	}
	return ""
}

func firstDifference[T comparable](a, b []T) string {
	for i := range max(len(a), len(b)) {
		if i >= len(a) || i >= len(b) || a[i] != b[i] {
			return fmt.Sprintf("at %d, %+v against %+v", i, a[i:min(i+1, len(a))], b[i:min(i+1, len(b))])
		}
	}
	return ""
}

const storyLength = 60 * second

// drawer makes up stories in which everything goes wrong that can.
type drawer struct {
	*rand.Rand
	story
	voided map[log.ID]bool
}

func pick[T any](d *drawer, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d *drawer) oneIn(n int) bool { return d.IntN(n) == 0 }

func (d *drawer) upTo(t sample.Time) sample.Time { return sample.Time(d.Int64N(int64(t/ms))) * ms }

func (d *drawer) delay() sample.Time {
	if d.oneIn(12) {
		return d.upTo(25 * second)
	}
	return d.upTo(200 * ms)
}

// draw returns a story whose entries are in order of arrival.
func draw(seed uint64) *drawer {
	d := &drawer{Rand: rand.New(rand.NewPCG(seed, 0))}
	d.shape = Shape{Kind: kind, Sensors: 1 + d.IntN(3), Period: pick(d, 100*ms, 100*ms, second, 5*second)}
	switch seed % 7 {
	case 0, 1:
		d.drawPeriodic()
	case 2, 3:
		d.drawChanges()
	case 4:
		d.drawBatches(storyLength)
	case 5:
		d.drawPeriodic()
		d.drawBatches(storyLength / 3)
	case 6:
		d.drawChanges()
		d.drawBatches(storyLength / 3)
	}
	for _, e := range slices.Clone(d.entries) {
		if d.oneIn(10) {
			d.add(e.Arrived-t0+d.upTo(12*second), e)
		}
	}
	if seed%3 == 0 {
		d.drawVoids()
	}
	slices.SortStableFunc(d.entries, func(a, b log.Entry) int { return int(a.Arrived - b.Arrived) })
	return d
}

// drawVoids takes back some entries, a few of them before they arrive.
func (d *drawer) drawVoids() {
	d.voided = map[log.ID]bool{}
	for _, e := range slices.Clone(d.entries) {
		if e.Form != log.Field || !d.oneIn(20) {
			continue
		}
		arrived := e.Arrived + d.upTo(10*second) - second
		void := log.Entry{Form: log.Field, Flags: log.Void | e.Flags, Span: e.Span}
		void.Data = log.AppendSection(nil, kind, AppendReadings(nil, []Reading{voidOf(e.ID)}))
		if d.shape.OnChange {
			void.Flags, void.Span.To = log.Void|log.Changes, max(e.Span.To, arrived+2*mostAhead)
		}
		d.add(arrived-t0, void)
		d.voided[e.ID] = true
	}
}

func (d *drawer) drawPeriodic() {
	for sensor := range d.shape.Sensors {
		step, flush := pick(d, d.shape.Period, d.shape.Period, 500*ms, 2*second), pick(d, 0, 0, second, 5*second)
		jitter, untimed := pick(d, ms, ms, step*6/10), d.oneIn(8)
		var message []Reading
		var skew, flushed sample.Time
		for t := d.upTo(5 * second); t < storyLength; t += step {
			if d.oneIn(150) {
				skew -= pick(d, 2*second, 1030*ms)
			}
			if d.oneIn(40) {
				t += pick(d, step, 2*step, 10*second)
			}
			r := says(t+skew+d.upTo(jitter), float64(d.IntN(3)))
			r.Sensor = uint16(sensor)
			if untimed {
				r.Mode = Untimed
			}
			message = append(message, r)
			if t-flushed >= flush {
				d.send(t+d.delay(), message...)
				message, flushed = nil, t
			}
		}
	}
}

func (d *drawer) drawChanges() {
	d.shape.OnChange = true
	for gateway := range uint32(d.IntN(4)) {
		followed := d.upTo(20 * second)
		d.send(followed, Reading{Time: t0 + followed, Gateway: gateway, Mode: Follow})
		step := pick(d, 300*ms, second, 5*second)
		for t := followed; t < storyLength; t += step {
			if d.oneIn(15) {
				t += d.upTo(8 * second)
			}
			d.live(t+step+d.delay(), between(t+100*ms, t+step), gateway)
		}
		d.drawUnfollows(gateway)
	}
	for t := sample.Time(0); t < storyLength; t += pick(d, 0, second, d.upTo(6*second)) {
		r := says(t-pick(d, 0, 0, 0, t%second, sample.Hour), float64(d.IntN(2)))
		r.Sensor, r.Quality = uint16(d.IntN(d.shape.Sensors)), pick(d, 0, 0, sample.Bad)
		r.Gateway = pick(d, uint32(r.Sensor), uint32(r.Sensor), 1)
		again := r
		again.Value = 1 - r.Value
		notice := Reading{Time: t0 + t, Sensor: r.Sensor, Gateway: r.Gateway, Mode: pick(d, Doubt, Doubt, Lost, Affirm, Replay)}
		if notice.Mode == Doubt || notice.Mode == Lost {
			notice.Value = float64(t % (20 * second) / ms)
		}
		if notice.Mode == Affirm && t/ms%2 == 0 {
			notice.Value = Resumed
		} else if notice.Mode == Affirm && t/ms%4 == 1 {
			notice.Value = float64(t/ms%41-20) * 100 // Its lag.
		}
		if notice.Mode == Doubt && t/ms%3 == 0 {
			notice.Mode = Unbind
		}
		d.send(t+d.delay(), pick(d, []Reading{r}, []Reading{r}, []Reading{r, again}, []Reading{r, again, r}, []Reading{notice})...)
	}
}

// drawUnfollows has a gateway stop being followed, and begin again.
func (d *drawer) drawUnfollows(gateway uint32) {
	for range d.IntN(3) {
		t := d.upTo(storyLength)
		d.send(t+d.delay(), NoticeOf(lastvalue.Notice{Kind: lastvalue.Unfollow, Origin: lastvalue.Origin{Gateway: gateway}, Time: t0 + t, From: t0 + t + d.upTo(10*second) - 5*second}))
		if again := t + d.upTo(20*second); d.oneIn(2) {
			d.send(again, Reading{Time: t0 + again, Gateway: gateway, Mode: Follow})
		}
	}
}

func (d *drawer) drawBatches(length sample.Time) {
	step, incarnation := pick(d, 50*ms, 300*ms, 3*second), uint32(1)
	start := d.upTo(storyLength - length + ms)
	for t, taken := start, start; t < start+length; t += step {
		var before records.Reason
		switch d.IntN(40) {
		case 0:
			before = pick(d, "", records.SourceSilent, records.SourceDropped)
			t += d.upTo(5 * second)
		case 1:
			t -= d.upTo(2 * second)
			incarnation++
		case 2:
			d.batch(t+d.delay(), between(t-3*step, t), incarnation, "") // Joined, and sent again.
		}
		taken = max(taken, t+step)
		d.batch(taken+d.delay(), between(t, t+step), incarnation, before)
	}
}
