package lang

import (
	"cmp"
	"maps"
	"regexp"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

var plainState = regexp.MustCompile(`^\pL+$`)

// stateWord is the one spelling of a state's word: "generating" is "producing".
func stateWord(name string) string {
	name = catalog.Fold(name)
	return cmp.Or(stateWords.meanings[name], name)
}

// writtenState puts a state's word in quotes if it could be taken for part of the language.
func writtenState(name string) string {
	reserved := slices.ContainsFunc([]vocabulary{nameEnders, checkWords, codeWords, stepWords}, func(v vocabulary) bool { return v.has(name) }) ||
		slices.Contains(linkingVerbs, name) || slices.Contains(gateFillers, name)
	if stateWords.has(name) || plainState.MatchString(name) && !reserved {
		return name
	}
	return `"` + name + `"`
}

// states gives the values of a kind for each of its words. A curtailed turbine is producing too.
func (x *index) states(kind sample.KindID) map[string][]float64 {
	if x.stateValues[kind] != nil {
		return x.stateValues[kind]
	}
	values := map[string][]float64{}
	for _, state := range x.cat.Kinds[kind].StateNames() {
		name := stateWord(state.Name)
		values[name] = append(values[name], float64(state.Value))
	}
	if values["producing"] != nil {
		values["producing"] = append(values["producing"], values["curtailed"]...)
	}
	x.stateValues[kind] = values
	return values
}

// knownStates lists the words that some sensors have, in order.
func (x *index) knownStates(list []plan.Sensors) (names []string) {
	for _, s := range list {
		names = slices.AppendSeq(names, maps.Keys(x.states(s.Kind)))
	}
	return sortedSet(names)
}

// stateAhead returns the longest of some sensors' words that stands here, and its length.
func (s *step) stateAhead(list []plan.Sensors) (name string, length int) {
	for n := min(longestName, len(s.tokens)-s.at); n > 0; n-- {
		name := stateWord(s.nameText(n))
		if slices.ContainsFunc(list, func(one plan.Sensors) bool { return s.names.states(one.Kind)[name] != nil }) {
			return name, n
		}
	}
	return "", 0
}

// gateOn makes a gate, with no text or sensors, that passes some states and numbers.
func (c *checker) gateOn(list []plan.Sensors, names []string, numbers []int, at span) plan.Gate {
	list = slices.DeleteFunc(slices.Clone(list), func(one plan.Sensors) bool {
		lacksWord := slices.ContainsFunc(names, func(name string) bool { return c.names.states(one.Kind)[name] == nil })
		return lacksWord && !slices.ContainsFunc(c.plan.Samplers(c.cat), func(t *catalog.Turbine) bool { return c.cat.Has(t, one.Kind) })
	})
	if len(list) == 0 {
		c.stop(at, noFix, "None of the turbines that this rule watches has a sensor that can be '%s'.", c.typed(at))
	}
	byKind, alike := map[sample.KindID][]float64{}, true
	for _, one := range list {
		k := &c.cat.Kinds[one.Kind]
		values := mapped(numbers, func(n int) float64 { return float64(n) })
		for _, name := range names {
			own := c.names.states(one.Kind)[name]
			if own == nil {
				c.stop(at, noFix, "The catalogue doesn't say which numbers of '%s' mean '%s'. List them under 'states', or write the numbers.", k.Name, name)
			}
			if standardRange := k.Min == catalog.StateStopped && k.Max == catalog.StateFault; len(k.States) == 0 && !standardRange {
				c.note("The catalogue has no words for the numbers of %s, so I take '%s' to be %s.", k.Name, name, either(mapped(own, decimal)))
			}
			values = append(values, own...)
		}
		byKind[one.Kind] = sortedSet(values)
		alike = alike && slices.Equal(byKind[one.Kind], byKind[list[0].Kind])
	}
	if alike {
		return plan.Gate{In: byKind[list[0].Kind]}
	}
	return plan.Gate{InByKind: byKind}
}

// refuseUnknownState stops at a word where one of some sensors' states should stand.
func (s *step) refuseUnknownState(list []plan.Sensors) {
	known := s.names.knownStates(list)
	if s.done() || s.look(0).kind == number || slices.ContainsFunc([]vocabulary{checkWords, gateWords, changeWords, inclusiveWords}, s.sees) {
		return
	}
	if s.sees(stateWords) && known == nil {
		s.stop(s.rest(), noFix, "'%s' is a state, and these sensors have none. Read the turbine's state, or use 'only while %[1]s'.", s.typed(s.rest()))
	}
	if near, _ := s.misspelt(checkWords); known == nil || near != "" || s.seesName() {
		return
	}
	s.stopAtState(known)
}

func (s *step) stopAtState(known []string) {
	at := s.look(0).span
	if near := nearest(s.look(0).text, known); near != "" && couldBeSlipFor(s.look(0).text, near) {
		s.stop(at, writtenState(near), "I don't know '%s' here. Did you mean '%s'?", s.typed(at), near)
	}
	s.stop(at, noFix, "No state is called '%s'. The catalogue has %s, and its column 'states' can add more.", s.typed(at), both(firstFew(mapped(known, quote))))
}

// stateGate reads a condition that is only a state's word, if one stands here.
func (s *step) stateGate(not bool) (plan.Gate, bool) {
	name, n := s.stateAhead(whole(s.names.inUse))
	if n == 0 {
		name, n = s.match(stateWords, 0)
	}
	if n == 0 || !s.endsCondition(n) {
		return plan.Gate{}, false
	}
	at := s.look(0).to(s.look(n - 1).span)
	s.at += n
	list := whole(s.stateKinds(name, at))
	if len(list) == 0 {
		s.stop(at, noFix, "The catalogue has no turbine state sensor that says when a turbine is %s. Use a sensor and a limit instead, or list its maker's numbers under 'states'.", name)
	}
	g := s.gateOn(list, []string{name}, nil, at)
	g.Sensors, g.Not, g.Text = list, not, writtenState(name)
	if not {
		g.Text = "not " + g.Text
	}
	return g, true
}

// endsCondition reports whether a condition may end before the token n places ahead.
func (s *step) endsCondition(n int) bool {
	_, step := s.match(stepWords, n)
	return step > 0 || s.look(n).kind == nothing || slices.Contains(conditionEnders, s.look(n).text)
}

// stateKinds finds for each model the sensor that says whether a turbine is in a state.
func (c *checker) stateKinds(name string, at span) (all []sample.KindID) {
	for model, m := range c.cat.Models {
		kinds := slices.DeleteFunc(slices.Clone(m.Kinds), func(k sample.KindID) bool { return c.names.states(k)[name] == nil })
		for _, better := range []func(*catalog.Kind) bool{
			isTurbineState,
			func(k *catalog.Kind) bool { return len(k.States) > 0 },
			func(k *catalog.Kind) bool { return k.Class == catalog.State },
		} {
			if best := slices.DeleteFunc(slices.Clone(kinds), func(k sample.KindID) bool { return !better(&c.cat.Kinds[k]) }); len(best) > 0 {
				kinds = best
			}
		}
		if len(kinds) == 0 {
			c.noteBlindModel(model, name)
		}
		if len(kinds) == 1 && c.watchesModel(model) {
			c.questionStandIn(&m, &c.cat.Kinds[kinds[0]], name, at)
		}
		if len(kinds) > 1 {
			c.ask(at, noFix, "Several sensors can be '%s': %s. All of them must be so. To go by one, write its name, then 'is %[1]s'. Is it all that you mean?",
				name, both(firstFew(c.names.kindNames(whole(kinds)))))
		}
		all = append(all, kinds...)
	}
	return sortedSet(all)
}

func isTurbineState(k *catalog.Kind) bool { return catalog.Fold(k.Name) == "turbine state" }

// questionStandIn names a sensor that speaks for its whole turbine, and asks if the turbine has a state of its own.
func (c *checker) questionStandIn(m *catalog.Model, k *catalog.Kind, state string, at span) {
	switch {
	case isTurbineState(k):
	case slices.ContainsFunc(m.Kinds, func(id sample.KindID) bool { return isTurbineState(&c.cat.Kinds[id]) }):
		c.ask(at, noFix, "The turbine state has no word '%s', so this would go by %s. Is that what you mean?", state, k.Name)
	default:
		c.note("'%s' goes by %s.", capital(state), k.Name)
	}
}

func (c *checker) watchesModel(model int) bool {
	return slices.ContainsFunc(c.plan.Samplers(c.cat), func(t *catalog.Turbine) bool { return t.Model == model })
}

func (c *checker) noteBlindModel(model int, state string) {
	if c.watchesModel(model) {
		c.note("Turbines of the model %s have no sensor that says when they are %s, so they are never checked.", c.cat.Models[model].Name, state)
	}
}
