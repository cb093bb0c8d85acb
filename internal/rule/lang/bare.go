package lang

import (
	"math"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/rule/plan"
)

// This file has the questions about limits whose unit was left out, and may not be the sensor's.

// typedLimit is a limit, and the value that it is on.
type typedLimit struct {
	limit
	on value
}

// sharesScale reports whether someone who typed one limit in some unit may well have meant that for the other too.
func (t *typedLimit) sharesScale(other *typedLimit) bool {
	return t.on.quantity == other.on.quantity && (t.on.quantity == temperature || t.on.subject == other.on.subject)
}

func (t *typedLimit) dwarfs(x float64) bool { return 100*math.Abs(x) < math.Abs(t.x) }

// noteBare takes a limit that names no scale.
func (s *step) noteBare(l limit, v *value) {
	bare := typedLimit{l, *v}
	for _, converted := range slices.Backward(s.converted) {
		if converted.sharesScale(&bare) {
			s.questionBare(&bare, &converted)
			return
		}
	}
	s.bare = append(s.bare, bare)
	s.questionMegawatts(l, v)
}

// questionMegawatts asks about a fraction of a few kilowatts, such as 1.5, on a sensor that reaches as many megawatts.
func (s *step) questionMegawatts(l limit, v *value) {
	if v.symbol == "kW" && !v.derived && v.reach.known() && l.x != math.Trunc(l.x) && l.x > 0 && v.reach.has(1000*l.x) {
		other := measure{unit: unitOf("MW")}.write(l.x)
		s.ask(l.at, other, "With no unit, this is %s. Did you mean %s?", v.write(l.x), other)
	}
}

// noteConverted takes a limit in another unit than the sensor's. x is its number in the sensor's.
func (s *step) noteConverted(l limit, v *value, x float64) {
	l.x = x
	converted := typedLimit{l, *v}
	s.converted = append(s.converted, converted)
	s.bare = slices.DeleteFunc(s.bare, func(bare typedLimit) bool {
		// An earlier limit could not have taken its unit from this one, unless people think in another scale throughout, or it is far too small.
		isTooSmall := bare.x != 0 && converted.dwarfs(bare.x)
		doubted := (bare.on.quantity == temperature || isTooSmall) && converted.sharesScale(&bare)
		if doubted {
			s.questionBare(&bare, &converted)
		}
		return doubted
	})
}

// questionBare asks about a limit with no unit, beside one in another unit than the sensor's.
// It offers a unit only if the other puts the limit out of a sensor's reach, or at under a hundredth of that one.
func (s *step) questionBare(l, beside *typedLimit) {
	v, other := &l.on, measure{unit: beside.unit, per: l.per}
	scale, shift := v.conversion(other.unit)
	likely := func(x float64) bool {
		dwarfed := shift == 0 && beside.dwarfs(x)
		return v.reach.has(x) && !dwarfed
	}
	own := v.measure
	own.per = l.per
	var readings []string
	if likely(l.x) {
		readings = append(readings, own.write(l.x))
	}
	if likely(l.x*scale + shift) {
		readings = append(readings, other.write(l.x))
	}
	fix, question := offerOne(readings)
	s.ask(l.at, fix, "With no unit, this is %s, but another limit is in %s. %s", own.write(l.x), other, question)
}

// mayBeFahrenheit reports whether an upper limit with no scale is so far above a sensor's usual Celsius
// that in Fahrenheit it would still be in the top quarter of that range, or above it.
func (s *step) mayBeFahrenheit(t plan.Test, at span) bool {
	v := &s.value
	isBare := slices.ContainsFunc(s.bare, func(bare typedLimit) bool { return bare.at == at })
	if !isBare || t.Check != plan.Above || v.quantity != temperature || v.derived || !v.usual.known() {
		return false
	}
	scale, shift := v.conversion(unitOf("°F"))
	meant := t.High*scale + shift
	return scale < 1 && shift < 0 && t.High > v.usual.high && meant >= v.usual.high-v.usual.width()/4 && meant < v.reach.high
}

// questionFahrenheit asks once, with a fix for all such limits.
func (s *step) questionFahrenheit(x float64, at span) {
	v, other := &s.value, measure{unit: unitOf("°F")}.write(x)
	if first := s.fahrenheit; first != nil && strings.HasSuffix(first.Fix, s.text[at.start:]) {
		first.Fix = strings.TrimSuffix(first.Fix, s.text[at.start:]) + other + s.text[at.end:]
		return
	}
	s.ask(at, other, "With no unit, this is %s, and the usual range of %s is %s. Did you mean %s?", v.write(x), v.subject, v.writeRange(v.usual.low, "to", v.usual.high), other)
	s.fahrenheit = s.doubts[len(s.doubts)-1]
}

// refuseBareClearLevel stops at a clearing level with no unit, if it would be right in the unit of its test's limit.
func (s *step) refuseBareClearLevel(level limit, t plan.Test) {
	v := &s.value
	i := slices.IndexFunc(s.converted, func(c typedLimit) bool { return c.x == limitOf(t) && c.on.subject == v.subject })
	if i < 0 || level.hasUnit && !level.scaleless {
		return
	}
	other := measure{unit: s.converted[i].unit, per: level.per}
	if scale, shift := v.conversion(other.unit); !trips(t, rounded(level.x*scale+shift, exactDigits)) {
		s.stop(level.at, other.write(level.x), "With no unit, this is %s, which is beyond the alert's limit of %s. Did you mean %s?",
			v.write(s.plan.Clear.Limit), v.write(limitOf(t)), other.write(level.x))
	}
}
