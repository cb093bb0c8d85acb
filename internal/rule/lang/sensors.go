package lang

import (
	"slices"
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/internal/rule/plan"
)

const longestName = 16 // Tokens.

var (
	nameFillers = []string{"the", "all", "its", "each", "every"}
	nameEnders  = words(",|;|and|&|or|is|are|not|for|in|as|%|then|to|=|!|on|off|equals|isn't|isn’t")
)

// endsName reports whether a name may end before the token n places ahead.
func (s *step) endsName(n int) bool {
	return s.look(n).kind == nothing ||
		slices.ContainsFunc([]vocabulary{nameEnders, gateWords, checkWords, inclusiveWords, stepWords}, func(v vocabulary) bool {
			_, length := s.match(v, n)
			return length > 0
		}) || slices.Contains(pipeStandIns, s.look(n).text) || slices.Contains(linkingVerbs, s.look(n).text)
}

// nameText is the next n tokens as a name.
func (s *step) nameText(n int) string {
	if t := s.look(0); t.kind == quoted {
		return t.text + s.text[t.end:s.look(n-1).end]
	}
	return s.text[s.look(0).start:s.look(n-1).end]
}

// sensors reads one name, the longest that the catalogue knows.
func (s *step) sensors() []plan.Sensors {
	if s.pick(allWords) != "" {
		return whole(s.names.inUse)
	}
	s.skip(nameFillers...)
	if s.done() {
		s.stop(s.rest(), noFix, "After '%s', name the sensors, such as '%s'.", s.typed(s.since(0)), s.exampleName())
	}
	from, n := s.at, s.nameLength()
	if n == 0 {
		s.unknownName()
	}
	m := s.names.find(s.nameText(n))
	s.at += n
	return s.accepted(m, from)
}

func (c *checker) exampleName() string {
	if len(c.names.inUse) == 0 {
		return "power"
	}
	return c.cat.Kinds[c.names.inUse[0]].Name
}

// accepted refuses a name that needs a guess, and reads any further sensor numbers.
func (s *step) accepted(m match, from int) []plan.Sensors {
	at := s.since(from)
	if m.ambiguous {
		choices := mapped(m.sensors, func(one plan.Sensors) string {
			return s.names.spell(s.names.merged(whole(kindsOf([]plan.Sensors{one}))))[0]
		})
		if m.number > 0 {
			choices = mapped(s.names.kindNames(m.sensors), func(name string) string { return name + " " + strconv.Itoa(m.number) })
		}
		s.stop(at, noFix, "'%s' could be %s. Which do you mean? To read several, list them with commas.",
			s.typed(at), either(firstFew(mapped(slices.Compact(choices), quote))))
	}
	most := s.names.perTurbine(whole(kindsOf(m.sensors)))
	if m.number > most {
		s.stop(at, noFix, "There is no '%s': a turbine has %d of them.", s.typed(at), most)
	}
	more := s.look(0).kind == number || s.look(1).kind == number && slices.Contains([]string{"to", "-", ",", "and"}, s.look(0).text)
	if most > 1 && m.number > 0 && more && s.tokens[s.at-1].kind == number && s.at-from > 1 {
		s.at--
	} else if most == 1 || m.number > 0 || s.look(0).kind != number || len(s.names.kindNames(m.sensors)) > 1 {
		return m.sensors
	}
	numbers := s.numberList("sensor", upTo(most))
	return s.names.merged(mapped(m.sensors, func(one plan.Sensors) plan.Sensors {
		return plan.Sensors{Kind: one.Kind, Only: mapped(numbers, func(n int) int { return n - 1 })}
	}))
}

func upTo(n int) []int {
	out := make([]int, n)
	for i := range out {
		out[i] = i + 1
	}
	return out
}

func (s *step) unknownName() {
	s.refuseByName()
	shortest := 1
	for !s.endsName(shortest) {
		shortest++
	}
	for n := min(longestName, len(s.tokens)-s.at); n >= shortest; n-- {
		if !s.endsName(n) {
			continue
		}
		if near := s.names.suggest(s.nameText(n)); near != "" {
			at := s.look(0).to(s.look(n - 1).span)
			s.stop(at, written(near), "No sensor is called '%s'. Did you mean '%s' (%s on each turbine)?",
				s.typed(at), near, thousands(s.names.perTurbine(s.names.find(near).sensors)))
		}
	}
	at := s.look(0).to(s.look(shortest - 1).span)
	if similar := s.names.similar(s.typed(at)); len(similar) > 0 {
		s.stop(at, noFix, "No sensor is called '%s'. The catalogue has similar words in %s.", s.typed(at), both(firstFew(mapped(similar, quote))))
	}
	s.stop(at, noFix, "No sensor is called '%s'. The catalogue has %s.", s.typed(at),
		both(firstFew(mapped(s.names.kindNames(whole(s.names.inUse)), quote))))
}

// sensorList reads names parted by commas or "and".
func (s *step) sensorList() []plan.Sensors {
	list := s.sensors()
	for {
		from := s.at
		s.skip(",", ";", "and", "&")
		if s.at == from || s.look(0).text == "then" || s.sees(stepWords) && !s.seesName() {
			s.at = from
			return s.names.merged(list)
		}
		list = append(list, s.sensors()...)
	}
}

// nameLength is the number of tokens in the longest name that stands here, or 0.
func (s *step) nameLength() int {
	n := min(longestName, len(s.tokens)-s.at)
	for n > 0 && (!s.endsName(n) && s.look(n).kind != number || len(s.names.find(s.nameText(n)).sensors) == 0) {
		n--
	}
	return n
}

func (s *step) seesName() bool { return s.nameLength() > 0 }

func (c *checker) spelled(list []plan.Sensors) string { return strings.Join(c.names.spell(list), ", ") }
