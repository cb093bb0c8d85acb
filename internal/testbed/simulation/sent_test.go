package simulation

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// sentLog is every sample that the gateways took, and what they were told of each.
// With the script, it is all that the checks know besides the API's answers.
type sentLog struct {
	mu       sync.Mutex // Never held while waiting, which would stop the virtual clock.
	sensors  map[api.Stream]*sensor
	gateways []*gateway
	refusals []string
}

// sensor is one stream of raw samples.
type sensor struct {
	api.Stream
	kind     *catalog.Kind
	gateway  *gateway
	readings []*reading // By farm time, and then in the order taken.
	// overlaps is where a clock that stepped back, or a new start, gave it two runs of samples over the same times.
	overlaps  sample.Spans
	corrected map[sample.Time]correction // By offset.
	// restatedThrough is, by start of a batch gateway, the farm time up to which that has vouched for a report-on-change value.
	restatedThrough map[uint32]sample.Time
}

// reading is one sample.
type reading struct {
	sensor  *sensor
	value   float32
	quality uint8
	// shown says that some record has it, so that it was kept even if it was never acknowledged.
	shown bool
	// boot counts the gateway's starts, and seq the sensor's samples since then, lost ones included.
	boot uint32
	seq  uint64
	// taken is its true time, and stamp the time that it was sent with.
	taken, stamp sample.Time
	// at is its farm time. Where the farm has a choice of offset, that may be anywhere from
	// early before it to late after it.
	at, early, late sample.Time
	// It reached the farm no sooner than sent, and no later than acked. Zero is not yet.
	sent, acked sample.Time
	// abandoned is when its gateway forgot it, or was refused, with no acknowledgement.
	abandoned sample.Time
	// lastSent is of its latest copy. readOnWaking is when edges woke that were frozen with a copy unread.
	lastSent     sample.Time
	readOnWaking []sample.Time
}

func (x *reading) kept() bool { return x.acked != 0 || x.shown }

// inDoubt reports whether the farm may or may not have it.
func (x *reading) inDoubt() bool { return x.sent != 0 && !x.kept() }

func (x *reading) earliest() sample.Time { return x.at - x.early }
func (x *reading) latest() sample.Time   { return x.at + x.late }

// within reports whether its farm time must be in a span.
func (x *reading) within(span sample.Span) bool {
	return span.Has(x.earliest()) && span.Has(x.latest())
}

// good returns its value as a rule sees it.
func (x *reading) good() float64 {
	if x.quality != 0 {
		return math.NaN()
	}
	return float64(x.value)
}

// follows reports whether it carries straight on from another: no loss, restart or step of the clock lies between.
func (x *reading) follows(before *reading) bool {
	if g := x.sensor.gateway; g.untimed && x.taken-before.taken > 3*g.model.Step(x.sensor.kind.ID)/2 { // It was held up, and so has a later time.
		return false
	}
	return x.boot == before.boot && x.seq == before.seq+1 && x.stamp-x.taken == before.stamp-before.taken
}

// through counts the readings whose farm time is at or before t.
func (s *sensor) through(t sample.Time) int {
	return sort.Search(len(s.readings), func(i int) bool { return s.readings[i].at > t })
}

// insert files a reading under its farm time. Samples of one time are a nanosecond apart, in their order of arrival.
func (s *sensor) insert(x *reading) {
	const apart = milli / 1000
	i := s.through(x.at)
	hasItsTime := i > 0 && s.readings[i-1].at == x.at
	if hasItsTime || i < len(s.readings) && s.readings[i].at < x.at+beat {
		s.overlaps = s.overlaps.Add(sample.Span{From: x.at - beat, To: x.at + beat})
	}
	if old := s.restatedThrough[x.boot-1]; x.at < old {
		s.overlaps = s.overlaps.Add(sample.Span{From: x.at - milli, To: old + milli})
	}
	if hasItsTime {
		x.late, s.readings[i-1].late = max(x.late, apart), max(s.readings[i-1].late, apart)
	}
	s.readings = slices.Insert(s.readings, i, x)
}

// keptOverlaps is the overlaps of which the farm has both runs. The second may have gone with its gateway's power.
func (s *sensor) keptOverlaps() sample.Spans {
	if len(s.overlaps) == 0 {
		return nil
	}
	var kept sensor
	for _, x := range slices.SortedStableFunc(slices.Values(s.readings), func(a, b *reading) int { return cmp.Compare(a.taken, b.taken) }) {
		if x.kept() {
			kept.insert(new(*x))
		}
	}
	return kept.overlaps
}

// leastLateness is the shortest time that a sample from its fast clock took to be acknowledged, of those that came before one
// or just after it. By that much, nothing proves the clock fast: a delay that shrinks later looks like a clock that drifts.
func (s *sensor) leastLateness(of *reading) sample.Time {
	least := never
	for _, x := range s.readings {
		if x.early > 0 && x.acked != 0 && x.acked <= of.sent+second {
			least = min(least, x.acked-x.taken)
		}
	}
	return least
}

// noteCorrected takes the time and offset that a record gives a sample from a clock that is ahead. An offset that
// has been in use for some time stays, and a greater one then steps back over its last samples.
func (s *sensor) noteCorrected(x *reading, at, offset sample.Time) {
	const inUse = 5 * second
	offset = sample.Time(time.Duration(offset).Round(time.Millisecond))
	if s.corrected == nil {
		s.corrected = map[sample.Time]correction{}
	}
	own := s.corrected[offset]
	own = correction{own.dated.Hull(sample.Span{From: at - beat, To: at + beat}), own.sent.Hull(instant(x.sent))}
	s.corrected[offset] = own
	for otherOffset, other := range s.corrected {
		earlier := own
		if otherOffset > offset {
			earlier = other
		}
		if max(otherOffset-offset, offset-otherOffset) >= clockTolerance && earlier.sent.Len() >= inUse {
			s.overlaps = s.overlaps.Add(own.dated.Clip(other.dated))
		}
	}
}

// correction is where records have put the samples with one offset, and when those were sent.
type correction struct{ dated, sent sample.Span }

// twin is what a record can tell of a sample on any protocol. Of two that are alike, the second is a resend.
type twin struct {
	stamp   sample.Time
	value   float32
	quality uint8
}

func (x *reading) twin() twin { return twin{x.stamp, x.value, x.quality} }

func (s *sensor) in(span sample.Span) []*reading {
	first := s.through(span.From)
	return s.readings[first:max(first, s.through(span.To))]
}

func (s *sensor) String() string {
	return fmt.Sprintf("%s of turbine %d (%v, by %s)", s.kind.SensorName(s.Sensor-1), s.Turbine, s.Stream, s.gateway.protocol)
}

// when words a time as seconds from the origin.
func (r *run) when(t sample.Time) string {
	if t == 0 || t >= never {
		return "never"
	}
	return fmt.Sprintf("%.3f s", (t - r.origin).Seconds())
}

func (r *run) relative(s sample.Span) string { return r.when(s.From) + " to " + r.when(s.To) }

// tell words a reading and its fate.
func (r *run) tell(x *reading) string {
	return fmt.Sprintf("%v = %v, quality %d, taken at %s, stamped %s, boot %d number %d, sent at %s, acknowledged at %s",
		x.sensor, x.value, x.quality, r.when(x.taken), r.when(x.stamp), x.boot, x.seq, r.when(x.sent), r.when(x.acked))
}

// note changes readings under the lock.
func (l *sentLog) note(readings []*reading, change func(*reading)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, x := range readings {
		change(x)
	}
}

// add notes readings whose farm time is their stamp plus an offset. The farm itself must correct a field
// gateway's clock that is plainly ahead, since its samples are dated after their arrival, but only from when it sees that.
func (l *sentLog) add(readings []*reading, offset sample.Time) {
	l.note(readings, func(x *reading) {
		x.at = x.stamp + offset
		if ahead := x.at - x.taken; x.sensor.gateway.protocol != batch && ahead > clockTolerance {
			x.at, x.early, x.late = x.taken, clockTolerance, ahead
		}
		x.sensor.insert(x)
	})
}

// noteFlushed takes the farm time that a batch gateway has reached.
func (l *sentLog) noteFlushed(g *gateway, through sample.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, sensors := range g.kinds {
		for _, s := range sensors {
			if s.kind.OnChange {
				s.restatedThrough[g.boot] = through
			}
		}
	}
}

// steppedOver reports whether some clock has stepped back into an alert's window, or an offset has. Nothing could have shown that
// those samples were to come, and the revision that adds them declares the step, as a partial record.
func (l *sentLog) steppedOver(alert api.Alert) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.sensors {
		if s.overlaps.Meets(window(alert)) {
			return true
		}
	}
	return false
}

func (l *sentLog) markSent(readings []*reading, at sample.Time) {
	l.note(readings, func(x *reading) {
		if x.sent == 0 {
			x.sent = at
		}
		x.lastSent = at
	})
}

// markLeftUnread notes that the copies sent since some time lie with an edge that is frozen until it wakes.
func (l *sentLog) markLeftUnread(readings []*reading, since, wakes sample.Time) {
	l.note(readings, func(x *reading) {
		if x.lastSent >= since {
			x.readOnWaking = append(x.readOnWaking, wakes)
		}
	})
}

func (l *sentLog) markAcked(readings []*reading) {
	now := sample.Now()
	l.note(readings, func(x *reading) {
		if x.acked == 0 {
			x.acked, x.abandoned = now, 0
		}
	})
}

// markAbandoned is for readings that their gateway will never send again.
func (l *sentLog) markAbandoned(readings []*reading) {
	now := sample.Now()
	l.note(readings, func(x *reading) {
		if x.sent > now { // It was waiting for an outage to end.
			x.sent = 0
		}
		if x.acked == 0 && x.abandoned == 0 {
			x.abandoned = now
		}
	})
}

func (l *sentLog) refused(what string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refusals = append(l.refusals, what)
}
