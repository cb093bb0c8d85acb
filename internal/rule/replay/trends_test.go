package replay

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/trend/scada"
)

// In both files, turbine 1's oil is 8 °C warmer for the fourth day.
func TestRulesOnTrends(t *testing.T) {
	for _, c := range []struct {
		steps    string
		turbines int
		options  *scada.Options
	}{{"rolling mean 2 h", 1, nil}, {"rolling mean 2 h | compare with farm", 4, &scada.Options{}}} {
		var file, out strings.Builder
		file.WriteString("time,turbine,gearbox oil temp\n")
		for i := range 5 * 144 * c.turbines {
			at, turbine, temp := i/c.turbines, 1+i%c.turbines, 60
			if turbine == 1 && at/144 == 3 {
				temp += 8
			}
			fmt.Fprintf(&file, "%s,%d,%d\n", time.Date(2024, 3, 1, 0, 10*at, 0, 0, time.UTC).Format(time.RFC3339), turbine, temp)
		}
		job := Job{
			Rules: File{Reader: strings.NewReader("read gearbox oil temp | " + c.steps + " | change over 2 days | warn if above 3.5")}, Samples: File{Reader: strings.NewReader(file.String())},
			Fleet: catalog.Reference(1, 9), Trends: c.options, JSON: true, Out: &out, Notes: io.Discard,
		}
		err := job.Run(t.Context())
		for _, want := range []string{`"raised"`, `"time":"2024-03-04T01:00:00`, `"value":4,`, `"cleared"`, `"time":"2024-03-05T01:10:00`, `"alerts":1,`} {
			if err != nil || !strings.Contains(out.String(), want) {
				t.Fatalf("%s lacks %s: %v\n%s", c.steps, want, err, &out)
			}
		}
	}
}
