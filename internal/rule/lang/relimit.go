package lang

import (
	"errors"
	"slices"
	"strings"
	"unicode"
)

// WithLimit returns a rule's text with another number wherever an alert's limit is from, and the units that from was taken in, with commas between.
// Both are typed as in a rule. With no unit, from is in the limit's own or else the sensor's, and to is in that of from.
// Each limit keeps the unit that it is written in.
func (v *Vocabulary) WithLimit(text, from, to string) (changed, unit string, err error) {
	names := v.newIndex()
	c := &checker{text: text, names: names, cat: names.cat}
	_ = refusalOf(c.compile) // Saving such a rule says what is wrong with it.
	slices.SortFunc(c.alertLimits, func(a, b limit) int { return b.digits.start - a.digits.start })
	var units []string
	for _, l := range c.alertLimits {
		old, err := c.readLimit(from)
		if err != nil {
			return "", "", err
		}
		if !old.hasUnit && (old.x == l.x || c.value.per != 0) {
			old.borrowUnit(l)
		}
		was, _ := c.inOwnUnit(l)
		if x, err := c.inOwnUnit(old); err != nil || x != was {
			continue
		}
		wanted, err := c.readLimit(to)
		if err != nil {
			return "", "", err
		}
		wanted.borrowUnit(old)
		x, err := c.inUnitOf(l, wanted)
		if err != nil {
			return "", "", err
		}
		if unit = c.value.String(); old.hasUnit && (old.x != was || old.per != 0) {
			unit = measure{unit: old.unit, per: old.per}.String()
		}
		units = append(units, unit)
		text = text[:l.digits.start] + c.dashBefore(l, x) + decimal(x) + text[l.digits.end:]
	}
	slices.Sort(units)
	return text, strings.Join(slices.Compact(units), ", "), nil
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
	if err != nil || !other.hasUnit {
		return x, err
	} else if l.unit == other.unit && l.per == other.per {
		return l.x, nil
	}
	scale, shift := c.value.conversion(other.unit)
	if other.per != 0 {
		scale *= float64(c.value.per) / float64(other.per)
	}
	return rounded((x-shift)/scale, exactDigits-2), nil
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
