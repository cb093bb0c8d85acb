package lang

import (
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/internal/catalog"
)

// places lists turbines, rising, by farm. It has no empty lists.
type places map[int][]int

var listPattern = regexp.MustCompile(`^-?\d+(,\d+)*$`)

// numberList reads "3, 4 and 10 to 29". Every number written must be one of exist.
func (s *step) numberList(noun string, exist []int) []int {
	var out []int
	for isRange := false; ; {
		t := s.look(0)
		if t.kind != number || !listPattern.MatchString(t.text) || t.text[0] == '-' && out == nil {
			s.stop(t.span, noFix, "After '%s', write the %s's number, such as %d.", s.typed(s.since(0)), noun, exist[0])
		}
		isRange = isRange || t.text[0] == '-'
		for digits := range strings.SplitSeq(strings.TrimPrefix(t.text, "-"), ",") {
			n, _ := strconv.Atoi(digits)
			i, ok := slices.BinarySearch(exist, n)
			if !ok {
				s.stop(t.span, noFix, "There is no %s %.20s. The choice is %s.", noun, digits, both(firstFew(ranges(exist))))
			}
			if !isRange {
				out = append(out, n)
				continue
			}
			first, _ := slices.BinarySearch(exist, out[len(out)-1])
			if first > i {
				s.stop(t.span, noFix, "%d to %d runs backwards. Write the lower number first.", exist[first], n)
			}
			out, isRange = append(sortedSet(append(out, exist[first:i]...)), n), false
		}
		s.at++
		from := s.at
		if isRange = s.accept("to", "-", "through", "thru"); !isRange {
			s.skip(",", "and", "&")
		}
		if !isRange && s.look(0).kind != number {
			s.at = from
			return sortedSet(out)
		}
	}
}

func (c *checker) farmIDs() []int {
	return mapped(c.cat.Farms, func(f catalog.Farm) int { return f.ID })
}

// namedFarm passes a farm's name and returns its id, or 0.
func (s *step) namedFarm() int {
	for n := min(longestPhrase, len(s.tokens)-s.at); n > 0 && s.look(0).kind != number; n-- {
		for _, f := range s.cat.Farms {
			if f.Name != "" && catalog.Fold(f.Name) == catalog.Fold(s.nameText(n)) {
				s.at += n
				return f.ID
			}
		}
	}
	return 0
}

// farms reads "farms 3 and 4" or a farm's name, if one stands here.
func (s *step) farms() []int {
	if id := s.namedFarm(); id != 0 {
		return []int{id}
	}
	if what, _ := s.match(placeWords, 0); what != "farms" {
		return nil
	}
	s.pick(placeWords)
	if id := s.namedFarm(); id != 0 {
		return []int{id}
	}
	return s.numberList("farm", s.farmIDs())
}

// farmsAfter finds the farms in "turbines 3 and 4 of farm 7", and where they end.
func (s *step) farmsAfter() (farms []int, end int) {
	ahead := *s
	for {
		_, n := ahead.turbineAhead(nil)
		if n == 0 && ahead.look(0).kind != number && !slices.Contains([]string{",", "and", "to", "-"}, ahead.look(0).text) {
			break
		}
		ahead.at += max(1, n)
	}
	if ahead.accept("of", "in", "on", "at", "from") {
		farms = ahead.farms()
	}
	return farms, ahead.at
}

// places reads the farms, feeders, turbines and models of an "only" or "except".
func (s *step) places() places {
	out := places{}
	var farms []int
	var adjoining places // The part before, if nothing stands between it and the next.
	mayTakeFarm := false // The part before had no farm of its own, and at most a comma follows it.
	for {
		named := s.farms()
		hadFarms := farms != nil
		if named != nil {
			farms = named
			s.noteFarmNamed()
			if what, _ := s.match(placeWords, 1); s.look(0).text == "," && what != "" && what != "farms" {
				s.at++
			}
		}
		what, _ := s.match(placeWords, 0)
		isWhole := named != nil && (what == "farms" || !s.seesPart(farms))
		if named != nil && mayTakeFarm && (isWhole || !hadFarms || adjoining != nil) {
			s.questionFarmAfter(named[0])
		}
		var part places
		hasFarm := named != nil
		if isWhole {
			part = s.where(farms, func(*catalog.Turbine) bool { return true })
		} else {
			part, farms, hasFarm = s.part(farms, hasFarm)
		}
		if shared := adjoining.filter(part, true); named == nil && len(shared) > 0 {
			s.ask(s.span(), noFix, "Places that follow one another add up, so this means all of both. For only those that are in both, name just the turbines. Is it all of both that you mean?")
		}
		for farm, turbines := range part {
			s.questionWholeFarm(farm, out[farm], turbines)
			if isWhole && !mayTakeFarm {
				s.questionWholeFarm(farm, turbines, out[farm])
			}
			out[farm] = sortedSet(append(out[farm], turbines...))
		}
		from := s.at
		s.skip(",")
		afterCommas := s.at
		s.skip(",", ";", "and", "&")
		adjoining, mayTakeFarm = nil, !hasFarm && s.at == afterCommas
		if s.at == from {
			adjoining = part
		}
		if ahead := *s; !s.seesPart(farms) && ahead.namedFarm() == 0 {
			s.at = from
			return out
		}
	}
}

// questionFarmAfter asks about "turbine 3 farm 1", which names two places.
func (s *step) questionFarmAfter(farm int) {
	s.ask(s.span(), noFix, "Here farm %d is a place of its own, and adds to what stands before it. For some turbines of that farm, put the farm first: 'farm %[1]d turbine %d'. Is it two places that you mean?",
		farm, s.cat.Farm(farm).Turbines[0].ID)
	if s.everyFarm == s {
		s.everyFarm = nil
	}
}

// questionWholeFarm asks if all is a whole farm, and some is only a part of it.
func (s *step) questionWholeFarm(farm int, all, some []int) {
	if len(all) == len(s.subjects(farm)) && 0 < len(some) && len(some) < len(all) {
		s.ask(s.span(), noFix, "This names all of farm %d, so naming some of its turbines too adds nothing. For just those, write them straight after the farm: 'farm %[1]d turbine %d'. Is it the whole farm that you mean?", farm, some[0])
	}
}

// seesPart reports whether turbines, feeders or a model stand here.
func (s *step) seesPart(farms []int) bool {
	_, n := s.turbineAhead(farms)
	_, m := s.modelAhead()
	return s.sees(placeWords) || n > 0 || m > 0
}

// part reads turbines, feeders or models among some farms, which are nil if none was named.
// Unless they stood just before it, the farms may come after it instead. It returns the farms for the next part,
// and whether this one had its own.
func (s *step) part(farms []int, hasFarm bool) (places, []int, bool) {
	what := ""
	if _, n := s.turbineAhead(farms); n > 0 && !s.sees(placeWords) {
		what = "turbines"
	} else if _, n := s.modelAhead(); n > 0 && !s.sees(placeWords) {
		what = "models"
	} else if !s.sees(placeWords) && s.looksLikeTurbine() {
		what = "turbines"
	} else {
		what = s.need(placeWords)
	}
	end := 0
	if after, to := s.farmsAfter(); !hasFarm && after != nil {
		farms, end, hasFarm = after, to, true
		s.noteFarmNamed()
	}
	among := farms
	if among == nil {
		among = s.farmIDs()
	}
	var part places
	switch {
	case what == "models":
		part = s.where(among, s.modelList())
	case what == "turbines" && s.look(0).kind != number && !s.done():
		part = s.namedTurbines(among, farms == nil)
	default:
		part = s.where(among, s.turbineList(what, among))
		if farms == nil && len(part) > 1 {
			s.everyFarm = s
		}
	}
	s.at = max(s.at, end)
	return part, farms, hasFarm
}

// where lists the turbines of some farms that pass a test.
func (c *checker) where(farms []int, keep func(*catalog.Turbine) bool) places {
	out := places{}
	for _, id := range farms {
		for _, t := range c.subjects(id) {
			if keep(&t) {
				out[id] = append(out[id], t.ID)
			}
		}
	}
	return out
}

func (s *step) noteFarmNamed() {
	if s.head == "only" {
		s.namesFarm = append(s.namesFarm, s)
	}
}

// questionEveryFarm asks about turbines that are named with no farm, unless another step says which.
func (c *checker) questionEveryFarm() {
	s := c.everyFarm
	if s == nil || slices.ContainsFunc(c.namesFarm, func(other *step) bool { return other != s }) {
		return
	}
	c.ask(s.span(), noFix, "With no farm named, '%s' means those on every farm that has them. For one farm, put it first, as in '%s farm %d %s'. Is it every farm's that you mean?",
		c.typed(s.span()), s.head, c.cat.Farms[0].ID, c.typed(s.tokens[1].to(s.span())))
}

func (s *step) turbineList(what string, farms []int) func(*catalog.Turbine) bool {
	of := func(t *catalog.Turbine) int {
		if what == "feeders" {
			return t.Feeder
		}
		return t.ID
	}
	var exist []int
	for _, id := range farms {
		for _, t := range s.subjects(id) {
			if of(&t) != 0 {
				exist = append(exist, of(&t))
			}
		}
	}
	ids := s.numberList(strings.TrimSuffix(what, "s"), sortedSet(exist))
	return func(t *catalog.Turbine) bool { return slices.Contains(ids, of(t)) }
}

func (c *checker) everywhere() places {
	return c.where(c.farmIDs(), func(*catalog.Turbine) bool { return true })
}

// filter keeps the turbines that are in other, or those that are not.
func (p places) filter(other places, in bool) places {
	out := places{}
	for farm, turbines := range p {
		for _, t := range turbines {
			if _, found := slices.BinarySearch(other[farm], t); found == in {
				out[farm] = append(out[farm], t)
			}
		}
	}
	return out
}

func (s *step) seesSiteState() bool {
	_, n := s.stateAhead(whole(s.names.inUse))
	ahead := *s
	return n > 0 && !s.seesPart(nil) && ahead.namedFarm() == 0
}

func (s *step) only() {
	if s.head == "only" && (s.sees(stateWords) || s.look(0).text == "not" || s.seesSiteState()) {
		s.while()
		return
	}
	if t, ahead := s.look(0), *s; s.head == "only" && nearest(t.text, []string{"while"}) != "" && !s.seesPart(nil) && ahead.namedFarm() == 0 {
		s.stop(t.span, "while", "I don't know '%s' here. Did you mean 'while'?", s.typed(t.span))
	}
	if s.head == "except" && (s.look(0).text == "while" || s.look(0).text == "when") {
		fix := "only while not"
		if slices.ContainsFunc(s.tokens[s.at+1:], func(t token) bool { return t.text == "not" || slices.Contains(conditionEnders, t.text) }) {
			fix = noFix // A "not" would cover only the first condition.
		}
		s.stop(s.tokens[0].to(s.look(0).span), fix, "'except' leaves out farms and turbines. For a condition, write 'only while not'.")
	}
	if s.plan.Turbines == nil {
		s.plan.Turbines = s.everywhere()
	}
	s.hasOnly = s.hasOnly || s.head == "only"
	s.plan.Turbines = places(s.plan.Turbines).filter(s.places(), s.head == "only")
	s.finish(placeWords)
	if len(s.plan.Turbines) == 0 {
		s.stop(s.span(), noFix, "After '%s', no turbine is left to watch. To watch several places, list them in one step: 'only farms 3 and 4'.", s.typed(s.span()))
	}
}

// placesText is the rule's "only" or "except" step, or "".
func (c *checker) placesText() string {
	if c.plan.Turbines == nil {
		return ""
	}
	head, p := "only ", places(c.plan.Turbines)
	if !c.hasOnly {
		head, p = "except ", c.everywhere().filter(p, false)
	}
	if models := c.modelsText(p); models != "" {
		return head + models
	}
	var order []string
	farmsWith := map[string][]int{}
	for _, id := range slices.Sorted(maps.Keys(p)) {
		turbines := ""
		if len(p[id]) < len(c.subjects(id)) {
			turbines = " " + turbinesText(c.cat.Farm(id), p[id])
		}
		if farmsWith[turbines] == nil {
			order = append(order, turbines)
		}
		farmsWith[turbines] = append(farmsWith[turbines], id)
	}
	return head + strings.Join(mapped(order, func(t string) string { return numbered("farm", farmsWith[t]) + t }), ", ")
}
