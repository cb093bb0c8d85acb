package catalog

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
)

func TestAnImportAsksHowEachUndeclaredNodeReports(t *testing.T) {
	for cell, isAsked := range map[string]bool{"": true, "yes": false, "no": false} {
		sheet := "name,unit,hz,on change,node\noil,,1," + cell + ",i=1\ndoor,,1,yes,i=2\npower,,1,,"
		c := must.Get(Import(nil, strings.NewReader(sheet), strings.NewReader("farm,turbine,address\n1,1,opc.tcp://plc")))
		again := must.Get(Import(c, strings.NewReader(string(c.SensorSheet())), nil))
		for _, notes := range [][]string{c.Notes(new(Catalog)), again.Notes(c)} {
			if text := strings.Join(notes, " "); strings.Contains(text, "only when they change: oil?") != isAsked {
				t.Errorf("with %q: %s", cell, text)
			}
		}
	}
}
