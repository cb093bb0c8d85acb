package csvfile

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

// render reads a recording, and writes what a caller sees of it.
func render(file string, o Options) (string, error) {
	r, err := Open(strings.NewReader(file), o)
	if err != nil {
		return "", err
	}
	clock, out := r.Clock(), ""
	for r.Next() {
		at, err := clock.Time()
		if err != nil {
			return "", err
		}
		if clock.Absolute {
			out += at.UTC().Format(time.RFC3339Nano)
		} else {
			out += fmt.Sprint(at.Seconds())
		}
		for i, c := range r.Columns {
			if c.Name != "" && !c.Text && !clock.Has(i) {
				v, err := r.Number(i)
				if err != nil {
					return "", err
				}
				out += fmt.Sprintf(" %s=%v", c.Name, v)
			}
		}
		out += ";"
	}
	return out, r.Err()
}

const clean = "time,power,temp\n0,1234.5,-3\n0.05,,20.25\n"

func gzipped(s string) string {
	var b bytes.Buffer
	w := gzip.NewWriter(&b)
	_, _ = io.WriteString(w, s)
	w.Close()
	return b.String()
}

func savedForms() map[string]string {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, ",", "\t"))
	return map[string]string{
		"clean":           clean,
		"byte-order mark": "\ufeff" + clean,
		"UTF-16 and tabs": utf16,
		"gzip":            gzipped(clean),
		"CRLF":            strings.ReplaceAll(clean, "\n", "\r\n"),
		"CR":              strings.ReplaceAll(clean, "\n", "\r"),
		"German":          "sep=;\ntime;power;temp\n0;1.234,5;-3\n0,05;;20,25",
		"quoted commas":   "time,power,temp\n0,\"1234,5\",-3\n\"0,05\",,\"20,25\"\n",
		"thousands":       "time,power,temp\n0,\"1,234.5\",−3\n0.05,n/a,20.25\n",
		"titles":          "Export,,\nSite,North,\nMade,2024-01-02,\n,,\n" + clean + ",,\n",
		"unit row":        "time,power,temp\n(s),kW,\xb0C\n0,1234.5,-3\n0.05,NaN,20.25\n",
		"units in header": "time [ms],power (kW),temp (°C)\n0,1234.5 kW,-3\n50,,20.25\n",
		"units twice":     "time [ms],power (kW),temp（°C）\n-,kW,-\n0,1234.5 kW,-3\n50,,20.25\n",
		"odd units":       "time,power,temp\n,horses,notches\n0,1234.5,-3\n0.05,,20.25\n",
		"no units":        "time,power,temp\n,-,-\n-,,\n0,1234.5,-3\n0.05,,20.25\n",
		"padding":         "time , power , temp,\n\n 0 , 1234.5 , -3,\n# note\ntime , power , temp,\n0.05,,20.25\n",
		"index column":    ",time,power,temp\n0,0,1234.5,-3\n1,0.05,,20.25\n",
		"time last":       "power,temp,time\n1234.5,-3,0\n,20.25,0.05\n",
		"NumPy":           "time,power,temp\nnp.float64(0.0),1.2345E+03,-3\nnp.float64(0.05),nan,20.25\n",
		"spaces":          "time  power  temp\n0.0   1234.5  -3\n0.05  nan  20.25\n",
		"times of day":    "time,power,temp\n00:00:00,1234.5,-3\n00:00:00.050,,20.25\n",
	}
}

func TestSavedFormsReadAlike(t *testing.T) {
	const want = "0 power=1234.5 temp=-3;0.05 power=NaN temp=20.25;"
	for name, file := range savedForms() {
		if got, err := render(file, Options{}); got != want || err != nil {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
}

func TestDateSpellings(t *testing.T) {
	for _, stamp := range []string{
		"2024-03-25T13:05:07.25Z", "2024-03-25 14:05:07.250+01:00", "2024/3/25 13:05:07,25", "25.03.2024 13:05:07.25",
		"25/03/24 13:05:07.25", "3/25/2024 1:05:07.25 PM", "25-Mar-2024 13:05:07.25 UTC", "Monday, March 25th, 2024 13:05:07.25",
		"20240325T130507.25Z", "1711371907.25", "1711371907250", "1711371907250000000",
	} {
		if got, err := render("timestamp;x\n"+stamp+";1\n", Options{}); got != "2024-03-25T13:05:07.25Z x=1;" {
			t.Errorf("%s: got %q, %v", stamp, got, err)
		}
	}
}

func TestEvidenceSettlesTwoReadings(t *testing.T) {
	for _, c := range []struct {
		file string
		o    Options
		want string
	}{
		{"date,time,x\n01/02/2024,10:00,1\n13/02/2024,10:00,2\n", Options{}, "2024-02-01T10:00:00Z x=1;2024-02-13T10:00:00Z x=2;"},
		{"time,x\n01/02/2024 10:00,1\n", Options{Dates: monthFirst}, "2024-01-02T10:00:00Z x=1;"},
		{"time;x\n0,5;1.234\n", Options{}, "0.5 x=1234;"},
		{"time;x\n0.5;1.234\n", Options{}, "0.5 x=1.234;"},
		{"time,x\n1,1.234\n", Options{}, "1 x=1.234;"},
		{"time;x\n1;1,234\n", Options{Decimal: "comma"}, "1 x=1.234;"},
		{"time,x\n45376.5,1\n45376.500011574,2\n", Options{}, "2024-03-25T12:00:00Z x=1;2024-03-25T12:00:01Z x=2;"},
		{"date,x\n45376,1\n45377,2\n", Options{}, "2024-03-25T00:00:00Z x=1;2024-03-26T00:00:00Z x=2;"},
		{"time (s),x\n45376,1\n45377,2\n", Options{}, "45376 x=1;45377 x=2;"},
		{"time,x\n45376.5,1\n45376.533333,2\n", Options{}, "45376.5 x=1;45376.533333 x=2;"},
		{"time,x\n45376.5,1\n45376.52,2\n", Options{}, "45376.5 x=1;45376.52 x=2;"},
		{"date,x\n45376,1\n45376.0208333333,2\n", Options{}, "2024-03-25T00:00:00Z x=1;2024-03-25T00:30:00Z x=2;"},
		{"time,x,remark\n1,(2),checked\n2,3-,\n", Options{}, "1 x=-2;2 x=-3;"},
		{"time,x\n23:59:59,1\n00:00:01,2\n", Options{}, "86399 x=1;86401 x=2;"},
	} {
		if got, err := render(c.file, c.o); got != c.want {
			t.Errorf("%q: got %q, %v", c.file, got, err)
		}
	}
}

func TestFaultsNameTheirCause(t *testing.T) {
	for file, want := range map[string]string{
		"time;x\n1;1,234\n":                `line 2, column "x": 1,234 could be 1234 or 1.234`,
		"time,x\n01/02/2024 10:00,1\n":     `line 2, column "time": 01/02/2024 could be 1 February or 2 January`,
		"time,x\n0,1\n\n1,hot\n":           `line 4, column "x": "hot" is not a number`,
		"time,x\n0,1\n1,2\n2,1,5\n":        "line 4: the row has 3 cells and the header has 2",
		"time,x\n0,1\n,2\n":                "the row has no time",
		"time,x\n0,1\n1,\"2\n2,3\n3,4\n":   "line 3: a quote is opened",
		"time,x\n45376,1\n45377,2\n":       "could be seconds or a spreadsheet's date",
		"time,x\n05:07.3,1\n":              "has lost its hours",
		"0,1\n1,2\n":                       "no row names the columns",
		"":                                 "empty",
		"PK\x03\x04":                       "save the sheet as CSV",
		gzipped(clean)[:40]:                "cut short",
		clean + strings.Repeat("1", 3<<20): "line 4: the row is longer",
	} {
		if _, err := render(file, Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40q: got %v, want %q", file, err, want)
		}
	}
}

func TestASpreadsheetsDatesAreNeverTakenForSeconds(t *testing.T) {
	for _, minutes := range []float64{0.5, 1, 5, 10, 15, 30, 60, 360} {
		for _, decimals := range []int{6, 10} {
			file := fmt.Sprintf("time,x\n45376,1\n%.*f,2\n", decimals, 45376+minutes/(24*60))
			got, err := render(file, Options{})
			if !strings.HasPrefix(got, "2024-03-25T") && !strings.Contains(fmt.Sprint(err), "could be seconds or a spreadsheet's date") {
				t.Errorf("%q: got %q, %v", file, got, err)
			}
		}
	}
}

func FuzzRead(f *testing.F) {
	for _, file := range savedForms() {
		f.Add(file)
	}
	f.Add("date,time,x\n25-Mar-24,1:05:07 PM,1\n")
	f.Fuzz(func(t *testing.T, file string) {
		plain, err := render(file, Options{})
		if strings.HasPrefix(file, "\x1f\x8b") {
			return
		}
		if again, errAgain := render(gzipped(file), Options{}); again != plain || (err == nil) != (errAgain == nil) {
			t.Fatalf("plain gives %q, %v; gzipped gives %q, %v", plain, err, again, errAgain)
		}
	})
}

func FuzzNumber(f *testing.F) {
	for _, cell := range []string{"-0", "0.1", "-.5", "5.", "999999999999999", "0.0000000000003", "1.5e3", ".", "-", "1.2.3"} {
		f.Add(cell)
	}
	f.Fuzz(func(t *testing.T, cell string) {
		want, err := strconv.ParseFloat(cell, 64)
		if got, ok := parseQuickly(cell, '.'); ok && cell != "" && (err != nil || math.Float64bits(got) != math.Float64bits(want)) {
			t.Fatalf("%q: got %v, want %v, %v", cell, got, want, err)
		}
	})
}

func BenchmarkNumbers(b *testing.B) {
	const rows, columns = 100_000, 50
	var file bytes.Buffer
	file.WriteString("time" + strings.Repeat(",x", columns-1))
	for i := range rows * columns {
		fmt.Fprintf(&file, "%c%.2f", map[bool]rune{true: '\n', false: ','}[i%columns == 0], float64(i%99991)/7)
	}
	for b.Loop() {
		r, err := Open(bytes.NewReader(file.Bytes()), Options{})
		for err == nil && r.Next() {
			for i := 0; i < columns && err == nil; i++ {
				_, err = r.Number(i)
			}
		}
		if err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.N)*rows*columns/b.Elapsed().Seconds()/1e6, "Mnumbers/s")
}
