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
