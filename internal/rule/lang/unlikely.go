package lang

import (
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// The questions here are about rules whose times don't suit their signals.

const (
	// longestSwing is how long a vibration may stay on one side of zero.
	longestSwing = sample.Second / 2
	// longestLull is how long the wind, and what follows it, can be expected to stay in a narrow band.
	longestLull = sample.Minute
)

var (
	vibrationName = regexp.MustCompile(`(?i)vibration|acceleration|\b(vib|acc|accel)\b`)
	levelName     = regexp.MustCompile(`(?i)\b(rms|peak|level|amplitude|max)\b`)
)

// swings reports whether a kind seems to be a raw vibration, which swings through zero.
func swings(k *catalog.Kind) bool {
	vibrates := vibrationName.MatchString(k.Name) || unitOf(k.Unit).quantity == acceleration
	mayBeNegative := k.Min < 0 || k.Min == k.Max
	return vibrates && mayBeNegative && k.Hz >= 5 && !levelName.MatchString(k.Name)
}

// intervals returns the shortest and longest declared times between some sensors' samples.
func (c *checker) intervals(list []plan.Sensors) (shortest, longest sample.Time) {
	shortest = sample.Forever
	for _, t := range c.plan.Samplers(c.cat) {
		for _, s := range list {
			if c.cat.Has(t, s.Kind) {
				interval := plan.Interval(c.cat, t, s.Kind)
				shortest, longest = min(shortest, interval), max(longest, interval)
			}
		}
	}
	return shortest, longest
}

// questionSilence asks about a silence that falls between any two samples of a slow sensor.
func (s *step) questionSilence(t plan.Test, at span) {
	var slowest sample.Time
	for _, turbine := range s.plan.Samplers(s.cat) {
		var intervals []sample.Time
		for _, read := range s.plan.Read {
			if s.cat.Has(turbine, read.Kind) {
				intervals = append(intervals, plan.Interval(s.cat, turbine, read.Kind))
			}
		}
		if s.keyLevel() != "" {
			slowest = max(slowest, slices.Min(intervals)) // A group is silent only if all of it is.
		} else {
			slowest = max(slowest, slices.Max(intervals))
		}
	}
	if t.For > 0 && t.For <= slowest {
		s.ask(at, noFix, "A working sensor here reports only every %s, so it is silent for %s all the time. Is that what you meant?", lasting(slowest), lasting(t.For))
	}
}

// questionStuck asks about sensors that send a value only when it differs, and so are never seen to repeat one.
func (s *step) questionStuck(at span) {
	isPeriodic := func(read plan.Sensors) bool { return !s.cat.Kinds[read.Kind].OnChange }
	if len(s.plan.Steps) == 0 && !slices.ContainsFunc(s.plan.Read, isPeriodic) {
		s.ask(at, noFix, "A sensor that reports on change is stuck only if its gateway sends the same value again, so this may never alert. To hear of a value that stays, use 'for' with a limit or a code. Does the gateway send unchanged values?")
	}
}

// questionTiming asks about a hold or a count that the tested value could hardly ever meet.
func (s *step) questionTiming(t plan.Test, at span) {
	if s.value.swings && t.HasLimit() && !trips(t, 0) && t.For > longestSwing {
		s.askAboutSwings(at, s.value.subject, t.For)
	}
	if t.Times > 0 {
		if fastest, _ := s.intervals(s.plan.Read); sample.Time(t.Times-1)*fastest > t.Within {
			s.ask(at, noFix, "A sensor here reports only every %s, so nothing can be seen %d times in %s. Is that what you meant?", lasting(fastest), t.Times, lasting(t.Within))
		}
	}
	if len(s.plan.Steps) != 1 || t.Check != plan.Above && t.Check != plan.Below || trips(t, 0) {
		return
	}
	// A change that lasts has to go on, window after window.
	if only := s.plan.Steps[0]; (only.Op == plan.Change || only.Op == plan.Rate) && !only.Wraps {
		if windows := t.For/only.Window + 1; windows > 1 && math.Abs(limitOf(t))*float64(windows) >= s.value.reach.high {
			s.ask(at, noFix, "To keep changing that fast for %s, the reading would have to leave the sensor's range, so this would never alert. Is that what you meant?", lasting(t.For))
		}
	}
}

func (c *checker) askAboutSwings(at span, subject string, hold sample.Time) {
	c.ask(at, noFix, "The raw signal of %s swings through zero, so it hardly ever stays beyond a limit for %s without a break. To test how strong it is, use 'rolling rms' or 'rolling peak'. Is it the raw signal that you mean?",
		subject, lasting(hold))
}

// questionGates asks about an "only while" that would hardly ever hold for as long as the rule needs.
func (c *checker) questionGates() {
	wait := slices.Min(mapped(c.plan.Tests, func(t plan.Test) sample.Time { return t.For }))
	for _, s := range c.plan.Steps {
		wait += s.Window
	}
	for _, g := range c.plan.While {
		if g.Within > 0 {
			c.questionWithin(&g, wait)
			continue
		}
		v, need := c.valueOf(g.Sensors), wait+g.For
		if v.swings && need > longestSwing && !g.Passes(g.Sensors[0].Kind, 0) {
			c.askAboutSwings(c.whileAt, v.subject, need)
		}
		fastest, _ := c.intervals(g.Sensors)
		if band := c.bandOf(g.Sensors); need >= longestLull && need/10 >= fastest && isNarrow(&v, band) {
			c.ask(c.whileAt, noFix, "Windows and hold times start afresh whenever %s leaves %s, and it seldom stays in so narrow a band for %s, so this would hardly ever alert. Widen the band, or use 'compare with farm' or a sensor of the expected value. Is it that band that you mean?",
				v.subject, v.writeRange(band.low, "to", band.high), lasting(need))
			return
		}
	}
}

// bandOf is the range that all of the rule's limits on some sensors let through.
func (c *checker) bandOf(list []plan.Sensors) interval {
	band := anything
	for _, g := range c.plan.While {
		if sameSensors(g.Sensors, list) && g.In == nil && g.InByKind == nil && !g.Not && g.Within == 0 {
			band = interval{max(band.low, g.Low), min(band.high, g.High)}
		}
	}
	return band
}

// isNarrow reports whether gusts keep taking a value out of a band. The wind's standard
// deviation is about a tenth of its mean, and power varies about three times as much.
func isNarrow(v *value, band interval) bool {
	if !band.known() {
		return false
	}
	middle, ofWind := (band.low+band.high)/2, strings.Contains(strings.ToLower(v.subject), "wind")
	switch {
	case ofWind && v.wraps:
		return band.width() < 20
	case ofWind && v.quantity == speed:
		return band.width() < 0.4*middle
	case v.quantity == power:
		atRated := v.reach.known() && band.high > 0.75*v.reach.high // There the controller holds it steady.
		return band.width() < 0.4*middle && !atRated
	}
	return false
}
