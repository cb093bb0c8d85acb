package lang

import (
	"regexp"
	"slices"
	"strings"
)

const (
	subjectPattern = `(?i)^(?:it is |it's |it has |it |is |they |the \pL+ |turbine )?`
	amountPattern  = `(\d[^|]*?)`
	risesPattern   = `rises|rising|risen|increases|increasing|climbs|climbing|jumps|goes up`
	fallsPattern   = `falls|falling|fallen|drops|dropping|dropped|decreases|decreasing|goes down`
	byPattern      = `(?:by more than|by over|more than|by)`
	timingPattern  = `((?: for | during | \d+ times ).*)?$`
)

var (
	changeBy     = regexp.MustCompile(subjectPattern + `(?:(` + risesPattern + `)|(` + fallsPattern + `)|changes) ` + byPattern + ` ` + amountPattern + `(?: (?:in|within|over) (.+?))?` + timingPattern)
	fasterThan   = regexp.MustCompile(subjectPattern + `(?:` + risesPattern + `|(` + fallsPattern + `)) faster than (\d.*)$`)
	differBy     = regexp.MustCompile(subjectPattern + `differs? ` + byPattern + ` (\d.*)$`)
	orMore       = regexp.MustCompile(subjectPattern + `(-?[\d.]+[^|,]*?) or (?:more|higher|above|over|greater|(less|lower|below|under|fewer))` + timingPattern)
	amountBeyond = regexp.MustCompile(subjectPattern + `(?:more than )?` + amountPattern + ` (?:hotter|warmer|higher|above|more|(colder|cooler|lower|below|less))` + timingPattern)
	tripsPhrase  = regexp.MustCompile(subjectPattern + `(?:trips|faults)\b(.*)$`)
	changesTo    = regexp.MustCompile(subjectPattern + `changes to (.+)$`)
	countOnly    = regexp.MustCompile(`(?i)^\d+ times$`)
	onSeveral    = regexp.MustCompile(`(?i) (?:on|at|in) (?:more than |at least )?\d+ (?:or more )?(turbines|farms)\b`)
)

// rephrase stops at a test that is put in everyday words, and offers it in the language's own.
func (s *step) rephrase() {
	if s.done() {
		return
	}
	v, text := &s.value, strings.Join(strings.Fields(s.text[s.rest().start:s.rest().end]), " ")
	offer := func(steps, test, why string) {
		fix := steps + s.head + " if " + test
		s.stop(s.span(), fix, "%s Did you mean '%s'?", why, fix)
	}
	s.offerWithin(text, offer)
	if m := onSeveral.FindStringSubmatch(text); m != nil && strings.EqualFold(m[1], "farms") {
		s.stop(s.rest(), noFix, "%s", acrossFarms)
	} else if m != nil {
		s.stop(s.rest(), noFix, "To count turbines, put 'group by farm | count above' and the limit before the alert, and then test the count.")
	}
	if m := orMore.FindStringSubmatch(text); m != nil && m[3] == "" {
		s.stopAtInclusive(s.rest(), sideOf(m[2] != ""), m[1], v)
	} else if m != nil {
		offer("", sideOf(m[2] != "")+" "+m[1]+m[3], "A rule's limit leaves out the limit itself.")
	}
	if m := changeBy.FindStringSubmatch(text); m != nil && !countOnly.MatchString(m[3]) {
		test := beyond(m[2] != "", m[3])
		if m[1] == "" && m[2] == "" {
			test = "outside ±" + m[3]
		}
		switch {
		case strings.Contains(m[3], "%") && v.quantity != percentage:
			s.stop(s.rest(), noFix, "A rule can't take a change as a percentage. Work it out in %s, and put 'change over' and a time before the alert. A fall is negative.", v.measure)
		case m[4] == "" || v.difference:
			s.stop(s.rest(), noFix, "Is that a level or a change? For a level, write 'above' or 'below'. For a change, put 'change over' and a time before the alert, and test '%s'.", test)
		}
		offer("change over "+m[4]+" | ", test+m[5], "A change is a step of its own, in which a fall is negative.")
	}
	if m := fasterThan.FindStringSubmatch(text); m != nil && v.per != 0 {
		offer("", beyond(m[1] != "", m[2]), "In a rate, a fall is negative.")
	} else if m != nil {
		offer("rate of change over 1 min | ", beyond(m[1] != "", m[2]), "A rate is a step of its own, and needs a time to be measured over. The offer takes a minute.")
	}
	if m := differBy.FindStringSubmatch(text); m != nil && !v.derived && v.level == "" && s.names.perTurbine(s.plan.Read) > 1 {
		offer("group by turbine | take spread | ", "above "+m[1], "The spread is the highest of a turbine's sensors minus the lowest.")
	}
	if m := amountBeyond.FindStringSubmatch(text); m != nil && v.difference {
		offer("", beyond(m[2] != "", m[1])+m[3], "The value here is a difference, which is negative on the low side.")
	} else if m != nil {
		s.stop(s.rest(), noFix, "Compared with what? Put 'compare with farm', or 'minus' a sensor, before the alert.")
	}
	if m := tripsPhrase.FindStringSubmatch(text); m != nil {
		offer("", "it is faulted"+m[1], "A rule sees a trip as the state 'faulted'.")
	}
	if m := changesTo.FindStringSubmatch(text); m != nil {
		offer("", "it is "+m[1], "'is' alerts when a value begins, and also if it is there when the rule starts.")
	}
}

// skipLinks passes the verbs before a comparison. It stops at one that goes the other way, as in "drops over 500", which may be an amount.
func (s *step) skipLinks() {
	from := s.at
	s.skip(linkingVerbs...)
	side, n := s.match(inclusiveWords, 0)
	if n == 0 {
		side, n = s.match(sideWords, 0)
	}
	if slices.ContainsFunc(s.tokens[from:s.at], func(t token) bool { return n > 0 && awayFrom[t.text] == side }) {
		s.at += n
		s.stop(s.since(from), noFix, "Is that a level or a change? For a level, write only 'above' or 'below'. For a change, test the value after 'change over' and a time, in which a fall is negative.")
	}
}

func sideOf(low bool) string {
	if low {
		return "below"
	}
	return "above"
}

// beyond writes the test for a difference of more than an amount, on its high or low side.
func beyond(low bool, amount string) string {
	if low {
		return "below -" + amount
	}
	return "above " + amount
}

// offerRead stops at a rule that names its sensor in the alert, and has no "read".
func (s *step) offerRead() {
	s.skip("me", "us", "if", "when", "whenever", "the")
	n := s.nameLength()
	if n == 0 || s.done() {
		return
	}
	name := s.look(0).to(s.look(n - 1).span)
	fix := "read " + s.text[name.start:name.end] + " | " + s.head + " if it" + s.text[name.end:s.span().end]
	s.stop(s.span(), fix, "A rule begins with 'read' and the sensors. Did you mean '%s'?", fix)
}
