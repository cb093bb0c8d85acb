package lang

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

func (v *Vocabulary) isOfFarm(kind sample.KindID) bool { return v.cat.Kinds[kind].OfFarm }

// areOfFarm reports whether some kinds are all those of stations.
func (v *Vocabulary) areOfFarm(kinds []sample.KindID) bool {
	return len(kinds) > 0 && !slices.ContainsFunc(kinds, func(kind sample.KindID) bool { return !v.isOfFarm(kind) })
}

// turbinesFirst takes the kinds that fit some words. A station's are meant only if no turbine's fit.
func (v *Vocabulary) turbinesFirst(kinds []sample.KindID) []sample.KindID {
	if v.areOfFarm(kinds) {
		return kinds
	}
	return slices.DeleteFunc(kinds, v.isOfFarm)
}

func (c *checker) readsOnlyStations() bool { return c.names.areOfFarm(kindsOf(c.plan.Read)) }

// subjects returns the places of a farm that the rule could watch. Stations are among them only if it reads their sensors.
func (c *checker) subjects(farm int) []catalog.Turbine {
	all := c.cat.Farm(farm).Turbines
	if c.cat.Farm(farm).TurbineCount() == len(all) {
		return all
	}
	read := c.cat.StationsWith(farm, kindsOf(c.plan.Read))
	return slices.DeleteFunc(slices.Clone(all), func(t catalog.Turbine) bool { return t.Station && !slices.Contains(read, t.ID) })
}

// shared takes the sensors of a gate, or a step's second ones, and marks those of the farm.
func (s *step) shared(list []plan.Sensors) []plan.Sensors {
	isOfFarm := func(one plan.Sensors) bool { return s.names.isOfFarm(one.Kind) }
	if !slices.ContainsFunc(list, isOfFarm) {
		return list
	}
	ofFarm := s.names.areOfFarm(kindsOf(list)) || s.readsOnlyStations()
	list = slices.DeleteFunc(slices.Clone(list), func(one plan.Sensors) bool { return isOfFarm(one) != ofFarm })
	if !ofFarm {
		return list
	}
	for _, farm := range s.farmIDs() {
		read := s.cat.StationsWith(farm, kindsOf(s.plan.Read))
		if len(read) > 1 || len(read) == 1 && !s.readsOnlyStations() {
			s.stop(s.span(), noFix, "A rule that goes by %s can read the turbines' sensors, or one station's. Make this two rules.", s.valueOf(list).subject)
		}
	}
	for i := range list {
		list[i].OfFarm = true
	}
	return list
}

// holderOf returns the place that has some sensors for a turbine. If none does, that is the turbine.
func (c *checker) holderOf(farm int, t *catalog.Turbine, list []plan.Sensors) *catalog.Turbine {
	for _, s := range list {
		if holder := c.cat.HolderOf(c.cat.Farm(farm), t, s.Kind); s.OfFarm && holder != nil {
			return holder
		}
	}
	return t
}

// questionAbsentStations asks about the watched farms that lack a station which the rule goes by.
func (c *checker) questionAbsentStations() {
	lists := append(mapped(c.plan.While, func(g plan.Gate) []plan.Sensors { return g.Sensors }), mapped(c.plan.Steps, func(s plan.Step) []plan.Sensors { return s.Other })...)
	for _, list := range lists {
		if len(list) == 0 || !list[0].OfFarm {
			continue
		}
		var lacking []int
		c.eachWatched(func(farm int, t *catalog.Turbine) {
			if c.names.onModel(list, c.holderOf(farm, t, list).Model) == 0 {
				lacking = append(lacking, farm)
			}
		})
		if lacking != nil {
			c.ask(c.readAt, noFix, "There is no %s on %s, so this rule would never check anything there. %s", c.valueOf(list).subject, numbered("farm", sortedSet(lacking)), asMeant)
			return
		}
	}
}

// sayStations names the sensors that the rule's turbines share.
func (c *checker) sayStations() []string {
	names := c.names.kindNames(whole(c.plan.StationKinds()))
	if len(names) == 0 || c.readsOnlyStations() {
		return nil
	}
	return []string{"All of a farm's turbines go by its " + both(names) + "."}
}

// relateStations saves the sensors of the farm that are named, whichever turbines the others are saved from.
func (c *checker) relateStations() {
	var kinds []sample.KindID
	for _, r := range c.plan.Related {
		for _, kind := range r.Kinds {
			if r.From != plan.Farm && r.From != plan.Farms && c.names.isOfFarm(kind) {
				kinds = append(kinds, kind)
			}
		}
	}
	if kinds != nil {
		c.plan.Related = append(c.plan.Related, plan.Related{Kinds: sortedSet(kinds), From: plan.Farm})
	}
}

// feederless returns the watched stations that are on no feeder.
func (c *checker) feederless() places {
	out := places{}
	c.eachWatched(func(farm int, t *catalog.Turbine) {
		if t.Feeder == 0 {
			out[farm] = append(out[farm], t.ID)
		}
	})
	return out
}

// leaveOutFeederless is for "group by feeder".
func (s *step) leaveOutFeederless() {
	s.eachWatched(func(_ int, t *catalog.Turbine) {
		if t.Station && t.Feeder != 0 {
			s.note("The layout puts %s on feeder %d, so it counts as part of that.", t.Name, t.Feeder)
		}
	})
	stations := s.feederless()
	if len(stations) == 0 {
		return
	}
	if s.watched = s.watched.filter(stations, false); len(s.watched) == 0 {
		s.stop(s.span(), "group by farm", "These sensors are a station's, which the layout puts on no feeder. Write 'group by farm'.")
	}
	s.offFeeders = stations
	s.note("A station that is on no feeder is left out.")
}

// unlistFeederless takes those stations off the plan's own list, which is all that a farm on release 0.4.0 goes by.
// It comes last, since the rule's words don't name them.
func (c *checker) unlistFeederless() {
	if len(c.offFeeders) == 0 {
		return
	}
	if c.plan.Turbines == nil {
		c.plan.Turbines = c.everywhere()
	}
	c.plan.Turbines = places(c.plan.Turbines).filter(c.offFeeders, false)
}

// questionFeederless asks about a rule that watches only such stations, and saves from their feeder.
func (c *checker) questionFeederless() {
	savesFeeder := slices.ContainsFunc(c.plan.Related, func(r plan.Related) bool { return r.From == plan.Feeder })
	if stations := c.feederless(); savesFeeder && len(stations) > 0 && len(c.watched.filter(stations, false)) == 0 {
		c.ask(c.readAt, noFix, "The layout puts this station on no feeder, so 'from feeder' saves nothing of any turbine. %s", asMeant)
	}
}
