package cli_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/events"
)

func TestEvents(t *testing.T) {
	sh, start := newShell(t), sample.At(time.Now().Add(-72*time.Hour).Truncate(24*time.Hour))
	day, state := start.UTC().Format(time.DateOnly), sh.backend.Config().Catalog.Names().Find("turbine state")[0].Kind
	log := events.Log{Hold: sample.Second, Tracks: []events.Track{{{From: start, To: start + sample.Minute, Value: 1}, {From: start + sample.Minute, To: start + 2*sample.Minute, Value: 4}}}}
	row := trend.Row{Group: sample.Group{Turbine: 2, Kind: state}, Period: trend.PeriodOf(start), Version: 1, Events: log.Append(nil)}
	must.Do(sh.backend.Trends.Put(t.Context(), 1, trend.Chunks([]trend.Row{row})))

	const faulted = "turbine state went from 1 (producing) to 4 (faulted)"
	sh.run("events,--turbine,2,--code,faulted,--since,"+day, day+" 00:01:00.000Z  farm 1, turbine 2  "+faulted, "may have had others", day+" 00:02:00Z", "nothing was seen")
	sh.run("events,--limit,1", faulted, "There are older events")
	sh.run("events,--only,switches", "farm 1, turbines 1-90  generator fan command, yaw command, stop command, status bit: nothing was seen")
	sh.run("events,--turbine,3", "No event is listed")
	sh.run("events,--except,turbine state,--turbine,2", "No event is listed")
	sh.run("events,--format,csv,--until,"+day, "time,after,farm", ",1,2,turbine state,change,4,faulted,1,producing,"+faulted)
	sh.run("events,--turbine,2,--json", `"was_word": "producing"`)
	sh.run("events,--sensor,power", "error:", "has no events")
}
