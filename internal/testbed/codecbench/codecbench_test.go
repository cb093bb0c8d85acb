package codecbench

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/codec"
)

func value(row, channel int) float64 { return float64((row*row+channel)%97) / 10 }

// sheet has two channels at 10 Hz, and an hour's pause before the row pause.
func sheet(rows, pause int) string {
	var b strings.Builder
	b.WriteString("time,power,rotor speed\n")
	for row := range rows {
		tenths := row
		if row >= pause {
			tenths += 36_000
		}
		fmt.Fprintf(&b, "%d.%d,%v,%v\n", tenths/10, tenths%10, value(row, 0), value(row, 1))
	}
	return b.String()
}

func run(rows int) sample.Run {
	r := sample.Run{Sensors: 2, Count: rows, Step: 100 * sample.Millisecond, Wide: true}
	for i := range 2 * rows {
		for shift := 0; shift < 64; shift += 8 {
			r.Values = append(r.Values, byte(math.Float64bits(value(i/2, i%2))>>shift))
		}
	}
	return r
}

func TestWindows(t *testing.T) {
	for _, c := range []struct{ rows, pause, windows, samples int }{
		{599, 9999, 0, 0}, {600, 9999, 1, 1200}, {1199, 9999, 1, 1200}, {1201, 9999, 2, 2400}, {1300, 600, 2, 2400}, {601, 600, 1, 1200}, {40_000, 99_999, 66, 79_200},
	} {
		r, err := Measure(t.Context(), strings.NewReader(sheet(c.rows, c.pause)))
		if r.Windows != c.windows || r.Samples != c.samples || (err != nil) != (c.windows == 0) {
			t.Errorf("%+v: got %+v, %v", c, r, err)
		}
	}
}

func TestFiguresCountTheWholeBlockOfOneGroup(t *testing.T) {
	paths := []string{filepath.Join(t.TempDir(), "a.csv"), filepath.Join(t.TempDir(), "b.csv")}
	for i, path := range paths {
		if err := os.WriteFile(path, []byte(sheet(700+1100*i, 9999)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var out strings.Builder
	var f Figures
	if err := Run(t.Context(), paths, &out, true); err != nil || json.Unmarshal([]byte(out.String()), &f) != nil {
		t.Fatal(err, out.String())
	}
	r := run(600)
	if want := 8 * float64(len(codec.Encode(r.Append(nil)))) / 1200; f.Bits["a.csv"] != want || math.Abs(f.Mean-math.Sqrt(want*f.Bits["b.csv"])) > 1e-9 || f.ZstdBits["b.csv"] == 0 {
		t.Errorf("got %+v, want %v for a.csv", f, want)
	}
}

func TestSameSeesOneBitButNotHowRunsAreDivided(t *testing.T) {
	r := run(10)
	whole, head, tail := r.Append(nil), r.Rows(0, 3), r.Rows(3, 10)
	if !same(whole, tail.Append(head.Append(nil))) || same(whole, head.Append(nil)) {
		t.Error("divided runs are judged wrongly")
	}
	late := r
	late.Start++
	r.Values[0] ^= 1
	if changed := r.Append(nil); same(whole, changed) || same(changed, late.Append(nil)) {
		t.Error("a changed value or time passed")
	}
}
