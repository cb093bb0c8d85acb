package catalog

import (
	"fmt"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
)

// Each story is the rows of some imports, and what turbines 1 and 2, of the models A and B, have after the last.
func TestWhichImportsKeepAnID(t *testing.T) {
	for name, c := range map[string]struct {
		sheets []string
		want   string
	}{
		"another component":        {[]string{"t,x,3,K,,", "t,y,3,K,,"}, "0 3 [] [x], 0 3 [] [x]"},
		"and back":                 {[]string{"t,x,3,K,,", "t,y,3,K,,", "t,x,3,K,,"}, "0 3 [] [y], 0 3 [] [y]"},
		"another unit":             {[]string{"t,x,3,K,,", "t,x,3,°C,,"}, "1 3 [] [], 1 3 [] []"},
		"a smaller count":          {[]string{"t,x,3,K,a;b;c,", "t,x,2,K,a;b,", "t,x,1,K,a,"}, "0 1 [b c] [], 0 1 [b c] []"},
		"and a new name":           {[]string{"t,x,3,K,a;b;c,", "u,x,2,K,a;b,"}, "0 2 [c] [], 0 2 [c] []"},
		"one comes back":           {[]string{"t,x,3,K,a;b;c,", "t,x,1,K,a,", "t,x,2,K,a;b,"}, "0 2 [c] [], 0 2 [c] []"},
		"another takes its place":  {[]string{"t,x,2,K,a;b,", "t,x,1,K,a,", "t,x,2,K,a;e,"}, "1 2 [] [], 1 2 [] []"},
		"one moves up":             {[]string{"t,x,3,K,a;b;c,", "t,x,2,K,a;c,"}, "1 2 [] [], 1 2 [] []"},
		"one gets its own row":     {[]string{"t,x,3,K,a;b;c,", "t,x,2,K,a;b,\nu,x,1,K,c,"}, "1 2 [] [], 1 2 [] []"},
		"split by count":           {[]string{"t,x,3,K,,", "t,x,2,K,,B\nt,x,3,K,,A"}, "0 3 [] [], 1 2 [] []"},
		"split by component":       {[]string{"t,x,3,K,,", "t,y,3,K,,B\nt,x,3,K,,A"}, "0 3 [] [], 1 3 [] []"},
		"each model keeps its own": {[]string{"t,x,2,K,a;b,A\nt,x,3,K,a;b;c,B", "t,x,2,K,a;b,B\nt,x,3,K,a;b;c,A"}, "0 3 [] [], 1 2 [c] []"},
	} {
		var cat *Catalog
		for _, rows := range c.sheets {
			sheet := "name,component,count,unit,tags,models,hz\n" + strings.ReplaceAll(rows, "\n", ",1\n") + ",1"
			cat = must.Get(Import(cat, strings.NewReader(sheet), strings.NewReader("farm,turbine,model\n1,1,A\n1,2,B")))
		}
		for _, cat := range []*Catalog{cat, must.Get(Import(cat, nil, nil))} {
			var got []string
			for _, turbine := range cat.Farms[0].Turbines {
				k := cat.Kinds[cat.Models[turbine.Model].Kinds[0]]
				got = append(got, fmt.Sprint(k.ID, k.Count, k.Retired, k.FormerComponents))
			}
			if strings.Join(got, ", ") != c.want {
				t.Errorf("%s gives %q", name, got)
			}
		}
	}
}

func TestASetThatHasShrunkToOneSensorKeepsItsNumber(t *testing.T) {
	var cat *Catalog
	for _, count := range []string{"2", "1"} {
		cat = must.Get(Import(cat, strings.NewReader("name,unit,hz,count\ndoor,,1,"+count), strings.NewReader("farm,turbine\n1,1")))
	}
	for name, want := range map[string]bool{"door": true, "door 1": true, "door 2": false} {
		if _, found := cat.Names().Lookup(&cat.Farms[0].Turbines[0], name); found != want {
			t.Errorf("%q is found: %v", name, found)
		}
	}
}
