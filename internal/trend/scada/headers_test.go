package scada

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
)

func TestAZoneIsUnderstoodInFullOrAskedFor(t *testing.T) {
	const asks = "give the file's time zone"
	for _, c := range []struct{ title, heading, zone, want string }{
		{"Time zone: Etc/GMT+5", "time", "", "17:00"},
		{"Time zone: Etc/GMT+5", "time", "Etc/GMT+5", "17:00"},
		{"Time zone: Etc/GMT-14", "time", "", "30 Jun 22:00"},
		{"Site 4; timezone = Europe/Berlin (CET)", "time", "", "10:00"},
		{"Time zone: Europe/Berlin, winter time all year", "time", "", asks},
		{"Time zone: Central European Time", "time", "", asks},
		{"Time zone: Central European Time", "time", "Europe/Berlin", "10:00"},
		{"Time zone: (UTC) Dublin Edinburgh Lisbon London", "time", "", asks},
		{"Time zone: (UTC) Dublin Edinburgh Lisbon London", "time", "Europe/London", "11:00"},
		{"Time zone: -5", "time", "", asks},
		{"Zeitzone: Ortszeit", "time", "", asks},
		{"All times are in UTC+2", "time", "", "10:00"},
		{"Report", "time (Etc/GMT+5)", "", "17:00"},
		{"Report", "Date/Time (Europe/Berlin)", "", "10:00"},
		{"Report", "time (America/New York)", "", asks},
		{"Report", "time (Central European Time)", "", asks},
		{"Report", "time (UTC) Dublin", "", asks},
		{"Report", "local time", "", asks},
		{"Time zone: UTC (-5)", "time", "", asks},
		{"Time zone: UTC (-5)", "time", "Etc/GMT+5", "17:00"},
		{"Time zone: UTC 5", "time", "", asks},
		{"Time zone: UTC+01:00 (UTC+02:00)", "time", "", asks},
		{"Time zone: UTC\n# UTC offset: +60", "time", "", asks},
		{"Time zone: Europe/Berlin\n# UTC offset: +01:00", "time", "", "10:00"},
		{"Fuseau horaire: Europe/Paris", "time", "", asks},
		{"All times UTC+1", "time", "", asks},
		{"Times: CET", "time", "", asks},
		{"Exported in local time", "time", "", asks},
		{"Offset from UTC: -5", "time", "", asks},
		{"Made at 10:00 UTC+1", "time", "UTC", "12:00"},
		{"Made at 10:00 UTC+1", "time (UTC)", "", "12:00"},
		{"WEST FIELD, 01-07-2024, made at 10:00 UTC+00:00", "time", "", "12:00"},
		{"Report", "time_cet", "", asks},
		{"Report", "Time (SAST)", "", asks},
		{"Report", "Time (UTC–5)", "", asks},
		{"Report", "time (UTC+1/+2)", "", asks},
		{"Report", "time_utc_plus_1", "", asks},
		{"Report", "Time (Berlin)", "", asks},
		{"Report", "Time [Texas]", "", asks},
		{"Report", "time_berlin", "", asks},
		{"Report", "Hamburg time", "", asks},
		{"Report", "Sommerzeit", "", asks},
		{"Report", "北京时间", "", asks},
		{"Report", "Berlin", "", asks},
		{"Report", "HKT", "", asks},
		{"Report", "Time +1", "", asks},
		{"Report", "Time (Hamburg UTC+1)", "", asks},
		{"Report", "London time (GMT)", "", asks},
		{"Report", "Time (Berlin)", "Europe/Berlin", "10:00"},
		{"Report", "Time (Berlin)", "UTC", "12:00"},
		{"Report", "Hornsea time (UTC+1)", "", "11:00"},
		{"Report", "PCTimeStamp", "", "12:00"},
		{"Report", "Messzeitpunkt", "", "12:00"},
		{"Report", "Fecha y hora", "", "12:00"},
		{"Report", "Vreme", "", "12:00"},
		{"Report", "Time (yyyy-MM-dd HH:mm:ss)", "", "12:00"},
		{"Report", "Start of 10min interval", "", "12:00"},
		{"Report", "Time (GMT)", "", "12:00"},
		{"Report", "Time (START)", "", "12:00"},
		{"Report", "Date/Time", "", "12:00"},
	} {
		var o Options
		o.Zone = c.zone
		if got := read("# "+c.title+"\n"+c.heading+",turbine,power\n2024-07-01 12:00,1,5\n", o); !strings.Contains(got, c.want) {
			t.Errorf("%+v: %s", c, got)
		}
	}
}

func TestAColumnOfZonesIsNotPassedOver(t *testing.T) {
	for zone, want := range map[string]string{"Europe/Berlin": "give the file's time zone", "+02:00": "give the file's time zone", "UTC": "12:00"} {
		if got := read("time,timezone,turbine,power\n2024-07-01 12:00,"+zone+",1,5\n", Options{}); !strings.Contains(got, want) {
			t.Errorf("%s: %s", zone, got)
		}
	}
}

func TestOnlyAMeanIsStoredAsOne(t *testing.T) {
	const all, row = "1 Mar 00:10 T1 power 5 4 6 NaN", "\n2024-03-01 00:10,6,4,5\n"
	for text, want := range map[string]string{
		"time,power,,\n,kW,kW,kW\n,Max,Min,Avg" + row:                      all,
		"time,power,downtime,x\n,kW,min,m" + row:                           "1 Mar 00:10 T1 power 6 NaN",
		"time,power,,\n,kW,kW,kW\n,Höchstwert,Tiefstwert,Mittelwert" + row: "only one can be its mean",
		"time,power,,\n,kW,kW,kW\n,10 min max,10 min min,10 min avg" + row: "only one can be its mean",
		"time,power,,\n,Max,Min,Avg" + row:                                 all,
		"time,power,,\n,Max,Min,Avg\n,kW,," + row:                          all,
		"time,power,,\n,Max,Min,Avg\n,MW,MW,MW" + row:                      `the column "power" is in "MW"`,
		"time,power,,\n,kW,kW,kW\n,Tot,Min,Avg" + row:                      "power Tot; 1 Mar 00:10 T1 power 5 4 NaN NaN",
		"time,power,,\n,kW,kW,kW" + row:                                    "column 3, which has no heading; column 4, which has no heading; 1 Mar",
		",Max,Avg,Avg\ntime,power,wind speed,pitch" + row:                  "no column has the mean of the sensor power",
		"TOA5,mast\nTIMESTAMP,RECORD,x,power\nTS,RN,m,kW\n,,Smp,Max" + row: "no column has the mean of the sensor power",
	} {
		if got := read(text, Options{Turbine: "1"}); !strings.Contains(got, want) {
			t.Errorf("%q:\ngot  %s\nwant %s", text, got, want)
		}
	}
	f := must.Get(Open(strings.NewReader("time,power\n,kW\n,Höchstwert\n2024-03-01 00:10,6\n"), catalog.Reference(1, 1), Options{Turbine: "1"}))
	if notes := f.Notes(); len(notes) != 1 || !strings.HasPrefix(notes[0], "Line 3, below the headings, was not read") {
		t.Errorf("%q", notes)
	}
}
