package replay_test

import (
	"io"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
)

func TestAMarkForNoValueNeitherClearsNorRaises(t *testing.T) {
	var out strings.Builder
	job := newJob("read gearbox oil temp | alert if above 95", strings.NewReader("time,gearbox oil temp\n0,120\n1,-9999\n2,120\n3,60\n4,3276.7\n5,60\n"), &out, io.Discard)
	job.JSON = true
	if err := job.Run(t.Context()); err != nil || strings.Count(out.String(), `"raised"`) != 1 {
		t.Errorf("got %s%v", &out, err)
	}
}

func TestAColumnHasItsSensorsMarksWhateverItsUnitOrModel(t *testing.T) {
	const sheet = "name,unit,hz,min,max,no value,models,aliases\npower,kW,1,0,3500,-777;1,A,P\npower,kW,1,0,3500,-555;2,B,P\n"
	site := must.Get(catalog.Import(nil, strings.NewReader(sheet), strings.NewReader("farm,turbine,model\n1,1,A\n1,2,B\n")))
	for _, c := range []struct {
		headings, cells, limit string
		rings                  bool
	}{
		{"power", "-777", "below 0", false},
		{"power", "-555", "below 0", false},
		{"power", "-600", "below 0", true},
		{"power (MW)", "-9999", "below 0", false},
		{"power (MW)", "-777", "below 0", false},
		{"power (MW)", "1", "above 0.5", true},
		{"power (W)", "65535", "above 0.5", true},
		{"P,power", "5,-9999", "below 0", false},
	} {
		var out strings.Builder
		job := newJob("read power | alert if "+c.limit, strings.NewReader("time,"+c.headings+"\n0,"+c.cells+"\n1,"+c.cells+"\n"), &out, io.Discard)
		job.JSON, job.Fleet = true, site
		if err := job.Run(t.Context()); err != nil || strings.Contains(out.String(), `"raised"`) != c.rings {
			t.Errorf("%s of %s: got %s%v", c.headings, c.cells, &out, err)
		}
	}
}
