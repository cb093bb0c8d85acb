package cli

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
)

func TestAFloodIsNotLedByAWithdrawnAlert(t *testing.T) {
	var flood []api.Alert
	for turbine := 1; turbine <= floodSize+2; turbine++ {
		flood = append(flood, api.Alert{ID: fmt.Sprint(turbine), Key: api.Key{Turbine: turbine}, Time: api.Time(turbine)})
	}
	flood[0].Standing = api.Withdrawn
	rows := fold(flood)
	if len(rows) != 1 || rows[0].Turbine != 2 || !strings.HasPrefix(rows[0].what(), "11 alerts on 11 turbines") {
		t.Errorf("the first of %d rows is on turbine %d: %s", len(rows), rows[0].Turbine, rows[0].what())
	}
}

// together is an alert on each of some turbines at one instant, newest first. Turbine 0 is the farm's own.
func together(second, turbines int) (alerts []api.Alert) {
	for turbine := turbines; turbine >= 0; turbine-- {
		alerts = append(alerts, api.Alert{ID: fmt.Sprintf("%02d", turbine+second), Key: api.Key{Turbine: turbine}, Time: api.Time(second) * 1e9})
	}
	return alerts
}

func TestALaterFaultIsNotFoldedIntoAFlood(t *testing.T) {
	var got []string
	for _, r := range fold(slices.Concat(together(50, 12), together(30, 12)[:1], together(10, 12))) {
		words, _, _ := strings.Cut(r.what(), ";")
		got = append(got, r.ID+": "+words)
	}
	if want := []string{"50: 13 alerts on 12 turbines", "42: 0 (rule 0)", "10: 13 alerts on 12 turbines"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}
