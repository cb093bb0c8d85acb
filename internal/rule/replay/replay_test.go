package replay_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/replay"
)

var fleet = catalog.Reference(14, 12)

func newJob(rules string, samples io.Reader, out, notes io.Writer) *replay.Job {
	return &replay.Job{
		Rules: replay.File{Reader: strings.NewReader(rules), Name: "rules"}, Samples: replay.File{Reader: samples, Name: "data"},
		Fleet: fleet, Out: out, Notes: notes,
	}
}

func TestGridLossFiresOnceAtTheRightRow(t *testing.T) {
	plain, err := os.ReadFile("testdata/grid_loss.csv")
	if err != nil {
		t.Fatal(err)
	}
	var zipped bytes.Buffer
	w := gzip.NewWriter(&zipped)
	if _, err := w.Write(plain); err != nil || w.Close() != nil {
		t.Fatal(err)
	}
	german := "\ufeff" + strings.NewReplacer(",", ";", ".", ",", "\n", "\r\n").Replace(string(plain))
	const want = `{"event":"raised","rule":1,"severity":"alert","seconds":30.05,"row":602,"line":603,"about":"GenPwr","value":0}
{"alerts":1,"samples":1201,"seconds":60}
`
	for _, file := range []string{string(plain), zipped.String(), german} {
		var out strings.Builder
		job := newJob("read GenPwr | alert if below 1000", strings.NewReader(file), &out, io.Discard)
		job.JSON = true
		if err := job.Run(t.Context()); err != nil || out.String() != want {
			t.Errorf("got %s%v", &out, err)
		}
	}
}

func rows(header string, n int, row func(i int) string) string {
	text := []string{header}
	for i := range n {
		text = append(text, row(i))
	}
	return strings.Join(text, "\n") + "\n"
}

func TestRecordings(t *testing.T) {
	for _, c := range []struct{ name, rule, file, want string }{
		{"tags take their sensors' units", `read gearbox temps | group by turbine | take highest | alert if above 203°F | message "Go"`,
			"time,Gear_Bear_Temp_1,gearbox bearing temp 2,Gear_Oil_Temp\n0,80,80,60\n0.1,80,96,60\n",
			"alert     0.1 s, row 2 (line 3): the turbine is 96 °C: Go\n1 alert"},
		{"a unit in the header wins", "read power | alert if above 1500 kW", "time,power (MW)\n0,1.4\n1,1.6\n", "row 2 (line 3): power is 1.6 MW"},
		{"a rule for the fleet runs", "read nacelle temp | only farm 9 | alert if above 50 | snapshot pitch from neighbours",
			"time,Nac_Temp\n0,20\n1,60\n", "nacelle temp is 60 °C"},
		{"two columns for one sensor stay apart", "read WTUR_W | alert if above 5", "time,power,WTUR_W\n0,9,1\n1,9,7\n", "row 2 (line 3): WTUR_W is 7 kW\n1 alert"},
		{"a spike in the last row is seen", "read a | minus b | alert if above 5", "time,a,b\n0,1,1\n0.033333,9,1\n", "0.04 s, row 2 (line 3): a is 8"},
		{"times may be negative", "read a | rolling max 1s | alert if above 5",
			rows("time,a", 40, func(i int) string { return fmt.Sprintf("%.1f,%d", float64(i)/10-5, i/20*9) }), "-3 s, row 21 (line 22)"},
		{"an empty cell is no sample", "read a | alert if above 5 for 1s", "time,a,b\n0,9,1\n0.5,,1\n1,9,1\n", "1 s, row 3"},
		{"nan is a sample with no value", "read a | alert if above 5 for 1s", "time,a,b\n0,9,1\n0.5,nan,1\n1,9,1\n", "0 alerts"},
		{"a column that stops is silent", "read a | warn if silent for 5s",
			rows("time,a,b", 100, func(i int) string { return fmt.Sprintf("%.1f,%s,1", float64(i)/10, "1"[:max(0, 1-i/11)]) }),
			"warn      6 s, row 61 (line 62): a has been silent for 5 s"},
		{"ten-minute rows hold until the next", "read a | rolling mean 30 min | alert if above 5 for 15 min",
			rows("Timestamp,a", 24, func(i int) string { return fmt.Sprintf("2024-03-01 %02d:%02d:00,%d", i/6, i%6*10, i/12*9) }),
			"alert     2024-03-01T02:25:00Z, row 15 (line 16): a is 9\n1 alert"},
		{"a gap of years is cheap, and no hold spans it", "read a | rolling mean 1s | alert if above 5 for 10s",
			"time,a\n0,9\n1,9\n2,9\n300000000,9\n300000001,9\n", "0 alerts"},
		{"a rule that saw nothing says why", "read a | rolling mean 1 min | alert if above 5", "time,a\n0,9\n1,9\n",
			`Rule 1 never had a value to test. At the end, "rolling mean 1 min" is waiting for a full window.`},
		{"several rules are told apart", "read a | warn if above 5\nread b | only while a below 5 | alert if above 5", "time,a,b\n0,1,9\n1,9,9\n",
			"alert     0 s, row 1 (line 2), rule 2: b is 9\nwarn      1 s, row 2 (line 3), rule 1: a is 9\npaused    1 s, row 2 (line 3), rule 2: b is no longer"},
		{"text is left out", "read all sensors | alert if above 5", "time,phase,a\n0,up,1\n1,down,9\n", "left out: phase."},
		{"a fault in an unread column does no harm", "read a | alert if above 5", "time,a,b\n0,1,1\n1,9,oops\n2,1,1\n", "1 alert"},
		{"a fault in a read column is named", "read b | alert if above 5", "time,a,b\n0,1,1\n1,9,oops\n2,1,1\n", `data: line 3, column "b": "oops" is not a number`},
		{"times must rise", "read a | alert if above 5", "time,a\n1,1\n0,1\n", "line 3, column \"time\": the time is earlier than on line 2"},
		{"times must differ", "read a | alert if above 5", "time,a\n1,1\n1,1\n", "the time is the same as on line 2"},
		{"twin columns are refused", "read a | alert if above 5", "time,a,a\n0,1,9\n", `columns 2 and 3 are both called "a"`},
		{"a wrong name is refused", "read GenPower | alert if above 5", "time,GenPwr\n0,1\n", "Did you mean 'GenPwr'"},
		{"a sensor of the fleet that was not recorded is refused", "read power | alert if above 5", "time,a\n0,1\n", "No sensor is called 'power'"},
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

// endless is a recording that calls each every so many rows, until that returns false.
type endless struct {
	bytes.Buffer
	row  int
	each func(row int) bool
}

func (e *endless) Read(p []byte) (int, error) {
	if e.Len() == 0 && e.each(e.row) {
		if e.row == 0 {
			e.WriteString("time,a,b\n")
		}
		for range 50_000 {
			fmt.Fprintf(e, "%d,%d,1\n", e.row, e.row/20%2*9)
			e.row++
		}
	}
	return e.Buffer.Read(p)
}

func TestARuleThatRecordsIsReplayedAsAFarmRunsIt(t *testing.T) {
	hot := func(i int) bool { return i >= 10 && i < 13 || i >= 40 && i < 43 || i >= 65 && i < 140 }
	samples := rows("t,temp", 300, func(i int) string { return fmt.Sprintf("%d,%d", i, map[bool]int{true: 90, false: 20}[hot(i)]) })
	var out strings.Builder
	if err := newJob("read temp | record if above 70 | at most every 1 min", strings.NewReader(samples), &out, io.Discard).Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"recorded  10 s", "recorded  70 s", "recorded  130 s", "0 alerts and 3 recordings"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("%q is not in:\n%s", want, &out)
		}
	}
}

func TestMemoryDoesNotGrowWithLength(t *testing.T) {
	heap := map[int]int64{}
	file := &endless{each: func(row int) bool {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		heap[row] = int64(m.HeapAlloc)
		return row < 500_000
	}}
	if err := newJob("read a | minus b | rolling mean 2s | alert if above 5", file, io.Discard, io.Discard).Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	if grown := heap[500_000] - heap[200_000]; grown > 2<<20 {
		t.Errorf("the heap grew by %d bytes over 300,000 rows", grown)
	}
}

func TestAReplayStopsWhenAsked(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	file := &endless{each: func(row int) bool {
		if row > 150_000 {
			stop()
		}
		return true
	}}
	err := newJob("read a | alert if above 5", file, io.Discard, io.Discard).Run(ctx)
	if err == nil || errors.Is(err, replay.ErrRefused) || !strings.HasPrefix(err.Error(), "stopped after") {
		t.Errorf("got %v", err)
	}
}

func TestFilesOfRealLoggers(t *testing.T) {
	const toa5 = `"TOA5","mast","CR1000","1","OS32","CPU:mast.CR1","1","TenMin"
"TIMESTAMP","RECORD","WS_80","WS_60","AirT"
"TS","RN","meters/second","meters/second","Celsius"
"","","Avg","Avg","Avg"
"2024-05-01 00:10:00",0,8.1,7.9,3.5
"2024-05-01 00:20:00",1,26.2,24.0,3.4
`
	autumn := rows("time,oil", 24, func(i int) string {
		return fmt.Sprintf("2024-10-27 %02d:%d0,%d", []int{1, 2, 2, 3}[i/6], i%6, map[bool]int{true: 99}[i == 14])
	})
	const oil = "read oil | alert if above 90"
	for _, c := range []struct{ name, rule, file, zone, want string }{
		{"units in words", "read WS_80 | alert if above 90 km/h", toa5, "", "WS_80 is 26.2 meters/second"},
		{"units that nobody knows", oil, "Timestamp,oil,dust\nlocal,Grad Celsius,Partikel\n0,99,1\n", "", "oil is 99 Grad Celsius"},
		{"a title that begins like a header", oil, "Date,printed today\ntime,oil\n0,99\n", "", "oil is 99"},
		{"the repeated hour", oil, autumn, "", "--zone"},
		{"the repeated hour in its zone", oil, autumn, "Europe/Berlin", "2024-10-27T01:20:00Z, row 15"},
		{"the repeated hour of hourly rows", oil, "time,oil\n2024-11-03 01:00,0\n2024-11-03 01:00,99\n", "America/Chicago", "2024-11-03T07:00:00Z, row 2"},
		{"spring's missing hour is no silence", "read oil | alert if silent for 30 min", "time,oil\n2024-03-31 01:50,0\n2024-03-31 03:00,0\n", "Europe/Berlin", "0 alerts in 10m"},
		{"a time that never was", oil, "time,oil\n2024-03-31 02:30,0\n", "Europe/Berlin", "went forward"},
		{"a time's own zone wins", oil, "time,oil\n2024-05-01T12:00:00Z,99\n", "Europe/Berlin", "2024-05-01T12:00:00Z"},
		{"a fleet's rule takes the file's rate", "read power | only farm 9 | alert if above 5 for 10 min", "time,power\n0,9\n600,9\n", "", "1 alert"},
		{"rows out of order", oil, "time,oil\n2024-05-01 12:50,0\n2024-05-01 12:00,0\n", "", "sort the rows"},
		{"directions by their headers", "read wind direction | difference from yaw position | alert if above 1", "time,wind direction (deg),yaw position (deg)\n0,358,1\n", "", " is 3 deg"},
	} {
		var out strings.Builder
		job := newJob(c.rule, strings.NewReader(c.file), &out, &out)
		job.Table.Zone = c.zone
		if got := fmt.Sprint(job.Run(t.Context()), " ", out.String()); !strings.Contains(got, c.want) {
			t.Errorf("%s: got %s", c.name, got)
		}
	}
}
