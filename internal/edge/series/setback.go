package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A clock that is set back sends its times again, so source times no longer tell its two runs apart. Arrivals do.
// It takes an edge a few messages to see the step, and those get the old offset at first.

// redateEras works out the right offset for each of one sensor's samples, given the steps back that may apply to it.
func (c *Correction) redateEras(all []dating, sensor records.SensorID, steps []records.SetBack, shape Shape) (redated []dating) {
	steps = slices.DeleteFunc(steps, func(step records.SetBack) bool {
		if !shape.OnChange && disproves(all, &step, shape) {
			c.disproved = append(c.disproved, step.At)
		}
		return slices.Contains(c.disproved, step.At)
	})
	leadUps := c.noteLeadUp(all, sensor, steps, shape)
	all = slices.DeleteFunc(all, func(d dating) bool {
		led := slices.IndexFunc(leadUps, func(l leadUp) bool { return l.has(&d) })
		i := slices.IndexFunc(steps, func(step records.SetBack) bool { return d.followsStep(&step, shape) })
		switch {
		case i >= 0 && !steps[i].Agrees(d.Offset):
			d.right = steps[i].Offset
		case i >= 0:
		case led >= 0:
			d.right = leadUps[led].step.Offset
		case slices.ContainsFunc(leadUps, func(l leadUp) bool { return l.hasMoved(&d) }):
		case shape.OnChange && c.wasOnlyDelayed(&d, sensor):
		default:
			return slices.ContainsFunc(steps, d.trailsStep)
		}
		redated = append(redated, d)
		return true
	})
	for _, era := range records.FastEras(c.Clocks, sensor) {
		own := slices.DeleteFunc(slices.Clone(all), func(d dating) bool { return !era.Has(d.arrived) })
		redateSensor(own, shape)
		if shape.OnChange {
			c.followPeriodic(own)
		}
		redated = append(redated, own...)
	}
	return redated
}

// markSteps sets precedesStep in one sensor's samples of one entry, which are in the order in which they were sent.
func markSteps(sent []dating) {
	for i := len(sent) - 2; i >= 0; i-- {
		sent[i].precedesStep = sent[i+1].precedesStep || sent[i].Time-sent[i+1].Time > mostAhead
	}
}

// disproves reports whether the old clock was still heard after the first sample that seemed to follow a step back.
func disproves(all []dating, step *records.SetBack, shape Shape) bool {
	first := sample.Forever
	for i := range all {
		if all[i].followsStep(step, shape) {
			first = min(first, all[i].arrived)
		}
	}
	return slices.ContainsFunc(all, func(d dating) bool {
		return d.arrived > first && d.arrived <= step.At && d.Time+step.Offset > d.arrived+mostAhead
	})
}

// followsStep reports whether a sample was taken after a step back, and came before that was seen.
func (d *dating) followsStep(step *records.SetBack, shape Shape) bool {
	lead := d.Time + step.Offset - d.arrived
	if d.arrived < step.Since || d.arrived > step.At || d.outruns(step) {
		return false
	}
	if !shape.OnChange {
		return d.Time >= step.From && !d.precedesStep
	}
	ofThatClock := step.Agrees(d.Offset) || step.AgreedBefore(d.Offset)
	return ofThatClock && (d.Time >= step.From || lead >= -mostAhead)
}

// trailsStep reports whether a sample was taken before a step back, and came after it. It has the right offset, and no run of its own.
func (d *dating) trailsStep(step records.SetBack) bool {
	return d.arrived > step.At && d.Time < step.From && step.AgreedBefore(d.Offset)
}

// AroundArrival returns the newest source time of a sensor's samples in the entries that arrived before a time,
// and the most that one in a later entry was ahead of its arrival.
func AroundArrival(entries []log.Entry, sensor records.SensorID, t sample.Time) (before, lead sample.Time) {
	kind, index := sensor.Split()
	lead = -sample.Forever
	for i := range entries {
		arrived := entries[i].Arrived
		for r := range readingsOf(&entries[i], kind) {
			switch {
			case !r.HasTime() || int(r.Sensor) != index:
			case arrived < t:
				before = max(before, r.Time)
			case arrived > t:
				lead = max(lead, r.Time-arrived)
			}
		}
	}
	return before, lead
}
