package lang

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// save is what the "snapshot" steps ask for from one place.
type save struct {
	plan.Related
	place   string // As tidied.
	only    bool
	namesAt span
}

var scopes = map[string]plan.Level{
	"this turbine": plan.Turbine, "neighbours": plan.Neighbours, "feeder": plan.Feeder, "whole farm": plan.Farm, "all farms": plan.Farms,
}

func (s *step) snapshot() {
	sv := save{place: "this turbine", only: s.accept("only")}
	s.accept("of")
	if s.look(0).text == "from" && !s.seesName() {
		s.stop(s.look(0).span, noFix, "Name the sensors to save before 'from'.")
	}
	if s.look(0).kind == number && s.timeUnit(1) != 0 && !s.seesName() {
		s.stop(s.rest(), noFix, "A rule's snapshot holds %s before the alert and %s after it. A rule chooses its streams, but not its length. After an alert, 'Get more' on its page fetches a longer window.", lasting(plan.Before), lasting(plan.After))
	}
	from := s.at
	list := s.sensorList()
	sv.namesAt = s.since(from)
	sv.Kinds = s.savedKinds(list)
	if slices.ContainsFunc(list, func(one plan.Sensors) bool { return one.Only != nil }) {
		s.note("A snapshot saves all the sensors of a numbered set.")
	}
	if s.accept("from", "for", "on", "in") {
		s.skip("the", "its")
		if s.look(0).text == "turbine" && s.look(1).kind == number || s.look(0).text == "turbines" {
			s.stop(s.rest(), noFix, "A snapshot can't name turbines. Choose %s.", either(mapped(scopeWords.names, quote)))
		}
		if s.look(0).text != "farm" || s.look(1).kind != nothing && !s.endsName(1) {
			sv.Farms = s.farms()
		}
		if sv.Farms == nil {
			sv.place = s.need(scopeWords)
		}
	}
	s.finish(fromWords)
	if sv.From = scopes[sv.place]; sv.Farms != nil {
		sv.From, sv.place = plan.Farms, numbered("farm", sv.Farms)
	} else if sv.From == plan.Farms {
		sv.Farms = s.farmIDs()
	}
	if i := slices.IndexFunc(s.saves, func(o save) bool { return o.place == sv.place }); i >= 0 {
		sv.Kinds, sv.only = sortedSet(append(sv.Kinds, s.saves[i].Kinds...)), sv.only || s.saves[i].only
		s.saves = slices.Delete(s.saves, i, i+1)
	}
	s.saves = append(s.saves, sv)
	slices.SortFunc(s.saves, func(a, b save) int {
		order := []plan.Level{plan.Turbine, plan.Neighbours, plan.Feeder, plan.Farm, plan.Farms}
		return cmp.Or(cmp.Compare(slices.Index(order, a.From), slices.Index(order, b.From)), cmp.Compare(a.place, b.place))
	})
}

// savedKinds lists, rising, the kinds that are saved for some sensors. A tag of one model stands for the same sensors on all.
func (c *checker) savedKinds(list []plan.Sensors) (kinds []sample.KindID) {
	for _, name := range c.names.kindNames(list) {
		kinds = append(kinds, kindsOf(c.names.find(name).sensors)...)
	}
	return sortedSet(kinds)
}

func (c *checker) savesOnly() bool {
	return slices.ContainsFunc(c.saves, func(s save) bool { return s.only })
}

// savesDefaults reports whether each alert is about one turbine, whose usual streams it then saves.
func (c *checker) savesDefaults() bool { return !c.savesOnly() && !wider(c.keyLevel(), plan.Turbine) }

// relate spells out the streams saved besides the causes.
func (c *checker) relate() {
	if c.savesDefaults() {
		c.plan.Related = []plan.Related{{Kinds: slices.Clone(c.names.related), OwnComponent: true, From: plan.Turbine}}
	}
	for _, s := range c.saves {
		c.plan.Related = append(c.plan.Related, s.Related)
	}
}

func (c *checker) savedNames(kinds []sample.KindID) []string {
	names := c.names.spell(whole(kinds))
	if names[0] == "all sensors" {
		return []string{"everything"}
	}
	return names
}

func (c *checker) snapshotTexts() []string {
	var out []string
	for i, s := range c.saves {
		text := "snapshot "
		if i == 0 && c.savesOnly() {
			text += "only "
		}
		for j, name := range c.savedNames(s.Kinds) {
			if j > 0 {
				text += ", "
			}
			text += name
		}
		if s.From != plan.Turbine {
			text += " from " + s.place
		}
		out = append(out, text)
	}
	return out
}
