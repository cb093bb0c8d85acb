package series

import (
	"cmp"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A taker can't tell where a step back lies in a backlog that comes out of order, or to several edges. The logs can.
// A step breaks a sensor's times, so the samples that lead up to the new clock's at an even pace are of that clock too.
// Where the old run's lie among them, the pace is uneven, and all from there back stay as they are.

// paceOfFirst is how many samples that are known to follow a step back set the pace.
const paceOfFirst = 3

// leadUp is a backlog's samples that follow a step back, and come before those for which it was seen.
type leadUp struct {
	step records.SetBack
	// They have source times from one on, and arrived after the old clock was last heard.
	from, after sample.Time
}

// has reports whether a sample with the old offset is among them.
func (l *leadUp) has(d *dating) bool { return l.covers(d) && l.step.AgreedBefore(d.Offset) }

// hasMoved is has, for one with the new offset.
func (l *leadUp) hasMoved(d *dating) bool { return l.covers(d) && l.step.Agrees(d.Offset) }

func (l *leadUp) covers(d *dating) bool {
	return d.Time >= l.from && d.arrived > l.after && !d.outruns(&l.step)
}

// outruns reports whether a sample would be dated after its arrival, if it followed a step back.
func (d *dating) outruns(step *records.SetBack) bool {
	return d.Time+step.Offset > d.arrived+sample.Second
}

// leadUpTo returns that of a periodic sensor's step back.
func leadUpTo(step records.SetBack, all []dating, shape Shape) (_ leadUp, found bool) {
	l := leadUp{step: step}
	for _, d := range all {
		if d.outruns(&step) {
			l.after = max(l.after, d.arrived+mostAhead) // The rest of its flush comes with it.
		}
	}
	since := slices.DeleteFunc(slices.Clone(all), func(d dating) bool { return d.arrived <= l.after })
	slices.SortFunc(since, func(a, b dating) int { return cmp.Or(cmp.Compare(b.Time, a.Time), cmp.Compare(b.Offset, a.Offset)) })
	since = slices.CompactFunc(since, func(a, b dating) bool { // One has been moved, and sent again.
		return a.Time == b.Time && a.Offset != b.Offset && math.Float64bits(a.Value) == math.Float64bits(b.Value)
	})
	follows := func(d dating) bool {
		return d.arrived >= step.Since && (step.Agrees(d.Offset) || d.followsStep(&step, shape))
	}
	for {
		start := slices.IndexFunc(since, follows)
		if start < 0 || len(since)-start <= paceOfFirst {
			break
		}
		n, mixed := evenRun(since[start:], longestInRun(shape.Period))
		if n >= paceOfFirst && !slices.ContainsFunc(since[start:start+paceOfFirst], func(d dating) bool { return !follows(d) }) {
			l.from, found = since[start+n-1].Time, true
		}
		if mixed {
			break
		}
		since = since[start+n:]
	}
	return l, found && l.from < step.From
}

// evenRun takes samples by falling time, and counts those at the start that keep one pace. It says if another run's then lie among them.
func evenRun(all []dating, longest sample.Time) (n int, mixed bool) {
	for i := 1; i < len(all); i++ {
		known := max(i, paceOfFirst) - 1
		pace, step := (all[0].Time-all[known].Time)/sample.Time(known), all[i-1].Time-all[i].Time
		switch {
		case step > min(longest, pace*145/100):
			return i, false
		case step <= pace*55/100:
			return max(0, i-paceOfFirst), true // The last few may already be the other run's.
		}
	}
	return len(all), false
}

// noteLeadUp looks for one, if a periodic sensor's last clock is a step back. It returns those that bear on the sensor.
func (c *Correction) noteLeadUp(all []dating, sensor records.SensorID, steps []records.SetBack, shape Shape) []leadUp {
	if shape.OnChange {
		return c.leadUps
	}
	if len(steps) == 0 || steps[len(steps)-1].At != records.LastClock(c.Clocks, sensor, sample.Forever).At {
		return nil
	}
	l, found := leadUpTo(steps[len(steps)-1], all, shape)
	if !found {
		return nil
	}
	c.leadUps = append(c.leadUps, l)
	return []leadUp{l}
}
