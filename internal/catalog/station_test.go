package catalog

import (
	"reflect"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
)

const (
	stationSensors = "name,unit,hz,station\nmast wind speed,m/s,1,met mast\nwind speed,m/s,1,\nbusbar voltage,kV,10,substation\n"
	stationLayout  = "farm,turbine,station\n1,,met mast\n1,1,\n1,,substation\n"
)

func TestAStationHasOnlyItsOwnSensorsAndKeepsItsNumber(t *testing.T) {
	cat := must.Get(Import(nil, strings.NewReader(stationSensors), strings.NewReader(stationLayout)))
	farm := cat.Farm(1)
	for kind, id := range []int{60001, 1, 60002} {
		holder := cat.HolderOf(farm, farm.Turbine(1), cat.Kinds[kind].ID)
		if holder.ID != id || len(cat.Models[holder.Model].Kinds) != 1 {
			t.Errorf("kind %d is held by %+v, of the model %+v", kind, holder, cat.Models[holder.Model])
		}
	}
	if related := cat.Related(); len(related) != 1 || farm.TurbineCount() != 1 || strings.Contains(strings.Join(cat.Notes(&Catalog{}), ""), "mast") {
		t.Errorf("it saves %v by default, has %d turbines, and notes %q", related, farm.TurbineCount(), cat.Notes(&Catalog{}))
	}
	if again := must.Get(Import(cat, nil, nil)); !reflect.DeepEqual(again.Farms, cat.Farms) || !reflect.DeepEqual(again.Kinds, cat.Kinds) {
		t.Errorf("its own sheets give %+v", again)
	}
	next := must.Get(Import(cat, nil, strings.NewReader("farm,turbine,station\n1,1,\n1,,substation\n2,1,\n2,,met mast")))
	if got := next.Names().Turbine(1, "Substation"); got.ID != 60002 {
		t.Errorf("the substation is now %+v", got)
	}
}

func TestATurbineThatStoodForAStationBecomesOne(t *testing.T) {
	old := must.Get(Import(nil, strings.NewReader("name,unit,hz,models\npower,kW,1,V90\nmast temp,°C,1,mast"), strings.NewReader("farm,turbine,model\n1,1,V90\n1,99,mast")))
	cat := must.Get(Import(old, strings.NewReader("name,unit,hz,station\npower,kW,1,\nmast temp,°C,1,mast"), strings.NewReader("farm,turbine,model,station\n1,1,V90,\n1,99,,mast")))
	if err := cat.Follows(old); err != nil || len(cat.Kinds) != 2 || cat.StationWith(cat.Farm(1), 1).ID != 99 {
		t.Errorf("%v: %+v", err, cat)
	}
}

func TestStationsThatARuleCouldNotTellApartAreRefused(t *testing.T) {
	for _, c := range [][3]string{
		{"wind speed,m/s,1,met mast", "", "line 5"},
		{"", "1,,met mast", "could not tell them apart"},
		{"", "1,,lidar", `line 5, column "station": no row`},
	} {
		_, err := Import(nil, strings.NewReader(stationSensors+c[0]), strings.NewReader(stationLayout+c[1]))
		if err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%q: %v", c, err)
		}
	}
}

// Such columns were once ignored.
func TestALayoutsOwnColumnCalledStationMakesNone(t *testing.T) {
	cat := must.Get(Import(nil, strings.NewReader("name,unit,hz\npower,kW,1"), strings.NewReader("farm,turbine,station\n1,1,2304510")))
	if cat.IsStation(1, 1) {
		t.Error("turbine 1 is a station")
	}
}
