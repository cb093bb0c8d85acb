package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// slowestPace is the longest step that a sensor is believed to have, if its declared one is shorter.
	slowestPace = 2 * sample.Second
	// A sensor's pace at a sample is judged from its last paceSteps, within its paceMemory.
	paceSteps                             = 16
	shortestPaceMemory, longestPaceMemory = 4500 * sample.Millisecond, 3 * sample.Minute
	// untimedJitter is how unevenly samples may arrive, where arrival gives them their times.
	untimedJitter = 2 * sample.Second
)

// paceMemory has a bound, since every read of the log goes back that far.
func paceMemory(period sample.Time) sample.Time {
	return max(shortestPaceMemory, min(period, longestPaceMemory/paceSteps)*paceSteps)
}

// reach is the longest gap between two samples that may be no loss.
func (shape Shape) reach() sample.Time { return max(slowestPace, shape.Period) * 7 / 4 }

// Closing is how long after a time a sample can show that a sensor, which seemed silent at that time, only had a long step.
func (shape Shape) Closing() sample.Time {
	if shape.OnChange {
		return 0
	}
	return shape.Period*7/4 - sample.Clearance(shape.Period)
}

// longestStep is the longest between two samples that shows no loss, whatever came before.
func longestStep(period sample.Time) sample.Time { return period * 3 / 2 }

// longestClearance is the most that sample.Clearance gives for any pace of a sensor.
func (shape Shape) longestClearance() sample.Time {
	return sample.Clearance(max(slowestPace, shape.Period))
}

// appendPeriodic appends the samples in a span.
func (s *sensor) appendPeriodic(points []sample.Point, span sample.Span, period sample.Time) []sample.Point {
	lo, hi := s.within(span)
	for i := lo; i < hi; i++ {
		if s.hasRivals && s.isSpare(i) {
			continue
		}
		p := s.kept[i].point()
		if s.stepped(i, period) {
			p.Incarnation = sample.Stepped
		}
		points = append(points, p)
	}
	return points
}

// stepped reports whether a sample came over a time that earlier arrivals had filled, other than at a seam.
func (s *sensor) stepped(i int, period sample.Time) bool {
	under := s.overlaid(i, period)
	return under != nil && (isOfOneClock(under, &s.kept[i]) || !s.isSeam(s.kept[i].Farm(), period))
}

// overlaid returns one of the earlier arrivals that had filled a sample's time, or nil.
func (s *sensor) overlaid(i int, period sample.Time) *logged {
	if i == 0 || s.kept[i].isUntimed() {
		return nil
	}
	if s.kept[i-1].Farm() == s.kept[i].Farm() && s.kept[i-1].Session == s.kept[i].Session {
		return &s.kept[i-1]
	}
	after := s.earlierArrival(i, 1)
	if after == nil {
		return nil
	}
	if before := s.earlierArrival(i, -1); before == nil || after.Farm()-before.Farm() > longestStep(period) {
		return nil
	}
	return after
}

// neighbours is how many samples lie near one, on each side.
const neighbours = 3

// earlierArrival looks in one direction for a near neighbour of a sample's session that arrived before it.
func (s *sensor) earlierArrival(i, direction int) *logged {
	for n := 1; n <= neighbours; n++ {
		j := i + n*direction
		if j >= 0 && j < len(s.kept) && byArrival(&s.kept[j], &s.kept[i]) < 0 && s.kept[j].Session == s.kept[i].Session {
			return &s.kept[j]
		}
	}
	return nil
}

// appendGaps appends the parts of a span in which samples were due, and are missing.
func (s *sensor) appendGaps(gaps sample.Spans, span sample.Span, shape *Shape, sensor int) sample.Spans {
	end := countThrough(s.kept, span.To)
	for i := countThrough(s.kept, span.From) - 1; i < end; i++ {
		if gap := s.gapAfter(i, shape.Period); !gap.Clip(span).Empty() && shape.wasDue(sensor, gap, span) {
			gaps = append(gaps, gap.Clip(span))
		}
	}
	return gaps
}

// gapAfter returns the span after a sample in which others are missing. Sample -1 is the start of time.
func (s *sensor) gapAfter(i int, period sample.Time) sample.Span {
	gap := sample.Span{To: sample.Forever}
	hasNext := i+1 < len(s.kept)
	if hasNext {
		gap.To = s.kept[i+1].Farm() - sample.Clearance(period)
	}
	if i < 0 {
		return gap
	}
	if hasNext && s.kept[i+1].Farm()-s.kept[i].Farm() <= longestStep(period) {
		return sample.Span{}
	}
	var room [paceSteps]sample.Time
	steps := s.recentSteps(room[:0], i, period)
	step := pace(steps, period)
	if hasNext && follows(&s.kept[i], &s.kept[i+1], steps, step) && !s.mayHideLoss(i, len(steps) > 0, step) && !s.endsShortSecond(i) {
		return sample.Span{}
	}
	if gap.From = s.kept[i].Farm() + sample.Clearance(step); s.mayGetMore(i) {
		gap.From = s.kept[i].at()
	}
	return gap
}

// mayHideLoss reports whether the step after a sample is long, and ends in what looks like its resend with no time: the same value, at another edge.
// That was not held up, so it accounts for no sample that was due. It shows nothing if the step before, where there is one, was just like it.
func (s *sensor) mayHideLoss(i int, hasBefore bool, step sample.Time) bool {
	looksResent := func(last, next *logged) bool {
		return next.Mode == Untimed && next.entry.Taker != last.entry.Taker && next.says() == last.says()
	}
	last, next := &s.kept[i], &s.kept[i+1]
	return next.Farm()-last.Farm() > longestStep(step) && looksResent(last, next) && (!hasBefore || !looksResent(&s.kept[i-1], last))
}

// gapBehind returns the part up to a time of the gap after the last sample by then.
func (s *sensor) gapBehind(t, period sample.Time) sample.Span {
	gap := s.gapAfter(countThrough(s.kept, t)-1, period).Clip(sample.Span{To: t})
	if gap.Empty() {
		return sample.Span{}
	}
	return gap
}

// recentSteps fills a buffer with the steps that led to a sample, the latest first.
// It leaves out a long step up to a birth, which shows when the gateway connected, and no pace. Nor does one from one offset to another.
func (s *sensor) recentSteps(steps []sample.Time, i int, period sample.Time) []sample.Time {
	since := s.kept[i].Farm() - paceMemory(period)
	for ; i > 0 && len(steps) < cap(steps) && s.kept[i-1].Farm() > since; i-- {
		step := s.kept[i].Farm() - s.kept[i-1].Farm()
		if step == 0 {
			i = countThrough(s.kept, s.kept[i].Farm()-1) + 1 // On to the first of that time.
			continue
		}
		reconnected := s.kept[i].Mode == Last && step > period*5/4
		if !reconnected && isOfOneClock(&s.kept[i-1], &s.kept[i]) {
			steps = append(steps, step)
		}
	}
	return steps
}

// pace is the declared period or, if the sensor has not once kept to it of late, its usual step.
func pace(steps []sample.Time, period sample.Time) sample.Time {
	if len(steps) < 2 || slices.Min(steps) <= period*5/4 {
		return period
	}
	var room [paceSteps]sample.Time
	sorted := append(room[:0], steps...)
	slices.Sort(sorted)
	return min(sorted[(len(sorted)-1)/2], max(period, slowestPace))
}

// follows reports whether no sample is missing between two.
func follows(last, next *logged, steps []sample.Time, step sample.Time) bool {
	gap := next.Farm() - last.Farm()
	switch {
	case gap <= step*3/2, next.isUntimed() && next.Mode != Polled && gap <= untimedJitter:
		return true
	case sample.IsRoundedUp(last.Time, next.Time, step):
		return keepsUp(gap, steps, step)
	case gap > step*7/4:
		return false
	}
	// Jitter or a loss? The last sample may itself have been early, so ask those before it too.
	sum, count := gap, sample.Time(1)
	for _, earlier := range steps {
		gap += earlier - step
		// Those before an earlier loss are a whole step out.
		if earlier > step*7/4 || earlier > step*4/3 && gap > step*7/4 {
			break
		}
		sum += gap
		count++
	}
	return sum/count <= step*3/2
}

// keepsUp is follows for a gap of two units of rounded times. Rounding never puts a sensor a whole unit behind its pace.
func keepsUp(gap sample.Time, steps []sample.Time, pace sample.Time) bool {
	var behind sample.Time
	for _, step := range slices.Backward(steps) {
		if behind = max(0, behind+step-pace); behind > gap/2 {
			behind = 0 // That was an earlier loss.
		}
	}
	return behind+gap-pace <= gap/2
}

// unbrokenFrom returns how far from a time the sensor has no gap. It passes a gap that began before
// that time, or whose end had arrived by waited. Beyond its last sample it goes as far as no other is due, but not past a limit.
func (s *sensor) unbrokenFrom(t, limit, waited, period sample.Time) sample.Time {
	last := len(s.kept) - 1
	for i := max(0, countThrough(s.kept, t)-1); i < last; i++ {
		if gap := s.gapAfter(i, period); !gap.Empty() && gap.From >= t && s.kept[i+1].arrived > waited {
			return gap.From
		}
	}
	if s.mayGetMore(last) {
		return s.kept[last].at()
	}
	// A sensor may be faster than it is declared to be.
	step := period
	if last > 0 {
		step = min(step, s.kept[last].Farm()-s.kept[last-1].Farm())
	}
	return max(s.kept[last].at(), quietThrough(s.newest(), step, limit))
}

// quietThrough returns how far from a sensor's last sample no other is due, but not past a limit.
func quietThrough(last, step, limit sample.Time) sample.Time {
	return max(last, min(limit, last+sample.Clearance(step)))
}
