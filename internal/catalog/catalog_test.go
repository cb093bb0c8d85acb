package catalog

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

const (
	siteSensors = `name,component,count,unit,hz,min,max,kind,aliases,tags,models,on change
bearing temp,gearbox,2,°C,0.5,-50,200,,BrgT,B_front;B_rear,V90,
bearing temp,gearbox,3,°C,10,-50,200,,BrgT,,V112,
power,grid,1,kW,10,-100,2500.5,,P_avg,,,
door,tower,1,,0.1,0,1,switch,,,V112,yes
`
	siteLayout = `farm,farm name,turbine,model,feeder,neighbours
2,Bay,1,V90,1,2
2,Bay,2,V112,1,1;7
2,Bay,7,V112,2,1;2
`
)

func imported(t *testing.T, previous *Catalog, sensors, layout string) *Catalog {
	t.Helper()
	c, err := Import(previous, strings.NewReader(sensors), strings.NewReader(layout))
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestReferenceTurbine(t *testing.T) {
	c := Reference(2, 12)
	sensors, rate := 0, 0.0
	for _, k := range c.Kinds {
		sensors, rate = sensors+k.Count, rate+float64(k.Count)*k.Hz
	}
	if err := c.Validate(); err != nil || sensors != 1000 || rate != 19920 || c.Farm(2).Turbine(11).Feeder != 2 {
		t.Errorf("%d sensors at %v samples/s: %v", sensors, rate, err)
	}
}

func TestLookup(t *testing.T) {
	c := imported(t, nil, siteSensors, siteLayout)
	names := c.Names()
	for _, want := range []struct {
		turbine   int
		typed, is string
	}{
		{1, "b_REAR", "bearing temp 2"}, {1, "BrgT_1", "bearing temp 1"}, {2, " Bearing  temp 3", "bearing temp 3"}, {2, "P_avg", "power"},
		{1, "bearing temp 3", ""}, {2, "B_rear", ""}, {2, "BrgT", ""}, {1, "door", ""}, {1, "power 2", ""}, {9, "power", ""},
	} {
		got := ""
		if s, ok := names.Lookup(c.Farm(2).Turbine(want.turbine), want.typed); ok {
			got = c.Kinds[s.Kind].SensorName(s.Index)
		}
		if got != want.is {
			t.Errorf("%+v: got %q", want, got)
		}
	}
}

func TestSheetsAsSaved(t *testing.T) {
	got := imported(t, nil, "Sensors of Bay;;\r\n\r\n"+
		"Plain name;Component;Unit;Rate (Hz);Range;Class;Alias;Tag;Model;Report on change;Qty;Notes\r\n"+
		"bearing temp;Gearbox;\xb0C;0,5;-50 to 200;;BrgT;\"B_front; B_rear\";V90;no;2;new in May\r\n"+
		"bearing temp;Gearbox;\xb0C;10 Hz;-50..200;analogue;BrgT;-;V112;;3\r\n;;;\r\n"+
		"power;grid;kW;10;-100-2500,5;;P_avg;;all\r\n"+
		"door;tower;;0,1;0 to 1;Switch;;;v112;x\r\n",
		"Site\tSite name\tWTG\tType\tFeeder\tNeighbors\n2\tBay\tT07\tv112\tF2\t1-2\n2.0\t\tT01\tV90\tF1\tT02\n2\tBay\tWTG-2\tV112\tF1\t7, 1\n")
	if want := imported(t, nil, siteSensors, siteLayout); !reflect.DeepEqual(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}

func TestARowForEachSensor(t *testing.T) {
	c := imported(t, nil, "tag,name,unit,rate\nP2,pitch 2,deg,10\nP1,pitch 1,deg,10\nS1,stage 1,bar,10\nS2,stage 2,kW,10\n", "farm,turbine\n1,1\n")
	if k := c.Kinds[0]; len(c.Kinds) != 3 || k.Name != "pitch" || k.Count != 2 || strings.Join(k.Tags, " ") != "P1 P2" || c.Kinds[1].Name != "stage 1" {
		t.Errorf("%+v", c.Kinds)
	}
}

func TestExportImportsToTheSame(t *testing.T) {
	for _, c := range []*Catalog{Reference(2, 12), imported(t, nil, siteSensors, siteLayout)} {
		again, err := Import(c, nil, nil)
		if err != nil {
			t.Fatal(err)
		}
		if again.Version--; !reflect.DeepEqual(again, c) {
			t.Errorf("got  %+v\nwant %+v", again, c)
		}
	}
}

func TestKindIDsAreStable(t *testing.T) {
	first := imported(t, nil, siteSensors, siteLayout)
	second := imported(t, first, `name,component,count,unit,hz,models
wind,weather,1,m/s,1,
power,grid,1,MW,10,
bearing temp,gearbox,4,°C,10,V112
bearing temp,gearbox,2,°C,10,V90
`, siteLayout)
	// The door is gone and power has a new unit, so ids 2 and 3 are in no model.
	if got := second.InUse(); second.Version != 2 || len(got) != 4 || got[1] != 1 || got[2] != 4 || second.Kinds[1].Count != 4 || second.Kinds[3].Name != "door" {
		t.Errorf("%v %+v", got, second.Kinds)
	}
	third := imported(t, second, siteSensors, siteLayout)
	if err := errors.Join(second.Follows(first), third.Kinds[2].sameAs(&first.Kinds[2]), third.Kinds[3].sameAs(&first.Kinds[3])); err != nil {
		t.Error(err)
	}
	if first.Follows(second) == nil {
		t.Error("a catalogue that forgets kinds was accepted")
	}
}

func (k *Kind) sameAs(o *Kind) error {
	if !reflect.DeepEqual(k, o) {
		return errors.New(k.Name + " did not get its id back")
	}
	return nil
}

func TestFaultsNameTheirRow(t *testing.T) {
	for _, c := range []struct{ old, typed, want string }{
		{"kW,10", "kW,fast", `sensor sheet, line 4, column "hz": "fast" is not a number`},
		{"kW,10", "kW,0.001", "sensor sheet, line 4: 0.001 Hz is too slow"},
		{"-100,2500.5", "2500,-100", "line 4: the range 2500 to -100"},
		{"-100,2500.5", "-100,", "line 4: give both min and max"},
		{"B_front;B_rear", "B_front", "line 2: there are 1 tags for 2 sensors"},
		{"P_avg", "b_rear", `line 4: "b_rear" is already a name or tag of "bearing temp"`},
		{"door,", "=door,", "line 5: the name \"=door\" can't begin"},
		{"V112,yes", "V112,yes\nTotal,,7,,31", `line 6, column "name": "Total" looks like a row of totals`},
		{"switch", "swich", `line 5: the kind "swich"`},
		{"3,°C", "3,°F", "line 3: another model has"},
		{"V112,yes", "V121,yes", `line 5: no turbine in the layout is of the model "V121"`},
		{"unit,", "unti,", `the header has no column "unit"`},
		{"2,Bay,7", "2,Bay,2", "layout sheet, line 4: farm 2 has a turbine 2 already, on line 3"},
		{"1;7", "1;8", "layout sheet, line 3: neighbour 8"},
		{"1;7", "01-Jul", "made a date of it"},
		{"7,V112", "7,V211", `line 4, column "model"`},
		{"2,Bay,7", "Bay,Bay,7", `line 4, column "farm": "Bay" is not a farm's number`},
	} {
		sheet := func(s string) *strings.Reader { return strings.NewReader(strings.Replace(s, c.old, c.typed, 1)) }
		if _, err := Import(nil, sheet(siteSensors), sheet(siteLayout)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v", c.typed, err)
		}
	}
}

func TestLoadJSON(t *testing.T) {
	want := imported(t, nil, siteSensors, siteLayout)
	good, _ := json.Marshal(want)
	path := filepath.Join(t.TempDir(), "catalogue.json")
	for old, typed := range map[string]string{"": "", `"model":1`: `"model":2`, `"kinds":[0,`: `"kinds":[9,`, `"id":7`: `"id":2`, `"count":2`: `"count":0`, `"id":3`: `"id":4`} {
		if err := os.WriteFile(path, bytes.Replace(good, []byte(old), []byte(typed), 1), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := Load(path, ""); (old == "") != (err == nil) || err == nil && !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %v", typed, err)
		}
	}
}

func FuzzImport(f *testing.F) {
	f.Add(siteSensors, siteLayout)
	f.Add("tag;name;unit;rate;range\nP2;pitch 2;deg;10;0-1\nP1;pitch 1;deg;10;0-1\n", "farm,turbine\n1,1\n")
	f.Fuzz(func(t *testing.T, sensors, layout string) {
		c, err := Import(nil, strings.NewReader(sensors), strings.NewReader(layout))
		if err != nil {
			return
		}
		if again, err := Import(c, nil, nil); err != nil || !reflect.DeepEqual(again.InUse(), c.InUse()) {
			t.Errorf("its own export gives %+v, %v", again, err)
		}
	})
}
