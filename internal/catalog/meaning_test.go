package catalog

import (
	"slices"
	"strings"
	"testing"
)

func TestASensorThatComesToReportOnChangeGetsANewID(t *testing.T) {
	const head = "name,unit,hz,on change\n"
	first := imported(t, nil, head+"door,,1,\n", oneTurbine)
	second := imported(t, first, head+"door,,1,yes\n", oneTurbine)
	if second.Names().Find("door")[0].Kind != 1 || second.Kinds[0].OnChange {
		t.Errorf("the kinds are %+v", second.Kinds)
	}
	edited := *first
	edited.Kinds = slices.Clone(first.Kinds)
	edited.Kinds[0].OnChange = true
	if edited.Follows(first) == nil {
		t.Error("it may change in place")
	}
}

func TestATagStaysWithItsSensor(t *testing.T) {
	const head = "name,unit,hz,tags\n"
	first := imported(t, nil, head+"access,,1,Door;Hatch\noil,bar,1,P1\nbrake,bar,1,P2\n", oneTurbine)
	for rows, isRefused := range map[string]bool{
		"access,,1,Hatch;Door\noil,bar,1,P1\nbrake,bar,1,P2\n":      true,
		"access,,1,Lift;Door;Hatch\noil,bar,1,P1\nbrake,bar,1,P2\n": true,
		"access,,1,Door;Hatch\noil,bar,1,P2\nbrake,bar,1,P1\n":      true,
		"access,,1,DOOR;Hatch;Lift\noil,bar,1,P1\nbrake,bar,1,P2\n": false,
		"access,,1,Gate;Hatch\noil,bar,1,P3\nbrake,bar,1,\n":        false,
		"access,,1,Hatch\noil,bar,1,P1\nbrake,bar,1,P2\n":           false,
	} {
		_, err := Import(first, strings.NewReader(head+rows), nil)
		if isRefused != (err != nil) || isRefused && !strings.Contains(err.Error(), "would take on the past of") {
			t.Errorf("%q: %v", rows, err)
		}
	}
	swapped := *first
	swapped.Kinds = slices.Clone(first.Kinds)
	swapped.Kinds[0].Tags = []string{"Hatch", "Door"}
	if swapped.Follows(first) == nil {
		t.Error("a whole catalogue may swap them")
	}
}

func TestANameStaysWithItsSensorWhenASecondIsAdded(t *testing.T) {
	const head = "name,count,unit,hz,aliases\n"
	for name, sheets := range map[string][]string{
		"oil":    {"oil,1,bar,1,\n", "oil,2,bar,1,\n", "oil,3,bar,2,\n", "gear oil,3,bar,2,oil\n"},
		"P":      {"oil,1,bar,1,P\n", "oil,2,bar,1,P\n"},
		"pump 1": {"pump 1,1,bar,1,\n", "pump 1,1,bar,1,\npump 2,1,bar,1,\n"},
	} {
		var cat *Catalog
		for _, rows := range sheets {
			cat = imported(t, cat, head+rows, oneTurbine)
			if s, ok := cat.Names().Lookup(&cat.Farms[0].Turbines[0], name); !ok || s.Index != 0 {
				t.Errorf("under %q, %q is %v, %v", rows, name, s, ok)
			}
		}
	}
	pair := imported(t, imported(t, nil, head+"oil,2,bar,1,\n", oneTurbine), head+"oil,3,bar,1,\n", oneTurbine)
	if s, ok := pair.Names().Lookup(&pair.Farms[0].Turbines[0], "oil"); ok {
		t.Errorf("the name of a set that never was one sensor is %v", s)
	}
}
