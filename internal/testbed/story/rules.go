package story

import (
	_ "embed"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/catalog"
)

//go:embed reference_rules.txt
var referenceRules string

// wholeKindRules are quiet, and read every sensor of a kind on every turbine.
var wholeKindRules = []string{
	"read gearbox vibration | only while producing | rolling rms 10s | alert if above 90",
	"read generator vibration | rolling peak 1s | alert if above 90",
	"read tower acceleration | rolling peak 1s | critical if above 1.5",
	"read blade strain | alert if outside -4500 to 4500",
	"read bolt load | alert if below 100 for 5s",
	"read converter temp | group by turbine | take highest | alert if above 140 for 30s",
	"read cabinet temp | rolling mean 30s | warn if above 90",
	"read pitch angles | group by turbine | take spread | critical if above 20 for 1s",
	"read generator speed | critical if above 2400 for 200 ms",
	"read gearbox oil pressure | only while producing | critical if below 0.5 for 10s",
	"read dc link voltage | critical if above 1350",
	"read grid frequency | group by farm | take average | alert if outside 46 to 54 for 1s",
}

// quietRules brings the rules in force to 500: a dozen over whole kinds, and the rest
// over a few turbines each. Their limits are higher than any story takes a sensor.
func (t *teller) quietRules() {
	add := func(text string) {
		t.rule(Rule{Name: fmt.Sprintf("quiet %d", len(t.Rules)+1), Text: text, Class: Other})
	}
	for _, text := range wholeKindRules {
		add(text)
	}
	kinds := slices.DeleteFunc(catalog.Reference(0, 0).Kinds, func(k catalog.Kind) bool { return k.Class != catalog.Analog })
	dice := t.dice(drawQuiet)
	for len(t.Rules) < size(t, 500, 30) {
		kind := pick(dice, kinds...)
		turbines := dice.Perm(t.Turbines)[:2+dice.IntN(4)]
		for i := range turbines {
			turbines[i]++
		}
		slices.Sort(turbines)
		window := pick(dice, "5s", "10s", "10s", "30s", "1 min")
		steps := pick(dice, "", "", "rolling mean "+window+" | ", "rolling mean "+window+" | ", "rolling max "+window+" | ",
			"group by turbine | take highest | ", "group by turbine | rolling mean "+window+" | ",
			"only while producing | rolling mean "+window+" | ")
		limit := math.Round(100*(kind.Min+(0.96+0.03*dice.Float64())*(kind.Max-kind.Min))) / 100
		add(fmt.Sprintf("read %s | only turbines %s | %s%s if above %g%s", kind.Name, list(turbines), steps,
			pick(dice, "warn", "alert", "critical"), limit, pick(dice, "", "", " for 5s")))
	}
}

// reference adds the language's example rules. The story does not predict their alerts.
func (t *teller) reference() {
	t.Open = true
	for line := range strings.Lines(referenceRules) {
		if strings.HasPrefix(line, "read ") {
			t.rule(Rule{Name: fmt.Sprintf("reference %d", len(t.Rules)+1), Text: strings.TrimSpace(line), Class: Other, Reference: true})
		}
	}
}
