package cli

import (
	"fmt"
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
