package lang

import (
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// warmCelsius is a temperature that nobody sets a lower limit above. It stands in
// for a usual range where the catalogue has none.
const warmCelsius = 60

func trips(t plan.Test, x float64) bool {
	if t.Check == plan.Between {
		return t.Low <= x && x <= t.High
	}
	return t.Check != plan.Below && x > t.High || t.Check != plan.Above && x < t.Low
}

// alwaysTrips reports whether all of a range that is known meets a test.
func alwaysTrips(t plan.Test, i interval) bool {
	if t.Check == plan.Outside {
		return i.known() && (i.low > t.High || i.high < t.Low)
	}
	return i.known() && trips(t, i.low) && trips(t, i.high)
}

func neverTrips(t plan.Test, i interval) bool {
	if t.Check == plan.Between {
		return t.High < i.low || t.Low > i.high
	}
	return !trips(t, i.low) && !trips(t, i.high)
}

const asMeant = "Is that what you meant?"

// questionLimit asks about a limit that would never be passed, or always.
func (s *step) questionLimit(t plan.Test, checkAt, limitAt span) {
	v, plain := &s.value, s.testText(plan.Test{Check: t.Check, Low: t.Low, High: t.High})
	switch x := limitOf(t); {
	case v.mixed:
		if len(s.plan.Tests) == 1 {
			s.ask(limitAt, noFix, "These sensors have different units (%s), so '%s' means something else for each: it applies in each sensor's own unit. Is that what you meant?",
				both(firstFew(s.names.unitsOf(s.plan.Read))), s.testText(t))
		}
	case s.questionReach(t, limitAt):
	case s.mayBeFahrenheit(t, limitAt):
		s.questionFahrenheit(x, limitAt)
	case v.quantity == percentage && v.usual == interval{} && t.Check == plan.Below && x >= 50 && x < 100:
		share := v.write(rounded(x-100, exactDigits))
		s.ask(limitAt, share, "A comparison is 0%% when the two are equal, so this would %s nearly all the time. For less than %s of the other, write 'below %s'. Did you mean that?", s.verb(), v.write(x), share)
	default:
		s.questionUsualValues(t, plain, checkAt, limitAt)
	}
}

// questionReach asks about a limit that is beyond what a working sensor gives, and reports whether it did.
func (s *step) questionReach(t plan.Test, at span) bool {
	v, when := &s.value, "never"
	if alwaysTrips(t, v.reach) {
		when = "always"
	} else if !neverTrips(t, v.reach) {
		return false
	}
	fix, question := offerOne(v.otherReadings(t, s.typed(at)))
	s.ask(at, fix, "%s, so it will %s be %s. %s", v.reachText(), when, s.testText(plan.Test{Check: t.Check, Low: t.Low, High: t.High}), question)
	return true
}

// questionUsualValues asks about a limit that healthy turbines pass.
func (s *step) questionUsualValues(t plan.Test, plain string, checkAt, limitAt span) {
	v, x, flipped := &s.value, limitOf(t), opposite[t.Check]
	oneSided := flipped != ""
	tooWarm := !v.usual.known() && !v.derived && v.quantity == temperature && t.Check == plan.Below && x*v.scale+v.offset > warmCelsius
	at, fix, question := checkAt, noFix, asMeant
	if oneSided && (tooWarm || v.usual.known() && v.suits(flipped, x)) {
		fix, question = string(flipped), "Did you mean '"+string(flipped)+" "+v.write(x)+"'?"
	}
	if tenfold := rounded(10*x, exactDigits); t.Check == plan.Above && x < v.usual.low && v.suits(plan.Above, tenfold) {
		at, fix, question = limitAt, v.write(tenfold), "Did you mean 'above "+v.write(tenfold)+"', as offered, or 'below "+v.write(x)+"'?"
	}
	alerting, known := s.alertingNow(t)
	switch {
	case s.plan.Records != nil: // It rings nowhere, and healthy minutes are what it is for.
		s.noteTrueNow(plain, alerting, known)
	case known > 0 && alerting*2 > known && alerting > 1:
		s.ask(at, fix, "This would alert on %s of %s right now. %s", thousands(alerting), counted(known, "turbine"), question)
	case alwaysTrips(t, v.usual) && v.usual == interval{}:
		if oneSided && v.reach.has(-x) {
			at, fix, question = limitAt, v.write(-x), "Did you mean '"+string(t.Check)+" "+v.write(-x)+"', as offered, or '"+string(flipped)+" "+v.write(x)+"'?"
		}
		s.ask(at, fix, "%s is usually near 0, so this would alert nearly all the time. %s", capital(v.subject), question)
	case alwaysTrips(t, v.usual):
		s.ask(at, fix, "The usual range of %s is %s, so this would alert on nearly every turbine. %s", v.subject, v.writeRange(v.usual.low, "to", v.usual.high), question)
	case tooWarm:
		s.ask(at, fix, "This would alert on every turbine that is cooler than %s. %s", v.write(x), question)
	default:
		s.noteTrueNow(plain, alerting, known)
	}
}

// noteTrueNow says how many of the turbines with known readings meet a test.
func (s *step) noteTrueNow(plain string, alerting, known int) {
	switch {
	case known > 0 && slices.ContainsFunc(s.plan.Steps, func(step plan.Step) bool { return step.Op == plan.Rolling }):
		s.note("'%s' is true on %s of %s right now, by their latest readings and not the whole window.", capital(plain), thousands(alerting), counted(known, "turbine"))
	case known > 0:
		s.note("'%s' is true on %s of %s right now.", capital(plain), thousands(alerting), counted(known, "turbine"))
	}
}

func (v *value) reachText() string {
	switch {
	case !v.reach.known():
		return capital(v.subject) + " is never negative"
	case v.derived:
		return capital(v.subject) + " can be " + v.writeRange(rounded(v.reach.low, 6), "to", rounded(v.reach.high, 6))
	}
	return "A working sensor here measures " + v.writeRange(v.reach.low, "to", v.reach.high)
}

// suits reports whether a working sensor could pass a limit, and a healthy turbine would not.
func (v *value) suits(check plan.Check, x float64) bool {
	healthy := v.usual.known() && (check == plan.Above && x < v.usual.high || check == plan.Below && x > v.usual.low)
	return v.reach.low < x && x < v.reach.high && !healthy
}

// otherReadings lists what a limit that is out of range may have been meant as: with
// fewer zeros, another sign or decimal point, or on another scale of temperature.
func (v *value) otherReadings(t plan.Test, typed string) (limits []string) {
	if opposite[t.Check] == "" {
		return nil
	}
	x := limitOf(t)
	for _, factor := range []float64{-1, 0.1, 0.01, 0.001, 10} {
		near := rounded(x*factor, exactDigits)
		slip := factor == -1 && x < 0 || factor == 10 || factor > 0 && near == math.Trunc(near)
		if slip && v.suits(t.Check, near) {
			limits = append(limits, v.write(near))
			break
		}
	}
	if bare := strings.Trim(typed, "+-−.,0123456789") == ""; !bare || v.quantity != temperature || v.derived {
		return limits
	}
	for _, symbol := range []string{"°C", "°F", "K"} {
		other := measure{unit: unitOf(symbol)}
		if scale, shift := v.conversion(other.unit); v.suits(t.Check, x*scale+shift) {
			limits = append(limits, other.write(x))
		}
	}
	return limits
}

// offerOne asks which of some readings was meant. It offers one only if there is no other.
func offerOne(readings []string) (fix, question string) {
	if len(readings) == 0 {
		return noFix, asMeant
	}
	question = "Did you mean " + either(readings) + "?"
	if len(readings) > 1 {
		return noFix, question
	}
	return readings[0], question
}

// alertingNow counts the turbines whose current values pass a test, as if they had
// held steady, and those whose values are known. It knows none for a rule that
// needs more than one moment of one turbine. It notes the farms of which it knows nothing.
func (c *checker) alertingNow(t plan.Test) (alerting, known int) {
	if c.live == nil || c.longest > MaxLookBack || c.plan.AcrossTurbines() || c.value.derived || c.value.wraps || c.needsItsWindow() {
		return 0, 0
	}
	heard := map[int]bool{}
	c.eachWatched(func(farm int, turbine *catalog.Turbine) {
		values := c.latest(farm, turbine, c.plan.Read)
		heard[farm] = heard[farm] || len(values) > 0
		if len(values) == 0 {
			return
		}
		known++
		for _, g := range c.plan.While {
			if !c.passesNow(farm, turbine, g) {
				return
			}
		}
		for _, s := range c.plan.Steps {
			if s.Group != "" {
				values = []float64{mergeNow(s.Func, values)}
			}
		}
		if slices.ContainsFunc(values, func(x float64) bool { return trips(t, x) }) {
			alerting++
		}
	})
	maps.DeleteFunc(heard, func(_ int, some bool) bool { return some })
	if len(heard) > 0 {
		c.note("The limit was not tested on %s: no current readings came, so a link may be down or the sensors silent.", numbered("farm", slices.Sorted(maps.Keys(heard))))
	}
	return alerting, known
}

// needsItsWindow reports whether the latest readings say little of the tested value. Only the mean of a signal that doesn't swing is close to them.
func (c *checker) needsItsWindow() bool {
	swings := c.valueOf(c.plan.Read).swings
	return slices.ContainsFunc(c.plan.Steps, func(s plan.Step) bool { return s.Op == plan.Rolling && (s.Func != plan.Mean || swings) })
}

func (c *checker) passesNow(farm int, t *catalog.Turbine, g plan.Gate) (passes bool) {
	for _, s := range g.Sensors {
		for _, x := range c.latest(farm, c.holderOf(farm, t, g.Sensors), []plan.Sensors{s}) {
			if passes = g.Passes(s.Kind, x); !passes {
				return false
			}
		}
	}
	return passes
}

func mergeNow(f plan.Func, values []float64) (mean float64) {
	switch f {
	case plan.Max:
		return slices.Max(values)
	case plan.Min:
		return slices.Min(values)
	}
	for _, x := range values {
		mean += x / float64(len(values))
	}
	return mean
}

func (c *checker) latest(farm int, t *catalog.Turbine, list []plan.Sensors) []float64 {
	var out []float64
	for _, s := range list {
		if !c.cat.Has(t, s.Kind) {
			continue
		}
		for i, x := range c.live.Latest(farm, sample.Group{Turbine: t.ID, Kind: s.Kind}) {
			if !math.IsNaN(x) && (s.Only == nil || slices.Contains(s.Only, i)) {
				out = append(out, x)
			}
		}
	}
	return out
}
