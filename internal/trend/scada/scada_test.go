package scada

import (
	"fmt"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/csvfile"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/trend"
)

func read(text string, o Options) string {
	cat := catalog.Reference(1, 3)
	cat.Farms[0].Turbines[1].Name = "R80711"
	var got []string
	f, err := Open(strings.NewReader(text), cat, o)
	if err == nil {
		got = f.LeftOut
		err = f.Each(func(r api.TrendRow, v trend.Value) error {
			got = append(got, fmt.Sprintf("%s T%d %s %v %v %v %v", r.Time.UTC().Format("2 Jan 15:04"), r.Turbine, cat.Kinds[v.Group.Kind].SensorName(v.Sensor), v.Mean, v.Min, v.Max, v.Deviation))
			return nil
		})
	}
	if err != nil {
		return err.Error()
	}
	return strings.Join(got, "; ")
}

func TestFilesAsSitesExportThem(t *testing.T) {
	one := Options{Turbine: "1"}
	for _, c := range []struct {
		text    string
		options Options
		want    string
	}{
		{"time,turbine,power_avg,power_min,power_max,power_std,other\n2024-03-01 00:10,T3,5,4,6,0.5,9\n2024-03-01 00:10,T1,,,,,9\n", Options{}, "other; 1 Mar 00:10 T3 power 5 4 6 0.5"},
		{"Wind_turbine_name;Date_time;P_avg;P_max\nR80711;2024-03-01T01:00:00+01:00;5,5;7\n", Options{Columns: map[string]string{"P": "power"}}, "1 Mar 00:00 T2 power 5.5 NaN 7 NaN"},
		{"Date and time,Wind speed (m/s),\"Wind speed, Standard deviation (m/s)\"\n2024-03-01 00:00:00,7,1\n2024-03-01 00:10:00,NaN,NaN\n", one, "1 Mar 00:00 T1 wind speed 7 NaN NaN 1"},
		{"time,Avg. Gear_Oil_Temp,Gear_Oil_Temp (max),Gear_Bear_Temp_2\n2024-03-01 00:10,60,61,70\n", Options{Turbine: "1", StampedAtEnd: true},
			"1 Mar 00:00 T1 gearbox oil temp 60 NaN 61 NaN; 1 Mar 00:00 T1 gearbox bearing temp 2 70 NaN NaN NaN"},
		{"time,turbine,power\n2024-07-01 02:00,1,5\n2024-07-01 02:10,1,6\n2024-07-01 02:00,2,7\n", Options{Options: csvfile.Options{Zone: "Europe/Berlin"}},
			"1 Jul 00:00 T1 power 5 NaN NaN NaN; 1 Jul 00:10 T1 power 6 NaN NaN NaN; 1 Jul 00:00 T2 power 7 NaN NaN NaN"},
		{"time,turbine,power\n2024-10-27 02:50,1,1\n2024-10-27 02:50,2,2\n2024-10-27 02:00,1,3\n2024-10-27 02:00,2,4\n", Options{Options: csvfile.Options{Zone: "Europe/Berlin"}},
			"27 Oct 00:50 T1 power 1 NaN NaN NaN; 27 Oct 00:50 T2 power 2 NaN NaN NaN; 27 Oct 01:00 T1 power 3 NaN NaN NaN; 27 Oct 01:00 T2 power 4 NaN NaN NaN"},
		{"time,turbine,power\n2024-10-27 02:50,1,1\n2024-10-27 02:00,1,3\n2024-10-27 02:50,2,2\n2024-10-27 02:00,2,4\n", Options{Options: csvfile.Options{Zone: "Europe/Berlin"}},
			"27 Oct 00:50 T1 power 1 NaN NaN NaN; 27 Oct 01:00 T1 power 3 NaN NaN NaN; 27 Oct 00:50 T2 power 2 NaN NaN NaN; 27 Oct 01:00 T2 power 4 NaN NaN NaN"},
		{"time,farm,turbine,sensor,unit,mean,min,max,deviation,count,imported\n2024-03-01T00:10:00.000000000Z,1,3,pitch angle 2,°,5,4,6,0.5,6000,false\n", Options{}, "1 Mar 00:10 T3 pitch angle 2 5 4 6 0.5"},
	} {
		if got := read(c.text, c.options); got != c.want {
			t.Errorf("%sgot  %s\nwant %s", c.text, got, c.want)
		}
	}
}

func TestFilesWithTwoReadingsAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"time,power\n2024-03-01 00:10,5\n":                               "--turbine",
		"time,turbine,power\n2024-03-01 00:15,1,5\n":                     "multiple of ten minutes",
		"time,turbine,power\n600,1,5\n1200,1,5\n":                        "no dates",
		"time,turbine,power\n2024-03-01 00:10,9,5\n":                     `no turbine "9"`,
		"time,turbine,power (MW)\n2024-03-01 00:10,1,5\n":                `in "kW"`,
		"time,turbine,power,power avg\n2024-03-01 00:10,1,5,5\n":         "the same thing",
		"time,turbine,power max\n2024-03-01 00:10,1,5\n":                 "no column has the mean",
		"time,turbine,pitch angle\n2024-03-01 00:10,1,5\n":               "no heading",
		"time,turbine,sensor,unit,mean\n2024-03-01 00:10,1,power,MW,5\n": `in "kW"`,
		"time,turbine,sensor,mean\n2024-03-01 00:10,1,no such thing,5\n": "no single sensor",
	} {
		if got := read(text, Options{}); !strings.Contains(got, want) {
			t.Errorf("%sgot  %s\nwant %s", text, got, want)
		}
	}
}

func TestNoValueIsChangedOrDroppedSilently(t *testing.T) {
	const at, power = "\n2024-03-01 00:10,", "1 Mar 00:10 T1 power 5 NaN NaN NaN"
	berlin := Options{Options: csvfile.Options{Zone: "Europe/Berlin"}}
	for name, c := range map[string]struct {
		text    string
		options Options
		want    string
	}{
		"a unit in a long file's heading": {"time,turbine,sensor,mean (MW)" + at + "1,power,5", Options{}, `line 2, column "mean (MW)": the catalogue has power in "kW"`},
		"a column of units":               {"time,turbine,sensor,units,mean" + at + "1,power,MW,5", Options{}, `line 2, column "units": the catalogue has power in "kW"`},
		"a long file's qualities":         {"time,turbine,sensor,mean,note,Quality" + at + "1,power,5,1,Good" + at + "2,power,6,1,Bad", Options{}, "note; " + power},
		"a wide file's qualities":         {"time,turbine,power,power quality" + at + "1,5,192" + at + "2,6,0", Options{}, power},
		"a quality beside three figures":  {"time,turbine,power avg,power min,power max,power quality" + at + "1,5,,,good" + at + "2,0,0,0,bad", Options{}, power},
		"a quality of another name":       {"time,turbine,Pw_avg,Pw_quality" + at + "1,5,good" + at + "2,0,bad", Options{Columns: map[string]string{"Pw": "power"}}, power},
		"OPC Classic's status":            {"time,turbine,power,power status" + at + "1,5,192" + at + "2,6,0", Options{}, power},
		"zeros beside OPC Classic's":      {"time,turbine,power,power quality,wind speed,wind speed quality" + at + "1,5,192,0,0", Options{}, power},
		"a station and a turbine":         {"time,Station,Turbine,power" + at + "3,1,5", Options{}, "Station; " + power},
		"a line twice":                    {"time,turbine,power" + at + "1,5" + at + "1,5", Options{}, power},
		"two values": {"time,turbine,power" + at + "1,5" + at + "1,6", Options{},
			`line 3, column "power": "power" of turbine 1 has another value for these ten minutes in an earlier line or file: keep one of them`},
		"placeholders":              {"time,turbine,power,power min,power max" + at + "1,5,," + at + "2,-9999,," + at + "3,5,6,4", Options{}, power},
		"whole headings as options": {"time,turbine,Power (kW),Better (kW)" + at + "1,7,5", Options{Columns: map[string]string{"Power (kW)": "", "Better (kW)": "power"}}, "Power (kW); " + power},
		"words in brackets":         {"time,turbine,Power (avg),Power (min),Power [kW] max" + at + "1,5,4,6", Options{}, "1 Mar 00:10 T1 power 5 4 6 NaN"},
		"a long file's weekend": {"time,turbine,sensor,mean\n2024-06-01 00:00,1,power,5\n2024-06-01 00:00,1,wind speed,6", Options{},
			"1 Jun 00:00 T1 power 5 NaN NaN NaN; 1 Jun 00:00 T1 wind speed 6 NaN NaN NaN"},
		"a zone above the headings": {"# Time zone: Europe/Stockholm\n#\n# time,turbine,power\n2024-03-01 01:10,1,5", Options{}, power},
		"a zone's winter offset":    {"# Time zone: CET (UTC+01:00)\n# time,turbine,power\n2024-07-01 02:00,1,5", berlin, "1 Jul 00:00 T1 power 5 NaN NaN NaN"},
		"that in the heading":       {"time CET (UTC+01:00),turbine,power\n2024-07-01 02:00,1,5", berlin, "1 Jul 00:00 T1 power 5 NaN NaN NaN"},
		"UTC by its long name":      {"# Time zone: (UTC) Coordinated Universal Time\n# time,turbine,power" + at + "1,5", berlin, power},
		"UTC all year":              {"# Time zone: UTC (no daylight saving)\n# time,turbine,power" + at + "1,5", berlin, power},
		"that and another zone":     {"# Time zone: UTC\n# time,turbine,power" + at + "1,5", berlin, power},
	} {
		if got := read(c.text+"\n", c.options); got != c.want {
			t.Errorf("%s:\ngot  %s\nwant %s", name, got, c.want)
		}
	}
}

func TestAZoneThatNeverHasTheFilesOffsetIsRefused(t *testing.T) {
	var berlin Options
	berlin.Zone = "Europe/Berlin"
	if got := read("# Time zone: (UTC) Dublin\n# time,turbine,power\n2024-07-01 02:00,1,5\n", berlin); !strings.Contains(got, "UTC+00:00, which is never the time in Europe/Berlin") {
		t.Error(got)
	}
}

func TestAFileOfALongerStepIsRefused(t *testing.T) {
	hourly := "time,turbine,power\n"
	for hour := range stepShownBy {
		hourly += fmt.Sprintf("2024-03-01 %02d:00,1,5\n", hour)
	}
	for text, want := range map[string]string{hourly: "60 minutes apart", "time,turbine,sensor,mean,imported\n2024-03-01 00:00,1,power,5,true\n": "a longer step"} {
		if got := read(text, Options{}); !strings.Contains(got, want) {
			t.Errorf("%sgot %s, want %s", text, got, want)
		}
	}
}
