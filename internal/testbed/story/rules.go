package story

import (
	_ "embed"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/testbed/sim"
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

// quiet adds a rule whose limit is higher than any story takes its sensors.
func (t *teller) quiet(format string, args ...any) {
	t.rule(Rule{Name: fmt.Sprintf("quiet %d", len(t.Rules)+1), Text: fmt.Sprintf(format, args...), Class: Other})
}

// analogKinds lists the analog kinds of which a turbine has at most so many sensors.
func (t *teller) analogKinds(most int) []catalog.Kind {
	cat := sim.Shape{Sensors: t.Sensors}.Catalog()
	return slices.DeleteFunc(cat.Kinds, func(k catalog.Kind) bool {
		return k.Class != catalog.Analog || k.Count > most || !slices.Contains(cat.Models[0].Kinds, k.ID)
	})
}

// highLimit draws a limit near the top of a kind's range.
func highLimit(dice *rand.Rand, kind catalog.Kind) float64 {
	return math.Round(100*(kind.Min+(0.96+0.03*dice.Float64())*(kind.Max-kind.Min))) / 100
}

// turbineSteps draws steps that stay within a turbine, and the test that follows them.
func turbineSteps(dice *rand.Rand, kind catalog.Kind) string {
	window := pick(dice, "5s", "10s", "10s", "30s", "1 min")
	steps := pick(dice, "", "", "rolling mean "+window+" | ", "rolling mean "+window+" | ", "rolling max "+window+" | ",
		"group by turbine | take highest | ", "group by turbine | rolling mean "+window+" | ",
		"only while producing | rolling mean "+window+" | ")
	limit := highLimit(dice, kind)
	return fmt.Sprintf("%s%s if above %g%s", steps, pick(dice, "warn", "alert", "critical"), limit, pick(dice, "", "", " for 5s"))
}

func (t *teller) wholeKindRules() {
	for _, text := range wholeKindRules {
		t.quiet("%s", text)
	}
}

// fewTurbineRules brings the rules in force to a number, with quiet ones over a few turbines each.
func (t *teller) fewTurbineRules(total int) {
	kinds := t.analogKinds(math.MaxInt)
	dice := t.dice(drawQuiet)
	for len(t.Rules) < total {
		kind, few := pick(dice, kinds...), t.fewTurbines(dice)
		t.quiet("read %s | %s | %s", kind.Name, few, turbineSteps(dice, kind))
	}
}

// manyRules is single with 5,000 rules. 500 are on every turbine: of those, 50 are across
// turbines, and 20 look back an hour.
func manyRules(t *teller) {
	single(t)
	t.wholeKindRules()
	dice := t.dice(drawEverywhere)
	few := t.analogKinds(3)
	for range size(t, 49, 4) { // One of the whole-kind rules is across turbines too.
		kind := pick(dice, few...)
		steps := pick(dice, "group by farm | take average", "group by feeder | take highest", "group by feeder | rolling mean 10s", "compare with farm")
		t.quiet("read %s | %s | warn if above %g", kind.Name, steps, highLimit(dice, kind))
	}
	for range size(t, 20, 2) {
		kind := pick(dice, few...)
		t.quiet("read %s | rolling %s 1 hour | warn if above %g", kind.Name, pick(dice, "mean", "max"), highLimit(dice, kind))
	}
	kinds := t.analogKinds(math.MaxInt)
	for len(t.Rules) < size(t, 500, 40) {
		kind := pick(dice, kinds...)
		t.quiet("read %s | %s", kind.Name, turbineSteps(dice, kind))
	}
	t.fewTurbineRules(size(t, 5000, 300))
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
