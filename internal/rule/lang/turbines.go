package lang

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/windsnap/windsnap/internal/catalog"
)

// turbineAhead finds the longest turbine's name that stands here, on some farms or, if
// they are nil, on any. A name that a site gave wins over one such as WTG12.
func (s *step) turbineAhead(farms []int) (byFarm map[int]int, length int) {
	if farms == nil {
		farms = s.farmIDs()
	}
	for n := min(longestPhrase, len(s.tokens)-s.at); n > 0 && s.look(0).kind != number; n-- {
		name, named, numbered := s.nameText(n), map[int]int{}, map[int]int{}
		for _, farm := range farms {
			switch t := s.names.exact.Typed(farm, name); {
			case t == nil:
			case catalog.Fold(t.Name) == catalog.Fold(name):
				named[farm] = t.ID
			default:
				numbered[farm] = t.ID
			}
		}
		if len(named) > 0 {
			return named, n
		}
		if len(numbered) > 0 {
			return numbered, n
		}
	}
	return nil, 0
}

// namedTurbines reads "HOT_T10, HOT_T12 to HOT_T15". anyFarm says that no farm was named.
func (s *step) namedTurbines(farms []int, anyFarm bool) places {
	out := places{}
	for {
		from := s.at
		first := s.namedTurbine(farms)
		last := first
		if s.accept("to", "through", "-") {
			last = s.namedTurbine(slices.Sorted(maps.Keys(first)))
		}
		if anyFarm && len(last) > 1 {
			s.everyFarm = s
		}
		for farm := range last {
			if last[farm] < first[farm] {
				s.stop(s.since(from), noFix, "'%s' runs backwards, by the turbines' numbers in the layout.", s.typed(s.since(from)))
			}
			inRange := func(t *catalog.Turbine) bool { return first[farm] <= t.ID && t.ID <= last[farm] }
			out[farm] = append(out[farm], s.where([]int{farm}, inRange)[farm]...)
		}
		from = s.at
		s.skip(",", "and", "&")
		if _, n := s.turbineAhead(farms); n == 0 || s.at == from || s.sees(placeWords) {
			s.at = from
			return out
		}
	}
}

func (s *step) namedTurbine(farms []int) map[int]int {
	byFarm, n := s.turbineAhead(farms)
	if n == 0 {
		s.refuseTurbine(farms)
	}
	s.at += n
	return byFarm
}

// refuseTurbine stops at what stands here, which is no turbine of some farms.
func (s *step) refuseTurbine(farms []int) {
	for n := min(longestPhrase, len(s.tokens)-s.at); n > 0; n-- {
		if elsewhere := s.names.exact.FarmsWith(s.nameText(n)); len(elsewhere) > 0 {
			at := s.look(0).to(s.look(n - 1).span)
			s.stop(at, noFix, "'%s' is on %s, and not on %s.", s.typed(at), numbered("farm", elsewhere), numbered("farm", farms))
		}
	}
	at := s.nameAhead()
	if s.look(0).kind == number {
		s.stop(at, noFix, "'%s' is a number, and follows a name. Write both turbines by name, or both by number.", s.typed(at))
	}
	example := s.cat.Farm(farms[0])
	s.stop(at, noFix, "No turbine here is called '%s'. Write its number or its name, as in '%s'.",
		s.typed(at), turbinesText(example, []int{example.Turbines[0].ID}))
}

// nameAhead returns the place of all that stands here without a space or a comma, such as "WTG-07".
func (s *step) nameAhead() span {
	at := s.look(0).span
	for n := 1; s.at+n < len(s.tokens) && s.look(n).text != ","; n++ {
		longer := at.to(s.look(n).span)
		if strings.ContainsFunc(s.typed(longer), unicode.IsSpace) {
			break
		}
		at = longer
	}
	return at
}

// looksLikeTurbine reports whether a word with a digit stands here, on a site that names its turbines.
func (s *step) looksLikeTurbine() bool {
	named := s.where(s.farmIDs(), func(t *catalog.Turbine) bool { return t.Name != "" })
	return len(named) > 0 && plainName.MatchString(s.typed(s.nameAhead()))
}

// modelAhead finds the longest model's name that stands here.
func (s *step) modelAhead() (model, length int) {
	for n := min(longestName, len(s.tokens)-s.at); n > 0; n-- {
		name := catalog.Fold(s.nameText(n))
		if i := slices.IndexFunc(s.cat.Models, func(m catalog.Model) bool { return catalog.Fold(m.Name) == name }); i >= 0 {
			return i, n
		}
	}
	return 0, 0
}

// modelList reads "V90 and V112".
func (s *step) modelList() func(*catalog.Turbine) bool {
	var models []int
	for {
		model, n := s.modelAhead()
		if n == 0 {
			names := mapped(s.cat.Models, func(m catalog.Model) string { return quote(m.Name) })
			s.stop(s.look(0).span, noFix, "No model is called '%s'. The catalogue has %s.", s.typed(s.look(0).span), both(firstFew(names)))
		}
		models, s.at = append(models, model), s.at+n
		from := s.at
		s.skip(",", "and", "&")
		if _, n := s.modelAhead(); n == 0 {
			s.at = from
			return func(t *catalog.Turbine) bool { // An export's catalogue may have a model twice.
				return slices.ContainsFunc(models, func(m int) bool { return s.cat.Models[m].Name == s.cat.Models[t.Model].Name })
			}
		}
	}
}

var plainName = regexp.MustCompile(`^\pL[\pL\d_.-]*\d[\pL\d]*$`)

// writtenPlace puts the name of a turbine or model in quotes, unless it is one word with a digit.
func writtenPlace(name string) string {
	if plainName.MatchString(name) {
		return name
	}
	return `"` + name + `"`
}

// turbinesText writes some of a farm's turbines, by name if they all have one.
func turbinesText(farm *catalog.Farm, ids []int) string {
	text := numbered("turbine", ids)
	if slices.ContainsFunc(ids, func(id int) bool { return farm.Turbine(id).Name == "" }) {
		return text
	}
	noun, _, _ := strings.Cut(text, " ")
	return noun + " " + both(rangesOf(ids, func(id int) string { return writtenPlace(farm.Turbine(id).Name) }))
}

// modelsText writes "model V90" for places that are all of some models' turbines, and not whole farms.
func (c *checker) modelsText(p places) string {
	var models []int
	wholeFarms := true
	for id, turbines := range p {
		farm := c.cat.Farm(id)
		wholeFarms = wholeFarms && len(turbines) == len(c.subjects(id))
		for _, t := range turbines {
			models = append(models, farm.Turbine(t).Model)
		}
	}
	models = sortedSet(models)
	ofModels := c.where(c.farmIDs(), func(t *catalog.Turbine) bool { return slices.Contains(models, t.Model) })
	if wholeFarms || !maps.EqualFunc(p, ofModels, slices.Equal) {
		return ""
	}
	noun := "model "
	if len(models) > 1 {
		noun = "models "
	}
	return noun + both(mapped(models, func(m int) string { return writtenPlace(c.cat.Models[m].Name) }))
}
