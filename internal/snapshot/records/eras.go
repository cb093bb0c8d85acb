package records

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// SetBack is a clock that took the place of a faster one.
type SetBack struct {
	Clock
	Was sample.Time // The offset before.
}

// AgreedBefore is Agrees, for the clock whose place it took.
func (s *SetBack) AgreedBefore(offset sample.Time) bool {
	return (&Clock{Offset: s.Was}).Agrees(offset)
}

// SetBacks returns the times that a sensor's clock has been set back, as far as the taker saw when.
func SetBacks(clocks []Clock, sensor SensorID) (steps []SetBack) {
	own := clocksOf(clocks, sensor)
	for i := 1; i < len(own); i++ {
		if own[i].Since != 0 && own[i-1].IsFast() && endsEra(own[i], own[i+1:]) {
			steps = append(steps, SetBack{own[i], own[i-1].Offset})
		}
	}
	return steps
}

// FastEras returns the spans in which a sensor's samples may have arrived from a fast clock. Each ends when a step back was seen.
func FastEras(clocks []Clock, sensor SensorID) (eras []sample.Span) {
	const longestBacklog = sample.Hour // Of arrivals that show nothing.
	own := clocksOf(clocks, sensor)
	var began sample.Time
	open := false
	for i, c := range own {
		if endsEra(c, own[i+1:]) {
			began = c.At
			if c.Since == 0 { // Nothing else tells that the message which ended it was of the new clock.
				began--
			}
			if open {
				eras[len(eras)-1].To = began
			}
			open = false
		}
		if c.IsFast() && !open {
			eras, open = append(eras, sample.Span{From: max(began, c.At-longestBacklog), To: sample.Forever}), true
		}
	}
	return eras
}

func clocksOf(clocks []Clock, sensor SensorID) []Clock {
	return slices.DeleteFunc(slices.Clone(clocks), func(c Clock) bool { return !c.Has(sensor) })
}

// endsEra reports whether a clock is an admin's word, or a step back that no later one has shown to be a mistake.
func endsEra(c Clock, later []Clock) bool {
	undoes := func(next Clock) bool {
		return next.IsFast() && next.Offset < c.Offset && !next.Agrees(c.Offset) && next.At-c.At < Briefly
	}
	isStepBack := !c.IsFast() || c.Since != 0
	return c.ForAll() || isStepBack && !slices.ContainsFunc(later, undoes)
}

// FastKinds returns the kinds of the sensors whose clocks are fast, or have been since a time.
func FastKinds(clocks []Clock, since sample.Time) sample.Kinds {
	fastUntil := map[SensorID]sample.Time{}
	for _, c := range clocks {
		for sensor, until := range fastUntil {
			if c.Has(sensor) {
				fastUntil[sensor] = min(until, c.At)
			}
		}
		for _, sensor := range c.Sensors {
			if c.IsFast() {
				fastUntil[sensor] = sample.Forever
			}
		}
	}
	var kinds []sample.KindID
	for sensor, until := range fastUntil {
		if kind, _ := sensor.Split(); until > since {
			kinds = append(kinds, kind)
		}
	}
	return sample.KindsOf(kinds...)
}
