//go:build known

package lang

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
)

// This is expected to fail: see known/README.md.

func TestKnownStationOfAnEarlierLayout(t *testing.T) {
	for cell, want := range map[string]int{"1": 2, "": 1} {
		cat := must.Get(catalog.Import(nil, strings.NewReader("name,unit,hz,station\npower,kW,1,\nmast wind speed,m/s,1,met mast"),
			strings.NewReader("farm,turbine,feeder,station\n1,1,1,\n1,,"+cell+",met mast")))
		cat.Farms[0].Turbines[1].Feeder = 1 // As release 0.4.0 stored both.
		r := Check("read all sensors | group by feeder | alert if silent for 10s", cat, nil)
		if got := len(r.Plan.Watched(cat, 1)); got != want {
			t.Errorf("with the mast's cell %q, feeder 1 has %d members, want %d", cell, got, want)
		}
	}
}
