package dating

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// An admin's offset is a word on a clock as it runs now, so it holds for what that clock has stamped since its last step.
// But the admin may just have set the clock too. So the word reaches back only if the source stays as late as it was:
//
//  1. Each periodic sensor's lag is measured, a little after the word.
//  2. Its samples are read backwards from the word, up to one that shows another clock.
//  3. Those in between get the word's offset, and so do their gateway's changes.

const (
	// A lag is measured from lagFrom after the word on, over lagOver or more.
	lagFrom, lagOver = 15 * sample.Second, 5 * sample.Second
	// A word reaches back by mendsBack at most, and over no pause of longestMendedPause.
	mendsBack, longestMendedPause = 24 * sample.Hour, sample.Hour
	// mendedAtOnce is the length of the arrivals that are read in one step.
	mendedAtOnce = 4 * sample.Minute
)

type mendStep uint8

const (
	measuring mendStep = iota
	tracing
	moving
	mended
)

// Mend gives an admin's offset to the samples that came before it. For each step, show it those of Arrivals, and then call Next.
// A new one comes to the same result, however far an earlier one got.
type Mend struct {
	Word records.Clock
	step mendStep
	due  sample.Time   // Of the next step.
	left []sample.Span // The arrivals for this kind of step, in turn.
	// courses has the sensors whose lags are known. Only those in open are still to be mended.
	courses map[records.SensorID]*mendedCourse
	open    []*mendedCourse
	heard   sample.Time // The earliest arrival that tracing has met.
}

// mendedCourse is what a periodic sensor has sent since its clock's last step.
type mendedCourse struct {
	sensor  records.SensorID
	gateway uint32
	lag     sample.Time
	// Its samples arrived after since, and have the word's offset or one of those given.
	since sample.Time
	given []sample.Time
	// earliest is the least stamp that is to move.
	earliest sample.Time
	// isTraced says that its start has been found, and isDone that nothing more of it is to move.
	isTraced, isDone bool
}

// NewMend begins with an admin's clock.
func NewMend(word records.Clock) *Mend {
	return &Mend{Word: word, due: word.At + lagFrom + lagOver + sample.Second, courses: map[records.SensorID]*mendedCourse{}}
}

// IsDue reports whether it is time for a step.
func (m *Mend) IsDue(now sample.Time) bool { return m.step != mended && now >= m.due }

// Arrivals returns those that the next step is for.
func (m *Mend) Arrivals(now sample.Time) sample.Span {
	if m.step != measuring {
		return m.left[0]
	}
	now = min(now, m.Word.At+longestDoubt)
	return sample.Span{From: max(m.Word.At+lagFrom, now-sample.Minute), To: now}
}

// Periodic takes a periodic sensor's samples, in the order in which they came, and may set their offsets.
func (m *Mend) Periodic(samples []Sample, gateway uint32, terms Terms) {
	c := m.courses[terms.Sensor]
	switch {
	case c == nil && m.step == measuring && samples[len(samples)-1].Arrived-samples[0].Arrived >= lagOver:
		least := slices.MinFunc(samples, func(a, b Sample) int { return cmp.Compare(a.lag(), b.lag()) })
		c = &mendedCourse{sensor: terms.Sensor, gateway: gateway, lag: least.lag(), since: m.Word.At, earliest: sample.Forever}
		m.courses[terms.Sensor], m.open = c, append(m.open, c)
	case c == nil || c.isDone:
	case m.step == tracing && !c.isTraced:
		m.heard = min(m.heard, samples[0].Arrived)
		c.trace(samples, m.Word.Offset)
	case m.step == moving:
		m.move(samples, c.since, terms, func(s *Sample) bool { return c.wasGiven(s.Offset) })
	}
}

// Changes is Periodic for a report-on-change sensor. It returns the last of them that it has moved, or nil.
// Their gateway may relay several clocks, so they move only from an offset that one of its periodic sensors has had.
func (m *Mend) Changes(samples []Sample, gateway uint32, terms Terms) *Sample {
	var guide *mendedCourse
	for _, c := range m.open {
		if m.step == moving && (c.gateway == gateway || c.gateway == 0) && (guide == nil || c.since < guide.since) {
			guide = c
		}
	}
	if guide == nil {
		return nil
	}
	return m.move(samples, guide.since, terms, func(s *Sample) bool {
		wasGuides := func(c records.Clock) bool { return c.Has(guide.sensor) && c.Agrees(s.Offset) }
		return !agree(s.Offset, m.Word.Offset) && (agree(s.Offset, 0) || slices.ContainsFunc(terms.Clocks, wasGuides))
	})
}

// move also takes those that came after the word and missed it, as the repeat of an old change does, unless the clock has stepped since.
func (m *Mend) move(samples []Sample, since sample.Time, terms Terms, isMisdated func(*Sample) bool) (last *Sample) {
	stillHolds := agree(terms.offsetBy(sample.Forever), m.Word.Offset)
	for i := range samples {
		s := &samples[i]
		if s.Arrived > since && (stillHolds || s.Arrived <= m.Word.At) && isMisdated(s) && !InFuture(s.lag(), m.Word.Offset) {
			s.Offset, s.Unverified, last = m.Word.Offset, false, s
		}
	}
	return last
}

func (c *mendedCourse) wasGiven(offset sample.Time) bool {
	return slices.ContainsFunc(c.given, func(given sample.Time) bool { return agree(given, offset) })
}

// trace goes further back. A sample that is late under another offset shows nothing: it may be a resend.
func (c *mendedCourse) trace(samples []Sample, word sample.Time) {
	for _, s := range slices.Backward(samples) {
		isOfIt := OnTime(s.lag(), c.lag) || c.wasGiven(s.Offset)
		if InFuture(s.lag(), word) || !isOfIt && OnTime(s.lag(), s.Offset) {
			// If the word would lay its samples over those from before the step, the clock is plainly not what the word says.
			c.since, c.isTraced, c.isDone = max(c.since, s.Arrived), true, s.farm()-Tolerance-word > c.earliest
			return
		}
		if !isOfIt {
			continue
		}
		if c.since = s.Arrived - sureAfter; agree(s.Offset, word) { // Its gateway's changes may have come a little sooner.
			continue
		}
		if c.earliest = min(c.earliest, s.Stamp); !c.wasGiven(s.Offset) {
			c.given = append(c.given, s.Offset)
		}
	}
}

// Next ends a step, once all that it has moved is logged. It reports whether that has ended the work on all sensors that have been heard.
func (m *Mend) Next(now sample.Time) (isIdle bool) {
	switch m.step {
	case measuring:
		m.step, m.heard, m.left = tracing, m.Word.At, backwards(sample.Span{From: m.Word.At - mendsBack, To: m.Word.At})
	case tracing:
		isUntraced := func(c *mendedCourse) bool { return !c.isTraced }
		if m.left = m.left[1:]; len(m.left) == 0 || m.heard-m.left[0].To > longestMendedPause || !slices.ContainsFunc(m.open, isUntraced) {
			m.beginMoving(now)
		}
	default:
		m.left = m.left[1:]
	}
	if len(m.left) > 0 && len(m.open) > 0 {
		return false
	}
	for _, c := range m.open {
		c.isDone = true
	}
	// Other sensors may yet be heard.
	m.step, m.open, m.due = measuring, nil, min(2*now-m.Word.At, m.Word.At+longestDoubt)
	if now >= m.due {
		m.step = mended
	}
	return true
}

// beginMoving orders the steps so that samples move to times which others have left.
func (m *Mend) beginMoving(now sample.Time) {
	m.open = slices.DeleteFunc(m.open, func(c *mendedCourse) bool {
		c.isDone = c.isDone || c.since >= m.Word.At
		return c.isDone
	})
	all, movesEarlier := sample.Span{From: m.Word.At, To: min(now, m.Word.At+longestDoubt)}, false
	for _, c := range m.open {
		all.From = min(all.From, c.since)
		movesEarlier = movesEarlier || slices.ContainsFunc(c.given, func(given sample.Time) bool { return given > m.Word.Offset })
	}
	if m.step, m.left = moving, backwards(all); movesEarlier {
		slices.Reverse(m.left)
	}
}

func backwards(arrivals sample.Span) (steps []sample.Span) {
	for to := arrivals.To; to > arrivals.From; to -= mendedAtOnce {
		steps = append(steps, sample.Span{From: max(arrivals.From, to-mendedAtOnce), To: to})
	}
	return steps
}
