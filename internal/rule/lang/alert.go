package lang

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

const mostTimes = 1000

var (
	severities   = map[string]plan.Severity{"warn": plan.Warn, "alert": plan.Alert, "critical": plan.Critical, recordHead: plan.Warn}
	defaultClear = plan.Clear{For: 10 * sample.Second}
	nearIf       = regexp.MustCompile(`^(i[^stn]|[^i]f|fi)$`)
	opposite     = map[plan.Check]plan.Check{plan.Above: plan.Below, plan.Below: plan.Above}
	complement   = map[plan.Check]plan.Check{plan.Outside: plan.Between, plan.Between: plan.Outside}
)

// refuseInclusive stops at ">=" and its like, which would mean something slightly different.
func (s *step) refuseInclusive(v *value) {
	from := s.at
	if side := s.pick(inclusiveWords); s.at > from+1 || side != "" && s.tokens[from].text != side {
		s.stopAtInclusive(s.tokens[from].to(s.look(0).span), side, s.typed(s.look(0).span), v)
	}
	s.at = from
}

// stopAtInclusive offers a limit that leaves itself out in place of one that doesn't.
func (s *step) stopAtInclusive(at span, side, limit string, v *value) {
	if n, err := strconv.Atoi(limit); err == nil && v.whole {
		same := fmt.Sprint(side, " ", n+map[string]int{"above": -1, "below": 1}[side])
		s.stop(at, same, "A rule says '%s', which leaves out the limit itself. For whole numbers, '%s' means the same as what you wrote.", side, same)
	}
	s.stop(at, side+" "+limit, "A rule can say '%s', which leaves out the limit itself. Did you mean that?", side)
}

func (s *step) test() {
	t := plan.Test{Severity: severities[s.head], Group: s.group}
	s.skip("me", "us")
	if !s.accept("if", "when", "whenever", "on", "while") && nearIf.MatchString(s.look(0).text) && s.look(1).kind == word {
		s.stop(s.look(0).span, "if", "I don't know '%s' here. Did you mean 'if'?", s.typed(s.look(0).span))
	}
	s.rephrase()
	from := s.at
	var checkAt, limitAt span
	if !s.codeTest(&t) {
		checkAt, limitAt = s.limitTest(&t)
	}
	s.timing(&t)
	if s.look(0).text == "or" || s.look(0).text == "and" && !slices.ContainsFunc([]int{1, 2}, func(n int) bool { m, _ := s.match(stepWords, n); return m != "" }) {
		s.refuseByName()
		s.stop(s.rest(), noFix, "An alert has one test. Add a condition with '| only while', or write a second rule.")
	}
	s.finish(holdWords)
	s.addTest(t)
	switch {
	case t.HasLimit():
		s.questionLimit(t, checkAt, limitAt)
	case t.Check == plan.Silent:
		s.questionSilence(t, checkAt)
	case t.Check == plan.Stuck:
		s.questionStuck(checkAt)
	case t.Check == plan.Changes && t.For > 0:
		s.stop(s.since(from), noFix, "A change takes a moment, so it has no 'for'. To count changes, write 'changes 3 times in 10 min'.")
	}
	s.questionTiming(t, s.since(from))
}

// limitTest reads a test that is not of codes, and returns where its check and its limits stand.
func (s *step) limitTest(t *plan.Test) (checkAt, limitAt span) {
	v := &s.value
	s.skip(testFillers...)
	s.skipLinks()
	s.refuseInclusive(v)
	s.refuseNameInTest()
	from := s.at
	t.Check = plan.Check(s.need(checkWords))
	checkAt = s.since(from)
	switch t.Check {
	case plan.Above, plan.Below:
		s.refuseNameInTest()
		var x float64
		x, limitAt = s.limit(v)
		setLimit(t, x)
		if side, n := s.match(sideWords, 1); s.look(0).text == "or" && plan.Check(side) == opposite[t.Check] {
			s.at += 1 + n
			t.Check = plan.Check(side)
			x, _ = s.limit(v)
			setLimit(t, x)
			t.Check, limitAt = plan.Outside, s.since(from)
		} else if t.Check == plan.Above && x > 0 && s.pick(eitherWayWords) != "" {
			t.Check, t.Low = plan.Outside, -x
		}
	case plan.Outside, plan.Between:
		t.Low, t.High, limitAt = s.limits(v)
	}
	if (t.Check == plan.Outside || t.Check == plan.Between) && t.Low >= t.High {
		s.refuseFallingLimits(*t, s.since(from))
	}
	if t.Check == plan.Outside || t.Check == plan.Between {
		s.questionSector(*t, s.since(from))
	}
	return checkAt, limitAt
}

func (s *step) refuseFallingLimits(t plan.Test, at span) {
	turned := plan.Test{Check: t.Check, Low: t.High, High: t.Low}
	if !s.value.wraps {
		s.stop(at, s.testText(turned), "Write the lower limit first.")
	}
	turned.Check = complement[t.Check]
	s.stop(at, s.testText(turned), "A test's limits can't go round through the end of the scale. The same sector, but for its two edges, is '%s'.", s.testText(turned))
}

// questionSector asks about a test of a direction whose limits leave its scale.
func (s *step) questionSector(t plan.Test, at span) {
	from, to, beyond := s.value.onScale(t.Low, t.High)
	if !beyond {
		return
	}
	meant := plan.Test{Check: t.Check, Low: from, High: to}
	if from > to {
		meant = plan.Test{Check: complement[t.Check], Low: to, High: from}
	}
	s.ask(at, s.testText(meant), beyondScale, s.testText(meant))
}

func (s *step) refuseNameInTest() {
	n := s.nameLength()
	if s.look(0).kind != word || s.sees(checkWords) || n == 0 {
		return
	}
	at, named := s.look(0).to(s.look(n-1).span), kindsOf(s.names.find(s.nameText(n)).sensors)
	if before := s.tokens[s.at-1].text; sideWords.has(before) || before == "than" {
		s.stop(at, noFix, "A limit is a number. To compare two sensors, put '| minus %s' before the alert.", s.typed(at))
	}
	removed := span{at.start, s.look(n).start}
	if before := s.tokens[s.at-1]; slices.Contains(testFillers, before.text) {
		removed.start = before.start
	}
	p := s.problem(removed, "", "The alert tests what the rule reads, so it names no sensor. For a condition on another sensor, use '| only while'.")
	if p.End = at.end; slices.ContainsFunc(s.plan.Read, func(r plan.Sensors) bool { return !slices.Contains(named, r.Kind) }) {
		p.Fix = ""
	}
	panic(p)
}

func setLimit(t *plan.Test, x float64) {
	if t.Check == plan.Above {
		t.High = x
	} else {
		t.Low = x
	}
}

func limitOf(t plan.Test) float64 {
	if t.Check == plan.Above {
		return t.High
	}
	return t.Low
}

// timing reads "for" a time, or "N times in" a time.
func (s *step) timing(t *plan.Test) {
	from, quiet := s.at, t.Check == plan.Stuck || t.Check == plan.Silent
	side, length := s.match(sideWords, 0)
	switch {
	case side == "above" && s.look(length+1).text == "times":
		n, _ := strconv.Atoi(s.look(length).text)
		at := s.look(0).to(s.look(length).span)
		s.stop(at, strconv.Itoa(n+1), "A rule names the count at which it alerts. '%s times' is '%d times'.", s.typed(at), n+1)
	case s.accept("for", "during") || s.look(0).kind == number && s.timeUnit(1) != 0:
		t.For = s.hold()
	case s.look(0).kind == number && slices.Contains([]string{"times", "time", "x"}, s.look(1).text):
		n := s.number(nil, "how many times")
		if n != math.Trunc(n) || n < 1 || n > mostTimes {
			s.stop(s.since(from), noFix, "The number of times is a whole number from 1 to %s.", thousands(mostTimes))
		}
		s.at++
		s.accept("in", "within", "per")
		if t.Times, t.Within = int(n), s.hold(); n == 1 {
			t.Times, t.Within = 0, 0
		}
	case s.look(0).kind == number:
		s.at++
		s.finish(holdWords)
		s.stop(s.since(from), noFix, "Is %[1]s a time or a count? Write 'for %[1]ss' or '%[1]s times in 10 min'.", s.typed(s.since(from)))
	}
	if s.at > from && (s.look(0).text == "for" || s.look(1).text == "times") {
		s.stop(s.rest(), noFix, "A test has either 'for' a time or 'N times in' a time. Keep one of them.")
	}
	if quiet && t.For == 0 {
		s.finish(holdWords)
		s.stop(span{s.tokens[from-1].end, s.span().end}, " for 30s", "'%s' needs to know for how long, such as '%[1]s for 30s'. The offer takes that time.", t.Check)
	}
}

func (s *step) addTest(t plan.Test) {
	for _, o := range s.plan.Tests {
		mild, grave := o, t
		if t.Severity < o.Severity {
			mild, grave = t, o
		}
		if o.Severity == t.Severity {
			s.stop(s.span(), noFix, "This rule has '%s if' already. Use another severity ('warn', 'alert' or 'critical'), 'outside' for two limits, or a second rule.", t.Severity)
		}
		if o.Check == t.Check && t.Check != plan.Between && t.Match == nil && grave.For <= mild.For && grave.Times <= mild.Times && grave.High <= mild.High && grave.Low >= mild.Low {
			s.ask(s.span(), noFix, "'%s if %s' is reached no later than '%s if %s', so you would never see the milder one. Are the limits the right way round?",
				grave.Severity, s.testText(grave), mild.Severity, s.testText(mild))
		}
	}
	s.plan.Tests = append(s.plan.Tests, t)
	slices.SortFunc(s.plan.Tests, func(a, b plan.Test) int { return cmp.Compare(a.Severity, b.Severity) })
}

func (c *checker) testText(t plan.Test) string {
	text := string(t.Check)
	switch t.Check {
	case plan.Above, plan.Below:
		text += " " + c.value.write(limitOf(t))
	case plan.Outside:
		text += " " + c.value.writeRange(t.Low, "to", t.High)
	case plan.Between:
		text += " " + c.value.writeRange(t.Low, "and", t.High)
	case plan.Is, plan.Changes:
		text = t.Match.Text
	}
	if t.Times > 0 {
		return fmt.Sprintf("%s %d times in %s", text, t.Times, lasting(t.Within))
	}
	return text + forText(t.For)
}

func (s *step) clear() {
	if s.tokens[0].text == "reset" && !s.sees(clearWords) && slices.ContainsFunc(s.tokens, func(t token) bool { return t.text == "turbine" }) {
		s.stop(s.span(), noFix, "%s", commands)
	}
	s.accept("if", "when", "once")
	s.skipLinks()
	s.refuseInclusive(&s.value)
	from := s.at
	switch how := s.need(clearWords); how {
	case "manually":
		s.plan.Clear = plan.Clear{Manual: true}
	case "after":
		s.plan.Clear = plan.Clear{For: s.hold()}
	default:
		sideAt := s.since(from)
		level := s.rawLimit(&s.value)
		s.plan.Clear = plan.Clear{Check: plan.Check(how), Limit: s.convert(level, &s.value)}
		if s.accept("for") {
			s.plan.Clear.For = s.hold()
		}
		s.finish(holdWords)
		s.checkClearLevel(sideAt, level)
	}
	s.finish(noWords)
}

// checkClearLevel refuses a level at which a value could be both alerting and clear.
func (s *step) checkClearLevel(sideAt span, level limit) {
	v, c := &s.value, s.plan.Clear
	limited := false
	for _, t := range s.plan.Tests {
		x := limitOf(t)
		switch t.Check {
		case plan.Stuck, plan.Silent:
			continue
		case plan.Outside, plan.Between, plan.Is, plan.Changes:
			s.stop(s.span(), noFix, "One clearing level doesn't fit '%s if %s'. Use 'clear after' and a time, or 'clear manually'.", t.Severity, s.testText(t))
		case c.Check:
			s.stop(sideAt, string(opposite[c.Check]), "This alerts %s %s, so it must clear on the other side. Did you mean 'clear %s'?", t.Check, v.write(x), opposite[c.Check])
		}
		limited = true
		if side := map[plan.Check]string{plan.Above: "less", plan.Below: "more"}[t.Check]; c.Limit != x && (c.Limit > x) == (t.Check == plan.Above) {
			s.refuseBareClearLevel(level, t)
			gap := math.Abs(c.Limit - x)
			if x != 0 {
				gap = min(gap, rounded(math.Abs(x)/10, 1))
			}
			gap = math.Copysign(gap, c.Limit-x)
			better := v.write(rounded(x-gap, 10))
			p := s.problem(level.at, better, "At %s this would be both alerting and clear. Choose a clearing level of %s or %s, such as 'clear %s %s'.",
				v.write(rounded(x+gap/2, 10)), v.write(x), side, c.Check, better)
			p.isExample = true
			panic(p)
		}
	}
	if !limited {
		s.stop(s.span(), noFix, "This alert has no limit, so it has no clearing level. Use 'clear after' and a time, or 'clear manually'.")
	}
	if c.Check == plan.Below && c.Limit <= v.reach.low || c.Check == plan.Above && c.Limit >= v.reach.high {
		s.ask(level.at, noFix, "%s is never %s %s, so the alert would never clear. Is that what you meant?", capital(v.subject), c.Check, v.write(c.Limit))
	}
}

func (c *checker) clearText() string {
	switch clear := c.plan.Clear; {
	case clear == defaultClear:
		return ""
	case clear.Manual:
		return "clear manually"
	case clear.Check == "":
		return "clear after " + lasting(clear.For)
	default:
		return "clear " + string(clear.Check) + " " + c.value.write(clear.Limit) + forText(clear.For)
	}
}
