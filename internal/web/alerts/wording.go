package alerts

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
)

// subjectOf names an alert's sensor or, if its rule merges several, the kinds that its place has.
func subjectOf(a *api.Alert, p *plan.Plan, cat *catalog.Catalog) string {
	if a.SensorName != "" {
		return a.SensorName
	}
	var names []string
	for _, read := range p.Read {
		if farm := cat.Farm(a.Farm); farm != nil && slices.ContainsFunc(farm.Turbines, func(t catalog.Turbine) bool {
			return cmp.Or(a.Turbine, t.ID) == t.ID && cmp.Or(a.Feeder, t.Feeder) == t.Feeder && cat.Has(&t, read.Kind)
		}) {
			names = append(names, cat.Kinds[read.Kind].Name)
		}
	}
	names = slices.Compact(names)
	if len(names) > 2 {
		return fmt.Sprintf("%s and %d more", names[0], len(names)-1)
	}
	return strings.Join(names, " and ")
}

// valueName says what an alert's value is. After any step, it is not the sensor's reading.
func valueName(a *api.Alert, p *plan.Plan, cat *catalog.Catalog) string {
	words := []string{subjectOf(a, p, cat)}
	if a.Silent {
		return words[0] + ", silent for"
	}
	for _, step := range p.Steps {
		words = append(words, strings.Replace(step.Text, "compare with ", "difference from ", 1))
	}
	return strings.Join(words, ", ")
}

// valueWord returns the catalogue's word for an alert's value, if that is a sensor's own reading and has one.
func valueWord(a *api.Alert, p *plan.Plan, cat *catalog.Catalog) string {
	if a.SensorName == "" || a.Silent || len(p.Steps) > 0 {
		return ""
	}
	return cat.Kinds[a.Kind].WordFor(float64(a.Value))
}

// Headline gives, for example, "Farm 3, turbine 41: gearbox bearing temp, rolling
// mean 10s, was 96.2 °C (limit 95)".
func Headline(a *api.Alert, scope *assemble.Scope) string {
	if a.ByHand != nil {
		return fmt.Sprintf("F%s: %s", a.PlaceIn(scope.Catalog)[1:], a.ByHand.What())
	}
	p := &scope.Rule.Plan
	subject := subjectOf(a, p, scope.Catalog)
	for i, step := range p.Steps {
		if subject += ", " + step.Text; i == len(p.Steps)-1 {
			subject += ","
		}
	}
	event := "was " + a.Reading()
	for _, test := range p.Tests {
		if test.Severity != scope.Alert.Severity {
			continue
		}
		switch test.Check {
		case plan.Above:
			event += fmt.Sprintf(" (limit %s)", api.Float(test.High))
		case plan.Below:
			event += fmt.Sprintf(" (limit %s)", api.Float(test.Low))
		case plan.Outside:
			event += fmt.Sprintf(" (limits %s and %s)", api.Float(test.Low), api.Float(test.High))
		case plan.Between:
			event += fmt.Sprintf(" (between %s and %s)", api.Float(test.Low), api.Float(test.High))
		case plan.Is, plan.Changes:
			if a.ValueWord == "" {
				event += fmt.Sprintf(" (%s)", test.Match.Text)
			}
		case plan.Stuck:
			event = "was stuck at " + a.Reading()
		case plan.Silent:
			event = "fell silent"
		}
		break
	}
	if outcome := a.Outcome(); outcome != "" {
		event += "; " + outcome
	}
	if a.Standing == api.Withdrawn {
		event = "raised an alert that was withdrawn"
	}
	return fmt.Sprintf("F%s: %s %s", a.Place()[1:], subject, event)
}
