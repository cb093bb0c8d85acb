package lang

import (
	"fmt"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/ontrends"
	"github.com/windsnap/windsnap/internal/rule/plan"
)

var functionNouns = map[plan.Func]string{
	plan.Mean: "average", plan.Max: "highest value", plan.Min: "lowest value", plan.Total: "total",
	plan.Spread: "spread (highest minus lowest)", plan.RMS: "root mean square", plan.Peak: "largest swing from zero",
	plan.StdDev: "standard deviation",
}

// readBack says the rule in plain words.
func (c *checker) readBack(cost Cost) string {
	out := []string{c.sayRead()}
	if c.plan.OnTrends {
		out = append(out, sayTrends(&c.plan.Condition))
	}
	for _, text := range c.whileTexts() {
		out = append(out, "It checks a turbine "+text+".")
	}
	if last := len(c.plan.While) - 1; last >= 0 && c.plan.While[last].Within > 0 {
		out = append(out, c.sayWithin(&c.plan.While[last]))
	}
	for i, s := range c.plan.Steps {
		out = append(out, map[bool]string{true: "It ", false: "Then it "}[i == 0]+c.sayStep(s)+".")
	}
	out = append(out, c.sayStations()...)
	if c.plan.Records != nil {
		out = append(out, c.sayRecording(c.sayWhen(c.plan.Tests[0])))
	} else {
		out = append(out, c.sayTests(), c.sayClear())
	}
	if c.plan.Message != "" && c.plan.Records == nil {
		out = append(out, `The alert says "`+c.plan.Message+`".`)
	}
	out = append(out, c.saySaved(cost))
	if len(c.plan.Steps) > 0 {
		first, n := c.plan.Steps[0], c.names.perTurbine(c.plan.Read)
		if first.Func == plan.Mean && first.Group == plan.Turbine && n > 1 && !c.value.derived {
			if check := c.plan.Tests[0].Check; check == plan.Above {
				adjective := map[bool]string{true: "hot", false: "high"}[c.value.quantity == temperature]
				out = append(out, fmt.Sprintf("One %s sensor can hide in an average of %d. To catch it, put 'take highest' after 'group by turbine'.", adjective, n))
			} else if check == plan.Below {
				out = append(out, fmt.Sprintf("One low sensor can hide in an average of %d. To catch it, put 'take lowest' after 'group by turbine'.", n))
			}
		}
	}
	return strings.Join(out, " ")
}

func (c *checker) sayRead() string {
	sensors, turbines, stations, fleet := 0, 0, 0, 0
	models := map[int]int{}
	c.eachWatched(func(_ int, t *catalog.Turbine) {
		if models[t.Model]++; t.Station {
			stations++
		}
	})
	for model, n := range models {
		sensors, turbines = sensors+n*c.names.onModel(c.plan.Read, model), turbines+n
	}
	for _, f := range c.cat.Farms {
		fleet += f.TurbineCount()
	}
	what := both(firstFew(c.sayKinds()))
	if c.spelled(c.plan.Read) == "all sensors" {
		what = "all sensors"
	}
	if v := c.valueOf(c.plan.Read); v.mixed {
		what += ", each in its own unit,"
	} else if v.symbol != "" {
		what += ", in " + v.symbol + ","
	}
	turbines -= stations
	where := counted(turbines, "turbine")
	if turbines < fleet {
		where = thousands(turbines) + " of " + counted(fleet, "turbine")
	}
	if turbines == 0 {
		where = counted(stations, "station")
	} else if stations > 0 {
		where += " and " + counted(stations, "station")
	}
	if text := c.placesText(); text != "" {
		where += " (" + text + ")"
	}
	return fmt.Sprintf("This rule reads %s on %s: %s in all.", what, where, counted(sensors, "sensor"))
}

// sayKinds lists what the rule reads by name, with the counts of the models that have it.
func (c *checker) sayKinds() []string {
	counts, numbers := map[string][]int{}, map[string][]int{}
	for _, s := range c.plan.Read {
		k := &c.cat.Kinds[s.Kind]
		counts[k.Name] = sortedSet(append(counts[k.Name], c.names.size(s)))
		numbers[k.Name] = sortedSet(append(numbers[k.Name], mapped(s.Only, func(i int) int { return i + 1 })...))
	}
	return mapped(c.names.kindNames(c.plan.Read), func(name string) string {
		if len(numbers[name]) > 0 {
			return name + " " + both(ranges(numbers[name]))
		} else if slices.Max(counts[name]) > 1 {
			return either(mapped(counts[name], thousands)) + " " + name + " sensors"
		}
		return name
	})
}

func (c *checker) sayStep(s plan.Step) string {
	each, other := "", both(c.names.spell(s.Other))
	if s.Group != "" {
		each = " across each " + string(s.Group)
	}
	switch {
	case s.Curves != nil:
		other = "what the turbine's power curve gives for the average " + other + " of the same " + lasting(s.OtherWindow)
	case s.Peers != "":
		other = "the median of " + map[plan.Level]string{plan.Farm: "the farm's other turbines", plan.Neighbours: "the turbine's neighbours"}[s.Peers]
	default:
		other = map[bool]string{false: "the same turbine's ", true: "the farm's "}[c.names.areOfFarm(kindsOf(s.Other))] + other
	}
	switch {
	case s.Op == plan.Take && functionNouns[s.Func] == "":
		return "counts the values" + strings.TrimPrefix(s.Text, "count") + each
	case s.Op == plan.Take:
		return "takes the " + functionNouns[s.Func] + each
	case s.Op == plan.Rolling:
		return "takes the " + functionNouns[s.Func] + " of the last " + lasting(s.Window) + each
	case s.Op == plan.Band:
		return "keeps only the vibration of" + strings.TrimPrefix(s.Text, "band") + ", and takes its level (root mean square) from the last " + lasting(s.Window)
	case s.Op == plan.Change:
		return "takes the change since " + lasting(s.Window) + " earlier (a fall is negative)"
	case s.Op == plan.Rate:
		return "takes the rate of change over the last " + lasting(s.Window) + " (a fall is negative)"
	case s.Op == plan.Difference:
		return "takes the difference from " + other + ", which is never negative"
	case s.Percent:
		return "works out by what percentage that is above " + other + " (below is negative)"
	}
	return "subtracts " + other
}

// sayWhen says when a test is met.
func (c *checker) sayWhen(t plan.Test) string {
	subject, who := "the result is", "a sensor"
	if len(c.plan.Steps) == 0 {
		subject = "a reading is"
	}
	if t.Group != "" {
		who = "every sensor of a " + string(t.Group)
	}
	switch {
	case t.Check == plan.Silent:
		return who + " has sent nothing" + forText(t.For)
	case t.Check == plan.Stuck:
		return who + " keeps sending the same value" + forText(t.For)
	case t.Match != nil:
		return sayCodes(c.testText(t))
	case t.For > 0:
		return subject + " " + c.testText(t) + " without a break"
	}
	return subject + " " + c.testText(t)
}

func (c *checker) sayTests() string {
	tests := mapped(c.plan.Tests, func(t plan.Test) string {
		return map[plan.Severity]string{plan.Warn: "a warning", plan.Alert: "an alert", plan.Critical: "a critical alert"}[t.Severity] + " when " + c.sayWhen(t)
	})
	each := "sensor"
	if level := c.keyLevel(); level != "" {
		each = string(level)
	}
	text := "It raises " + both(tests) + ", separately for each " + each + "."
	if slices.ContainsFunc(c.plan.Tests, c.hasSeveralCodes) {
		text += " Each new value that does so is an alert of its own."
	}
	return text
}

// hasSeveralCodes reports whether a test can be met by one value after another.
func (c *checker) hasSeveralCodes(t plan.Test) bool {
	if t.Match == nil || t.Times > 0 {
		return false
	}
	twoValued := t.Match.Mask != 0 || c.value.whole && c.value.reach.width() <= 1
	return t.Check == plan.Changes || !twoValued && (t.Match.Not || len(t.Match.In) != 1)
}

// sayCodes turns "it is 4" into "a reading is 4".
func sayCodes(test string) string {
	if rest, ok := strings.CutPrefix(test, "it "); ok {
		return "a reading " + rest
	}
	return test
}

func (c *checker) sayClear() string {
	switch clear := c.plan.Clear; {
	case clear.Manual:
		return "The alert stays until somebody clears it."
	case clear.Check != "":
		return "The alert ends when the value is " + strings.TrimPrefix(c.clearText(), "clear ") + "."
	case slices.ContainsFunc(c.plan.Tests, func(t plan.Test) bool { return t.Times > 0 }):
		return "The alert ends once the count is under that number and the value is normal, for " + lasting(clear.For) + "."
	case c.plan.OnTrends:
		return "The alert ends after " + lasting(ontrends.Periods(clear.For).Start()) + " back to normal."
	default:
		return "The alert ends after " + lasting(clear.For) + " back to normal."
	}
}

func (c *checker) saySaved(cost Cost) string {
	parts := []string{"the rule's inputs and results"}
	if c.plan.OnTrends {
		parts[0] = "the sensors that it is about"
	}
	each := "Each alert saves"
	if c.plan.Records != nil {
		each, parts[0] = "Each snapshot has", "the rule's inputs"
	}
	if c.savesDefaults() {
		var names []string
		if kinds := c.names.related; len(kinds) > 0 {
			names = c.savedNames(kinds)
		}
		parts = append(parts, "that turbine's "+both(append(names, "the rest of the input's component")))
	}
	for _, s := range c.saves {
		if s.From != plan.Farms && c.names.areOfFarm(s.Kinds) {
			s.place = "the farm"
		}
		parts = append(parts, both(firstFew(c.savedNames(s.Kinds)))+" from "+s.place)
	}
	link := "the satellite link"
	if cost.Farms > 1 {
		link = fmt.Sprintf("the satellite link on each of %d farms", cost.Farms)
	}
	return fmt.Sprintf("%s %s before and %s after of %s. That is %s, and %s of %s.",
		each, lasting(plan.Before), lasting(plan.After), strings.Join(parts, "; "), counted(cost.Sensors, "sensor"), cost.linkTime(), link)
}
