package lang

import (
	"regexp"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

var (
	withinTail = regexp.MustCompile(`(?i)^(.*?) ?within (.+?) after (.+)$`)
	sequence   = regexp.MustCompile(`(?i)^(?:it )?is (.+?),? (?:and )?(?:then|followed by) (.+?) within (.+)$`)
)

// within reads "only within 10s after" one condition.
func (s *step) within() {
	s.whileAt = s.span()
	length, at := s.duration()
	s.noteTime(length, at)
	if s.look(0).text == "before" {
		s.stop(s.look(0).span, noFix, "A rule can't look ahead. Read the sensor that comes later, and name the earlier one after 'after'.")
	}
	s.need(afterWords)
	g := s.gate()
	if slices.Contains([]string{"and", "or", "for"}, s.look(0).text) {
		s.stop(s.rest(), noFix, "'only within' takes one condition, with no 'for'. Give another condition a step of its own.")
	}
	s.finish(noWords)
	g.Within, g.Text = length, "within "+lasting(length)+" after "+g.Text
	s.addGates(g)
}

// questionWithin asks about windows and hold times that are longer than a gate stays open.
func (c *checker) questionWithin(g *plan.Gate, wait sample.Time) {
	if wait >= g.Within {
		c.ask(c.whileAt, noFix, "Windows and hold times start when the condition is met, and this rule's take %s. So it would %s only if the condition itself lasted. Is %s long enough?",
			lasting(wait), c.verb(), lasting(g.Within))
	}
}

// offerWithin stops at a test that says when it applies, or in what order two codes come.
func (s *step) offerWithin(text string, offer func(steps, test, why string)) {
	if m := sequence.FindStringSubmatch(text); m != nil {
		offer("only within "+m[3]+" after "+s.spelled(s.plan.Read)+" is "+m[1]+" | ", "it is "+m[2], "What comes first is a step of its own.")
	}
	if m := withinTail.FindStringSubmatch(text); m != nil && m[1] != "" {
		offer("only within "+m[2]+" after "+m[3]+" | ", m[1], "When a test applies is a step of its own.")
	}
}

func (c *checker) sayWithin(g *plan.Gate) string {
	text := "An alert ends when that time is up"
	if c.plan.Clear.Manual {
		text = "An alert stays when that time is up"
	} else if c.plan.Records != nil {
		text = "It starts afresh when that time is up"
	}
	if c.names.perTurbine(g.Sensors) > 1 {
		return "Any one of those sensors is enough. " + text + "."
	}
	return text + "."
}
