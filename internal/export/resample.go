package export

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

const mostBurstRows, mostBurstCells = 1 << 20, 1 << 23

// grid is the evenly spaced instants of a COMTRADE record.
type grid struct {
	start, step sample.Time
	rows        int
}

func (g grid) hz() string { return strconv.FormatFloat(1/g.step.Seconds(), 'f', -1, 64) }

// gridOf covers a sheet's span at the spacing and phase of its fastest stream, so that
// streams which are sampled together and evenly need no resampling.
func gridOf(s *sheet) grid {
	var span sample.Span
	var g grid
	most := 0
	for i := range s.tracks {
		t := &s.tracks[i]
		span, most = span.Hull(spanOf(t.Span)), max(most, t.Samples)
		if first, step := t.spacing(s.Hz); step > 0 && (g.step == 0 || step < g.step) {
			g.start, g.step = first, step
		} else if g.start == 0 {
			g.start = first
		}
	}
	switch {
	case s.Hz == 0: // Steps and changes of value may be far apart.
		g.step = min(cmp.Or(g.step, plan.Tick), plan.Tick)
	case g.step == 0:
		g.step = sample.Time(float64(sample.Second) / s.Hz)
	}
	// A short burst must not fill a disk.
	mostRows := max(min(mostBurstRows, mostBurstCells/max(1, len(s.tracks))), 4*most, int(2*span.Len()/plan.Tick))
	g.step = max(g.step, 1+span.Len()/sample.Time(mostRows))
	g.start = cmp.Or(g.start, span.To)
	g.start -= (g.start - span.From - 1) / g.step * g.step
	g.rows = int((span.To-g.start)/g.step) + 1
	return g
}

// spacing returns the time of the first sample, and the usual time between two. Either may be zero.
// hz is the declared rate, or zero for a stream that has none.
func (t *track) spacing(hz float64) (first, usual sample.Time) {
	c := t.cursor()
	if !c.nextNew() {
		return 0, 0
	}
	first = c.Time
	spacings := make([]sample.Time, 0, t.Samples)
	for last := first; c.nextNew(); last = c.Time {
		// Changes that came with one time are kept 1 ns apart, which the format can't show.
		if c.Time-last >= microsecond && !t.gaps.Meets(sample.Span{From: last, To: c.Time}) {
			spacings = append(spacings, c.Time-last)
		}
	}
	if len(spacings) < 2 {
		return first, 0
	}
	slices.Sort(spacings)
	if usual = spacings[(len(spacings)-1)/2]; hz > 0 {
		usual = steadyStep(spacings, usual, sample.Time(math.Round(float64(sample.Second)/hz)))
	}
	return first, usual
}

// steadyStep returns a step that doesn't drift from the samples, as the median does if their times are rounded.
func steadyStep(spacings []sample.Time, median, declared sample.Time) sample.Time {
	var total, count sample.Time
	for _, s := range spacings {
		if off := max(s-median, median-s); 2*off <= median || off == sample.Millisecond && median != declared {
			total, count = total+s, count+1
		}
	}
	for _, step := range []sample.Time{median, declared} {
		if drift := total - count*step; 2*max(drift, -drift) < step {
			return step
		}
	}
	return (total + count/2) / count
}

// tally counts how a record differs from the exact samples.
type tally struct {
	moved, held, dropped, rounded, blanked int
	farthest                               sample.Time
}

func (t *tally) words(g grid) (out []string) {
	add := func(n int, format string, args ...any) {
		if n > 0 {
			out = append(out, fmt.Sprintf(format, args...)+": "+api.Count(n, "")+".")
		}
	}
	resampled := "Resampled to " + g.hz() + " Hz."
	add(t.moved, "%s Samples moved to the nearest row, by up to %s", resampled, time.Duration(t.farthest))
	add(t.held, "%s Values that repeat the sample before, never across a gap", resampled)
	add(t.dropped, "%s Samples left out, for want of a row of their own", resampled)
	add(t.rounded, "Values rounded from float64 to float32")
	add(t.blanked, "Values written as missing, being unknown, infinite or too large")
	return out
}

// resampler gives a stream's value at rising instants.
type resampler struct {
	*track
	ahead       cursor
	last, given point
}

func newResampler(t *track) resampler {
	r := resampler{track: t, ahead: t.cursor()}
	r.ahead.nextNew()
	return r
}

// at returns the nearest sample within half a step or else, unless something is
// missing since, the one before. It returns nil if there is none.
func (r *resampler) at(now, step sample.Time, changed *tally) *point {
	var nearest point
	distance := func(p *point) sample.Time { return max(p.Time-now, now-p.Time) }
	for ; r.ahead.Time <= now+step/2; r.ahead.nextNew() {
		if r.last = r.ahead.point; nearest.Time != 0 {
			changed.dropped++
		}
		if distance(&r.last) < distance(&nearest) {
			nearest = r.last
		}
	}
	switch {
	case nearest.Time != 0:
		if d := distance(&nearest); d >= microsecond { // The format has no finer times.
			changed.moved, changed.farthest = changed.moved+1, max(changed.farthest, d)
		}
		r.given = nearest
		return &r.given
	case r.last.Time == 0 || !spanOf(r.Span).Has(now) || r.gaps.Meets(sample.Span{From: r.last.Time, To: now}):
		return nil
	}
	changed.held++
	return &r.last
}

// finish counts the samples that are too late for the last row.
func (r *resampler) finish(changed *tally) {
	for ; r.ahead.Time < sample.Forever; r.ahead.nextNew() {
		changed.dropped++
	}
}
