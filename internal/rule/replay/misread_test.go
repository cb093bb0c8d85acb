package replay_test

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
)

func TestARecordingIsReadRightlyOrRefused(t *testing.T) {
	const oil = "read gearbox oil temp | alert if above 95 for "
	// late has 300 columns, so that the oil's starts after the first batch.
	late := func(seconds, every int) string {
		header := "time (s),gearbox oil temp"
		for i := range 298 {
			header += fmt.Sprint(",c", i)
		}
		return rows(header, 500, func(i int) string {
			cell := ""
			if i >= 300 && i%every == 0 {
				cell = "120"
			}
			return fmt.Sprint(i*seconds, ",", cell, strings.Repeat(",1", 298))
		})
	}
	const spike = ",gearbox oil temp\n0,120\n100,120\n200,60\n"
	const bearings = "read gearbox bearing temps | alert if above 95 for 1 min"
	twoRates := func(step, every int) string {
		return rows("time (s),gearbox bearing temp 1,gearbox bearing temp 2", 400, func(i int) string {
			if i*step%every != 0 {
				return fmt.Sprint(i*step, ",60,")
			}
			return fmt.Sprint(i*step, ",60,120")
		})
	}
	overMidnight := func(first, second string) string {
		return "time,gearbox oil temp\n" + first + " 23:40,120\n" + first + " 23:50,120\n" + second + " 00:00,120\n"
	}
	stamped := func(heading string, times ...string) string {
		return heading + ",gearbox oil temp\n" + strings.Join(times, ",120\n") + ",120\n"
	}
	autumn := func(times ...string) string {
		return rows("time (Europe/Berlin),gearbox oil temp", len(times), func(i int) string { return "2024-10-27 " + times[i] + ",60" })
	}
	const hot = "read gearbox oil temp | alert if above 95"
	noon := []string{"2024-07-01 12:00", "2024-07-01 12:01"}
	for _, c := range []struct{ name, rule, file, want string }{
		{"a late column has the rows' rate", oil + "1 h", late(600, 1), "1 alert"},
		{"a late and sparse column", oil + "1 min", late(1, 10), "starts late, and has a sample only every 10 s"},
		{"two spellings in a set", "read gearbox bearing temps | alert if above 95",
			"time,gearbox bearing temp 1 (°C),gearbox bearing temp 2 (degC)\n0,60,60\n1,60,250\n", "is 250 °C\n1 alert"},
		{"two units in a set", "read gearbox bearing temps | alert if above 95",
			"time,gearbox bearing temp 1 (°C),gearbox bearing temp 2 (°F)\n0,60,60\n1,60,250\n", "in different units"},
		{"another spelling keeps the range", "read yaw error | rolling mean 2s | alert if above 15",
			rows("time,yaw error (deg)", 9, func(i int) string { return fmt.Sprint(i, ",-5") }), "0 alerts"},
		{"msec", oil + "10s", "time (msec)" + spike, "0 alerts in 200ms"},
		{"a unit in the name", oil + "10s", "time_milliseconds" + spike, "0 alerts in 200ms"},
		{"a unit after a slash", oil + "10s", "Time/ms" + spike, "0 alerts in 200ms"},
		{"a unit after a dash", oil + "10s", "time-ms" + spike, "0 alerts in 200ms"},
		{"a unit after a point", oil + "10s", "time.ms" + spike, "0 alerts in 200ms"},
		{"a unit with a capital", oil + "10s", "TimeMs" + spike, "0 alerts in 200ms"},
		{"a unit that is run on", oil + "10s", "TIMEMS" + spike, "0 alerts in 200ms"},
		{"a unit that comes first", oil + "10s", "ms since start" + spike, "0 alerts in 200ms"},
		{"a unit of a day", oil + "10s", "minute of day" + spike, "1 alert in 3h20m"},
		{"a unit with a point", oil + "10s", "Time [sec.]" + spike, "1 alert in 3m20s"},
		{"a unit in the second column", oil + "10s", "row,Time/ms,gearbox oil temp\n10,0,120\n20,100,120\n30,200,60\n", "0 alerts in 200ms"},
		{"an unknown unit after a slash", oil + "10s", "Time/ticks" + spike, `"ticks" is not a known unit of time`},
		{"an interval that is no unit", oil + "10s", "timestamp_100ms" + spike, "1 alert in 3m20s"},
		{"an interval with a capital", oil + "10s", "Time-10Min" + spike, "1 alert in 3m20s"},
		{"two names of time", oil + "10s", "Time/Zeit" + spike, "1 alert in 3m20s"},
		{"a name with a slash in it", oil + "10s", "Time/Stamp" + spike, "1 alert in 3m20s"},
		{"a unit in the middle", oil + "10s", "time_ms_local" + spike, `"ms" may or may not be the unit`},
		{"a unit before the name", oil + "10s", "MSTime" + spike, `"ms" may or may not be the unit`},
		{"a unit with a number", oil + "10s", "time_ms2" + spike, `"ms" may or may not be the unit`},
		{"a unit or an interval", oil + "10s", "timestamp 10 min" + spike, `"min" may or may not be the unit`},
		{"two units", oil + "10s", "seconds in day" + spike, `"seconds" may or may not be the unit`},
		{"an unknown unit in the name", oil + "10s", "time_ticks" + spike, `"ticks" may or may not be the unit`},
		{"a unit in German", oil + "10s", "Zeit_Minuten" + spike, "1 alert in 3h20m"},
		{"brackets end a doubt", oil + "10s", "timestamp 10 min (s)" + spike, "1 alert in 3m20s"},
		{"so does a Unix time", oil + "10s", "time US east,gearbox oil temp\n1700000000,120\n1700000020,120\n", "1 alert in 20s"},
		{"a day that is the zero", oil + "10s", "ms since day start" + spike, "0 alerts in 200ms"},
		{"a slow sensor in a set", bearings, twoRates(1, 10), `"gearbox bearing temp 2" has a sample only every 10 s`},
		{"a slow set", bearings, twoRates(10, 10), "1 alert"},
		{"two rates that both stay fresh", bearings, twoRates(1, 2), "1 alert"},
		{"times after a row number", oil + "10s", "Sample,gearbox oil temp,t [ms]\n10,120,0\n20,120,100\n30,60,200\n", `could be this or "t [ms]"`},
		{"a sensor named time after a clock", oil + "10s", "Index,Clock,gearbox oil temp,pump run time\n1,12:00:00,120,7\n2,12:00:20,120,8\n", "1 alert in 20s"},
		{"a sensor named time after a row number", oil + "10s", "Index,gearbox oil temp,pump run time\n0,120,7\n20,120,8\n", `could be this or "pump run time"`},
		{"elapsed times after a row number", oil + "10s", "Sample,gearbox oil temp,Elapsed time (ms)\n10,120,0\n20,120,100\n", `could be this or "Elapsed time (ms)"`},
		{"a direction in radians", "read nacelle direction | rolling mean 2s | alert if above 3", "time,nacelle direction (rad)\n0,6.26\n1,0.02\n", "in radians"},
		{"an export's qualities", "read gearbox oil temp | alert if above 95",
			"time,gearbox oil temp (°C),gearbox oil temp quality\n0,60,\n1,850,bad\n2,850,uncertain / restated\n3,96,restated\n", "is 96 °C\n1 alert"},
		{"a logger that slows", oil + "30s",
			rows("time,gearbox oil temp", 90, func(i int) string { return fmt.Sprint(max(i, 10*i-540), ",120") }), "slows to a sample every 10 s"},
		{"a day that is no unit", oil + "10s", "time of day" + spike, "1 alert in 3m20s"},
		{"an unknown unit", oil + "10s", "time (ticks)" + spike, `"ticks" is not a known unit of time`},
		{"the year first", oil + "20 min", overMidnight("24-01-15", "24-01-16"), "could have its year first"},
		{"the year first, with slashes", oil + "20 min", overMidnight("24/01/15", "24/01/16"), "could have its year first"},
		{"hours with no marks", oil + "1 h", stamped("date", "2024070122", "2024070123", "2024070200"), "1 alert in 2h0m"},
		{"minutes with no marks", oil + "10 min", stamped("time", "202407012350", "202407020000"), "1 alert in 10m"},
		{"days with no marks", oil + "1 h", stamped("id,MESS_DATUM", "44,20240731", "44,20240801"), "1 alert in 24h"},
		{"such days beside times", oil + "10 min", stamped("date,time", "20240731,23:50", "20240801,00:00"), "1 alert in 10m"},
		{"Unix times that look so", oil + "1 h", stamped("time (s)", "2024070122", "2024070123"), "0 alerts in 1s"},
		{"a short date with no marks", oil + "1 h", stamped("date", "240731", "240801"), "could be seconds or a date"},
		{"times of day with no marks", oil + "1 h", stamped("time", "1240", "1250", "1300"), "could be seconds or a time of day"},
		{"numbers of days", oil + "1 h", stamped("id,Day,Tmstamp", "1,1,00:00", "1,1,00:10", "1,5,00:20"), "in 96h20m"},
		{"names of days", oil + "1 h", stamped("Day,Time", "Mon,00:00", "Fri,00:10"), "neither a date nor the number of a day"},
		{"months and days", oil + "1 h", stamped("Month,Day,Time", "1,1,00:00", "2,1,00:10"), "spread over several columns"},
		{"an offset in the heading", oil + "1 min", stamped(`"Date Time, GMT-05:00"`, noon...), "17:01"},
		{"a place in the heading", oil + "1 min", stamped("time (Europe/Berlin)", noon...), "10:01"},
		{"a zone's short name in the heading", oil + "1 min", stamped("Timestamp_CET", noon...), `"CET" doesn't say which clock`},
		{"an offset with a fraction", oil + "1 min", stamped("time (UTC+5.5)", noon...), "doesn't say which clock"},
		{"a repeated hour that is sorted", oil + "1 h", autumn("01:45", "02:00", "02:00", "02:15", "02:15"), "came twice"},
		{"a repeated hour that is stamped at its ends", oil + "1 h", autumn("02:45", "03:00", "02:15"), "came twice"},
		{"a quality with capitals", hot, "time,Gearbox Oil Temp,Gearbox Oil Temp Quality\n0,60,Good\n1,999,Bad\n", "0 alerts"},
		{"OPC UA's names", hot, "time,gearbox oil temp,x,gearbox_oil_temp.StatusCode\n0,60,1,Good\n1,999,1,BadSensorFailure\n", "0 alerts"},
		{"OPC Classic's numbers", hot, "time,gearbox oil temp,Quality\n0,999,0\n1,96,192\n", "is 96 °C\n1 alert"},
		{"OPC UA's numbers", hot, "time,gearbox oil temp,Quality\n0,999,0x808C0000\n1,96,0\n", "is 96 °C\n1 alert"},
		{"a maker's own numbers", hot, "time,gearbox oil temp,Quality\n0,60,0\n1,999,1\n", `"1" could be good or bad`},
		{"a status with its top bit set", hot, "time,gearbox oil temp,Status\n0,60,1\n1,96,2147483649\n", "could be a turbine's own status"},
		{"a maker's code of 192", hot, "time,gearbox oil temp,Status\n0,60,192\n1,96,17\n", "could be a turbine's own status"},
		{"what a quality left out", hot, "time,gearbox oil temp,Status\n0,60,Good\n1,999,Bad\n", `"Status", was read as a quality. Values that are left out for a bad or uncertain quality there: 1.`},
		{"values with no heading", hot, "time,gearbox oil temp,,x\n0,60,99,1\n1,60,99,1\n", "column 3, which has no heading"},
		{"a status that is no quality", hot, "time,gearbox oil temp,Status\n0,60,running\n1,96,3\n", "1 alert"},
		{"the year last", oil + "20 min", overMidnight("15/01/24", "16/01/24"), "1 alert"},
		{"the year last, at its turn", oil + "20 min", overMidnight("31.12.23", "01.01.24"), "1 alert"},
	} {
		t.Run(c.name, func(t *testing.T) {
			var out strings.Builder
			if err := newJob(c.rule, strings.NewReader(c.file), &out, &out).Run(t.Context()); err != nil {
				out.WriteString(err.Error())
			}
			if !strings.Contains(out.String(), c.want) {
				t.Errorf("got:\n%s\nwant it to hold:\n%s", &out, c.want)
			}
		})
	}
}

func TestAColumnWhoseStatesDifferByModelIsRefusedIfItIsRead(t *testing.T) {
	const sheet = "name,unit,hz,kind,states,models\noil temp,°C,1,,,\nturbine state,,1,state,0=stopped;7=producing,A\nturbine state,,1,state,7=stopped;1=producing,B\n"
	for gate, isRefused := range map[string]bool{"only while producing | ": true, "": false} {
		job := newJob("read oil temp | "+gate+"alert if above 95°C", strings.NewReader("time,oil temp,turbine state\n0,100,1\n1,100,1\n"), io.Discard, io.Discard)
		job.Fleet = must.Get(catalog.InRows(strings.NewReader(sheet), 1, 1))
		if err := job.Run(t.Context()); (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "models differ") {
			t.Errorf("with %q: %v", gate, err)
		}
	}
}
