package lang

import (
	"encoding/json"
	"math"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

var fleet = catalog.Reference(14, 90)

const firstRule = "read gearbox temps | group by turbine | rolling mean 10s | alert if above 95"

func readFile(t testing.TB, path string) string {
	t.Helper()
	b, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(b)
}

// checked is Check, with the promises that hold for any text.
func checked(t *testing.T, text string, cat *catalog.Catalog) Result {
	t.Helper()
	r := Check(text, cat, nil)
	if r.Message == "" || strings.Contains(r.Message, "%!") && !strings.Contains(text, "!") || (r.Outcome == OK) != (r.Problem == nil) {
		t.Errorf("%q: %+v", text, r)
	}
	if _, err := json.Marshal(r); err != nil {
		t.Errorf("%q: %v", text, err)
	}
	Source{Text: text}.Report("rule", r)
	if r.Problem != nil && r.Problem.Fix != "" && Check(r.Problem.Fix, cat, nil).Outcome == Stop {
		t.Errorf("%q: the fix %q is refused", text, r.Problem.Fix)
	}
	if r.Outcome != Stop {
		if again := Check(r.Tidy, cat, nil); again.Tidy != r.Tidy || !reflect.DeepEqual(again.Plan, r.Plan) {
			t.Errorf("%q tidies to %q, and that to %q: %s\n%+v\n%+v", text, r.Tidy, again.Tidy, again.Message, r.Plan, again.Plan)
		}
	}
	return r
}

func TestSampleRulesNeedNoQuestion(t *testing.T) {
	rules := Split(readFile(t, "testdata/rules.txt"))
	if len(rules) != 39 || rules[1].Line != 5 || !strings.HasPrefix(rules[1].Comment, "Tell me when any one") {
		t.Fatalf("got %d rules, the second %+v", len(rules), rules[1])
	}
	for _, rule := range rules {
		if r := checked(t, rule.Text, fleet); r.Outcome != OK {
			t.Errorf("%s: %s", rule.Text, r.Message)
		}
	}
}

func TestAnyBlankAfterReadBeginsARule(t *testing.T) {
	for _, space := range []string{" ", "\t", "\u00a0", "\u3000"} {
		rules := Split(strings.ReplaceAll("read power | alert if below 1\nread power | alert if above 9\n", " ", space))
		if len(rules) != 2 || checked(t, rules[1].Text, fleet).Tidy != "read power | alert if above 9 kW" {
			t.Errorf("%q: got %+v", space, rules)
		}
	}
}

func TestSampleSlips(t *testing.T) {
	for line := range strings.Lines(readFile(t, "testdata/slips.jsonl")) {
		var slip struct{ Slip, Typed, Outcome, As string }
		if err := json.Unmarshal([]byte(line), &slip); err != nil {
			t.Fatal(err)
		}
		r := checked(t, slip.Typed, fleet)
		if slip.Outcome == "same" && (r.Outcome != OK || r.Tidy != Check(slip.As, fleet, nil).Tidy) ||
			slip.Outcome != "same" && (string(r.Outcome) != slip.Outcome || r.Problem.Fix == "" && slip.Slip != "No alert") {
			t.Errorf("%s: %+v", slip.Slip, r)
		}
	}
}

func caseLines(t testing.TB) []string {
	expand := strings.NewReplacer("G |", "read gearbox temps | group by turbine |", `G\n`, "read gearbox temps | group by turbine\n", `\n`, "\n")
	lines := slices.DeleteFunc(strings.Split(readFile(t, "testdata/cases.txt"), "\n"), func(l string) bool { return l == "" || l[0] == '#' })
	return mapped(lines, expand.Replace)
}

func TestCases(t *testing.T) {
	var kind, rule string
	var r Result
	for _, line := range caseLines(t) {
		detail, indented := strings.CutPrefix(line, "  ")
		switch {
		case !indented:
			kind, rule, _ = strings.Cut(line, " ")
			if r = checked(t, rule, fleet); kind == "same" && (r.Tidy != rule || r.Outcome != OK) || kind != "same" && kind != string(r.Outcome) {
				t.Errorf("%s\n\tgot %s %q: %s", line, r.Outcome, r.Tidy, r.Message)
			}
		case kind == "same":
			if other := checked(t, detail, fleet); other.Outcome != OK || other.Tidy != rule || !reflect.DeepEqual(other.Plan, r.Plan) {
				t.Errorf("%s\n\tgot %s %q: %s", detail, other.Outcome, other.Tidy, other.Message)
			}
		case detail[0] == '~' && strings.Contains(r.Message, detail[2:]):
		case detail[0] == '>' && r.Problem != nil && r.Problem.Fix == detail[2:]:
		case detail == "!" && r.Problem != nil && r.Problem.Fix == "":
		case detail[0] == '^' && r.Problem != nil && r.Problem.Spot == detail[2:]:
		default:
			t.Errorf("%s\n\twant %s\n\tgot %s %+v", rule, detail, r.Message, r.Problem)
		}
	}
}

func kindsNamed(names ...string) []sample.KindID {
	return sortedSet(mapped(names, func(name string) sample.KindID { return fleet.Names().Find(name)[0].Kind }))
}

func TestFirstRulePlan(t *testing.T) {
	want := &plan.Plan{
		Condition: plan.Condition{
			Read:  whole(kindsNamed("gearbox bearing temp", "gearbox oil temp")),
			Steps: []plan.Step{{Op: plan.Rolling, Func: plan.Mean, Group: plan.Turbine, Window: 10 * sample.Second, Unit: "°C", Text: "rolling mean 10s"}},
			Tests: []plan.Test{{Severity: plan.Alert, Check: plan.Above, High: 95}},
			Clear: plan.Clear{For: 10 * sample.Second}, Unit: "°C",
		},
		Related: []plan.Related{{OwnComponent: true, From: plan.Turbine, Kinds: kindsNamed(
			"gearbox vibration", "generator vibration", "main bearing vibration", "tower acceleration", "pitch angle", "pitch setpoint",
			"pitch motor current", "pitch battery voltage", "power", "nacelle temp", "wind speed", "rotor speed", "turbine state")}},
	}
	r := Check(firstRule, fleet, nil)
	if !reflect.DeepEqual(r.Plan, want) {
		t.Errorf("got  %+v\nwant %+v", r.Plan, want)
	}
	for _, part := range []string{"1,260 turbines", "8,820 sensors", "°C", "after 10s", "satellite link", "hide in an average", "take highest"} {
		if !strings.Contains(r.ReadBack, part) {
			t.Errorf("the read-back lacks %q: %s", part, r.ReadBack)
		}
	}
}

func TestPlanDetails(t *testing.T) {
	for rule, holds := range map[string]func(Result) bool{
		"read all sensors | group by turbine | alert if silent for 10s": func(r Result) bool {
			return r.Plan.Tests[0].Group == plan.Turbine && r.Cost.Sensors == 1000
		},
		"read power | group by farm | take total | alert if below 10": func(r Result) bool { return r.Plan.Related == nil && r.Cost.Sensors == 90 },
		"read power | alert if below 10 | snapshot only power from whole farm": func(r Result) bool {
			return len(r.Plan.Related) == 1 && r.Cost.Samples == 90*50*60
		},
		"read power | except farm 7 turbine 12 | alert if below 10": func(r Result) bool {
			return len(r.Plan.Turbines) == 14 && len(r.Plan.Turbines[7]) == 89 && !slices.Contains(r.Plan.Turbines[7], 12)
		},
		"read yaw error | change over 1s | rolling mean 1s | rolling std dev 1s | rolling max 1s | warn if above 5": func(r Result) bool {
			return slices.Equal(mapped(r.Plan.Steps, func(s plan.Step) bool { return s.Wraps }), []bool{true, true, true, false})
		},
		"read power | only while nacelle direction between 350 and 10 | warn if below 10": func(r Result) bool {
			g := r.Plan.While[0]
			return g.Passes(0, 350) && g.Passes(0, 0) && g.Passes(0, 10) && !g.Passes(0, 180)
		},
		"read power | only while producing and not curtailed | warn if below 10": func(r Result) bool {
			return r.Plan.While[0].Passes(0, catalog.StateCurtailed) && !r.Plan.While[1].Passes(0, catalog.StateCurtailed)
		},
	} {
		if r := checked(t, rule, fleet); r.Outcome == Stop || !holds(r) {
			t.Errorf("%s: %s %+v %+v", rule, r.Message, r.Plan, r.Cost)
		}
	}
}

// TestEveryCombination joins each form of each step with each of the others.
func TestEveryCombination(t *testing.T) {
	cat := catalog.Reference(5, 12)
	steps := []string{"", "rolling mean 10s", "rolling max 1s", "rolling min 1s", "rolling rms 1s", "rolling peak 1s", "rolling std dev 1 min", "change over 5s",
		"minus ambient temp", "difference from gearbox oil temp", "compare with farm", "compare with neighbours", "only while not curtailed for 5s", "except turbine 2"}
	merges := []string{"", "take highest", "take lowest", "take average", "take total", "take spread", "count above 5", "count below 5", "rolling mean 1s"}
	tests := []string{"warn if above 5", "alert if below 5 for 1s | clear above 6", "critical if outside 1 to 2 3 times in 1 min | clear manually",
		"warn if stuck for 5s | clear after 1s", "alert if silent for 5s | snapshot pitch from feeder"}
	n := 0
	for _, step := range steps {
		for _, level := range []string{"turbine", "feeder", "farm"} {
			for _, merge := range merges {
				n++
				after := []string{"", "change over 1s", "rolling max 2s"}[n/len(merges)%3]
				rule := strings.Join([]string{"read gearbox bearing temps", step, "group by " + level, merge, after, tests[n%len(tests)]}, " | ")
				if r := checked(t, rule, cat); r.Outcome == Stop {
					t.Errorf("%s: %s", rule, r.Message)
				}
			}
		}
	}
}

// recording is a catalogue as replay builds one from column headings.
func recording(headings ...string) *catalog.Catalog {
	c := &catalog.Catalog{Version: 1, Models: []catalog.Model{{}}, Farms: []catalog.Farm{{ID: 1, Turbines: []catalog.Turbine{{ID: 1, Feeder: 1}}}}}
	for i, name := range headings {
		c.Kinds = append(c.Kinds, catalog.Kind{ID: sample.KindID(i), Name: name, Component: "recording", Count: 1, Hz: 20})
		c.Models[0].Kinds = append(c.Models[0].Kinds, sample.KindID(i))
	}
	return c
}

func TestColumnHeadingsAreNames(t *testing.T) {
	headings := []string{"GenPwr", "BldPitch1", "W-N-01", "kite_0_vx", "co2", "Ts", "ts", "Wind speed (m/s)", "Power, total", "power from grid", "count",
		"1st stage", "42", "all", "Temp.", "producing", "farm", "rate of change", "°C in", "a and b", "a", "rotor's speed"}
	cat := recording(headings...)
	for i, name := range headings {
		for _, rule := range []string{
			"read " + written(name) + " | alert if below 1000",
			`read "` + name + `" | only while "` + name + `" above 3 | alert if below 1000 | snapshot "` + name + `", co2`,
		} {
			if r := checked(t, rule, cat); r.Outcome != OK || !reflect.DeepEqual(r.Plan.Read, whole([]sample.KindID{sample.KindID(i)})) {
				t.Errorf("%s: %s", rule, r.Message)
			}
		}
		checked(t, `read GenPwr | compare with "`+name+`" in % | alert if below -5`, cat)
	}
	for rule, want := range map[string]string{
		"read genpower | alert if below 1000":                     "Did you mean 'GenPwr'",
		"read GenPwr | alert if below 1 MW":                       "GenPwr has no unit",
		"read co2 | only while not curtailed | alert if below 10": "no turbine state sensor",
	} {
		if r := checked(t, rule, cat); r.Outcome != Stop || !strings.Contains(r.Message, want) {
			t.Errorf("%s: %s", rule, r.Message)
		}
	}
}

func TestSiteCatalogue(t *testing.T) {
	cat, err := catalog.Import(nil,
		strings.NewReader("name,component,count,unit,hz,models,tags\noil temp,gearbox,2,°F,1,old,A;B\noil temp,gearbox,4,°F,1,new\nair temp,weather,1,°C,1,\nice,weather,1,mm,1,new\n"),
		strings.NewReader("farm,farm name,turbine,model\n1,North Hill,1,old\n2,Bay,1,new\n2,Bay,5,new\n"))
	if err != nil {
		t.Fatal(err)
	}
	r := checked(t, "read oil temps | only north hill | minus air temp | alert if above 10°C", cat)
	if r.Outcome != OK || r.Plan.Tests[0].High != 18 || math.Abs(100*r.Plan.Steps[0].Scale+r.Plan.Steps[0].Shift-212) > 1e-9 || len(r.Plan.Read) != 2 {
		t.Errorf("%s %+v", r.Message, r.Plan)
	}
	if r := checked(t, "read ice | alert if above 1 cm", cat); !strings.Contains(r.ReadBack, "2 of 3 turbines") || r.Plan.Tests[0].High != 10 {
		t.Error(r.Message)
	}
	for names, sensors := range map[string]int{"B": 1, "A, B": 2, "oil temp 1 to 3": 8, "oil temp 4, A": 3, "oil temps 1 and 2": 6} {
		if r := checked(t, "read "+names+" | alert if above 200 | snapshot B", cat); !strings.Contains(r.Message, ": "+counted(sensors, "sensor")+" in all") {
			t.Errorf("%s: %s", names, r.Message)
		}
	}
	if r := checked(t, "read ice | only farm 1 | alert if above 1", cat); r.Outcome != Stop {
		t.Error("a rule that matches no sensor was accepted")
	}
}

type liveFunc func(farm int, g sample.Group) []float64

func (f liveFunc) Latest(farm int, g sample.Group) []float64 { return f(farm, g) }

func TestCurrentValues(t *testing.T) {
	live := liveFunc(func(farm int, g sample.Group) []float64 {
		if farm == 1 && g.Turbine <= 2 {
			return []float64{100, math.NaN()}
		}
		return []float64{70}
	})
	if r := Check(strings.Replace(firstRule, "above", "below", 1), fleet, live); r.Outcome != Ask ||
		r.Message != "This would alert on 1,258 of 1,260 turbines right now. Did you mean 'above 95°C'?" {
		t.Error(r.Message)
	}
	if r := Check(firstRule, fleet, live); r.Outcome != OK || !strings.Contains(r.Message, "2 of 1,260 turbines right now") {
		t.Error(r.Message)
	}
}

func TestOneReadingSaysNothingOfAWindowsExtremes(t *testing.T) {
	live := liveFunc(func(int, sample.Group) []float64 { return []float64{0.01} })
	for _, rule := range []string{
		"read tower vibration | rolling max 10s | alert if above 0.035",
		"read tower vibration | rolling min 10s | alert if above 0.005",
		"read gearbox oil temp | rolling max 10s | alert if above 95",
	} {
		if r := Check(rule, fleet, live); r.Outcome == Stop || strings.Contains(r.Message, "right now") {
			t.Errorf("%s: %s", rule, r.Message)
		}
	}
}

func TestAFarmWithoutReadingsIsNamedAsUntested(t *testing.T) {
	const rule = "read gearbox oil temp | only farms 1 to 3 | warn if above 85 | alert if above 95"
	for heard, want := range []string{"not tested on farms 1 to 3:", "not tested on farms 2 and 3:", "not tested on farm 3:", "not tested"} {
		live := liveFunc(func(farm int, _ sample.Group) []float64 {
			if farm > heard {
				return nil
			}
			return []float64{60}
		})
		if r := Check(rule, fleet, live); strings.Count(r.Message, want) != min(1, 3-heard) {
			t.Errorf("with %d farms heard: %s", heard, r.Message)
		}
	}
}

func TestStatedLimits(t *testing.T) {
	for rule, want := range map[string]string{
		strings.Repeat("read ", 1<<20):                              "4,000 characters",
		"read power" + strings.Repeat(" | rolling mean 1s", 24):     "24 steps",
		firstRule + ` | message "` + strings.Repeat("x", 301) + `"`: "300 characters",
		firstRule + " for 31 days":                                  "30 days",
		" # nothing\n":                                              "empty",
	} {
		if r := checked(t, rule, fleet); r.Outcome != Stop || !strings.Contains(r.Message, want) {
			t.Errorf("%.60s: %s", rule, r.Message)
		}
	}
}

func TestReportMarksTheSpot(t *testing.T) {
	rules := Read(strings.NewReader("\ufeff# One\r\n" + firstRule + "\r\n\r\nread brake temp\r\n  warn if above 90°C | roling mean 10s\r\n"))
	const want = `rules.txt, line 5: I don't know the step 'roling'. Did you mean 'rolling mean 10s'? The offer also answers this: 'rolling mean 10s' comes after the alert, so the alert would not use it. Move it before the alert?

    warn if above 90°C | roling mean 10s
                         ^^^^^^
Suggested rule:
  read brake temp | rolling mean 10s | warn if above 90°C
`
	if got := rules[1].Report("rules.txt", rules[1].Check(fleet, nil)); got != want || len(rules) != 2 {
		t.Errorf("got\n%s", got)
	}
}

func TestComplete(t *testing.T) {
	for typed, want := range map[string]string{
		"re":                                      "read",
		"read gearbox o":                          "read gearbox oil temp",
		"read gearbox te":                         "read gearbox temps",
		"read oil pres":                           "read gearbox oil pressure",
		"read wtur_w":                             "read WTUR_W",
		"read power | ro":                         "read power | rolling",
		"read power | only w":                     "read power | only while",
		"read power | rolling ":                   "read power | rolling mean",
		"read power | only while not cu":          "read power | only while not curtailed",
		"read power | only while wind speed ab":   "read power | only while wind speed above",
		"read power | alert if si":                "read power | alert if silent",
		"read power | snapshot pitch, wi":         "read power | snapshot pitch, wind speed",
		"read power | snapshot pitch from whole ": "read power | snapshot pitch from whole farm",
		`read power | message "a | ro`:            "",
	} {
		got := ""
		if c := NewVocabulary(fleet).Complete(typed+" | rest", len(typed)); len(c.Items) > 0 {
			got = typed[:c.Start] + c.Items[0].Text
		}
		if got != want {
			t.Errorf("%q: got %q", typed, got)
		}
	}
}

func FuzzCheck(f *testing.F) {
	for _, rule := range Split(readFile(f, "testdata/rules.txt")) {
		f.Add(rule.Text)
	}
	for _, line := range caseLines(f) {
		_, rule, _ := strings.Cut(line, " ")
		f.Add(rule)
	}
	cat := catalog.Reference(9, 30)
	f.Fuzz(func(t *testing.T, text string) {
		checked(t, text, cat)
		Split(text)
		if c := NewVocabulary(cat).Complete(text, len(text)*2/3); slices.ContainsFunc(c.Items, func(i Item) bool { return c.Start > i.End || i.End > len(text) }) {
			t.Errorf("completion %+v", c)
		}
	})
}

func BenchmarkCheck(b *testing.B) {
	for b.Loop() {
		Check(firstRule, fleet, nil)
	}
}
