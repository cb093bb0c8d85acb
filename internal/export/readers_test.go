package export

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// These tests read exports with programs that others wrote. WINDSNAP_PYTHON names the
// Python to use.

// python runs a reader of testdata/read.py, which needs the module of that name, on a file of a zip.
func python(t *testing.T, module string, j *Job, args ...string) string {
	program := cmp.Or(os.Getenv("WINDSNAP_PYTHON"), "python3")
	if exec.CommandContext(t.Context(), program, "-c", "import "+module).Run() != nil {
		t.Skipf("%s can't import %s: install it, or set WINDSNAP_PYTHON", program, module)
	}
	var data, complaints bytes.Buffer
	must.Do(j.Write(t.Context(), &data))
	cmd := exec.CommandContext(t.Context(), program, append([]string{"testdata/read.py", module, t.TempDir()}, args...)...)
	cmd.Stdin, cmd.Stderr = &data, &complaints
	out, err := cmd.Output()
	if err != nil {
		t.Fatal(err, complaints.String())
	}
	return string(out)
}

// expect spells out what was sent of a kind, as read.py does what it reads.
func expect(j *Job, kind sample.KindID, line func(sensor int, p sample.Point) string) string {
	var out strings.Builder
	run := sent(j.Picture.Catalog, kind)[0].Clip(plan.Window(alertTime))
	for sensor := range run.Sensors {
		for _, p := range run.AppendPoints(nil, sensor) {
			if !lost.Has(p.Time) {
				out.WriteString(line(sensor+1, p))
			}
		}
	}
	return out.String()
}

func same(t *testing.T, got, want string) {
	t.Helper()
	g, w := strings.Split(got, "\n"), strings.Split(want, "\n")
	for i := range min(len(g), len(w)) {
		if g[i] != w[i] {
			t.Fatalf("line %d is %q, want %q", i+1, g[i], w[i])
		}
	}
	if len(g) != len(w) || len(w) < 1000 {
		t.Fatalf("got %d lines, want %d", len(g), len(w))
	}
}

func TestOthersReadParquet(t *testing.T) {
	j := scene(t, voltage, wind)
	j.Format = Parquet
	for _, module := range []string{"pyarrow", "duckdb"} {
		t.Run(module, func(t *testing.T) {
			for kind, table := range map[sample.KindID]string{voltage: "100Hz", wind: "20Hz"} {
				same(t, python(t, module, j, "parquet/farm1-turbine1-"+table+".parquet"), expect(j, kind, func(sensor int, p sample.Point) string {
					bits, at := math.Float64bits(p.Value), p.Time
					if math.IsNaN(p.Value) {
						bits = 0x7ff<<52 | (oddNaN&(1<<23-1))<<29
					}
					return fmt.Sprintf("farm1.turbine1.kind%d.sensor%d 1 %s %d %016x %d %d %d %d %t\n", kind, sensor,
						j.Picture.Catalog.Kinds[kind].SensorName(sensor-1), at, bits, p.Quality, p.Incarnation, p.Seq, p.Offset, kind == wind)
				}))
			}
		})
	}
}

func float32Line(sensor int, p sample.Point) string {
	if !finite(p.Value) {
		return ""
	}
	return fmt.Sprintf("%d %d %08x\n", sensor, (p.Time-alertTime)/microsecond, math.Float32bits(float32(p.Value)))
}

func TestPythonReadsCSV(t *testing.T) {
	j := scene(t, voltage)
	for _, j.Options = range []Options{{Format: CSV}, {Format: Excel}, {Format: Excel, DecimalComma: true}} {
		same(t, python(t, "csv", j, "csv/farm1-turbine1-100Hz.csv"), expect(j, voltage, float32Line))
	}
}

func TestPythonComtradeReadsCOMTRADE(t *testing.T) {
	j := scene(t, voltage)
	j.Format = COMTRADE
	same(t, python(t, "comtrade", j, "comtrade/farm1-turbine1-100Hz.cfg"), expect(j, voltage, func(sensor int, p sample.Point) string {
		if p.Value == 0 {
			p.Value = 0 // A channel's value is a·x + b, which takes the sign from a zero.
		}
		return float32Line(sensor, p)
	}))
}

func TestLibreOfficeSeesNumbersAndNoFormula(t *testing.T) {
	if _, err := exec.LookPath("soffice"); err != nil {
		t.Skip("LibreOffice's soffice is not installed")
	}
	j := scene(t, oil)
	for language, o := range map[string]Options{"44,34,76,1,,1033": {Format: Excel}, "59,34,76,1,,1031": {Format: Excel, DecimalComma: true}} {
		f, dir := unpack(t, j, o), t.TempDir()
		var alerts strings.Builder
		must.Do(NewAlertSheet(&alerts, o).Add([]api.Alert{{Value: -1.5, RuleName: "=1+1", Message: "@SUM(1)", Ack: &api.Ack{By: "+1", Note: "a\n=2+2"}}}))
		f.put("alerts.csv", alerts.String())
		f.put("control.csv", "=1+1\n")
		must.Do(os.CopyFS(dir, fstest.MapFS(f)))
		// The options after the language ask it to detect dates, and to evaluate formulas.
		cmd := exec.CommandContext(t.Context(), "soffice", "-env:UserInstallation=file://"+filepath.ToSlash(dir)+"/profile", "--headless",
			"--infilter=CSV:"+language+",false,true,false,false,false,0,true", "--convert-to", "fods", "csv/farm1-turbine1-10Hz.csv", "alerts.csv", "control.csv")
		cmd.Dir = dir
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatal(err, string(out))
		}
		read := func(name string) string { return string(must.Get(os.ReadFile(filepath.Join(dir, name+".fods")))) }
		wantIn(t, read("control"), "table:formula=")
		if wantIn(t, read("alerts"), "=1+1", `office:value="-1.5"`); strings.Contains(read("alerts"), "table:formula=") {
			t.Error("a user's text became a formula")
		}
		sheet := read("farm1-turbine1-10Hz")
		run := sent(j.Picture.Catalog, oil)[0].Clip(plan.Window(alertTime))
		wantIn(t, sheet, "oil temp (°C)", `office:date-value="2027-01-15T07:59:59.9"`, `office:value="-0.1"`, fmt.Sprintf(`office:value="%v"`, run.Value(0, 0)))
		if n := len(regexp.MustCompile(`office:value-type="string"`).FindAllString(sheet, -1)); n != 5 {
			t.Errorf("%+v: %d cells are text, want only the 5 headers", o, n)
		}
	}
}
