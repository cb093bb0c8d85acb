package simulation

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync"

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
	overlaps sample.Spans
	// restatements are those that a batch gateway has sent of a report-on-change value, and held is the last, or the last change.
	restatements []*reading
	held         *reading
	// restatedThrough is, by start of a batch gateway, the farm time up to which that has vouched for a report-on-change value.
	restatedThrough map[uint32]sample.Time
	// lasted is, by start of a batch gateway, the time from a periodic sensor's first sample to its last.
	lasted []sample.Span
}

// reading is one sample.
type reading struct {
	sensor  *sensor
	value   float32
	quality uint8
	// shown says that some record has it, so that it was kept even if it was never acknowledged.
	shown bool
	// byStranger says that it was sent with credentials that name no gateway, and so as another's.
	byStranger bool
	// boot counts the gateway's starts, and seq the sensor's samples since then, lost ones included.
	boot uint32
	seq  uint64
	// taken is its true time, and stamp the time that it was sent with.
	taken, stamp sample.Time
	// at is its farm time, as of the last audit. It may be served up to late after that, to keep it apart from another.
	at, late sample.Time
	// marked says that the farm doubts that time.
	marked bool
	// isLogged says that the farm's logs have it, if the farm has to date it.
	isLogged bool
	// It reached the farm no sooner than sent, and no later than acked. Zero is not yet.
	sent, acked sample.Time
	// logged is when the farm's log says that a change first arrived, if the farm has to date it. Zero is not known.
	logged sample.Time
	// wasMoved says that the log has had such a change at another time too.
	wasMoved bool
	// abandoned is when its gateway forgot it, or was refused, with no acknowledgement.
	abandoned sample.Time
	// lastSent is of its latest copy. readOnWaking is when edges woke that were frozen with a copy unread.
	lastSent     sample.Time
	readOnWaking []sample.Time
	// behindBirth is when it was first sent again behind a birth with a much later stamp. firstCame is when the farm's logs first had such a one, or one that mayHaveLainUnread.
	behindBirth, firstCame sample.Time
	// readAt has the times at which the network saw an edge read the last byte of a write of its field message.
	readAt []sample.Time
	// takenUp is when an edge came to it, if its gateway has gone without an answer.
	takenUp sample.Time
}

func (x *reading) kept() bool { return x.acked != 0 || x.shown }

// inDoubt reports whether the farm may or may not have it.
func (x *reading) inDoubt() bool { return x.sent != 0 && !x.kept() }

func (x *reading) latest() sample.Time { return x.at + x.late }

// within reports whether its farm time must be in a span.
func (x *reading) within(span sample.Span) bool {
	return span.Has(x.at) && span.Has(x.latest())
}

// good returns its value as a rule sees it.
func (x *reading) good() float64 {
	if x.keptQuality() != 0 {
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
	hasItsTime := i > 0 && s.readings[i-1].at > x.at-apart
	crowdsAtAStep := i > 0 && s.readings[i-1].at > x.at-beat/3 && s.gateway.isDatedByFarm() && s.readings[i-1].stamp-s.readings[i-1].taken != x.stamp-x.taken
	if hasItsTime || crowdsAtAStep || i < len(s.readings) && s.readings[i].at < x.at+beat {
		s.overlaps = s.overlaps.Add(sample.Span{From: x.at - beat, To: x.at + beat})
	}
	if old := s.restatedThrough[x.boot-1]; x.at < old {
		s.overlaps = s.overlaps.Add(sample.Span{From: x.at - milli, To: old + milli})
	}
	if s.gateway.protocol == batch && !x.sensor.kind.OnChange {
		s.noteRun(x)
	}
	if hasItsTime {
		x.late, s.readings[i-1].late = max(x.late, apart), max(s.readings[i-1].late, apart)
	}
	s.readings = slices.Insert(s.readings, i, x)
}

// noteRun adds the time that a reading's run shares with earlier ones. Either may have lost its samples of that time.
func (s *sensor) noteRun(x *reading) {
	for len(s.lasted) <= int(x.boot) {
		s.lasted = append(s.lasted, sample.Span{})
	}
	s.lasted[x.boot] = s.lasted[x.boot].Hull(sample.Span{From: x.at - milli, To: x.at + milli})
	for _, earlier := range s.lasted[:x.boot] {
		if both := earlier.Clip(s.lasted[x.boot]); !both.Empty() {
			s.overlaps = s.overlaps.Add(both)
		}
	}
}

// keptOverlaps is the overlaps of which the farm has both runs. The second may have gone with its gateway's power.
func (s *sensor) keptOverlaps() sample.Spans { return s.overlapsAmong((*reading).kept) }

// loggedOverlaps also counts the readings that are in the farm's logs with no acknowledgement. Only these overlaps can show it a step back.
func (s *sensor) loggedOverlaps() sample.Spans {
	return s.overlapsAmong(func(x *reading) bool { return x.kept() || x.isLogged })
}

func (s *sensor) overlapsAmong(counts func(*reading) bool) sample.Spans {
	if len(s.overlaps) == 0 {
		return nil
	}
	kept := sensor{gateway: s.gateway}
	for _, x := range slices.SortedStableFunc(slices.Values(s.readings), func(a, b *reading) int { return cmp.Compare(a.taken, b.taken) }) {
		if counts(x) {
			kept.insert(new(*x))
		}
	}
	return kept.overlaps
}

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

// add notes readings whose farm time is their stamp plus an offset, until an audit finds that the farm has given them another.
func (l *sentLog) add(readings []*reading, offset sample.Time) {
	l.note(readings, func(x *reading) {
		x.at = x.stamp + offset
		if x.isFromFastClock() {
			x.at = x.taken
		}
		x.sensor.insert(x)
		x.sensor.held = x
	})
}

// isFromFastClock reports whether the farm must correct it, since it is stamped well after its true time.
func (x *reading) isFromFastClock() bool {
	return x.sensor.gateway.protocol != batch && x.stamp-x.taken > clockTolerance
}

// noteFlushed takes the farm time that a batch gateway has reached at a true one, and returns the values that its client restates then.
func (l *sentLog) noteFlushed(g *gateway, taken, through sample.Time) (restated []*reading) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, sensors := range g.kinds {
		for _, s := range sensors {
			if s.kind.OnChange {
				s.restatedThrough[g.boot] = through
			}
			if s.kind.OnChange && s.held != nil && s.held.boot == g.boot && through-s.held.at >= second {
				s.held = &reading{sensor: s, value: s.held.value, quality: s.held.quality, boot: g.boot, taken: taken, at: through}
				s.restatements, restated = append(s.restatements, s.held), append(restated, s.held)
			}
		}
	}
	return restated
}

// steppedOver reports whether some sensor has two runs of samples in an alert's window.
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
