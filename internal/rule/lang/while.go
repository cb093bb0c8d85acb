package lang

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

var states = map[string][]float64{
	"producing":       {catalog.StateProducing, catalog.StateCurtailed},
	"curtailed":       {catalog.StateCurtailed},
	"in service mode": {catalog.StateService},
}

// while reads conditions joined by "and". A "for" covers all before it that have none.
func (s *step) while() {
	var gates []plan.Gate
	for waiting := 0; ; {
		if last := len(gates) - 1; last >= 0 && gates[last].In == nil && s.sees(sideWords) && !s.seesName() { // "above 5 and below 20"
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
		s.stop(s.look(0).span, noFix, "Conditions are joined by 'and'. For 'or', write two rules.")
	}
	s.finish(joinWords)
	all := append(s.plan.While, gates...)
	slices.SortStableFunc(all, func(a, b plan.Gate) int {
		return cmp.Or(cmp.Compare(a.For, b.For), cmp.Compare(len(b.In), len(a.In)), cmp.Compare(a.Text, b.Text))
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

// passes reports whether a gate lets a value through.
func passes(g plan.Gate, x float64) bool {
	if g.In != nil {
		return slices.Contains(g.In, x) != g.Not
	}
	return (g.Low < x && x < g.High || g.Inclusive && (x == g.Low || x == g.High)) != g.Not
}

// exclusive reports whether two gates on the same sensors let no value through.
func exclusive(a, b plan.Gate) bool {
	if !slices.EqualFunc(a.Sensors, b.Sensors, func(x, y plan.Sensors) bool { return x.Kind == y.Kind && slices.Equal(x.Only, y.Only) }) {
		return false
	}
	for _, edge := range slices.Concat(a.In, b.In, []float64{a.Low, a.High, b.Low, b.High}) {
		for _, x := range []float64{math.Nextafter(edge, math.Inf(-1)), edge, math.Nextafter(edge, math.Inf(1))} {
			if !math.IsInf(x, 0) && passes(a, x) && passes(b, x) {
				return false
			}
		}
	}
	return true
}

func (s *step) gate() plan.Gate {
	from := s.at
	s.skip("the", "turbine", "turbines", "it", "is", "are")
	not := s.accept("not")
	if state := s.pick(stateWords); state != "" {
		g := plan.Gate{Sensors: whole(s.stateKinds()), In: slices.Clone(states[state]), Not: not, Text: state}
		if len(g.Sensors) == 0 {
			s.stop(s.since(from), noFix, "The catalogue has no turbine state sensor, so I can't tell when a turbine is %s. Use a sensor and a limit instead.", state)
		}
		if not {
			g.Text = "not " + state
		}
		return g
	}
	if near, at := s.misspelt(stateWords); near != "" && !s.seesName() {
		s.stop(at, near, "I don't know '%s' here. Did you mean '%s'?", s.typed(at), near)
	}
	if s.done() || s.sees(gateWords) && !s.seesName() {
		s.stop(s.look(0).span, noFix, "After '%s', write a state (%s), or a sensor and a limit.", s.typed(s.since(0)), either(mapped(stateWords.names, quote)))
	}
	s.at = from
	not = s.accept("not")
	from = s.at
	list := s.names.merged(s.sensors())
	return s.sensorGate(list, s.since(from), not)
}

// stateKinds is the sensors that say whether a turbine is producing.
func (c *checker) stateKinds() []sample.KindID {
	all := c.names.where(func(k sample.KindID) bool { return c.cat.Kinds[k].Class == catalog.State })
	named := slices.DeleteFunc(slices.Clone(all), func(k sample.KindID) bool { return catalog.Fold(c.cat.Kinds[k].Name) != "turbine state" })
	if len(named) > 0 {
		return named
	}
	return all
}

func (s *step) sensorGate(list []plan.Sensors, nameAt span, not bool) plan.Gate {
	g := plan.Gate{Sensors: list, Low: math.Inf(-1), High: math.Inf(1)}
	v, name := s.valueOf(g.Sensors), s.oneName(g.Sensors, nameAt)
	s.skip(linkingVerbs...)
	g.Not = s.accept("not") != not
	s.refuseInclusive()
	var at span
	how := s.need(gateWords)
	switch how {
	case "on", "off":
		if v.symbol != "" {
			s.stop(nameAt, noFix, "%s, so it is not on or off. Write 'above' or 'below' and a limit.", v.measuredIn())
		}
		if (how == "on") != g.Not {
			return plan.Gate{Sensors: g.Sensors, In: []float64{0}, Not: true, Text: name + " is on"}
		}
		return plan.Gate{Sensors: g.Sensors, In: []float64{0}, Text: name + " is off"}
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
		c.stop(at, names[0], "'%s' could be %s. Which do you mean?", c.typed(at), either(firstFew(mapped(names, quote))))
	}
	return names[0]
}

// whileTexts writes one step for each waiting time.
func (c *checker) whileTexts() []string {
	var out, texts []string
	for i, g := range c.plan.While {
		texts = append(texts, g.Text)
		if i+1 == len(c.plan.While) || c.plan.While[i+1].For != g.For {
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
