package lang

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// site has two makers' turbines, with their own names and numbers.
func site(t testing.TB) *catalog.Catalog {
	t.Helper()
	cat, err := catalog.Import(nil, strings.NewReader(`name,count,unit,hz,min,max,kind,states,models
Gear oil temperature,1,°C,10
Active power,1,kW,10
pitch,3,deg,10
battery,2,V,10
Reactive power 1,1,kvar,10
yaw position,1,deg,10,0,360,analog
turbine state,1,,1,,,state,0=stopped; 7=generating; 8=derated; 12=cable untwist; 13=idling; 14=off,V90
turbine state,1,,1,,,state,100=producing; 5=stopped; 6=idling,SWT-2.3-82
alarm code,1,,1,,,,3130=pitch 1 fault
`), strings.NewReader(`farm,farm name,turbine,turbine name,model,hz
1,Towie,HOT_T10,,V90
1,Towie,HOT_T11,,V90,0.1
1,Towie,HOT_T12,,V90
1,Towie,13,A1,SWT-2.3-82
2,Bay,1,A1,SWT-2.3-82
2,Bay,2,Old Mill,V90
2,Bay,10,,V90
`))
	if err != nil {
		t.Fatal(err)
	}
	return cat
}

func TestTurbinesAndModelsByName(t *testing.T) {
	cat := site(t)
	for typed, want := range map[string]string{
		"only hot_t10":                     "ok only farm 1 turbine HOT_T10",
		"only turbines HOT_T10 to HOT_T12": "ok only farm 1 turbines HOT_T10 to HOT_T12",
		"except HOT_T10 and Old Mill":      `ok except farm 1 turbine HOT_T10, farm 2 turbine "Old Mill"`,
		"only Bay A1":                      "ok only farm 2 turbine A1",
		"only turbine A1 of Towie":         "ok only farm 1 turbine A1",
		"only farm 2 T10":                  "ok only farm 2 turbine 10",
		"only model v90":                   "ok only model V90",
		"except SWT-2.3-82":                "ok except model SWT-2.3-82",
		"only Bay model V90":               "ok only farm 2 turbines 2 and 10",
		"only A1":                          "ask only model SWT-2.3-82",
		"only turbine 10":                  "ask only farm 1 turbine HOT_T10, farm 2 turbine 10",
		"only turbine 11":                  "ok only farm 1 turbine HOT_T11",
		"only turbine HOT_T99":             "stop ",
		"only Bay HOT_T10":                 "stop ",
		"only HOT_T12 to HOT_T10":          "stop ",
		"only model V80":                   "stop ",
	} {
		r := checked(t, "read active power | "+typed+" | alert if below 0", cat)
		if got := string(r.Outcome) + " " + strings.TrimSuffix(strings.TrimPrefix(r.Tidy, "read Active power | "), " | alert if below 0 kW"); got != want {
			t.Errorf("%s: got %s: %s", typed, got, r.Message)
		}
	}
}

func TestEachMakersStates(t *testing.T) {
	cat := site(t)
	r := checked(t, "read active power | only while producing | alert if below 0", cat)
	if want := map[sample.KindID][]float64{6: {7, 8}, 7: {100}}; r.Outcome != OK || !maps.EqualFunc(r.Plan.While[0].InByKind, want, slices.Equal) {
		t.Errorf("%s %+v", r.Message, r.Plan)
	}
	for rule, want := range map[string]string{
		"read active power | only while not idling for 5s | alert if below 0":    "ok read Active power | only while not idling for 5s | alert if below 0 kW",
		"read active power | only while cable untwist | alert if below 0":        `ok read Active power | only while "cable untwist" | alert if below 0 kW`,
		"read alarm code | alert if it is pitch 1 fault or 3200 to 3299":         `ok read alarm code | alert if it is one of "pitch 1 fault" or 3200 to 3299`,
		"read alarm code | warn if it is not 0 | critical if bit 9 changes":      "ok read alarm code | warn if it is not 0 | critical if bit 9 changes",
		"read turbine state | only model V90 | alert if it is off":               `ok read turbine state | only model V90 | alert if it is "off"`,
		"read turbine state | alert if it is cable untwist":                      "stop The catalogue doesn't say which numbers",
		"read active power | only while faulted | alert if below 0":              "stop The catalogue has no turbine state sensor that says",
		"read yaw position | rolling mean 10s | alert if above 100":              "ask Yaw position looks like a direction",
		"read active power | alert if silent for 5s":                             "ask A working sensor here reports only every 10s",
		"read active power | except HOT_T11 | alert if silent for 5s":            "ok read Active power",
		"read alarm code | only HOT_T11 | alert if it changes 10 times in 1 min": "ask A sensor here reports only every 10s",
		"read gearbox oil pressure | critical if below 1.5 bar":                  "stop No sensor is called",
		"read pitch, battery | alert if stuck for 1 min":                         "ok read pitches, batteries |",
	} {
		r := checked(t, rule, cat)
		got := string(r.Outcome) + " " + r.Tidy
		if r.Problem != nil {
			got = string(r.Outcome) + " " + r.Message + r.Problem.Fix
		}
		if !strings.HasPrefix(got, want) || r.Problem != nil && r.Problem.Fix != "" {
			t.Errorf("%s: got %s", rule, got)
		}
	}
}

func TestATurbinesOwnRateCounts(t *testing.T) {
	cat := site(t)
	farm := cat.Farm(1)
	read := checked(t, "read active power | alert if above 16 for 15s", cat).Plan.Read[0]
	if slow, fast := read.StaleOn(cat, farm.Turbine(11)), read.StaleOn(cat, farm.Turbine(10)); slow != 15*sample.Second || fast != plan.Stale {
		t.Errorf("stale after %v and %v", slow, fast)
	}
	if read := checked(t, "read active power | only Bay | alert if above 16", cat).Plan.Read; !reflect.DeepEqual(read, whole(kindsOf(read))) {
		t.Errorf("a rule on fast turbines allows for slow ones: %+v", read)
	}
}

func TestAComparisonSavesTheOddTurbinesStreams(t *testing.T) {
	r := checked(t, "read gearbox oil temp | compare with farm | warn if above 8", fleet)
	parts := r.Plan.Scope(fleet, 1, plan.Key{Turbine: 7, Kind: r.Plan.Read[0].Kind, Sensor: 1}, plan.Window(0), -sample.Forever)
	if len(parts) != 2 || len(parts[0].Turbines) != 90 || !slices.Equal(parts[1].Turbines, []int{7}) || !slices.Contains(parts[1].Kinds, kindsNamed("wind speed")[0]) {
		t.Errorf("%+v", parts)
	}
}

func TestStartersSuitTheCatalogue(t *testing.T) {
	if got := NewVocabulary(fleet).Starters(); len(got) != 5 {
		t.Errorf("%+v", got)
	}
	if got := NewVocabulary(site(t)).Starters(); !slices.Equal(got, []Starter{{"A sensor gone quiet", "read Gear oil temperature | warn if silent for 30s"}}) {
		t.Errorf("%+v", got)
	}
}

func TestCompletionInsideAName(t *testing.T) {
	for typed, want := range map[string]string{
		"read gearbox bea^ temp | alert if above 9":  "read gearbox bearing temp | alert if above 9",
		"read gearbox bea^ring temps 3":              "read gearbox bearing temp 3",
		"read gearbox b^ temp, power":                "read gearbox bearing temp, power",
		"read gearbox o^il pressure":                 "read gearbox oil temp",
		"read power | only while wind s^ above 5":    "read power | only while wind speed above 5",
		"read power | gr^ by turbine | take highest": "read power | group by turbine | take highest",
	} {
		before, after, _ := strings.Cut(typed, "^")
		text := before + after
		c := NewVocabulary(fleet).Complete(text, len(before))
		if got := text[:c.Start] + c.Items[0].Text + text[c.Items[0].End:]; got != want {
			t.Errorf("%s: got %s", typed, got)
		}
	}
}

func FuzzCheckOnASite(f *testing.F) {
	for _, rule := range []string{
		"read alarm code | only Towie HOT_T10 to HOT_T12, Bay model V90 | alert if it is not one of pitch 1 fault, 1-4",
		`read pitch | except A1 of Bay | only while turbine state is "off" or idling and alarm code bit 3 is on | warn if between 1 and 2`,
	} {
		f.Add(rule)
	}
	cat := site(f)
	f.Fuzz(func(t *testing.T, text string) { checked(t, text, cat) })
}

func TestANameNeverStandsForAnotherTurbine(t *testing.T) {
	cat := catalog.Reference(2, 4)
	for i, name := range []string{"WTG-04", "WTG-03", "WTG-02", "WTG-01"} {
		cat.Farms[1].Turbines[i].Name = name
	}
	for typed, want := range map[string]string{
		"only farm 1 turbine WTG-03":        "'WTG-03' is on farm 2, and not on farm 1.",
		"only farm 1 turbines T1 to WTG-03": "'WTG-03' is on farm 2, and not on farm 1.",
		"only farm 2 turbine WTG-3":         "No turbine here is called 'WTG-3'.",
		"except WTG-17":                     "No turbine here is called 'WTG-17'.",
		"only WTG-04 to 3":                  "Write both turbines by name, or both by number.",
	} {
		if r := checked(t, "read power | "+typed+" | alert if below 0", cat); r.Outcome != Stop || !strings.Contains(r.Message, want) {
			t.Errorf("%s: got %s: %s", typed, r.Outcome, r.Message)
		}
	}
}

func TestAStateThatGoesByAnotherSensorNamesIt(t *testing.T) {
	for state, want := range map[string]Outcome{"turbine state": Ask, "operating mode": OK} {
		cat, err := catalog.Import(nil, strings.NewReader(`name,count,unit,hz,kind,states
power,1,kW,10
`+state+`,1,,1,state,0=idle; 1=producing
oil pump state,1,,1,state,0=stopped; 1=running
`), strings.NewReader("farm,turbine\n1,1\n"))
		if err != nil {
			t.Fatal(err)
		}
		for _, word := range []string{"turbine is running", "not stopped"} {
			r := checked(t, "read power | only while "+word+" | alert if below 0", cat)
			if told := r.Message + strings.Join(r.Notes, " "); r.Outcome != want || !strings.Contains(told, "by oil pump state") {
				t.Errorf("%s beside %s: %s: %s", word, state, r.Outcome, told)
			}
		}
	}
}

func TestTheMeanOfADirectionWithNoRangeIsQuestioned(t *testing.T) {
	cat, err := catalog.Import(nil, strings.NewReader(`name,count,unit,hz,min,max
yaw error,1,deg,10
yaw misalignment,1,deg,10,-180,180
wind direction,1,deg,10
`), strings.NewReader("farm,turbine\n1,1\n1,2\n"))
	if err != nil {
		t.Fatal(err)
	}
	for steps, want := range map[string]Outcome{
		"yaw error | rolling mean 5s":              Ask,
		"yaw error | group by farm | take average": Ask,
		"yaw error": OK,
		"yaw error | minus wind direction | rolling mean 5s": OK,
		"yaw misalignment | rolling mean 5s":                 OK,
		"wind direction | rolling mean 5s":                   OK,
	} {
		if r := checked(t, "read "+steps+" | alert if above 10", cat); r.Outcome != want {
			t.Errorf("%s: %s: %s", steps, r.Outcome, r.Message)
		}
	}
}

func TestASensorThatNoWatchedTurbineHasIsQuestioned(t *testing.T) {
	cat, err := catalog.Import(nil,
		strings.NewReader("name,unit,hz,models\noil temp,°C,1,\ncooler temp,°C,1,new\nfan speed,rpm,1,old"),
		strings.NewReader("farm,turbine,model\n1,1,old\n1,2,new"))
	if err != nil {
		t.Fatal(err)
	}
	for only, want := range map[string]Outcome{"only turbine 1": Ask, "only turbine 2": OK, "only farm 1": OK} {
		r := checked(t, "read oil temp | "+only+" | only while cooler temp above 20 | alert if above 80", cat)
		if r.Outcome != want || strings.Contains(r.Message, "None of the turbines that this rule watches has cooler temp") != (want == Ask) {
			t.Errorf("%s: %s: %s", only, r.Outcome, r.Message)
		}
	}
}

func TestARuleReadsANodeID(t *testing.T) {
	cat, err := catalog.Import(nil, strings.NewReader("name,unit,hz,tags\npower,kW,1,ns=2;s=WTUR.W\nwind,m/s,1,ns=2;s=WMET.V"), strings.NewReader("farm,turbine\n1,1"))
	if err != nil {
		t.Fatal(err)
	}
	if r := checked(t, `read "ns=2;s=WTUR.W" | alert if above 80`, cat); r.Tidy != "read power | alert if above 80 kW" {
		t.Errorf("%q: %s", r.Tidy, r.Message)
	}
}
