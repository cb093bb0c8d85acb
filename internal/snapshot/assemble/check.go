package assemble

import (
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// jitterSpacings is how many usual spacings a sensor with irregular times may
	// go without a sample before it counts as silent.
	jitterSpacings = 3
	// enoughSpacings is how many it takes to know how irregular a sensor's times can be.
	enoughSpacings = 50
	// longestStall is how late a sample may be, on a sensor whose times are those of its arrivals.
	longestStall = 2 * sample.Second
	// longestLeap is the largest step of a batch gateway's clock that gets no offset.
	longestLeap = 2 * sample.Second

	silentWords  = "The farm had nothing from this sensor when it recorded this time. Any samples that come later make a new revision."
	leapWords    = "The sensor's times leap here, but its sequence numbers run on. It paused, or its clock stepped forward."
	slowWords    = "The sensor sent fewer samples than its declared rate gives. If it is really slower, put its true rate in the catalogue."
	trickleWords = "The record has all the samples that the sensor sent in this time. Their numbers jump wherever it sent fewer than its declared rate gives. If it is really slower, put its true rate in the catalogue."
	redatedWords = "The source's times go back here. Its clock has stepped, or the farm is still moving its samples to their right times."
	restartWords = "The source restarted and began its sequence numbers again."
)

// RestateWithin is the longest that a report-on-change sensor may go without showing its
// value. After that, nobody can tell whether it has changed.
const RestateWithin = 2 * plan.Stale

// check finds every flaw within the track's filled spans.
func (t *Track) check(place Place, want shape) {
	t.checked, t.flaws = want, nil
	t.lanes.join(joinNumbered)
	t.lanes.split(want.sensors)
	for sensor := range t.lost {
		if 0 <= sensor && sensor < want.sensors {
			t.lanes.split(sensor)
			t.lanes.split(sensor + 1)
		}
	}
	for count := range t.counts {
		t.lanes.split(min(count, want.sensors))
	}
	t.named.split(&t.lanes, want.sensors)
	told := t.told()
	var before []Hole // The flaws of the lane before, so that like ones are listed once.
	for _, l := range t.lanes {
		if l.First >= want.sensors {
			break
		}
		told.silent, told.steps = t.named.of(l.First)
		holes := t.ratedHoles(l.Stretches, want, told)
		holes = append(holes, t.named.skippedHoles(l.First, l.Stretches, holes)...)
		if want.onChange {
			holes = append(holes, unknownHoles(told.silent.Minus(told.gaps), holes)...)
		} else {
			holes = append(holes, t.sparseHoles(l.Stretches, want, holes, told.silent)...)
			doubtTrickles(holes, l.Stretches, told.judged)
		}
		holes = t.blameNoted(blame(holes, t.outOfSet(l.First)), want)
		if want.onChange {
			holes = append(holes, doubtedHoles(l.Stretches, t.inDoubt.Minus(t.filled.Holes(sample.Span{To: sample.Forever})), holes)...)
			holes = append(holes, outdatedHoles(l.Stretches, t.filled)...)
		}
		for i := range holes {
			h := &holes[i]
			if isSilence(*h) && h.Period != 0 {
				h.Reason = records.BelowRate
			}
			if h.Reason != records.CopiesLost && t.lost[l.First].Meets(h.Span) {
				h.Reason, h.Detail = records.CopiesLost, "The sensor's last value was lost with the edge machines that held it, and it had not reported since."
			}
		}
		if slices.Equal(holes, before) {
			for i := range holes {
				t.flaws[len(t.flaws)-1-i].Streams += l.Sensors
			}
			continue
		}
		before = holes
		for _, h := range holes {
			h.StreamID, h.Streams = sensorID(place, l.First), l.Sensors
			t.flaws = append(t.flaws, h)
		}
	}
}

// checker finds the flaws of one lane.
type checker struct {
	list     []stretch
	onChange bool
	period   sample.Time // The declared one.
	usual    sample.Time // The sensor's observed spacing, or else the declared one.
	exact    bool        // Its times are regular, but for rounding.
	slack    sample.Time // With exact, how far rounding can move a sample.
	// edge is the longest that an irregular sensor goes without a sample where no
	// sequence number on the far side can show a loss, or zero if that is not known.
	edge sample.Time
	// soonest is how soon after a sample an irregular sensor may have the next.
	soonest     sample.Time
	silentWords string
}

func newChecker(list []stretch, want shape) *checker {
	if want.onChange {
		list = atPauses(list, RestateWithin)
	}
	c := &checker{list: list, onChange: want.onChange, period: want.period, usual: usualSpacing(list), silentWords: silentWords}
	if !want.onChange && len(list) > 0 && unnumbered(list[0].Incarnation) {
		// Nothing but the declared rate tells a trickle of a sensor's samples from all of them.
		if c.usual > want.period*7/4 {
			c.usual, c.silentWords = want.period, slowWords
		}
		list = atTrickles(list, max(c.usual, want.period)*3/2)
		c.list = list
	}
	inBursts := len(list) > 0 && unnumbered(list[0].Incarnation) && c.usual < min(nudge, want.period)/10
	if c.usual == 0 || inBursts {
		c.usual = want.period
		return c
	}
	var jitter sample.Time
	for i := range list {
		s := &list[i]
		jitter = max(jitter, s.Max-s.Min)
		if i == 0 || !list[i-1].joins(s) {
			continue
		}
		// A pause of whole spacings, or a change of rate, is not jitter.
		last := &list[i-1]
		if spacing := s.Start - last.End; spacing != last.Min && spacing != s.Min && spacing < 2*c.usual-c.usual/100 {
			jitter = max(jitter, spacing-c.usual, c.usual-spacing)
		}
	}
	if c.exact, c.slack = jitter <= c.usual/100, 2*jitter; !c.exact {
		c.usual = max(c.usual, want.period)
		c.soonest = c.usual / 2
		if low, high, count := spacingRange(list, jitterSpacings*c.usual); count >= enoughSpacings {
			c.edge, c.soonest = high+(high-low)/2, low-(high-low)/2
		}
	}
	if c.exact && !want.onChange && c.usual < want.period*2/3 {
		c.list = atDeclaredRate(list, want.period)
	}
	return c
}

// due is the longest that the sensor goes without a sample next to a stretch, which may be nil.
func (c *checker) due(s *stretch) sample.Time {
	switch {
	case c.onChange:
		return RestateWithin
	case !c.exact:
		return jitterSpacings * c.usual
	case s != nil && s.Max > 0:
		return s.Max + c.slack
	}
	return c.usual + c.slack
}

// holes looks between each two stretches, and before the first and after the last.
func (c *checker) holes(filled sample.Spans, told *told) []Hole {
	var out []Hole
	for i := range len(c.list) + 1 {
		between := sample.Span{From: -sample.Forever, To: sample.Forever}
		if i > 0 {
			between.From = c.list[i-1].End
		}
		if i < len(c.list) {
			between.To = c.list[i].Start
		}
		if between.Empty() {
			out = append(out, c.overlap(&c.list[i-1], &c.list[i]))
			continue
		}
		for _, span := range filled.Clip(between) {
			var last, next *stretch
			if i > 0 && span.From == between.From {
				last = &c.list[i-1]
			}
			if i < len(c.list) && span.To == between.To {
				next = &c.list[i]
				span.To--
			}
			if h, ok := c.between(last, next, span); ok && !c.isExcused(i, last, next, span, told) {
				out = append(out, h)
			} else if border, ok := c.besideGap(last, next, span, told); ok {
				h.Test = Test{After: border, Before: border, Since: -sample.Forever}
				out = append(out, h)
			}
		}
	}
	return out
}

// besideGap reports whether a sample may have been due between a stretch and a gap, and where those two meet.
// A farm lists only the time in which all of a group's sensors are silent. One that has its own phase and no
// sequence numbers can have lost a sample just outside that. Only windows that reach into the gap list it.
func (c *checker) besideGap(last, next *stretch, span sample.Span, told *told) (border sample.Time, ok bool) {
	gapFollows := told.gaps.Meets(sample.Span{From: span.To, To: span.To + 1})
	gapLeads := told.gaps.Meets(sample.Span{From: span.From - 1, To: span.From})
	switch {
	case c.onChange:
	case last == nil && next == nil && gapFollows: // With no sample on either side, any moment may have had one.
		return span.To, told.lacksNumbers
	case last == nil && next == nil:
		return span.From, told.lacksNumbers && gapLeads
	case c.exact || span.Len() < max(c.soonest, 1):
	case next == nil:
		return span.To, unnumbered(last.Incarnation) && gapFollows
	case last == nil:
		return span.From, unnumbered(next.Incarnation) && gapLeads
	}
	return 0, false
}

func (c *checker) overlap(last, next *stretch) Hole {
	span := sample.Span{From: next.Start - 1, To: min(last.End, next.End)}
	return Hole{Missing: Missing{Span: span, Reason: SequenceGap, Detail: "The sensor has more than one run of samples for the same time."}, Test: meets(span)}
}

// between judges a span with no samples. The stretches on either side are nil where
// it ends at the edge of what has arrived.
func (c *checker) between(last, next *stretch, span sample.Span) (Hole, bool) {
	h := Hole{Missing: Missing{Span: span, Reason: records.SourceSilent, Detail: c.silentWords}, Test: meets(span)}
	due := c.due
	if c.edge > 0 && (last == nil || next == nil) {
		due = func(s *stretch) sample.Time { return min(c.edge, c.due(s)) }
	}
	if last != nil {
		h.Test.After = min(last.End+due(last)-1, span.To)
	}
	if next != nil {
		h.Test.Before = max(next.Start-due(next), span.From)
	}
	if last != nil && next != nil && isSeam(last, next, span) {
		h.Detail = seamWords
	}
	if next != nil && next.endsTrickle {
		h.Detail, h.Period = trickleWords, c.period
	}
	switch {
	case last != nil && next != nil && !last.followedBy(next):
		return c.broken(last, next, h), true
	case last != nil && next != nil && unnumbered(last.Incarnation) && !c.onChange && stillFast(last, next):
		h.Reason, h.Detail, h.Test = SourceRestarted, redatedWords, meets(span)
		return h, true
	case last != nil && next != nil && c.pausesAtAStep(last, next):
		h.Reason, h.Detail = SourceRestarted, seamWords
		return h, true
	case c.onChange:
		h.Test.After, h.Test.Before = span.From+RestateWithin, span.To-RestateWithin
		h.Detail = "The sensor's value is not known: it was neither reported nor restated."
		return h, span.Len() > RestateWithin
	case last != nil && next != nil && unnumbered(last.Incarnation) && !c.exact:
		// No number shows a loss here, so a spacing that is nearer to two than to one must.
		h.Test.After, h.Test.Before = last.End+c.usual/2, next.Start-c.usual/2
		return h, pause(last, next) > c.usual+c.usual/2
	case last != nil && next != nil:
		limit := max(c.due(last), c.due(next))
		if c.exact {
			limit += limit / 2
		}
		if !unnumbered(last.Incarnation) && pause(last, next) <= limit+longestLeap {
			h.Detail = leapWords
		}
		return h, pause(last, next) > limit
	case last == nil && next == nil:
		return h, span.Len() >= c.due(nil)
	}
	return h, h.Test.After < h.Test.Before
}

// stillFast reports whether a fast clock's offset shrinks between two stretches, and doesn't end.
// Their source times then overlap, as they do while only some of a backlog has come again at its right times.
func stillFast(last, next *stretch) bool {
	return next.Offset < -sample.Second && next.Offset > last.Offset+sample.Second
}

// pausesAtAStep reports whether periodic field samples pause where their offset grows. Their stamps can't show what was lost there.
func (c *checker) pausesAtAStep(last, next *stretch) bool {
	steps := unnumbered(last.Incarnation) && !c.onChange && next.Offset > last.Offset+c.usual/4
	return steps && next.Start-last.End > c.usual*3/2
}

// pause is the time between two stretches. A corrected clock loses nothing.
func pause(last, next *stretch) sample.Time {
	spacing := next.Start - last.End
	return min(spacing, max(0, spacing-next.Offset+last.Offset))
}

// madeUp reports whether samples come in a bunch beside a short pause before stretch i. They then
// have no numbers and no times but those of their arrival, and were only held up.
func (c *checker) madeUp(i int, pause sample.Span) bool {
	if c.onChange || pause.Len() > max(longestStall, jitterSpacings*c.usual) {
		return false
	}
	bunched := func(spacing sample.Time) bool { return 0 < spacing && spacing < c.usual/2 }
	for j := max(0, i-1); j <= min(i, len(c.list)-1); j++ {
		s := &c.list[j]
		if !unnumbered(s.Incarnation) {
			return false
		}
		closeBefore := j > 0 && bunched(s.Start-c.list[j-1].End)
		closeAfter := j+1 < len(c.list) && bunched(c.list[j+1].Start-s.End)
		if bunched(s.Min) || closeBefore || closeAfter {
			return true
		}
	}
	return false
}

func (c *checker) broken(last, next *stretch, h Hole) Hole {
	if last.Incarnation != next.Incarnation {
		h.Reason, h.Detail = SourceRestarted, restartWords
		if min(last.Incarnation, next.Incarnation) >= sample.FarmIncarnations && !unnumbered(next.Incarnation) {
			h.Reason, h.Detail = records.CopiesLost, "The edge machines that held the sensor's sequence numbers were lost, so the farm began them again."
		}
		return h
	}
	h.Reason = SequenceGap
	h.Detail = fmt.Sprintf("The sensor's sequence numbers jump from %d to %d.", last.Seq+uint64(last.Count)-1, next.Seq)
	if !c.exact || c.onChange { // Nobody can say when the lost samples were.
		h.Test = meets(h.Span)
	}
	return h
}
