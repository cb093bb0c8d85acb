package lang

import (
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/internal/sample"
)

const largestNumber = 1e15

var (
	twoReadings   = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}[.,]\d{3}$`)
	commaGroups   = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}(,\d{3})+(\.\d+)?$`)
	pointGroups   = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}((\.\d{3})+,\d+|(\.\d{3}){2,})$`)
	threeDigits   = regexp.MustCompile(`^\d{3}$`)
	groupingMarks = strings.NewReplacer("'", "", "’", "", "\u00a0", "", "\u202f", "", "\u2009", "")
)

// number reads a number. v, if not nil, is what it will be compared with.
func (s *step) number(v *value, what string) float64 {
	t := s.look(0)
	if t.kind != number {
		s.refuseByName()
		if t.text == "-" && s.look(1).kind == number {
			s.stop(t.to(s.look(1).span), "-"+s.look(1).text, "Did you mean -%s? Write the sign next to the number.", s.look(1).text)
		}
		if n := s.look(1); t.text == "," && n.kind == number && n.start == t.end && strings.Trim(n.text, "0123456789") == "" {
			s.stop(t.to(n.span), "0."+n.text, "Did you mean 0.%s? Write a digit before the decimal mark.", n.text)
		}
		s.stop(t.span, noFix, "After '%s', write %s in digits.", s.typed(s.since(0)), what)
	}
	s.at++
	if n := s.look(0); n.kind == number && threeDigits.MatchString(n.text) && s.look(1).text != "times" {
		s.stop(t.to(n.span), t.text+n.text, "Is '%s' one number? Write it without the space: %s.", s.typed(t.to(n.span)), t.text+n.text)
	}
	plain := groupingMarks.Replace(t.text)
	switch {
	case twoReadings.MatchString(plain):
		s.questionSeparator(t, v)
	case commaGroups.MatchString(plain):
		plain = strings.ReplaceAll(plain, ",", "")
	case pointGroups.MatchString(plain):
		plain = strings.ReplaceAll(plain, ".", "")
	}
	plain = strings.Replace(plain, ",", ".", 1)
	x, err := strconv.ParseFloat(plain, 64)
	if err != nil || math.Abs(x) > largestNumber || x != 0 && math.Abs(x) < 1/largestNumber {
		s.stop(t.span, noFix, "I can't use '%s' as a number. Write up to 15 digits, with a point for decimals, such as 1900 or 1.5.", s.typed(t.span))
	}
	if plain != t.text {
		s.note("I read %s as %s.", t.text, decimal(x))
	}
	return x
}

// questionSeparator deals with 1,900 and 1.900, which mean different things in different countries.
func (s *step) questionSeparator(t token, v *value) {
	large, _ := strconv.ParseFloat(strings.NewReplacer(",", "", ".", "").Replace(t.text), 64)
	small, hint := rounded(large/1000, exactDigits), ""
	fits := v != nil && v.reach.has(large)
	if v != nil && v.usual.known() {
		hint = " " + capital(v.subject) + " is usually " + v.writeRange(v.usual.low, "to", v.usual.high) + "."
	} else if v != nil && v.reach.known() {
		hint = " " + capital(v.subject) + " can be " + v.writeRange(v.reach.low, "to", v.reach.high) + "."
	}
	if v != nil {
		if u, _, n := s.peekUnit(v.measure); n > 0 && u.quantity == v.quantity {
			scale, shift := v.conversion(u)
			fits = v.reach.has(large*scale + shift)
		}
	}
	likely := small
	if fits {
		likely = large
	}
	const format = "%s could mean %s or %s.%s Did you mean %s?"
	if strings.Contains(t.text, ",") {
		s.stop(t.span, decimal(likely), format, t.text, decimal(large), decimal(small), hint, decimal(likely))
	}
	isUsual := v != nil && v.usual.known() && v.usual.low/2 <= large && large <= 2*v.usual.high && small < v.usual.low/2
	if fits && v.reach.known() && (isUsual || strings.HasSuffix(t.text, "0")) {
		s.ask(t.span, decimal(large), "I read %s as %s.%s Did you mean %s?", t.text, decimal(small), hint, decimal(large))
	}
}

// limit is a number as typed, with its unit if it has one.
type limit struct {
	at, digits span
	x          float64
	unit       unit
	per        sample.Time
	hasUnit    bool
	// scaleless says that it is a temperature in "degrees", of no named scale.
	scaleless bool
}

// peekUnit finds the longest unit that stands here, and its length in tokens.
func (s *step) peekUnit(m measure) (unit, sample.Time, int) {
	for n := min(5, len(s.tokens)-s.at); n > 0; n-- {
		if u, per, ok := m.parse(s.typed(s.look(0).to(s.look(n - 1).span))); ok {
			return u, per, n
		}
	}
	return unit{}, 0, 0
}

func (s *step) rawLimit(v *value) limit {
	from := s.at
	l := limit{digits: s.look(0).span}
	l.x = s.number(v, "your limit")
	var n int
	l.unit, l.per, n = s.peekUnit(v.measure)
	l.scaleless = n > 0 && v.quantity == temperature && saysOnlyDegrees(s.typed(s.look(0).to(s.look(n-1).span)))
	l.hasUnit, s.at = n > 0, s.at+n
	if v.symbol == "" {
		s.accept("turbines", "turbine", "sensors", "sensor", "counts")
	}
	s.refuseMisspeltUnit(v)
	if t := s.look(0); n == 0 && t.kind == word && t.start == l.digits.end && !slices.Contains(pipeStandIns, t.text) {
		s.stop(t.span, noFix, "I don't know the unit '%s'. %s", s.typed(t.span), v.measuredIn()+".")
	}
	l.at = s.since(from)
	s.refuseUnknownRate(l, v)
	s.questionPrefix(l, v)
	return l
}

// refuseUnknownRate stops at a rate whose unit goes on beyond what could be read of it.
func (s *step) refuseUnknownRate(l limit, v *value) {
	next := s.look(0)
	isUnit := next.kind == word && !l.hasUnit && (strings.Contains(next.text+s.look(1).text, "/") || s.look(1).text == "per" || v.symbol != "" && strings.HasSuffix(next.text, foldUnit(v.symbol)))
	if v.per == 0 || l.per != 0 || !isUnit && next.text != "/" && next.text != "per" {
		return
	}
	first, last := s.at, s.at
	for s.tokens[first-1].span != l.digits {
		first--
	}
	for last+1 < len(s.tokens) && (s.tokens[last+1].start == s.tokens[last].end || s.tokens[last].text == "per" || s.tokens[last].kind == number) {
		last++
	}
	at := s.tokens[first].to(s.tokens[last].span)
	s.stop(at, noFix, "I don't know the unit '%s'. Work the limit out in %s/s, %[2]s/min or %[2]s/h.", s.typed(at), v.symbol)
}

// questionPrefix asks about milli for mega, or the reverse, in a unit that only the catalogue knows.
func (s *step) questionPrefix(l limit, v *value) {
	typed := strings.TrimSpace(strings.TrimPrefix(s.typed(l.at), s.typed(l.digits)))
	if l.hasUnit && l.unit.quantity == "in "+v.symbol && len(v.symbol) > 1 && slices.Contains([]string{"mM", "Mm"}, typed[:1]+v.symbol[:1]) {
		s.ask(l.at, noFix, "I read '%s' as %s, since I can't convert this unit. If you meant another, work the limit out in %s.", s.typed(l.at), v.write(l.x), v.measure)
	}
}

// refuseMisspeltUnit stops at a word that is nearly the full name of one of a value's units.
func (s *step) refuseMisspeltUnit(v *value) {
	const shortestName = 6
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(units)), func(name string) bool {
		return units[name].quantity != v.quantity || len(name) < shortestName || strings.HasPrefix(name, "deg")
	})
	if t := s.look(0); t.kind == word {
		if near := nearest(t.text, names); near != "" && near != t.text {
			s.stop(t.span, near, "I don't know the unit '%s'. Did you mean '%s'?", s.typed(t.span), near)
		}
	}
}

// limit reads a limit and returns it in v's unit.
func (s *step) limit(v *value) (float64, span) {
	l := s.rawLimit(v)
	return s.convert(l, v), l.at
}

func (s *step) convert(l limit, v *value) float64 {
	if isTest(s) || s.head == "clear" {
		s.alertLimits = append(s.alertLimits, testLimit{l, severities[s.head]})
	}
	own := v.measure
	switch {
	case v.mixed && l.hasUnit && l.unit != v.unit:
		s.stop(l.at, noFix, "These sensors have different units (%s), so a limit in %s can't apply to them all. Read only the sensors that you mean.",
			both(firstFew(s.names.unitsOf(s.plan.Read))), l.unit.symbol)
	case l.hasUnit && l.unit.quantity != v.quantity:
		s.refuseUnit(l, v)
	case v.per != 0 && l.per == 0:
		if l.hasUnit {
			own.unit = l.unit
		}
		perSecond, perMinute := own, own
		perSecond.per, perMinute.per = sample.Second, sample.Minute
		s.stop(l.at, noFix, "Each second or each minute? Write '%s' or '%s'.", perSecond.write(l.x), perMinute.write(l.x))
	case v.per == 0 && l.per != 0:
		s.stop(l.at, noFix, "'%s' is a rate. Put 'rate of change over' and a time before the alert, or write '%s'.", s.typed(l.at), own.write(l.x))
	case !l.hasUnit:
		s.noteBare(l, v)
		return rounded(l.x, 15)
	case l.scaleless:
		s.noteBare(l, v)
	}
	scale, shift := v.conversion(l.unit)
	if scale == 1 && shift == 0 && l.per == v.per {
		return rounded(l.x, 15)
	}
	if l.per != 0 {
		scale *= float64(v.per) / float64(l.per)
	}
	x := rounded(rounded(l.x*scale, 14)+rounded(shift, 14), exactDigits)
	if math.Abs(x) > largestNumber || x != 0 && math.Abs(x) < 1/largestNumber {
		s.stop(l.at, noFix, "'%s' is too far from anything that %s can be.", s.typed(l.at), v.subject)
	}
	if l.unit.scale != v.scale || shift != 0 {
		s.noteConversion(l, v, x)
		s.noteConverted(l, v, x)
	}
	return x
}

// noteConversion says what a limit is in the sensor's unit. The rule keeps every digit, and people are shown five.
func (s *step) noteConversion(l limit, v *value, x float64) {
	short := shortened(x)
	if short == x {
		s.note("%s is %s.", s.typed(l.at), v.write(x))
		return
	}
	s.shortened = append(s.shortened, decimal(math.Abs(x)), decimal(math.Abs(short)))
	s.note("%s is about %s.", s.typed(l.at), v.write(short))
}

// shortened gives five digits of a converted number that has not come out even.
func shortened(x float64) float64 {
	const shownDigits, longestExact = 5, 8
	if rounded(x, longestExact) == x {
		return x
	}
	return rounded(x, max(shownDigits, len(decimal(math.Trunc(math.Abs(x))))))
}

// refuseUnit stops at a limit whose unit measures something else than the value.
func (s *step) refuseUnit(l limit, v *value) {
	clash := fmt.Sprintf("%s, and %s is %s.", v.measuredIn(), l.unit.symbol, l.unit.quantity)
	switch {
	case v.symbol == "":
		s.stop(l.at, noFix, "%s Write the limit as the sensor gives it, with no unit.", clash)
	case l.unit.quantity == percentage:
		s.stop(l.at, noFix, "%s A rule doesn't know what it is a percentage of, such as a rated or an earlier value. Work the limit out in %s, or use 'compare with' the farm or a sensor 'in %%'.", clash, v.measure)
	case l.unit.symbol == "K" || l.unit.symbol == "m": // People also write these for thousands and millions.
		s.stop(l.at, noFix, "%s Write the number in full, in %s.", clash, v.measure)
	case couldBeLeftOver(l.unit, v.unit) && v.reach.has(l.x):
		s.stop(l.at, v.write(l.x), "%s Did you mean '%s'? That only keeps the number, so check it.", clash, v.write(l.x))
	}
	s.stop(l.at, noFix, "%s One can't be turned into the other. Write the limit in %s, or read another sensor.", clash, v.measure)
}

// borrowUnit gives one end of a range what the other says of the unit, and it doesn't.
func (l *limit) borrowUnit(other limit) {
	if !l.hasUnit {
		l.per = other.per
	}
	if other.hasUnit && (!l.hasUnit || l.scaleless) {
		l.unit, l.hasUnit, l.scaleless = other.unit, true, other.scaleless
	}
}

// limits reads "A to B", "A and B" or "±A". The two may be in falling order.
func (s *step) limits(v *value) (low, high float64, at span) {
	s.skip("the", "range", "of")
	from := s.at
	if s.accept("±") {
		high, _ = s.limit(v)
		return rounded(-high, 15), high, s.since(from)
	}
	a := s.rawLimit(v)
	if t := s.look(0); t.kind == number && t.start == a.at.end && t.text[0] == '-' {
		s.tokens[s.at].text = t.text[1:]
	} else if !s.accept("to", "and", "-", "..", "...") {
		s.stop(s.rest(), noFix, "After '%s', write 'to' and the upper limit.", s.typed(s.since(0)))
	}
	b := s.rawLimit(v)
	a.borrowUnit(b)
	b.borrowUnit(a)
	high = s.convert(b, v)
	low = s.convert(a, v)
	if low == high {
		s.stop(s.since(from), noFix, "The two limits are the same. Write a lower and an upper one.")
	}
	return low, high, s.since(from)
}
