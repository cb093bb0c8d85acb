package lang

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// warmCelsius is a temperature that nobody sets a lower limit above. It stands in
// for a usual range where the catalogue has none.
const warmCelsius = 60

func trips(t plan.Test, x float64) bool {
	return t.Check != plan.Below && x > t.High || t.Check != plan.Above && x < t.Low
}

// questionLimit asks about a limit that would never be passed, or always.
func (s *step) questionLimit(t plan.Test, checkAt, limitAt span) {
	v := &s.value
	if v.mixed {
		if len(s.plan.Tests) == 1 {
			s.ask(limitAt, noFix, "These sensors have different units (%s), so '%s' means something else for each: it applies in each sensor's own unit. Is that what you meant?",
				both(firstFew(s.names.unitsOf(s.plan.Read))), s.testText(t))
		}
		return
	}
	x, flipped := limitOf(t), string(opposite[t.Check])
	never := !trips(t, v.reach.low) && !trips(t, v.reach.high)
	always := func(i interval) bool {
		return i.known() && (t.Check != plan.Below && i.low > t.High || t.Check != plan.Above && i.high < t.Low)
	}
	fix, question := noFix, "Is that what you meant?"
	if never || always(v.reach) {
		if near, ok := v.withoutExtraZeros(x); ok && t.Check != plan.Outside {
			fix, question = v.write(near), "Did you mean "+v.write(near)+"?"
		}
		s.ask(limitAt, fix, "%s, so %s be %s. %s", v.reachText(), map[bool]string{true: "it will never", false: "it will always"}[never],
			s.testText(plan.Test{Check: t.Check, Low: t.Low, High: t.High}), question)
		return
	}
	at := checkAt
	if t.Check != plan.Outside {
		fix, question = flipped, "Did you mean '"+flipped+" "+v.write(x)+"'?"
	}
	if tenfold := rounded(10*x, exactDigits); t.Check == plan.Above && x < v.usual.low && tenfold > v.usual.high && v.reach.has(tenfold) {
		at, fix, question = limitAt, v.write(tenfold), "Did you mean 'above "+v.write(tenfold)+"', or 'below "+v.write(x)+"'?"
	}
	alerting, known := s.alertingNow(t)
	switch {
	case known > 0 && alerting*2 > known && alerting > 1:
		s.ask(at, fix, "This would alert on %s of %s right now. %s", thousands(alerting), counted(known, "turbine"), question)
	case always(v.usual) && v.usual == interval{}:
		if t.Check != plan.Outside {
			at, fix, question = limitAt, v.write(-x), "Did you mean '"+string(t.Check)+" "+v.write(-x)+"', or '"+flipped+" "+v.write(x)+"'?"
		}
		s.ask(at, fix, "%s is usually near 0, so this would alert nearly all the time. %s", capital(v.subject), question)
	case always(v.usual):
		s.ask(at, fix, "The usual range of %s is %s, so this would alert on nearly every turbine. %s", v.subject, v.writeRange(v.usual.low, "to", v.usual.high), question)
	case !v.usual.known() && !v.derived && v.quantity == temperature && t.Check == plan.Below && x*v.scale+v.offset > warmCelsius:
		s.ask(at, fix, "This would alert on every turbine that is cooler than %s. %s", v.write(x), question)
	case known > 0:
		s.note("'%s' is true on %s of %s right now.", capital(s.testText(plan.Test{Check: t.Check, Low: t.Low, High: t.High})), thousands(alerting), counted(known, "turbine"))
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

// withoutExtraZeros finds a limit in range that differs from x by its sign or a few zeros.
func (v *value) withoutExtraZeros(x float64) (float64, bool) {
	for _, factor := range []float64{-1, 0.1, 0.01, 0.001, 10} {
		if near := rounded(x*factor, exactDigits); (factor > 0 || x < 0) && v.reach.low < near && near < v.reach.high {
			return near, true
		}
	}
	return 0, false
}

// alertingNow counts the turbines whose current values pass a test, as if they had
// held steady, and those whose values are known. It knows none for a rule that
// needs more than one moment of one turbine.
func (c *checker) alertingNow(t plan.Test) (alerting, known int) {
	if c.live == nil || c.plan.AcrossTurbines() || c.value.derived || c.value.wraps {
		return 0, 0
	}
	c.eachWatched(func(farm int, turbine *catalog.Turbine) {
		values := c.latest(farm, turbine, c.plan.Read)
		if len(values) == 0 {
			return
		}
		known++
		for _, g := range c.plan.While {
			if now := c.latest(farm, turbine, g.Sensors); len(now) == 0 || slices.ContainsFunc(now, func(x float64) bool { return !passes(g, x) }) {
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
	return alerting, known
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
