package api

import (
	"math/rand/v2"
	"testing"
)

func TestLinesAreEachSamplesJSON(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	runs := []*Run{
		{Kind: 7, First: 1, Sensors: 4, Count: 5, Incarnation: 2, Seq: 98, Start: 1_800_000_000_990_000_000, Step: 5_000_000, Offset: -3},
		{Kind: 7, First: 2, Sensors: 1, Count: 3, Incarnation: 3, Start: 1_800_000_002_000_000_000, Step: 1, Wide: true},
	}
	lines, want := NewLines(1, 17), map[int][]byte{}
	for _, r := range runs {
		size := 4
		if r.Wide {
			size = 8
		}
		for range size * r.Count * r.Sensors {
			r.Values = append(r.Values, byte(rng.Uint32()))
		}
		lines.Add(r)
		for s := range Samples(1, 17, r) {
			want[s.Stream.Sensor] = append(s.AppendJSON(want[s.Stream.Sensor]), '\n')
		}
	}
	for sensor := 1; sensor <= 6; sensor++ {
		if got := lines.Append(nil, sensor); string(got) != string(want[sensor]) {
			t.Errorf("sensor %d: got\n%s\nwant\n%s", sensor, got, want[sensor])
		}
	}
}
