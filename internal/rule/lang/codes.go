package lang

import (
	"fmt"
	"math"
	"math/bits"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/internal/rule/plan"
)

const (
	mostCodes  = 1000
	highestBit = 52 // A sample holds whole numbers exactly up to here.
)

var (
	wholeNumbers = regexp.MustCompile(`^[-+]?\d{1,15}(,\d{1,15})*$`)
	equalVerbs   = []string{"is", "are", "it's", "it’s"}
)

// pickBit reads the rest of a "bit 9" that stands for all of the rule's tests.
func (s *step) pickBit() {
	if s.mask != 0 {
		s.stop(s.span(), noFix, "A rule picks one bit. For several, name them in its tests: 'warn if bit 3 is on | alert if bit 9 is on'.")
	}
	s.mask = s.bitMask(&s.value)
	s.finish(noWords)
}

// bitMask reads a bit's number, which follows the word "bit".
func (s *step) bitMask(v *value) int64 {
	at := s.look(0).span
	n, err := strconv.Atoi(s.next().text)
	if err != nil || n < 0 || n > highestBit {
		s.stop(at, noFix, "After 'bit', write its number, from 0 for the lowest to %d.", highestBit)
	}
	if v.symbol != "" || v.mixed {
		s.stop(at, noFix, "Only a word of status bits, with no unit, has a bit %d.", n)
	}
	mask := int64(1) << n
	if v.reach.low >= 0 && v.reach.high < float64(mask) {
		s.ask(at, noFix, "%s, so bit %d is never on. Is that what you meant?", v.reachText(), n)
	}
	s.note("Bits count from 0, so bit %d is the one worth %s.", n, thousands(int(mask)))
	return mask
}

func bitName(mask int64) string { return fmt.Sprint("bit ", bits.TrailingZeros64(uint64(mask))) }

// codeTest reads a test of codes, states or a bit, if one stands here.
func (s *step) codeTest(t *plan.Test) bool {
	v, from, mask := &s.value, s.at, s.mask
	s.skip(testFillers...)
	if s.accept("bit") {
		mask = s.bitMask(v)
	}
	subject := "it"
	if mask != 0 {
		subject = bitName(mask)
	}
	s.skipLinks()
	if g, ok := s.codeGate(s.plan.Read, v, mask, false); ok {
		g.Text = subject + " " + g.Text
		t.Check, t.Match = plan.Is, &g
	} else if s.pick(changeWords) != "" {
		if s.look(0).text == "from" {
			s.stop(s.rest(), noFix, "A rule can't ask for the value before a change. Test the new one with 'is', or any change with 'changes'.")
		}
		if v.symbol != "" {
			s.stop(s.since(from), noFix, "%s, so nearly every sample is a change. Put 'change over' and a time before the alert, and give it a limit.", v.measuredIn())
		}
		t.Check, t.Match = plan.Changes, &plan.Gate{Mask: mask, Text: subject + " changes"}
	} else if mask != 0 {
		s.stop(s.rest(), noFix, "A bit 'is on', 'is off' or 'changes'.")
	} else {
		s.at = from
		return false
	}
	if len(s.plan.Steps) > 0 {
		s.stop(s.since(from), noFix, "'%s' tests a sensor's own readings, so no calculation can come before it. After one, use 'above', 'below', 'between' or 'outside'.", t.Match.Text)
	}
	return true
}

// codeGate reads "on", "3130", "not 0", "one of 1, 2 or 5 to 9" or a state's word, if one
// stands here. The gate's Text has no subject, and it names no sensors.
func (s *step) codeGate(list []plan.Sensors, v *value, mask int64, not bool) (plan.Gate, bool) {
	from, afterVerb := s.at, slices.Contains(equalVerbs, s.tokens[s.at-1].text)
	how := ""
	if _, n := s.stateAhead(list); n == 0 {
		how = s.pick(codeWords)
	}
	not = not != strings.HasPrefix(how, "not")
	if _, n := s.stateAhead(list); n > 0 && mask == 0 {
		return s.codeList(list, v, how, not), true
	}
	isNumber := s.look(0).kind == number && (afterVerb || how != "")
	side, isSwitch := switchSides[s.look(0).text]
	if mask == 0 && isNumber {
		return s.codeList(list, v, how, not), true
	}
	if isSwitch && (s.look(0).kind != number || mask != 0) {
		if v.symbol != "" {
			s.stop(s.look(0).span, noFix, "%s, so it is not on or off. Write 'above' or 'below' and a limit.", v.measuredIn())
		}
		s.at++
		on := side != not
		return plan.Gate{In: []float64{0}, Not: on, Mask: mask, Text: map[bool]string{true: "is on", false: "is off"}[on]}, true
	}
	s.refuseUnknownState(list)
	s.at = from
	return plan.Gate{}, false
}

var switchSides = map[string]bool{"on": true, "set": true, "true": true, "1": true, "off": false, "unset": false, "false": false, "0": false}

// codeList reads numbers, ranges and states' words.
func (s *step) codeList(list []plan.Sensors, v *value, how string, not bool) plan.Gate {
	from, several := s.at, strings.HasSuffix(how, "one of")
	var numbers []int
	var names []string
	for {
		if name, n := s.stateAhead(list); n > 0 {
			names, s.at = append(names, name), s.at+n
		} else {
			numbers = append(numbers, s.codeRange(several)...)
		}
		if len(numbers) > mostCodes {
			s.stop(s.since(from), noFix, "A test can list %s codes at most. For a wide range, use 'between'.", thousands(mostCodes))
		}
		if !s.passSeparator(list, several) {
			break
		}
	}
	numbers, names = sortedSet(numbers), sortedSet(names)
	s.questionCodes(numbers, v, s.since(from))
	g := s.gateOn(list, names, numbers, s.since(from))
	g.Not, g.Text = not, "is "
	if not {
		g.Text += "not "
	}
	if len(numbers)+len(names) > 1 {
		g.Text += "one of "
	}
	g.Text += either(append(mapped(names, writtenState), ranges(numbers)...))
	return g
}

// passSeparator passes the comma, "or" or "and" before a list's next item, if there is one.
func (s *step) passSeparator(list []plan.Sensors, several bool) bool {
	from := s.at
	s.skip(",", "or")
	byAnd := several && s.accept("and")
	_, n := s.stateAhead(list)
	isNumber := s.look(0).kind == number && s.look(1).text != "times"
	if s.at > from && (isNumber || n > 0 && (!byAnd || isTest(s))) {
		return true
	}
	s.at = from
	return false
}

// codeRange reads "3130", "10 to 19" or, in a list, "1,2,3".
func (s *step) codeRange(several bool) []int {
	t := s.next()
	if !wholeNumbers.MatchString(t.text) {
		s.stop(t.span, noFix, "A code or a state is a whole number. For a measured value, write 'above', 'below' or 'between'.")
	}
	codes := mapped(strings.Split(t.text, ","), func(digits string) int { n, _ := strconv.Atoi(digits); return n })
	if len(codes) > 1 && (!several || commaGroups.MatchString(t.text)) {
		s.stop(t.span, noFix, "Is '%s' one code or several? Write one with no comma, and several as 'is one of 1, 2 or 3', with spaces.", s.typed(t.span))
	}
	end := s.look(0)
	if dashed := end.kind == number && end.start == t.end && end.text[0] == '-'; dashed {
		end.text = end.text[1:]
	} else if s.accept("to", "-") {
		end = s.look(0)
	} else {
		return codes
	}
	s.next()
	first := codes[len(codes)-1]
	last, err := strconv.Atoi(end.text)
	if err != nil || last < first || !wholeNumbers.MatchString(end.text) {
		s.stop(t.to(end.span), noFix, "Write a range of codes as two whole numbers, the lower first: 3100 to 3199.")
	}
	for n := first + 1; n <= last && len(codes) <= mostCodes; n++ {
		codes = append(codes, n)
	}
	return codes
}

// questionCodes asks about numbers that the sensors would hardly ever give.
func (s *step) questionCodes(numbers []int, v *value, at span) {
	if _, _, n := s.peekUnit(v.measure); n > 0 && v.symbol != "" {
		s.stop(at.to(s.look(n-1).span), noFix, "A measured value is hardly ever exactly one number. Write 'above', 'below' or 'between'.")
	}
	if len(numbers) > 0 && v.symbol != "" {
		s.ask(at, noFix, "%s, and a measured value is hardly ever exactly one number. Is that what you meant, and not 'above' or 'below'?", v.measuredIn())
	}
	if i := slices.IndexFunc(numbers, func(n int) bool { return !v.reach.has(float64(n)) }); i >= 0 && !math.IsInf(v.reach.high, 0) {
		s.ask(at, noFix, "%s, so it will never be %d. Is that what you meant?", v.reachText(), numbers[i])
	}
}
