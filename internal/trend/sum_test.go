package trend

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

func statOf(scale Scale, values ...float64) Stat {
	var s Sum
	for _, v := range values {
		if scale == Line {
			s.AddOnLine(v)
		} else {
			s.Add(scale, v, 1)
		}
	}
	return s.Stat(scale)
}

func isNear(a, b Stat, within float64) bool {
	return a.Count == b.Count && slices.EqualFunc([]float32{a.Mean, a.Min, a.Max, a.Deviation}, []float32{b.Mean, b.Min, b.Max, b.Deviation},
		func(a, b float32) bool { return math.Abs(float64(a-b)) <= within })
}

func TestStats(t *testing.T) {
	for name, c := range map[string]struct{ got, want Stat }{
		"plain":             {statOf(Line, 2, 4, 4, 4, 5, 5, 7, 9), Stat{5, 2, 9, 2, 8, false}},
		"a large counter":   {statOf(Line, 1<<40, 1<<40+2), Stat{1 << 40, 1 << 40, 1 << 40, 1, 2, false}},
		"beyond a float32":  {statOf(Line, 1e39), Stat{math.MaxFloat32, math.MaxFloat32, math.MaxFloat32, 0, 1, false}},
		"across north":      {statOf(Compass, 359, 1), Stat{0, 359, 1, 1, 2, false}},
		"across south":      {statOf(Compass, 179, 181), Stat{180, 179, 181, 1, 2, false}},
		"signed, at north":  {statOf(Signed, -3, -1), Stat{-2, -3, -1, 1, 2, false}},
		"signed, at south":  {statOf(Signed, 179.5, -178.5), Stat{-179.5, 179.5, -178.5, 1, 2, false}},
		"counted turns":     {statOf(ScaleOf(&catalog.Kind{Class: catalog.Direction, Min: -720, Max: 720}), 599, 601), Stat{600, 599, 601, 1, 2, false}},
		"beyond one circle": {statOf(Compass, 370, 10), Stat{10, 10, 10, 0, 2, false}},
	} {
		if !isNear(c.got, c.want, 1e-4) {
			t.Errorf("%s: got %+v, want %+v", name, c.got, c.want)
		}
	}
}

func TestLongerStepsAreThoseOfTheirSamples(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 600 {
		scale, middle := Scale(rng.IntN(3)), 360*rng.Float64()
		var all []float64
		var merged, whole Sum
		for range 1 + rng.IntN(6) {
			values := make([]float64, rng.IntN(20))
			var part Sum
			for i := range values {
				values[i] = scale.Wrap(middle + 150*rng.Float64())
				part.Add(scale, values[i], 1)
			}
			all = append(all, values...)
			whole.Merge(scale, &part)
			merged.AddStat(scale, statOf(scale, values...))
		}
		if got, want := merged.Stat(scale), statOf(scale, all...); !isNear(got, want, 1e-3) || !isNear(whole.Stat(scale), want, 1e-4) {
			t.Fatalf("on scale %d, got %+v, want %+v", scale, got, want)
		}
	}
}

func TestWhatAnImportLacksStaysUnknown(t *testing.T) {
	unknown := float32(math.NaN())
	for _, scale := range []Scale{Line, Compass} {
		var s Sum
		s.AddStat(scale, Stat{10, unknown, unknown, unknown, 1, true})
		s.AddStat(scale, statOf(scale, 20))
		if got := s.Stat(scale); got.Mean != 15 || !got.Imported || got.Min == got.Min || got.Max == got.Max || got.Deviation == got.Deviation {
			t.Errorf("on scale %d, got %+v", scale, got)
		}
	}
}

func TestARowKeepsItsTurnsUnderAScaleThatEveryReleaseReads(t *testing.T) {
	row, got := Row{Version: 1, Scale: Turns, Stats: []Stat{statOf(Turns, 600)}}, Row{}
	rows, err := Split(nil, row.Append(nil))
	if err != nil {
		t.Fatal(err)
	}
	if rows[0].Decode(row.Cell(), &got); got.Scale != Signed || got.Stats[0].Mean != 600 || !got.SaysTheSame(&row) {
		t.Errorf("got %+v", got)
	}
}

func FuzzRows(f *testing.F) {
	row := Row{Group: sample.Group{Turbine: 7, Kind: 3}, Period: 9, Version: 5, Base: 4, Scale: Signed, Stats: []Stat{{}, {1, 1, 1, 0, 600, false}, {2, 1, 3, 0.5, 6000, true}}}
	var got Row
	rows, err := Split(nil, row.Append(nil))
	if rows[0].Decode(row.Cell(), &got); err != nil || !reflect.DeepEqual(got, row) {
		f.Fatalf("got %+v, %v", got, err)
	}
	f.Add(row.Append(row.Append(nil)))
	f.Fuzz(func(t *testing.T, data []byte) {
		rows, _ := Split(nil, data)
		for _, encoded := range rows {
			var first, second Row
			encoded.Decode(Cell{}, &first)
			again, err := Split(nil, first.Append(nil))
			if again[0].Decode(Cell{}, &second); err != nil || !first.SaysTheSame(&second) {
				t.Fatalf("%+v became %+v, %v", first, second, err)
			}
		}
	})
}

func TestRowsSumToTheSameBitsAsTheirSamples(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	const columns = 4
	got, want := make([]Sum, columns-1), make([]Sum, columns-1)
	for range 200 {
		var values []byte
		for cell := range columns * rng.IntN(12) {
			v := []float64{math.NaN(), math.Inf(-1), rng.NormFloat64(), 1e6 + rng.Float64()}[rng.IntN(4)]
			values = binary.LittleEndian.AppendUint32(values, math.Float32bits(float32(v)))
			if column := cell % columns; column < len(want) && IsGood(v, 0) {
				want[column].AddOnLine(float64(float32(v)))
			}
		}
		if AddRows(got, values, columns); !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
}
