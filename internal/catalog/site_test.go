package catalog

import (
	"cmp"
	"reflect"
	"slices"
	"strings"
	"testing"
)

const oneTurbine = "farm,turbine\n1,1\n"

// survivesItsSheets fails unless a catalogue's own sheets import to the same.
func survivesItsSheets(t *testing.T, c *Catalog) {
	t.Helper()
	again, err := Import(c, nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	again.Version--
	if !reflect.DeepEqual(again, c) {
		t.Errorf("got  %+v\nwant %+v", again, c)
	}
}

func TestCommasInTags(t *testing.T) {
	for row, want := range map[string]string{
		`1,"DB10,REAL4",`: "DB10,REAL4", `,"DB10,REAL4;",`: "DB10,REAL4", `,"DB10,REAL4; DB10,REAL8",`: "DB10,REAL4|DB10,REAL8",
		`2,"A, B",`: "A|B", `,,"DB1,X0;"`: "DB1,X0", `,"DB10,REAL4",`: "", `,,"A,B"`: "", `3,"A,B",`: "",
	} {
		c, err := Import(nil, strings.NewReader("name,unit,hz,count,tags,aliases\noil,bar,1,"+row), strings.NewReader(oneTurbine))
		if err != nil {
			if want != "" || !strings.Contains(err.Error(), "could be one name or 2") {
				t.Errorf("%s: %v", row, err)
			}
			continue
		}
		if got := strings.Join(slices.Concat(c.Kinds[0].Tags, c.Kinds[0].Aliases), "|"); got != want {
			t.Errorf("%s: got %s", row, got)
		}
		survivesItsSheets(t, c)
	}
}

func TestDirectionsNeedNoKind(t *testing.T) {
	for row, want := range map[string]Class{
		"Nacelle position,°,0,360,": Direction, "x,deg,-180,180,": Direction, "Wind direction,,,,": Direction, "Vane 1,degrees,,,": Direction,
		"Nacelle position,°,0,360,analog": Analog, "Nacelle position,°,-1080,1080,": Analog, "Pitch position,deg,-5,95,": Analog,
		"Exhaust,°C,0,360,": Analog, "Yaw direction,,-1,1,": Analog,
	} {
		c := imported(t, nil, "name,unit,min,max,kind,hz\n"+row+",1", oneTurbine)
		if said := strings.Contains(strings.Join(c.Notes(&Catalog{}), " "), "are directions"); c.Kinds[0].Class != want || said != (want == Direction) {
			t.Errorf("%s: got %q, said %v", row, c.Kinds[0].Class, said)
		}
		survivesItsSheets(t, c)
	}
}

func TestARenamedSensorKeepsItsIDAndItsOldName(t *testing.T) {
	const head = "name,unit,hz,tags,aliases,kind\n"
	first := imported(t, nil, head+"ActPow,kW,1,P1\nblade,deg,1,A;B\nshaft,rpm,1\nyaw,deg,1\nbrake temp,°C,1\n", oneTurbine)
	second := imported(t, first, head+"cabinet temp,°C,1\npower,kW,1,P1\npitch angle,deg,1,A;B\nrotor speed,rpm,1,,shaft\nyaw,deg,1,,,direction\n", oneTurbine)
	for name, want := range map[string]Sensor{"ActPow": {0, 0}, "power": {0, 0}, "blade 2": {1, 1}, "shaft": {2, 0}, "yaw": {3, 0}, "cabinet temp": {5, 0}} {
		if got, ok := second.Names().Lookup(second.Farm(1).Turbine(1), name); !ok || got != want {
			t.Errorf("%s: got %v", name, got)
		}
	}
	notes := strings.Join(second.Notes(first), " ")
	if err := second.Follows(first); err != nil || !strings.Contains(notes, `"ActPow" is now "power"`) || !strings.Contains(notes, "changed: brake temp. Restart") {
		t.Error(err, notes)
	}
	survivesItsSheets(t, second)

	// Another sensor may take the old name. Blades whose tags change places are other sensors.
	third := imported(t, second, head+"power,kW,1,P1\nActPow,kW,1,P2\npitch,deg,1,B;A\n", oneTurbine)
	if got := third.Names().Find("ActPow"); len(got) != 1 || got[0].Kind != 6 || third.Names().Find("pitch")[0].Kind != 7 {
		t.Errorf("%v %+v", got, third.Kinds)
	}
}

func TestARenameToADroppedSensorsNameKeepsTheIDInUse(t *testing.T) {
	var c *Catalog
	for _, row := range []string{"power,kW,1,", "ActPow,kW,1,P1", "power,kW,1,P1"} {
		c = imported(t, c, "name,unit,hz,tags\n"+row, oneTurbine)
	}
	if got := c.Names().Find("ActPow"); !slices.Equal(got, []Sensor{{1, 0}}) || c.Kinds[1].Name != "power" {
		t.Errorf("%v %+v", got, c.Kinds)
	}
	survivesItsSheets(t, c)
}

func TestTurbinesByName(t *testing.T) {
	c := imported(t, nil, "name,unit,hz\npower,kW,1\n", `farm,turbine,turbine name,neighbours
1,HOT_T10,,MAR_A1; B1
1,1,MAR_A1,HOT_T10 B1
1,2.0,B1,1.0
1,T03,,"2,0"
2,10,,
`)
	for name, want := range map[string]int{"hot_t10": 10, "10": 10, "B1": 2, "WTG-003": 3, "A1": 0, "T4": 0} {
		if got := c.Names().Turbine(1, name); (got == nil) != (want == 0) || got != nil && got.ID != want {
			t.Errorf("%s: got %+v", name, got)
		}
	}
	for id, want := range map[int][]int{10: {1, 2}, 1: {2, 10}, 2: {1}, 3: {2}} {
		if got := c.Farm(1).Turbine(id).Neighbours; !slices.Equal(got, want) {
			t.Errorf("turbine %d has the neighbours %v", id, got)
		}
	}
	if c.Names().Turbine(2, "HOT_T10") != nil {
		t.Error("another farm's name was found")
	}
	survivesItsSheets(t, c)
	for rows, want := range map[string]string{"1,1,A\n1,2,a": `called "a" already`, "1,1,2\n1,2,": "number of another", "1,A1,\n1,B1,": "under 'turbine name'"} {
		if _, err := Import(c, nil, strings.NewReader("farm,turbine,turbine name\n"+rows)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", rows, err)
		}
	}
}

func TestDefaultStreamsAndStates(t *testing.T) {
	c := imported(t, nil, `name,unit,hz,kind,states,snapshot
Active power,kW,1
Reactive power,kvar,1
Main shaft speed,rpm,1
Tower acceleration,m/s²,1
Pitch position blade A,deg,1
Wind speed,m/s,1,,,no
Generator speed,rpm,1,,,yes
Generator state,,1,state,7=Producing; -1: no contact; 0=stopped
`, oneTurbine)
	var names []string
	for _, id := range c.Related() {
		names = append(names, c.Kinds[id].Name)
	}
	if got := strings.Join(names, ", "); got != "Active power, Main shaft speed, Tower acceleration, Pitch position blade A, Generator speed, Generator state" {
		t.Error(got)
	}
	if notes := c.Notes(&Catalog{}); len(notes) != 1 || !strings.Contains(notes[0], "for: nacelle temp. ") {
		t.Error(notes)
	}
	if got := c.Kinds[7].StateNames(); !slices.Equal(got, []StateName{{-1, "no contact"}, {0, "stopped"}, {7, "producing"}}) {
		t.Error(got)
	}
	survivesItsSheets(t, c)
	for states, want := range map[string]string{"1=a;1=b": "listed once", "running": "not a number and its word", `"1=a, 2=b"`: "not a number and its word", "1=": "is empty"} {
		if _, err := Import(c, strings.NewReader("name,unit,hz,states\nx,,1,"+states), nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", states, err)
		}
	}
	if reference := Reference(1, 1); reference.Notes(reference) != nil {
		t.Error(reference.Notes(reference))
	}
}

func TestATypedNameIsNeverTakenForAnotherTurbine(t *testing.T) {
	c := Reference(2, 4)
	c.Farms[1].Turbines[0].Name, c.Farms[1].Turbines[1].Name, c.Farms[1].Turbines[2].Name = "WTG-03", "BAY_T02", "WTG-01"
	for _, one := range []struct {
		farm int
		name string
		want int
	}{
		{2, "wtg-03", 1}, {2, "3", 3}, {2, "Turbine 3", 3}, {2, "T2", 2}, {2, "T4", 4}, {1, "T3", 3},
		{2, "WTG-3", 0}, {2, "T3", 0}, {1, "WTG-03", 0},
	} {
		if got := cmp.Or(c.Names().Typed(one.farm, one.name), &Turbine{}); got.ID != one.want {
			t.Errorf("%+v: got turbine %d", one, got.ID)
		}
	}
}

func TestANodeIDIsOneTag(t *testing.T) {
	for row, want := range map[string]string{
		`,ns=2;s=WTUR.W`: "ns=2;s=WTUR.W", `1,ns=2;s=WTUR.W`: "ns=2;s=WTUR.W", `,ns=2;s=A; ns=2;i=7;i=2258`: "ns=2;s=A|ns=2;i=7|i=2258",
		`,svr=1;nsu=urn:site:plc;s=W`: "svr=1;nsu=urn:site:plc;s=W", `,"ns=3;s=DB10,REAL4"`: "ns=3;s=DB10,REAL4", `,NS=2; s=W`: "NS=2;s=W",
		`,"ns=2;s=A, ns=2;s=B"`: "ns=2;s=A|ns=2;s=B", `2,ns=2;s=A;B`: "ns=2;s=A|B", `,ns=2;s=A;B`: "",
	} {
		c, err := Import(nil, strings.NewReader("name,unit,hz,count,tags\npower,kW,1,"+row), strings.NewReader(oneTurbine))
		if err != nil {
			if want != "" || !strings.Contains(err.Error(), "give the count") {
				t.Errorf("%s: %v", row, err)
			}
			continue
		}
		if got := strings.Join(c.Kinds[0].Tags, "|"); got != want {
			t.Errorf("%s: got %s", row, got)
		}
		survivesItsSheets(t, c)
	}
}
