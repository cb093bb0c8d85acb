package sim

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

const noon = 1_799_150_400 * sample.Second

func newModel(t testing.TB, seed uint64, script ...Event) *Model {
	t.Helper()
	m, err := New(seed, Fleet(seed, 1, 90, false), script...)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func kindOf(m *Model, name string) sample.KindID {
	return sample.KindID(slices.IndexFunc(m.cat.Kinds, func(k catalog.Kind) bool { return k.Name == name }))
}

func turbineAt(m *Model, hz float64) *Turbine {
	i := slices.IndexFunc(m.cat.Farms[0].Turbines, func(t catalog.Turbine) bool { return t.Hz == hz })
	return m.Turbine(1, i+1)
}

func seconds(from, to sample.Time) sample.Span {
	return sample.Span{From: noon + from*sample.Second, To: noon + to*sample.Second}
}

func TestFleetIsUnevenAndNewOnEverySeed(t *testing.T) {
	rates := func(seed uint64) (hz []float64, total float64) {
		cat := Fleet(seed, 1, 90, false)
		for _, turbine := range cat.Farms[0].Turbines {
			hz = append(hz, turbine.Hz)
			for _, k := range cat.Kinds {
				total += float64(k.Count) * cat.Hz(&turbine, k.ID)
			}
		}
		return hz, total
	}
	a, total := rates(1)
	b, _ := rates(2)
	if slices.Equal(a, b) || math.Abs(total-1.79e6) > 5e3 {
		t.Errorf("%.0f samples/s; rates %v and %v", total, a, b)
	}
}

// deltaZstdBits is the better of two ways to run delta + zstd: with and without
// the bytes of each delta split into planes.
func deltaZstdBits(turbine *Turbine, kind sample.KindID, span sample.Span) (bits, samples int) {
	var plain []byte
	var planes [4][]byte
	for sensor := range turbine.model.cat.Kinds[kind].Count {
		var last uint32
		for _, p := range turbine.Points(kind, sensor, span) {
			v := math.Float32bits(float32(p.Value))
			plain = le.AppendUint32(plain, v-last)
			for i := range planes {
				planes[i] = append(planes[i], byte((v-last)>>(8*i)))
			}
			last = v
		}
	}
	return 8 * min(len(zstd.EncodeTo(nil, plain)), len(zstd.EncodeTo(nil, slices.Concat(planes[:]...)))), len(plain) / 4
}

func TestSignalsDoNotFlatterTheCodec(t *testing.T) {
	m := newModel(t, 1)
	for _, hz := range []float64{0, 10, 100} {
		turbine := turbineAt(m, hz)
		var bits, samples int
		for _, k := range m.cat.Kinds {
			b, n := deltaZstdBits(turbine, k.ID, seconds(0, 60))
			bits, samples = bits+b, samples+n
			if k.Component == "vibration" && b < 12*n {
				t.Errorf("%s at %v Hz takes %.1f bits a sample, under 12", k.Name, hz, float64(b)/float64(n))
			}
		}
		t.Logf("turbine at %v Hz: %.2f bits a sample", hz, float64(bits)/float64(samples))
		if bits < 9*samples {
			t.Errorf("a turbine at %v Hz takes under 9 bits a sample", hz)
		}
	}
}

func TestAnyWindowGivesTheSameSamples(t *testing.T) {
	m := newModel(t, 3,
		Event{Type: GridFault, Farm: 1, At: noon + sample.Second},
		Event{Type: Reboot, Farm: 1, Turbine: 5, At: noon + 4*sample.Second, For: sample.Second})
	turbine := m.Turbine(1, 5)
	for _, k := range m.cat.Kinds {
		var batched sample.Builder
		for from := noon; from < noon+7*sample.Second; from += 70 * sample.Millisecond {
			for r := range sample.Runs(turbine.AppendRuns(nil, k.ID, sample.Span{From: from, To: from + 70*sample.Millisecond})) {
				batched.Add(r)
			}
		}
		if !bytes.Equal(batched.Bytes(), turbine.AppendRuns(nil, k.ID, seconds(0, 7))) {
			t.Fatalf("%s depends on how it is batched", k.Name)
		}
		for r := range sample.Runs(batched.Bytes()) {
			for _, p := range r.AppendPoints(nil, k.Count-1) {
				if float64(turbine.Value(k.ID, k.Count-1, p.Time)) != p.Value || turbine.TimeOf(k.ID, p.Incarnation, p.Seq) != p.Time {
					t.Fatalf("%s: %+v cannot be regenerated", k.Name, p)
				}
				if p.Value < k.Min || p.Value > k.Max {
					t.Fatalf("%s reads %v, outside its range", k.Name, p.Value)
				}
			}
		}
	}
}

func TestGridFaultTakesEveryVoltageLowWithin300ms(t *testing.T) {
	m := newModel(t, 4, Event{Type: GridFault, Farm: 1, At: noon})
	fired := 0
	for id := 1; id <= 90; id++ {
		for _, kind := range []sample.KindID{kindOf(m, "grid voltage"), kindOf(m, "converter module voltage")} {
			for sensor := range m.cat.Kinds[kind].Count {
				points := m.Turbine(1, id).Points(kind, sensor, seconds(-1, 1))
				i := slices.IndexFunc(points, func(p sample.Point) bool { return p.Value < 620 })
				if i >= 0 && points[i].Time >= noon && points[i].Time < noon+300*sample.Millisecond {
					fired++
				}
			}
		}
	}
	if fired != 6030 {
		t.Errorf("%d voltages fell in time, want 6030", fired)
	}
}

func TestAnomaliesTouchOnlyTheirSamples(t *testing.T) {
	for _, c := range []struct {
		event Event
		high  int
	}{
		{Event{Type: Spike, Kind: "gearbox bearing temp", Sensor: 2, Value: 150}, 1},
		{Event{Type: Step, Kind: "gearbox bearing temp", Value: 150, For: 2 * sample.Second}, 6 * 20},
		{Event{Type: Flap, Kind: "gearbox bearing temp", Sensor: 1, Value: 150, For: 6 * sample.Second}, 30},
		{Event{Type: Overheat, For: 10 * sample.Second}, 6 * 71},
	} {
		c.event.Farm, c.event.Turbine = 1, turbineAt(newModel(t, 5), 0).ID
		c.event.At = noon + turbineAt(newModel(t, 5), 0).Phase
		line, _ := json.Marshal(c.event)
		var read Event
		if err := json.Unmarshal(line, &read); err != nil || read != c.event {
			t.Fatalf("%s was read as %+v, %v", line, read, err)
		}
		m, high := newModel(t, 5, read), 0
		for sensor := range 6 {
			for _, p := range turbineAt(m, 0).Points(kindOf(m, "gearbox bearing temp"), sensor, seconds(-5, 30)) {
				high += int(oneIf(p.Value > 114.3))
			}
		}
		if high != c.high {
			t.Errorf("%s: %d high samples, want %d", line, high, c.high)
		}
	}
}

func BenchmarkBatches(b *testing.B) {
	turbine := turbineAt(newModel(b, 1), 0)
	var values []byte
	samples, at := 0, noon
	for b.Loop() {
		for _, kind := range turbine.Kinds() {
			for r := range turbine.Layout(kind, sample.Span{From: at, To: at + BatchEvery}) {
				values = turbine.AppendValues(values[:0], kind, r.Start, r.Count)
				samples += r.Count * r.Sensors
			}
		}
		at += BatchEvery
	}
	b.ReportMetric(float64(samples)/b.Elapsed().Seconds(), "samples/s")
}
