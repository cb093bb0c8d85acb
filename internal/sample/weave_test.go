package sample

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

// sensorsRun returns some rows that follow a time, with values that tell them apart.
func sensorsRun(first, sensors int, seq uint64, times ...Time) *Run {
	r := &Run{First: first, Sensors: sensors, Count: len(times), Seq: seq, Start: times[0]}
	if len(times) > 1 {
		r.Step = times[1] - times[0]
	}
	if r.End() != times[len(times)-1] {
		r.Step, r.Times = 0, AppendTimes(nil, times)
	}
	for cell := range r.Count * sensors {
		r.Values = binary.LittleEndian.AppendUint32(r.Values, 0x4000_0000+uint32(seq)<<8+uint32(cell))
	}
	return r
}

func TestWovenRunsHaveEachSensorsSamplesInOrder(t *testing.T) {
	const sensors = 4
	var w Weaver
	var last, lastCopy []byte
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		var plain []byte
		now, seq, width := Time(0), uint64(0), 1
		for range 30 {
			times, step := make([]Time, []int{1, 2, 5, 20}[random.IntN(4)]), Time(10+random.IntN(2))
			for i := range times {
				now += step + Time(random.IntN(20)/19)
				times[i] = now
			}
			if random.IntN(6) == 0 {
				width = 1 + random.IntN(sensors)
			}
			for first := 0; first < sensors; first += width {
				r := sensorsRun(first, min(width, sensors-first), seq, times...)
				switch random.IntN(30) {
				case 0:
					continue
				case 1:
					r.Quality = slices.Repeat([]byte{byte(Bad)}, r.Count*r.Sensors)
				case 2:
					r.Offset = 7
				}
				w.Add(r)
				plain = r.Append(plain)
			}
			seq += uint64(len(times))
		}
		woven := w.Bytes()
		if !slices.Equal(last, lastCopy) {
			t.Fatalf("seed %d has changed the runs of the one before", seed)
		}
		last, lastCopy = woven, slices.Clone(woven)
		for sensor := range sensors {
			var got, want []Point
			for r := range Runs(woven) {
				got = r.AppendPoints(got, sensor)
			}
			for r := range Runs(plain) {
				want = r.AppendPoints(want, sensor)
			}
			if !slices.Equal(got, want) {
				t.Fatalf("seed %d: sensor %d has %v, want %v", seed, sensor, got, want)
			}
		}
	}
}

func TestAWeaverThatIsUsedAgainAllocatesOnlyItsResult(t *testing.T) {
	for _, messages := range []Time{10, 100} {
		var runs []*Run
		for i := range messages {
			runs = append(runs, sensorsRun(0, 2, uint64(i), 10*i), sensorsRun(2, 3, uint64(i), 10*i+1))
		}
		var w Weaver
		count := testing.AllocsPerRun(20, func() {
			for _, r := range runs {
				w.Add(r)
			}
			w.Bytes()
		})
		if count > 4 { // The race detector adds some.
			t.Errorf("%d messages take %v allocations", messages, count)
		}
	}
}
