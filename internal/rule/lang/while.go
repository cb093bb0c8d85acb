package lang

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

var (
	gateFillers     = []string{"the", "turbine", "turbines", "it", "is", "are"}
	conditionEnders = []string{",", "and", "&", "&&", "but", "while", "or", "for", "then"}
)

// while reads conditions joined by "and". A "for" covers all before it that have none.
func (s *step) while() {
	var gates []plan.Gate
	s.whileAt = s.span()
	for waiting := 0; ; {
		if last := len(gates) - 1; last >= 0 && gates[last].In == nil && gates[last].InByKind == nil && s.sees(sideWords) && !s.seesName() { // "above 5 and below 20"
			gates = append(gates, s.sensorGate(gates[last].Sensors, s.since(0), false))
		} else {
			gates = append(gates, s.gate())
		}
		if s.accept("for") {
			for hold := s.hold(); waiting < len(gates); waiting++ {
				gates[waiting].For = hold
			}
		}
		from := s.at
		if s.skip(",", "and", "&", "&&", "but", "while"); s.at == from || s.sees(stepWords) && !s.seesName() {
			s.at = from
			break
		}
	}
	if s.look(0).text == "or" {
		s.stop(s.look(0).span, noFix, "Conditions are joined by 'and'. For 'or', write two rules. For several states or codes, write the sensor and 'is one of'.")
	}
	s.finish(joinWords)
	s.addGates(gates...)
}

func (s *step) addGates(gates ...plan.Gate) {
	for i := range gates {
		gates[i].Sensors = s.shared(gates[i].Sensors)
	}
	all := append(s.plan.While, gates...)
	slices.SortStableFunc(all, func(a, b plan.Gate) int {
		return cmp.Or(cmp.Compare(a.Within, b.Within), cmp.Compare(a.For, b.For), cmp.Compare(len(b.In), len(a.In)), cmp.Compare(a.Text, b.Text))
	})
	s.plan.While = slices.CompactFunc(all, func(a, b plan.Gate) bool { return a.Text == b.Text && a.For == b.For })
	for i, a := range s.plan.While {
		for _, b := range s.plan.While[:i] {
			if exclusive(a, b) {
				s.stop(s.span(), noFix, "'%s' and '%s' are never true together, so this rule would never check anything.", b.Text, a.Text)
			}
		}
	}
}

func sameSensors(a, b []plan.Sensors) bool {
	return slices.EqualFunc(a, b, func(x, y plan.Sensors) bool { return x.Kind == y.Kind && slices.Equal(x.Only, y.Only) })
}

// exclusive reports whether two gates on the same sensors let no value through.
func exclusive(a, b plan.Gate) bool {
	if !sameSensors(a.Sensors, b.Sensors) || a.Mask != b.Mask || a.Within+b.Within > 0 {
		return false
	}
	for _, s := range a.Sensors {
		for _, edge := range slices.Concat(a.In, b.In, a.InByKind[s.Kind], b.InByKind[s.Kind], []float64{a.Low, a.High, b.Low, b.High, float64(a.Mask)}) {
			for _, x := range []float64{math.Nextafter(edge, math.Inf(-1)), edge, math.Nextafter(edge, math.Inf(1))} {
				if !math.IsInf(x, 0) && a.Passes(s.Kind, x) && b.Passes(s.Kind, x) {
					return false
				}
			}
		}
	}
	return true
}

func (s *step) gate() plan.Gate {
	from := s.at
	s.skip(gateFillers...)
	if g, ok := s.stateGate(s.accept("not")); ok {
		return g
	}
	if near, at := s.misspelt(stateWords); near != "" && !s.seesName() && !s.sees(stateWords) {
		s.stop(at, near, "I don't know '%s' here. Did you mean '%s'?", s.typed(at), near)
	}
	if s.done() || s.sees(gateWords) && !s.seesName() {
		s.stop(s.look(0).span, noFix, "After '%s', write a state (%s), or a sensor and a limit.", s.typed(s.since(0)), either(mapped(stateWords.names, quote)))
	}
	if known := s.names.knownStates(whole(s.names.inUse)); known != nil && s.endsCondition(1) && !s.seesName() {
		s.refuseByName()
		s.stopAtState(known)
	}
	s.at = from
	not := s.accept("not")
	from = s.at
	list := s.names.merged(s.sensors())
	return s.sensorGate(list, s.since(from), not)
}

func (s *step) sensorGate(list []plan.Sensors, nameAt span, not bool) plan.Gate {
	g := plan.Gate{Sensors: list, Low: math.Inf(-1), High: math.Inf(1)}
	v, name := s.valueOf(g.Sensors), s.oneName(g.Sensors, nameAt)
	var mask int64
	if s.accept("bit") {
		mask = s.bitMask(&v)
		name += " " + bitName(mask)
	}
	s.skipLinks()
	if codes, ok := s.codeGate(list, &v, mask, not); ok {
		codes.Sensors, codes.Text = list, name+" "+codes.Text
		return codes
	}
	if mask != 0 {
		s.stop(s.rest(), noFix, "Here a bit 'is on' or 'is off'.")
	}
	g.Not = s.accept("not") != not
	s.refuseInclusive(&v)
	var at span
	how := s.need(gateWords)
	switch how {
	case "above":
		g.Low, at = s.limit(&v)
		how += " " + v.write(g.Low)
	case "below":
		g.High, at = s.limit(&v)
		how += " " + v.write(g.High)
	default:
		g.Low, g.High, at = s.limits(&v)
		g.Inclusive, g.Not = true, g.Not != (how == "outside")
		how = "between " + v.writeRange(g.Low, "and", g.High)
		if g.Low > g.High && !v.wraps {
			s.stop(at, v.writeRange(g.High, "and", g.Low), "Write the lower limit first.")
		}
		if from, to, beyond := v.onScale(g.Low, g.High); beyond {
			s.ask(at, v.writeRange(from, "and", to), beyondScale, v.writeRange(from, "and", to))
		}
	}
	if g.Text = name + " " + how; g.Not {
		g.Text = name + " not " + how
	}
	if g.Low > g.High { // A sector through north is all but the other sector.
		g.Low, g.High, g.Inclusive, g.Not = g.High, g.Low, false, !g.Not
	}
	if !g.Not && (g.Low >= v.reach.high || g.High <= v.reach.low) {
		s.ask(at, noFix, "%s can be %s, so '%s' will never be true. Is that what you meant?",
			capital(v.subject), v.writeRange(v.reach.low, "to", v.reach.high), g.Text)
	}
	return g
}

// oneName spells sensors of one unit that stand where the language has room for one name.
func (c *checker) oneName(list []plan.Sensors, at span) string {
	names := c.names.spell(list)
	if c.valueOf(list).mixed {
		c.stop(at, noFix, "'%s' is sensors with different units. Name one of %s.", c.typed(at), either(firstFew(mapped(c.names.kindNames(list), quote))))
	}
	if len(names) > 1 {
		c.stop(at, noFix, "'%s' could be %s. Which do you mean?", c.typed(at), either(firstFew(mapped(names, quote))))
	}
	return names[0]
}

// whileTexts writes one step for each waiting time.
func (c *checker) whileTexts() []string {
	var out, texts []string
	for i, g := range c.plan.While {
		if g.Within > 0 {
			out = append(out, g.Step())
			continue
		}
		texts = append(texts, g.Text)
		if next := c.plan.While[i+1:]; len(next) == 0 || next[0].For != g.For || next[0].Within > 0 {
			out, texts = append(out, "only while "+strings.Join(texts, " and ")+forText(g.For)), nil
		}
	}
	return out
}

func forText(t sample.Time) string {
	if t == 0 {
		return ""
	}
	return " for " + lasting(t)
}
