package lang

import (
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	recordHead, everyHead = "record if", "at most every"
	// The limits of "at most every".
	leastEvery, mostEvery = sample.Minute, 365 * 24 * sample.Hour
)

func isRecord(s *step) bool { return s.head == recordHead }

// record reads a test that saves a snapshot and raises no alert. "at most every" may follow it with no pipe.
func (s *step) record() {
	s.plan.Records = &plan.Recording{}
	for i := s.at; i < len(s.tokens); i++ {
		tail := &step{checker: s.checker, tokens: s.tokens[i:]}
		if tail.head = tail.pick(stepWords); tail.head == everyHead && i > s.at {
			s.tokens = s.tokens[:i]
			if s.tokens[i-1].text == "," {
				s.tokens = s.tokens[:i-1]
			}
			s.test()
			tail.every()
			return
		}
	}
	s.test()
}

func (s *step) every() {
	switch {
	case s.plan.Records == nil:
		s.stop(s.span(), noFix, "'at most every' goes with 'record if'. A rule raises an alert for every fault: to get fewer, use 'clear after' and a time.")
	case s.plan.Records.Every != 0:
		s.stop(s.span(), noFix, "A rule has one 'at most every'. Keep the one that you mean.")
	}
	every, at := s.interval()
	if every < leastEvery || every > mostEvery {
		s.stop(at, noFix, "'at most every' takes from %s to %s.", lasting(leastEvery), lasting(mostEvery))
	}
	s.finish(noWords)
	s.plan.Records.Every = every
}

// interval is duration, where "day" alone is one.
func (s *step) interval() (sample.Time, span) {
	if unit := s.timeUnit(0); unit >= sample.Minute && s.look(0).text[len(s.look(0).text)-1] != 's' {
		return unit, s.next().span
	}
	return s.duration()
}

// refuseMixedTests stops at a rule that would both record and alert, or record twice.
func (c *checker) refuseMixedTests(steps []*step) {
	tests := slices.DeleteFunc(slices.Clone(steps), func(s *step) bool { return !isTest(s) })
	if len(tests) > 1 && slices.ContainsFunc(tests, isRecord) {
		c.stop(tests[1].span(), noFix, "A rule with 'record if' has no other test. Make this a rule of its own.")
	}
}

// checkRecording refuses what a rule that records can't do.
func (c *checker) checkRecording(steps []*step) {
	if c.plan.Records == nil {
		return
	}
	at := steps[slices.IndexFunc(steps, isRecord)].span()
	switch {
	case c.plan.Clear.Manual:
		c.stop(at, noFix, "'record if' raises no alert, so nobody could clear it. Leave out 'clear manually'.")
	case c.plan.SavesOtherFarms():
		c.stop(at, noFix, "'record if' saves only its own farm's streams. Leave out the other farms.")
	case c.plan.OnTrends:
		c.stop(c.longestAt, noFix, "%s, and 'record if' needs the samples themselves. Shorten this time.", readsTrends)
	}
}

// testTexts writes the tests as they are tidied.
func (c *checker) testTexts() (texts []string) {
	r := c.plan.Records
	if r == nil {
		return mapped(c.plan.Tests, func(t plan.Test) string { return t.Severity.String() + " if " + c.testText(t) })
	}
	if texts = []string{recordHead + " " + c.testText(c.plan.Tests[0])}; r.Every != 0 {
		texts = append(texts, everyHead+" "+lasting(r.Every))
	}
	return texts
}

// sayRecording takes the place of all that a read-back says of alerts.
func (c *checker) sayRecording(when string) string {
	each := "turbine"
	if level := c.keyLevel(); level != "" {
		each = string(level)
	}
	text := fmt.Sprintf("It rings nowhere, and saves a snapshot when %s, separately for each %s.", when, each)
	if every := c.plan.Records.Every; every != 0 {
		return fmt.Sprintf("%s It saves at most one every %s, and another after that time if it is still so.", text, lasting(every))
	}
	return text + " It saves the next once that has ended, and begins again."
}

// verb is what the rule does when its test is met.
func (c *checker) verb() string {
	if c.plan.Records != nil {
		return "record"
	}
	return "alert"
}
