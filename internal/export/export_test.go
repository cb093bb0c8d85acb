package export

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/fair"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/replay"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

func TestCSV(t *testing.T) {
	j := scene(t, oil)
	f := unpack(t, j, Options{Format: CSV})
	wantIn(t, f.text("csv/farm1-turbine1-100Hz.csv"),
		`time (UTC),time from alert (s),"voltage, phase 1 (V)","voltage, phase 1 quality","voltage, phase 2 (V)",`,
		"\n2027-01-15T07:59:30.000000000Z,-30,", "\n2027-01-15T07:59:59.990000000Z,-0.01,", ",bad,NaN,no value,-Inf,minus infinity\n")
	if got, want := f.text("csv/farm1-turbine1-on-change.csv"), "door,door quality\n"; strings.Count(got, "\n") != 4 || !strings.Contains(got, want) {
		t.Errorf("want the value in force and two changes, got:\n%s", got)
	}
	for line := range strings.Lines(f.text("csv/farm1-turbine1-10Hz.csv")) {
		cells := strings.Split(strings.TrimSpace(line), ",")
		var at api.Time
		if at.UnmarshalText([]byte(cells[0])) == nil {
			if want := plan.Window(alertTime).Has(sample.Time(at)) && !lost.Has(sample.Time(at)); want != (cells[4] != "") {
				t.Errorf("the oil temp is wrongly there, or not: %s", line)
			}
		}
	}
	wantIn(t, f.text(readmeFile), "PARTIAL", "1 gap")
	wantIn(t, f.text(missingFile), ",2,3,copies_lost,'=edge7 was down,no\n")
	wantIn(t, f.text(streamsFile), "farm1.turbine1.kind1.sensor1,1,1,,oil temp,°C,farm1-turbine1-10Hz,591,1,,,,,numbers,\n")
	wantIn(t, j.Name(), "-partial-csv.zip")

	f = unpack(t, j, Options{Format: Excel, DecimalComma: true})
	wantIn(t, f.text("csv/farm1-turbine1-100Hz.csv"), "\ufefftime (UTC);", "\r\n2027-01-15 07:59:59,990;-0,01;", ";bad;;no value;;minus infinity\r\n")
}

func TestExcelGetsNoMoreRowsThanASheetHolds(t *testing.T) {
	m := &Manifest{Options: Options{Format: Excel}, Manifest: api.Manifest{Picture: &api.Picture{}}}
	s, b := newSheet(m, &Table{Name: "long", Streams: make([]Stream, 1)}, nil), &bundle{sumsOnly: true}
	s.tracks[0].runs = []sample.Run{{Sensors: 1, Count: excelRows + 1, Start: alertTime, Step: sample.Millisecond, Values: make([]byte, 4*(excelRows+1))}}
	if writeCSV(b, s); len(b.entries) != 2 || b.entries[1].Name != "csv/long-sheet2.csv" || b.entries[1].Size > 90 {
		t.Errorf("want a second file with one row, got %+v", b.entries)
	}
}

func TestTextNeverBecomesAFormula(t *testing.T) {
	for text, want := range map[string]string{
		"=1+1": "'=1+1", "+1": "'+1", "-1": "'-1", "@SUM(A1)": "'@SUM(A1)", " =1": " '=1", "\t=1": "\"\t'=1\"", "＝1": "'＝1",
		"a;=1": `"a;'=1"`, "a\n=1": "\"a\n'=1\"", `a,"=1`: `"a,""'=1"`, "cold, -5 °C": `"cold, -5 °C"`, "a-b": "a-b",
	} {
		var out strings.Builder
		l := newLines(&out, Options{})
		l.text(text)
		if l.end(); out.String() != want+"\n" {
			t.Errorf("%q became %q, want %q", text, out.String(), want)
		}
	}
}

func TestParquetGivesBackWhatWasSent(t *testing.T) {
	j := scene(t)
	e := unpack(t, j, Options{Format: Parquet}).open()
	for i := range e.Tables {
		for _, track := range must.Get(e.sheet(&e.Tables[i])).tracks {
			var want []sample.Point
			if track.ID.Step > 0 {
				want = must.Get(j.Picture.Reader().Points(nil, idOf(track.ID)))
			} else {
				for _, r := range sent(j.Picture.Catalog, sample.KindID(track.ID.Kind)) {
					r = r.Clip(spanOf(track.Span))
					want = r.AppendPoints(want, track.sensor())
				}
			}
			if len(want) == 0 || !slices.EqualFunc(track.points(), want, func(got point, want sample.Point) bool {
				return fmt.Sprint(got.Point) == fmt.Sprint(want) && got.wide == (track.ID.Step > 0 || track.ID.Kind == wind)
			}) {
				t.Errorf("%s differs", track.ID)
			}
		}
	}
}

// dat reads a COMTRADE data file as the standard lays it out.
func dat(f files, name string, analog, status int) (times []uint32, values [][]float32, flags []uint16) {
	for record := range slices.Chunk(f["comtrade/"+name+".dat"].Data, 8+4*analog+(status+15)/16*2) {
		row := make([]float32, analog)
		for i := range row {
			row[i] = math.Float32frombits(le.Uint32(record[8+4*i:]))
		}
		if times, values = append(times, le.Uint32(record[4:])), append(values, row); int(le.Uint32(record)) != len(times) {
			panic("the records are not numbered from 1")
		}
		if status > 0 {
			flags = append(flags, le.Uint16(record[8+4*analog:]))
		}
	}
	return times, values, flags
}

func TestCOMTRADE(t *testing.T) {
	j := scene(t, voltage, wind)
	f := unpack(t, j, Options{Format: COMTRADE})
	want := strings.ReplaceAll(`farm1-turbine1-100Hz (partial),windsnap `+j.Status.Picture.Alert.ID+`,2013
4,3A,1D
1,voltage phase 1,,farm1.turbine1.kind2.sensor1,V,1,0,0,-0,75.9375,1,1,P
2,voltage phase 2,,farm1.turbine1.kind2.sensor2,V,1,0,0,60,75.9375,1,1,P
3,voltage phase 3,,farm1.turbine1.kind2.sensor3,V,1,0,0,60,75.9375,1,1,P
1,voltage phase 1 bad or uncertain,,farm1.turbine1.kind2.sensor1,0
0
1
100,6001
15/01/2027,07:59:30.000000
15/01/2027,08:00:00.000000
FLOAT32
1
0,0
B,3
`, "\n", "\r\n")
	if got := f.text("comtrade/farm1-turbine1-100Hz.cfg"); got != want {
		t.Errorf("got:\n%s\nwant:\n%s", got, want)
	}
	run := sent(j.Picture.Catalog, voltage)[0].Clip(plan.Window(alertTime))
	times, values, flags := dat(f, "farm1-turbine1-100Hz", 3, 1)
	for row := range run.Count {
		for column := range 3 {
			want := float32(run.Value(row, column))
			if lost.Has(run.Time(row)) || !finite(float64(want)) {
				want = math.Float32frombits(0xff7fffff)
			}
			if values[row][column] != want || times[row] != uint32(10_000*row) || flags[row] != uint16(run.QualityAt(row, 0)) {
				t.Fatalf("row %d is %d, %v, %d", row, times[row], values[row], flags[row])
			}
		}
	}
	if header := f.text("comtrade/farm1-turbine1-100Hz.hdr"); strings.Contains(header, "Resampled") {
		t.Errorf("even samples were resampled:\n%s", header)
	}
	wantIn(t, f.text("comtrade/farm1-turbine1-10Hz.hdr"), "PARTIAL", "Nothing in this record was resampled")
	wantIn(t, f.text("comtrade/farm1-turbine1-20Hz.hdr"), "moved to the nearest row", "rounded from float64")
	wantIn(t, f.text(manifestFile), "moved to the nearest row", "repeat the sample before")

	count := func(name string, v float32) (n int) {
		_, values, _ := dat(f, name, 1, 0)
		return len(slices.DeleteFunc(values, func(row []float32) bool { return row[0] != v }))
	}
	if n := count("farm1-turbine1-20Hz", noValue); n < 19 || n > 22 {
		t.Errorf("a gap of 1 s at 20 Hz is %d rows", n)
	}
	if n := count("farm1-turbine1-on-change", 1); n != 20 {
		t.Errorf("the door is open for %d rows, want 2 s at 10 Hz", n)
	}
}

// Verify makes the views again, so an old export fails if their bytes ever change.
func TestViewsArePinnedToTheVersion(t *testing.T) {
	j, sum := scene(t, oil), sha256.New()
	for _, o := range []Options{{Format: CSV}, {Format: Excel, DecimalComma: true}, {Format: COMTRADE}} {
		f := unpack(t, j, o)
		for _, name := range slices.Sorted(maps.Keys(f)) {
			if strings.HasPrefix(name, "csv/") || strings.HasPrefix(name, "comtrade/") {
				sum.Write(append([]byte(name), f[name].Data...))
			}
		}
	}
	if got := fmt.Sprintf("%d %x", Version, sum.Sum(nil)[:8]); got != "3 b90b358470fea22f" {
		t.Errorf("the views are now %q: keep them as they were, or raise Version", got)
	}
}

type brokenWriter struct{}

func (brokenWriter) Write([]byte) (int, error) { return 0, io.ErrClosedPipe }

func TestAnExportIsRepeatableAndLeavesNothingRunning(t *testing.T) {
	var zips [2]bytes.Buffer
	for i := range zips {
		synctest.Test(t, func(t *testing.T) {
			j := scene(t)
			j.Format = CSV
			must.Do(j.Write(t.Context(), &zips[i]))
			if err := j.Write(t.Context(), brokenWriter{}); !errors.Is(err, io.ErrClosedPipe) {
				t.Errorf("got %v", err)
			}
			// This would never return if a core were still taken.
			must.Get(j.Cores.Queue.Enter(t.Context(), fair.Claim{Units: j.Cores.Queue.Size()}))
		})
	}
	if !bytes.Equal(zips[0].Bytes(), zips[1].Bytes()) {
		t.Error("two exports of one revision differ")
	}
}

func TestReplay(t *testing.T) {
	e := unpack(t, scene(t, oil), Options{Format: COMTRADE}).open()
	for rule, want := range map[string]string{
		"read door | alert if above 0":                         "alert     2027-01-15T08:00:05Z: turbine 1 door is 1\n1 alert",
		"read bearing temp | rolling max 2s | warn if above 1": "2 alerts",
		// Neither lost samples, nor the time before a stream's own span, are silence.
		"read oil temp | alert if silent for 5s": "0 alerts",
	} {
		var out, notes strings.Builder
		job := replay.Job{Rules: replay.File{Reader: strings.NewReader(rule)}, Fleet: must.Get(e.Fleet()), Out: &out, Notes: &notes}
		job.Source = must.Get(e.Source(job.Fleet, &notes))
		if err := job.Run(t.Context()); err != nil {
			t.Fatal(err, notes.String())
		}
		wantIn(t, strings.Replace(out.String(), "cleared   2027-01-15T08:00:17Z: turbine 1 door is back to normal\n", "", 1), want)
		wantIn(t, notes.String(), "PARTIAL")
	}
}

// BenchmarkExport exports all of eight reference turbines, from compressed pieces in
// memory, on half the cores as a server does.
func BenchmarkExport(b *testing.B) {
	cat := catalog.Reference(1, 8)
	rule := snapshottest.Rule(b, cat, 1, "read gearbox oil temp | alert if above 95 | snapshot everything from this farm")
	scope := assemble.NewScope(&records.Alert{Farm: 1, Key: plan.Key{Turbine: 1, Kind: 1, Sensor: 1}, Severity: plan.Alert, Time: alertTime}, rule, cat)
	pieces := map[sample.KindID][]records.Piece{}
	for _, g := range scope.Groups() {
		if pieces[g.Kind] == nil {
			pieces[g.Kind] = []records.Piece{snapshottest.Whole(cat, g.Place, scope.Window)}
		}
	}
	j := jobOf(scope, func(place assemble.Place, _ sample.Span) ([]records.Piece, error) { return pieces[place.Kind], nil })
	samples := 0
	for _, g := range scope.Groups() {
		run := snapshottest.Run(cat, g.Place, g.Span)
		samples += run.Count * run.Sensors
	}
	for _, j.Format = range []string{Parquet, CSV, COMTRADE} {
		b.Run(j.Format, func(b *testing.B) {
			j.Cores = fair.Alone(max(1, runtime.GOMAXPROCS(0)/2))
			var size int64
			for b.Loop() {
				must.Do(j.Write(b.Context(), counter{&size}))
			}
			b.ReportMetric(float64(samples*b.N)/1e6/b.Elapsed().Seconds(), "Msamples/s")
			b.ReportMetric(float64(size)/float64(samples*b.N), "B/sample")
		})
	}
}

func TestExportHasTheSitesNamesAndTheRule(t *testing.T) {
	j := scene(t)
	cat := j.Picture.Catalog
	cat.Farms[0].Name, cat.Farms[0].Turbines[0].Name, cat.Kinds[oil].Tags = "Hill of Towie", "HOT_T01", []string{"GeOilTmp_Value"}
	f := unpack(t, j, Options{Format: Parquet})
	wantIn(t, f.text(streamsFile), ",oil temp,°C,farm1-turbine1-10Hz,", ",GeOilTmp_Value,Hill of Towie,HOT_T01,")
	wantIn(t, f.text(readmeFile), "Farm 1 is Hill of Towie.", hotRule)
}

func TestAWithdrawnAlertIsNotASnapshotsFirst(t *testing.T) {
	members := []api.Alert{{Farm: 1, Key: api.Key{Turbine: 1}, Standing: api.Withdrawn}, {Farm: 1, Key: api.Key{Turbine: 7}}}
	var m Manifest
	m.Snapshot = &api.Snapshot{ID: "s1", Members: members}
	wantIn(t, m.headline(), "1 alert. The first was on farm 1, turbine 7", "leaves out 1 withdrawn alert")
	m.Snapshot.Members = members[:1]
	wantIn(t, m.headline(), "No alert stands")
}
