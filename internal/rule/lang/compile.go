package lang

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// checker holds one rule while it is checked.
type checker struct {
	text  string
	cat   *catalog.Catalog
	names *index
	live  Live

	plan    plan.Plan
	value   value      // After the steps so far.
	group   plan.Level // A "group by" that no step has merged yet.
	hasOnly bool
	mask    int64 // The bit that a "bit" step picked.
	saves   []save
	watched places

	readAt     span
	whileAt    span
	everyFarm  *step       // Names turbines on several farms, and no farm.
	namesFarm  []*step     // The "only" steps that name a farm.
	longest    sample.Time // The longest time in the rule, and where it stands.
	longestAt  span
	times      []typedTime
	notes      []string
	doubts     []*Problem
	fahrenheit *Problem // That of the doubts which offers limits in Fahrenheit.
	offFeeders places   // The stations that a grouping by feeder leaves out.
	shortened  []string // Each converted limit that is too long to read, and then its short form.
	// bare has the limits with no unit that are not yet questioned, and converted those in another unit than their sensor's.
	bare, converted []typedLimit
	alertLimits     []testLimit
	messageAt       span
}

type typedTime struct {
	length sample.Time
	at     span
}

func (c *checker) noteTime(t sample.Time, at span) {
	c.times = append(c.times, typedTime{t, at})
	if t > c.longest {
		c.longest, c.longestAt = t, at
	}
}

// split cuts the tokens into steps, and names each. A line that doesn't begin like
// a step continues the one before, as when a long rule has been wrapped.
func (c *checker) split() []*step {
	var steps []*step
	tokens := c.scan()
	for afterPipe := true; len(tokens) > 0; {
		n := slices.IndexFunc(tokens, func(t token) bool { return t.kind == pipe || t.kind == newline })
		if n == 0 {
			afterPipe, tokens = afterPipe || tokens[0].kind == pipe, tokens[1:]
			continue
		} else if n < 0 {
			n = len(tokens)
		}
		s := &step{checker: c, tokens: tokens[:n:n]}
		s.skip("then", ">")
		s.head = s.pick(stepWords)
		if near, _ := s.misspelt(stepWords); !afterPipe && s.head == "" && near == "" && refusalFor(s.look(0).text) == "" {
			last := steps[len(steps)-1]
			last.tokens = append(last.tokens, s.tokens...)
			last.at = 0
			last.skip("then", ">")
			last.head = last.pick(stepWords)
		} else {
			steps = append(steps, s)
		}
		afterPipe, tokens = false, tokens[n:]
	}
	return steps
}

func isTest(s *step) bool { return severities[s.head] != 0 }

func (c *checker) compile() {
	if len(c.text) > 4*MaxLength || utf8.RuneCountInString(c.text) > MaxLength {
		c.stop(span{}, noFix, "A rule can be %s characters long at most.", thousands(MaxLength))
	}
	if len(c.cat.Farms) == 0 {
		c.stop(span{}, noFix, "The catalogue has no turbines yet.")
	}
	steps := c.split()
	if len(steps) == 0 {
		c.stop(span{}, noFix, "The rule is empty. Begin with 'read' and the sensors, such as 'read %s'.", c.exampleName())
	}
	if len(steps) > MaxSteps {
		c.stop(steps[MaxSteps].span(), noFix, "A rule can have %d steps at most.", MaxSteps)
	}
	for i, s := range steps {
		if s.head == "" {
			if i > 0 && (s.look(0).text == "for" || s.look(1).text == "times") {
				c.stop(span{steps[i-1].span().end, s.span().start}, " ", "'%s' belongs to the step before it. Take out the | between them.", c.typed(s.span()))
			}
			s.unknownStep(i == 0)
		}
	}
	c.checkOrder(steps)
	// "only" covers the whole rule, and "clear" needs the tests, wherever they stand.
	each := func(do func(*step), heads ...string) {
		for _, s := range steps {
			if slices.Contains(heads, s.head) {
				do(s)
			}
		}
	}
	each((*step).read, "read")
	each((*step).only, "only", "except")
	c.questionEveryFarm()
	each((*step).pickBit, "bit")
	each((*step).while, "only while")
	each((*step).within, "only within")
	c.findWatched()
	for _, s := range steps {
		if calculate := calculations[s.head]; calculate != nil {
			calculate(s)
		}
	}
	c.refuseMixedTests(steps)
	each((*step).test, "warn", "alert", "critical")
	each((*step).record, recordHead)
	each((*step).every, everyHead)
	each((*step).snapshot, "snapshot")
	each((*step).message, "message")
	c.needTest(steps)
	c.plan.Clear, c.plan.Unit = defaultClear, c.value.String()
	each((*step).clear, "clear")
	c.questionGates()
	c.questionAbsentSensors()
	c.questionAbsentStations()
	c.relate()
	c.relateStations()
	c.questionFeederless()
	c.checkLimits()
	c.checkRecording(steps)
}

func (s *step) unknownStep(first bool) {
	if first && s.seesName() {
		s.stop(s.span(), "read "+s.text[s.span().start:s.span().end], "A rule begins with 'read'.")
	}
	near, at := s.misspelt(stepWords)
	if !strings.HasPrefix(near, "at most") { // Its "week" asks for no baseline.
		s.refuseByName()
	}
	all := s.text[s.span().start:s.span().end]
	if near != "" {
		s.stop(at, near, "I don't know the step '%s'. Did you mean '%s'?", s.typed(at), near+s.typed(span{at.end, s.span().end}))
	}
	lacks := ""
	hasTime := slices.ContainsFunc(s.tokens, func(t token) bool { return t.kind == number })
	switch {
	case s.look(0).text == "if":
		lacks = "alert "
	case s.sees(checkWords):
		lacks = "alert if "
	case s.sees(rollingWords) && hasTime, hasTime && s.timeUnit(1) != 0 && rollingWords.has(s.look(2).text):
		lacks = "rolling "
	case s.sees(takeWords):
		lacks = "take "
	case s.sees(placeWords):
		lacks = "only "
	case s.look(0).kind == quoted:
		lacks = "message "
	default:
		s.stop(s.look(0).span, noFix, "I don't know the step '%s'. The steps are %s.", s.typed(s.look(0).span), both(stepWords.names))
	}
	s.stop(s.span(), lacks+all, "I don't know the step '%s'. Did you mean '%s'?", s.typed(s.span()), lacks+s.typed(s.span()))
}

// checkOrder wants one "read", then the calculations, then the alerts.
func (c *checker) checkOrder(steps []*step) {
	seen := map[string]bool{}
	read := slices.IndexFunc(steps, func(s *step) bool { return s.head == "read" })
	if read < 0 && isTest(steps[0]) {
		steps[0].offerRead()
	}
	if read < 0 {
		c.stop(steps[0].span(), noFix, "A rule begins with 'read' and the sensors, such as 'read %s'.", c.exampleName())
	}
	test := slices.IndexFunc(steps, isTest)
	for i, s := range steps {
		switch {
		case seen[s.head] && s.head == "read":
			c.stop(s.span(), noFix, "A rule has one 'read'. List the sensors with commas, or make this a rule of its own.")
		case seen[s.head] && (s.head == "clear" || s.head == "message"):
			c.stop(s.span(), noFix, "A rule has one '%s'. Keep the one that you mean.", s.head)
		case i < read && (calculations[s.head] != nil || isTest(s)):
			c.stopToMove(steps, read, 0, "'%s' must come first. Move it to the front?")
		case test >= 0 && i > test && calculations[s.head] != nil:
			c.stopToMove(steps, i, test, "'%s' comes after the alert, so the alert would not use it. Move it before the alert?")
		}
		seen[s.head] = true
	}
}

func (c *checker) stopToMove(steps []*step, from, to int, format string) {
	texts := mapped(steps, func(s *step) string { return c.text[s.span().start:s.span().end] })
	moved := texts[from]
	p := c.problem(steps[from].span(), noFix, format, c.typed(steps[from].span()))
	p.Fix = strings.Join(slices.Insert(slices.Delete(texts, from, from+1), to, moved), " | ")
	panic(p)
}

func (s *step) read() {
	s.readAt = s.rest()
	s.plan.Read = s.sensorList()
	if from := s.at; s.accept("from", "on", "at", "in", "of", "for") && s.sees(placeWords) {
		s.stop(s.tokens[from].span, "| only", "Farms and turbines are a step of their own: '| only %s'.", s.typed(s.rest()))
	} else {
		s.at = from
	}
	s.value = s.valueOf(s.plan.Read)
	if s.accept("bit") {
		s.pickBit()
	}
	s.finish(noWords)
}

func (c *checker) findWatched() {
	c.watched = places{}
	for _, f := range c.cat.Farms {
		if turbines := c.plan.Watched(c.cat, f.ID); turbines != nil {
			c.watched[f.ID] = turbines
		}
	}
	if len(c.watched) == 0 {
		c.stop(c.readAt, noFix, "None of the turbines that this rule watches has %s.", c.value.subject)
	}
}

// questionAbsentSensors asks about a condition that no watched turbine could give a value for.
func (c *checker) questionAbsentSensors() {
	for _, g := range c.plan.While {
		found := g.Sensors[0].OfFarm
		c.eachWatched(func(_ int, t *catalog.Turbine) {
			found = found || slices.ContainsFunc(g.Sensors, func(s plan.Sensors) bool { return c.cat.Has(t, s.Kind) })
		})
		if !found {
			c.ask(c.whileAt, noFix, "None of the turbines that this rule watches has %s, so it would never check anything. %s", c.valueOf(g.Sensors).subject, asMeant)
			return
		}
	}
}

// eachWatched visits the watched turbines in order.
func (c *checker) eachWatched(visit func(farm int, t *catalog.Turbine)) {
	for i := range c.cat.Farms {
		f := &c.cat.Farms[i]
		for _, id := range c.watched[f.ID] {
			visit(f.ID, f.Turbine(id))
		}
	}
}

func (c *checker) needTest(steps []*step) {
	if len(c.plan.Tests) > 0 {
		return
	}
	in, end := "", steps[len(steps)-1].span().end
	if unit := c.value.String(); unit != "" {
		in = " in " + unit
	}
	c.stop(span{end, end}, noFix, "This rule would never tell you anything. End it with 'alert if above' and your limit%s.", in)
}

var plainQuotes = strings.NewReplacer("‘", "'", "’", "'", "“", "'", "”", "'", "„", "'", "«", "'", "»", "'", "″", "'", `"`, "'")

func (s *step) message() {
	if s.done() {
		s.stop(s.span(), noFix, "After 'message', write the text in quotes.")
	}
	if s.look(0).kind != quoted {
		s.stop(s.rest(), `"`+s.text[s.rest().start:s.rest().end]+`"`, "Put the message in quotes.")
	}
	t := s.next()
	s.finish(noWords)
	s.messageAt = t.span
	s.plan.Message = strings.Join(strings.Fields(plainQuotes.Replace(strings.Map(func(r rune) rune { return max(r, ' ') }, t.text))), " ")
	if utf8.RuneCountInString(s.plan.Message) > MaxMessage {
		s.stop(t.span, noFix, "A message can be %d characters long at most.", MaxMessage)
	}
}

// tidy writes the rule in its one form.
func (c *checker) tidy() string {
	steps := []string{"read " + c.spelled(c.plan.Read), c.placesText()}
	steps = append(steps, c.whileTexts()...)
	groupBy := func(l plan.Level) {
		if l != "" {
			steps = append(steps, "group by "+string(l))
		}
	}
	for _, s := range c.plan.Steps {
		groupBy(s.Group)
		steps = append(steps, s.Text)
	}
	groupBy(c.group)
	steps = append(steps, c.testTexts()...)
	steps = append(append(steps, c.clearText()), c.snapshotTexts()...)
	if c.plan.Message != "" {
		steps = append(steps, `message "`+c.plan.Message+`"`)
	}
	steps = slices.DeleteFunc(steps, func(s string) bool { return s == "" })
	text := strings.Join(steps, " | ")
	if len(steps) > MaxSteps || utf8.RuneCountInString(text) > MaxLength {
		c.stop(span{}, noFix, "Written out in full, this rule is over %s characters or %d steps. Split it into two rules.", thousands(MaxLength), MaxSteps)
	}
	return text
}
