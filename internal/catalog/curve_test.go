package catalog

import (
	"slices"
	"strings"
	"testing"
)

func TestPowerCurves(t *testing.T) {
	load := func(rows string) (*Catalog, error) {
		return Import(nil, strings.NewReader("name,unit,hz\npower,kW,1\n"), strings.NewReader("farm,turbine,Power curve\n"+rows))
	}
	want := []CurvePoint{{3, 0}, {12.5, 2000}}
	for _, rows := range []string{"1,1,3=0; 12.5=2000\n1,2\n", "1,1\n1,2,\"12,5 m/s: 2000 kW;3 = 0;\"\n", "1,1,3=0;12.5=2000\n1,2,3=0;12.5=2000\n"} {
		c, err := load(rows)
		if err == nil {
			c, err = Import(c, nil, nil) // Through an export.
		}
		if err != nil || !slices.Equal(c.Models[0].PowerCurve, want) {
			t.Errorf("%q gives %+v, %v", rows, c, err)
		}
	}
	c, err := load("1,1,3=1.1250;4=66.6667;5=166.667\n")
	if err == nil {
		c, err = Import(c, nil, nil)
	}
	if err != nil || !slices.Equal(c.Models[0].PowerCurve, []CurvePoint{{3, 1.125}, {4, 66.6667}, {5, 166.667}}) {
		t.Errorf("many decimals give %+v, %v", c, err)
	}
	for rows, fault := range map[string]string{
		"1,1,3=0\n":                          "2 to 200 points",
		"1,1,3=0;12=1.500\n":                 `"12=1.500" is not a wind speed`,
		"1,1,3=0;12=2 MW\n":                  "its power in kW",
		"1,1,0=3;2000=12\n":                  "the wind first",
		"1,1,3=0;3=5\n":                      "listed once",
		"1,1,3=0;12=2000\n1,2,3=0;12=3000\n": "another curve",
	} {
		if _, err := load(rows); err == nil || !strings.Contains(err.Error(), fault) {
			t.Errorf("%q gives %v, want %q", rows, err, fault)
		}
	}
}
