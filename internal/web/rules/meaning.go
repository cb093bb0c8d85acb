package rules

import (
	"fmt"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// shift is what a rule's words have come to mean under another catalogue.
type shift struct {
	// fault says how they would now test something else than their author meant, or is empty.
	fault string
	notes []string
}

// shiftOf compares a rule, which was checked against one vocabulary, with what the next makes of its text.
func shiftOf(rule *records.Rule, old, next *lang.Vocabulary, now lang.Result) (s shift) {
	was, is := old.Catalog(), next.Catalog()
	if !slices.Equal(unitsOf(&rule.Plan, was), unitsOf(now.Plan, is)) {
		// The tidy text gives each limit its unit.
		if meant := old.Check(rule.Text, nil).Tidy; next.Check(meant, nil).Tidy != now.Tidy {
			s.fault = fmt.Sprintf("it means %q, and would become %q. Give its limits their units.", meant, now.Tidy)
			return s
		}
	}
	var dropped, gone, left, added []string
	before, after := rolesOf(&rule.Plan, was), rolesOf(now.Plan, is)
	for role := range before {
		for _, sensor := range lacking(before[role], after[role]) {
			switch then, now := &was.Kinds[sensor.Kind], &is.Kinds[sensor.Kind]; {
			case !slices.Contains(next.InUse(), sensor.Kind):
				if role != saved {
					gone = append(gone, then.Name)
				}
			case sensor.Index < now.Count && then.Component == now.Component:
				dropped = append(dropped, now.SensorName(sensor.Index))
			case role != saved:
				left = append(left, then.SensorName(sensor.Index))
			}
		}
		for _, sensor := range lacking(after[role], before[role]) {
			if role != saved {
				added = append(added, is.Kinds[sensor.Kind].SensorName(sensor.Index))
			}
		}
	}
	if dropped != nil {
		s.fault = fmt.Sprintf("its words would no longer find %s. Name those in the rule.", catalog.SomeOf(distinct(dropped)))
	}
	if gone != nil {
		s.notes = append(s.notes, fmt.Sprintf("these are gone or have a new id, so their own active alerts end: %s.", catalog.SomeOf(distinct(gone))))
	}
	if left != nil {
		s.notes = append(s.notes, fmt.Sprintf("it no longer reads these, which are retired or in another component, so their own active alerts end: %s.", catalog.SomeOf(distinct(left))))
	}
	if added != nil {
		s.notes = append(s.notes, fmt.Sprintf("from now on it reads %s.", catalog.SomeOf(distinct(added))))
	}
	return s
}

// keepsMeaning refuses to bring back an earlier version of a rule whose words mean something else under today's catalogue.
func (s *Server) keepsMeaning(earlier *records.Rule, cat *catalog.Catalog) error {
	if earlier.Catalog == cat.Version {
		return nil
	}
	then, err := s.Backend.Catalog(earlier.Catalog)
	if err != nil {
		return err
	}
	names := s.Names.Of(cat)
	if fault := shiftOf(earlier, lang.NewVocabulary(then), names, names.Check(earlier.Text, nil)).fault; fault != "" {
		return serve.Conflict("the catalogue has changed since the earlier text: %s", fault)
	}
	return nil
}

// The roles that a sensor can have in a rule.
const (
	tested = iota
	gating
	paired
	saved
	roles
)

// rolesOf lists the sensors that a rule's words name, by role.
func rolesOf(p *plan.Plan, cat *catalog.Catalog) (out [roles][]catalog.Sensor) {
	add := func(role int, list ...plan.Sensors) {
		for _, s := range list {
			for i := range cat.Kinds[s.Kind].Count {
				if s.Only == nil || slices.Contains(s.Only, i) {
					out[role] = append(out[role], catalog.Sensor{Kind: s.Kind, Index: i})
				}
			}
		}
	}
	add(tested, p.Read...)
	for _, gate := range p.While {
		add(gating, gate.Sensors...)
	}
	for _, step := range p.Steps {
		add(paired, step.Other...)
	}
	for _, related := range p.Related {
		for _, kind := range related.Kinds {
			if !related.OwnComponent { // That one has the default streams, which the catalogue chooses.
				add(saved, plan.Sensors{Kind: kind})
			}
		}
	}
	return out
}

// unitsOf lists the units of what a rule reads, of each gate, and of each second sensor.
func unitsOf(p *plan.Plan, cat *catalog.Catalog) (units []string) {
	add := func(list []plan.Sensors) {
		var own []string
		for _, s := range list {
			own = append(own, cat.Kinds[s.Kind].Unit)
		}
		units = append(units, strings.Join(distinct(own), "|"))
	}
	add(p.Read)
	for _, gate := range p.While {
		add(gate.Sensors)
	}
	for _, step := range p.Steps {
		add(step.Other)
	}
	return units
}

// lacking returns those of some sensors that are not among others.
func lacking(sensors, others []catalog.Sensor) []catalog.Sensor {
	has := make(map[catalog.Sensor]bool, len(others))
	for _, sensor := range others {
		has[sensor] = true
	}
	return slices.DeleteFunc(slices.Clone(sensors), func(sensor catalog.Sensor) bool { return has[sensor] })
}

func distinct(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }
