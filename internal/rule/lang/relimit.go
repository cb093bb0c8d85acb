package lang

import (
	"cmp"
	"errors"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/windsnap/windsnap/internal/rule/plan"
)

// Relimited is a rule's text with another limit.
type Relimited struct {
	Text string
	// Name is the one that was given, with the new limit if it told the old one.
	Name string
	// Units are those that the old limit was taken in, and Sorts tell limits apart that share only their number.
	Units, Sorts []string
}

// WithLimit returns a rule's text with another number wherever an alert's limit or clearing level is from, and where its message or name tells that.
// Both are typed as in a rule. With no unit, from is in the limit's own or else the sensor's, and to is in that of from.
// Each limit keeps the unit that it is written in, and a range that is even about zero stays so.
func (v *Vocabulary) WithLimit(name, text, from, to string) (Relimited, error) {
	names := v.newIndex()
	c := &checker{text: text, names: names, cat: names.cat}
	_ = refusalOf(c.compile) // Saving such a rule says what is wrong with it.
	out, changed := Relimited{Text: text, Name: name}, map[span]float64{}
	for _, l := range c.alertLimits {
		old, err := c.readLimit(from)
		if err != nil {
			return out, err
		}
		if !old.hasUnit && (old.x == l.x || c.value.per != 0) {
			old.borrowUnit(l.limit)
		}
		was, _ := c.inOwnUnit(l.limit)
		if x, err := c.inOwnUnit(old); err != nil || x != was && !c.isRoundedFrom(l.limit, old) {
			continue
		}
		wanted, err := c.readLimit(to)
		if err != nil {
			return out, err
		}
		wanted.borrowUnit(old)
		if changed[l.digits], err = c.inUnitOf(l.limit, wanted); err != nil {
			return out, err
		}
		if end := c.mirrorOf(l); end != nil {
			changed[end.digits] = 0 - changed[l.digits]
		}
		unit := c.value.String()
		if old.hasUnit && (old.x != was || old.per != 0) {
			unit = measure{unit: old.unit, per: old.per}.String()
		}
		out.Units, out.Sorts = append(out.Units, unit), append(out.Sorts, c.sortOf(l, was, unit))
	}
	edits, retold := map[span]string{}, map[float64]retelling{}
	for _, l := range c.alertLimits {
		if x, ok := changed[l.digits]; ok {
			edits[l.digits] = c.dashBefore(l.limit, x) + decimal(x)
			retold[l.x] = retelling{x, cmp.Or(l.unit.symbol, c.value.symbol)}
		}
	}
	out.Name, edits[c.messageAt] = c.retellLimits(name, retold), c.retellLimits(text[c.messageAt.start:c.messageAt.end], retold)
	for _, at := range slices.SortedFunc(maps.Keys(edits), func(a, b span) int { return b.start - a.start }) {
		out.Text = out.Text[:at.start] + edits[at] + out.Text[at.end:]
	}
	out.Units, out.Sorts = slices.Compact(slices.Sorted(slices.Values(out.Units))), slices.Compact(slices.Sorted(slices.Values(out.Sorts)))
	return out, nil
}

// isRoundedFrom reports whether a limit is what WithLimit writes for another.
func (c *checker) isRoundedFrom(l, other limit) bool {
	x, err := c.inUnitOf(l, other)
	return err == nil && x == l.x
}

// retelling is a new limit, in the unit that it is written in.
type retelling struct {
	x    float64
	unit string
}

// toldNumber is a number in people's words, with any word of comparison before it, and what stands after it.
var toldNumber = regexp.MustCompile(`(?i)(\b(?:above|over|below|under|beyond|exceeds|than|limit(?: of| is)?) +|[<>≥≤±]=? *|^|[ ("'“„])(-?\d+(?:[-–:.,]\d+)*)( ?[\pL°%/]*)`)

// inThousands is a number whose commas are no decimal mark.
var inThousands = regexp.MustCompile(`^-?[1-9]\d{0,2}(,\d{3})+(\.\d+)?$`)

// gateClause is a part of people's words that tells when a rule applies.
var gateClause = regexp.MustCompile(`(?i)\b(?:while|when|whilst|after|during|unless|with)\b(?:[^,;:)]|,\d)*`)

// retellLimits is retell for this rule's words. What they say of a gate stays, if that has the same number.
func (c *checker) retellLimits(words string, limits map[float64]retelling) string {
	inGates := maps.Clone(limits)
	for _, gate := range c.plan.While {
		for _, told := range toldNumber.FindAllStringSubmatch(gate.Text, -1) {
			maps.DeleteFunc(inGates, func(x float64, _ retelling) bool { return told[2] == decimal(x) })
		}
	}
	var out strings.Builder
	done := 0
	for _, at := range gateClause.FindAllStringIndex(words, -1) {
		out.WriteString(retell(words[done:at[0]], limits) + retell(words[at[0]:at[1]], inGates))
		done = at[1]
	}
	return out.String() + retell(words[done:], limits)
}

// retell changes the numbers of a name or a message that are plainly a limit: those with its unit, and bare ones after a word such as "above".
// "Bearing 3", "over 3 days" and "later than 3:30" stay as they are.
func retell(words string, limits map[float64]retelling) string {
	return toldNumber.ReplaceAllStringFunc(words, func(found string) string {
		m := toldNumber.FindStringSubmatch(found)
		if inThousands.MatchString(m[2]) {
			m[2] = strings.ReplaceAll(m[2], ",", "")
		}
		x, err := strconv.ParseFloat(strings.Replace(m[2], ",", ".", 1), 64)
		to, isLimit := limits[x]
		isCompared, after := strings.Trim(m[1], ` ("'“„`) != "", strings.TrimSpace(m[3])
		isBare := slices.Contains([]string{"", "for", "on", "at", "while", "and", "or"}, strings.ToLower(after))
		if err == nil && isLimit && (isCompared && isBare || after != "" && SameUnit(after, to.unit)) {
			return m[1] + decimal(to.x) + m[3]
		}
		return found
	})
}

// testLimit is a limit of an alert's test or, with no severity, its clearing level. A rule has one test of each severity.
type testLimit struct {
	limit
	severity plan.Severity
}

// mirrorOf returns the other end of a range such as "-25 to 25", or nil.
func (c *checker) mirrorOf(l testLimit) *testLimit {
	x, _ := c.inOwnUnit(l.limit)
	for i, end := range c.alertLimits {
		other, _ := c.inOwnUnit(end.limit)
		if end.severity == l.severity && end.x == -l.x && end.x != 0 && (other == -x || end.unit == l.unit && end.per == l.per) {
			return &c.alertLimits[i]
		}
	}
	return nil
}

// sortOf says what a limit of x is tested against, and from which side. Steps that leave the value a reading are left out.
func (c *checker) sortOf(l testLimit, x float64, unit string) string {
	var words []string
	for _, s := range c.plan.Steps {
		switch {
		case s.Op == plan.Compare || s.Op == plan.Minus || s.Op == plan.Difference || s.Op == plan.Change || s.Op == plan.Rate || s.Op == plan.Band:
			words = append(words, s.Text)
		case s.Adds() || s.Func == plan.Spread || s.Func == plan.StdDev:
			words = append(words, string(s.Func))
		}
	}
	if i := slices.IndexFunc(c.plan.Tests, func(t plan.Test) bool { return t.Severity == l.severity }); i >= 0 {
		words = append(words, sideCrossed(c.plan.Tests[i], x))
	} else {
		words = append(words, "clear "+string(c.plan.Clear.Check))
	}
	return strings.Join(append(words, "in "+cmp.Or(unit, "no unit")), ", ")
}

// sideCrossed says which way a value crosses one of a test's limits to raise its alert.
func sideCrossed(t plan.Test, x float64) string {
	isRange := t.Check == plan.Outside || t.Check == plan.Between
	switch {
	case isRange && t.Low == -t.High:
		return string(t.Check) + " ±"
	case t.Check == plan.Outside && x == t.Low:
		return string(plan.Below)
	case t.Check == plan.Outside:
		return string(plan.Above)
	}
	return string(t.Check)
}

// dashBefore returns what must stay of the dash in "1.5-6", which is scanned as part of the second number, if that becomes x.
func (c *checker) dashBefore(l limit, x float64) string {
	typed := c.text[l.digits.start:l.digits.end]
	dash := typed[:strings.IndexFunc(typed, func(r rune) bool { return r == '.' || unicode.IsDigit(r) })]
	switch {
	case l.x < 0 || dash == "" || dash == "+":
		return ""
	case x < 0:
		return " to "
	}
	return dash
}

// readLimit reads a text that is only a limit on the rule's value. It takes no number that has two readings.
func (c *checker) readLimit(text string) (l limit, err error) {
	s := &step{checker: &checker{text: text, names: c.names, cat: c.cat}}
	err = refusalOf(func() {
		if s.tokens = s.scan(); len(s.tokens) == 0 || s.tokens[0].kind != number {
			s.stop(span{}, noFix, "Write a limit in digits, perhaps with its unit, such as 1.5 bar.")
		}
		l.x = s.number(&c.value, "your limit")
		if len(s.doubts) > 0 {
			panic(s.doubts[0])
		}
		if typed := strings.TrimSpace(text[s.tokens[0].end:]); typed != "" {
			if l.unit, l.per, l.hasUnit = c.value.parse(typed); !l.hasUnit {
				l.unit, l.hasUnit = unitOf(typed), true
			}
		}
	})
	return l, err
}

// inOwnUnit returns a limit in the unit of the rule's value.
func (c *checker) inOwnUnit(l limit) (x float64, err error) {
	err = refusalOf(func() { x = (&step{checker: c}).convert(l, &c.value) })
	return x, err
}

// inUnitOf returns a limit in the unit that another is written in.
func (c *checker) inUnitOf(other, l limit) (float64, error) {
	x, err := c.inOwnUnit(l)
	if err != nil || !other.hasUnit && x == l.x {
		return x, err
	} else if !other.hasUnit {
		return shortened(x), nil
	} else if l.unit == other.unit && l.per == other.per {
		return l.x, nil
	}
	scale, shift := c.value.conversion(other.unit)
	if other.per != 0 {
		scale *= float64(c.value.per) / float64(other.per)
	}
	return shortened(rounded((x-shift)/scale, exactDigits-2)), nil
}

// refusalOf returns the words with which some checking stops, if it does.
func refusalOf(check func()) (err error) {
	defer func() {
		switch p := recover().(type) {
		case nil:
		case *Problem:
			err = errors.New(p.Message)
		default:
			panic(p)
		}
	}()
	check()
	return nil
}
