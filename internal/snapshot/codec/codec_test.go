package codec

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"testing"

	"github.com/windsnap/windsnap/internal/base/allocs"
	"github.com/windsnap/windsnap/internal/base/zstdbuf"
	"github.com/windsnap/windsnap/internal/sample"
)

type cell struct {
	kind        sample.KindID
	time, off   sample.Time
	seq, bits   uint64
	incarnation uint32
	wide        bool
	quality     sample.Quality
}

// cells gives every sensor's samples with their exact bits.
func cells(runs []byte) map[int][]cell {
	out := map[int][]cell{}
	for r := range sample.Runs(runs) {
		for row := range r.Count {
			for i := range r.Sensors {
				var value [8]byte
				copy(value[:], r.Values[(row*r.Sensors+i)*r.Width():][:r.Width()])
				seq := r.Seq + uint64(row)
				if r.Incarnation >= sample.Stepped {
					seq = 0 // It means nothing.
				}
				out[r.First+i] = append(out[r.First+i],
					cell{r.Kind, r.Time(row), r.Offset, seq, le.Uint64(value[:]), r.Incarnation, r.Wide, r.QualityAt(row, i)})
			}
		}
	}
	return out
}

func roundTrip(t testing.TB, runs []byte) []byte {
	t.Helper()
	block := Encode(runs)
	got, err := Decode(block)
	if err != nil || !reflect.DeepEqual(cells(got), cells(runs)) {
		t.Fatalf("the samples came back changed (%v)", err)
	}
	if plain := 1 + len(zstdbuf.Encode(nil, runs)); len(block) > plain {
		t.Fatalf("%d bytes, where zstd takes %d", len(block), plain)
	}
	return block
}

func runOf(rows, sensors int, wide bool, value func(row, sensor int) float64) sample.Run {
	r := sample.Run{Kind: 7, Sensors: sensors, Count: rows, Wide: wide, Seq: 1000, Incarnation: 3, Start: 1.8e18, Step: 1e7}
	for i := range rows * sensors {
		if v := value(i/sensors, i%sensors); wide {
			r.Values = le.AppendUint64(r.Values, math.Float64bits(v))
		} else {
			r.Values = le.AppendUint32(r.Values, math.Float32bits(float32(v)))
		}
	}
	return r
}

// noise is about normal, and the same on every architecture.
func noise(rng *rand.Rand) float64 {
	var sum float64
	for range 12 {
		sum += float64(rng.IntN(1 << 20))
	}
	return sum/(1<<20) - 6
}

func printed(v float64, format byte, precision int) float64 {
	v, _ = strconv.ParseFloat(strconv.FormatFloat(v, format, precision, 64), 64)
	return v
}

// signals have noise of 8 steps of their grid, which alone takes 5.05 bits a sample.
var signals = []struct {
	name  string
	wide  bool
	most  float64
	value func(steps float64) float64
}{
	{"decimal places", true, 5.2, func(n float64) float64 { return printed(20+n/100, 'f', 2) }},
	{"decimals in a float32", false, 5.2, func(n float64) float64 { return printed(20+n/100, 'f', 2) }},
	{"multiples of a decimal", true, 5.2, func(n float64) float64 { return printed(math.Round(n+900)/40, 'f', 3) }},
	{"a converter", false, 5.3, func(n float64) float64 { return math.Round(n+900) * (250.0 / 4096) }},
	{"a calibrated converter", false, 5.5, func(n float64) float64 { return float64(math.Round(n+900)*0.0137219) - 3.3171 }},
	{"a printed float32", true, 5.4, func(n float64) float64 { return printed(float64(float32(printed(15+n/100, 'f', 2))), 'g', 15) }},
	{"uneven points", true, 5.6, func(n float64) float64 { n = math.Round(n); return printed(float64(n*7.3)+float64(n*n)/50, 'f', 1) }},
}

func TestGridsAreFoundAndTheBytesAreTheSameEverywhere(t *testing.T) {
	all := sha256.New()
	for _, s := range signals {
		rng := rand.New(rand.NewPCG(1, 2))
		r := runOf(2000, 4, s.wide, func(int, int) float64 { return s.value(float64(8 * noise(rng))) })
		block := roundTrip(t, r.Append(nil))
		if bits := float64(8*len(block)) / 8000; bits > s.most {
			t.Errorf("%s: %.2f bits a sample, want at most %v", s.name, bits, s.most)
		}
		all.Write(block)
	}
	if got, want := fmt.Sprintf("%x", all.Sum(nil)[:8]), "d90e374aac172839"; got != want {
		t.Errorf("the encoder's output has checksum %s, want %s", got, want)
	}
}

func TestALikeSensorCostsLittleMore(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	var shared float64
	r := runOf(1000, 2, true, func(_, sensor int) float64 {
		if sensor == 0 {
			shared = 1000 * noise(rng)
		}
		return math.Round(shared + noise(rng))
	})
	if bits := 8 * len(roundTrip(t, r.Append(nil))) / 1000; bits > 12+4 {
		t.Errorf("%d bits a row, where the first sensor takes 12 and the second's own noise 3", bits)
	}
}

// randomRuns has every odd thing that a source may send.
func randomRuns(rng *rand.Rand) []byte {
	odd := []float64{0, math.Copysign(0, -1), math.NaN(), math.Float64frombits(0xfff0000000000123), math.Inf(1), math.Inf(-1),
		math.MaxFloat64, math.SmallestNonzeroFloat64, math.MaxFloat32, 1e99, -1e99, 1e-40, 1 << 53}
	signal, oddness := signals[rng.IntN(len(signals))], []int{1, 3, 50, 1 << 30}[rng.IntN(4)]
	scale, kind := math.Pow10(rng.IntN(80)-40), rng.IntN(5)
	var runs []byte
	at, seq, sensors := sample.Time(rng.Int64N(2e18)), rng.Uint64(), 1+rng.IntN(5)
	for range 1 + rng.IntN(4) {
		r := runOf(1+rng.IntN([]int{3, 500}[rng.IntN(2)]), sensors, signal.wide != (rng.IntN(9) == 0), func(row, _ int) float64 {
			switch {
			case rng.IntN(oddness) == 0:
				return odd[rng.IntN(len(odd))]
			case kind == 0:
				return math.Float64frombits(rng.Uint64())
			case kind == 1:
				return noise(rng) * scale
			case kind == 2:
				return printed(float64(row/7-20)*scale, 'g', 3)
			}
			return signal.value(8 * noise(rng))
		})
		r.Start, r.Seq, r.First = at, seq+uint64(rng.IntN(2)), rng.IntN(8)/7
		r.Offset, r.Incarnation = sample.Time(rng.IntN(9)/8)*sample.Hour, uint32(rng.IntN(9)/8)*math.MaxUint32
		if rng.IntN(3) == 0 {
			for range r.Count {
				at += 1 + sample.Time(rng.Int64N([]int64{1e4, 1e9, 1e15}[kind%3]))
				r.Times = le.AppendUint64(r.Times, uint64(at))
			}
		}
		if rng.IntN(4) == 0 {
			for range r.Count * sensors {
				r.Quality = append(r.Quality, byte(rng.IntN(20)/18*rng.IntN(256)))
			}
		}
		runs, at, seq = r.Append(runs), r.End()+1e7, r.Seq+uint64(r.Count)
	}
	return runs
}

func FuzzRoundTrip(f *testing.F) {
	for seed := range 600 {
		f.Add(uint64(seed))
	}
	f.Fuzz(func(t *testing.T, seed uint64) { roundTrip(t, randomRuns(rand.New(rand.NewPCG(seed, 0)))) })
}

func FuzzValues(f *testing.F) {
	f.Add([]byte("0123456701234567012345680123456901234567"), true)
	f.Fuzz(func(t *testing.T, values []byte, wide bool) {
		r := sample.Run{Sensors: 1, Wide: wide, Step: 1}
		if r.Count = len(values) / r.Width(); r.Count > 0 {
			r.Values = values[:r.Count*r.Width()]
			roundTrip(t, r.Append(nil))
		}
	})
}

func FuzzDecode(f *testing.F) {
	for seed := range 20 {
		f.Add(Encode(randomRuns(rand.New(rand.NewPCG(uint64(seed), 1)))))
	}
	f.Fuzz(func(t *testing.T, block []byte) {
		if runs, err := Decode(block); err == nil {
			for r := range sample.Runs(runs) { // It panics on malformed runs.
				if r.Count == 0 {
					t.Fatal("an empty run")
				}
			}
		}
	})
}

func BenchmarkCodec(b *testing.B) {
	rng := rand.New(rand.NewPCG(1, 2))
	r := runOf(1200, 64, false, func(int, int) float64 { return signals[3].value(8 * noise(rng)) })
	runs := r.Append(nil)
	block := Encode(runs)
	for name, run := range map[string]func(){"encode": func() { Encode(runs) }, "decode": func() { _, _ = Decode(block) }} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*1200*64), "ns/sample")
		})
	}
}

// A room that has held one block, or a damaged one, must leave no trace in the next.
func TestABlockIsTheSameWhateverItsRoomHeldBefore(t *testing.T) {
	used := new(room)
	for i, s := range signals {
		rng := rand.New(rand.NewPCG(5, uint64(i)))
		r := runOf(500-60*i, 1+i%3, s.wide, func(int, int) float64 { return s.value(float64(8 * noise(rng))) })
		for row := range r.Count {
			r.Times = le.AppendUint64(r.Times, uint64(r.Start)+uint64(row*1e7+rng.IntN(1000)*1000))
		}
		runs, fresh := r.Append(nil), new(room)
		want := fresh.encodeModeled(tabulate(fresh, runs))
		if got := used.encodeModeled(tabulate(used, runs)); want == nil || !slices.Equal(got, want) {
			t.Errorf("%s takes %d bytes in a used room, and %d in a new one", s.name, len(got), len(want))
		}
		_ = used.decodeTables(want[len(want)/2:], func(sample.KindID, *table) {})
		used.release(height{})
	}
}

func TestCodingLeavesLittleGarbage(t *testing.T) {
	rng := rand.New(rand.NewPCG(7, 8))
	r := runOf(2000, 8, false, func(int, int) float64 { return printed(20+noise(rng), 'f', 2) })
	runs, own := r.Append(nil), new(room)
	encode := func() {
		own.encodeModeled(tabulate(own, runs))
		own.release(height{})
	}
	encode()
	if bytes := allocs.Bytes(encode); bytes > uint64(len(runs)) {
		t.Errorf("coding %d bytes took %d more", len(runs), bytes)
	}
}
