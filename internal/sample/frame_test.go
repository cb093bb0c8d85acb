package sample_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestAFrameStandsForARunOfEachSensor(t *testing.T) {
	for _, last := range []float64{4, 4.1} {
		table := sample.Run{Kind: 7, Sensors: 3, Count: 1, Incarnation: sample.Unnumbered, Start: 5, Offset: 2, Values: make([]byte, 12)}
		data := table.Append(nil)
		frame := sample.AppendFrame(nil, 7, 2, []uint32{3, 3, 4}, []sample.Time{10, 20, 35, 11}, []float64{1, 2, 3, last}, sample.IsWide(last))
		table.Seq, table.Start = 1, 50
		data = table.Append(append(data, frame...))

		var built sample.Builder
		if built.AddAll(data); !bytes.Equal(built.Bytes(), data) {
			t.Error("a builder has joined runs across a frame, or expanded it")
		}
		if _, err := table.Parse(frame); err == nil {
			t.Error("a frame passes for a run")
		}
		for _, runs := range [][]byte{data, sample.WithoutFrames(data)} {
			for sensor, want := range [][][2]float64{{{5, 0}, {10, 1}, {20, 2}, {35, 3}, {50, 0}}, {{5, 0}, {50, 0}}, {{5, 0}, {11, last}, {50, 0}}} {
				var got []sample.Point
				for r := range sample.Runs(runs) {
					got = r.AppendPoints(got, sensor)
				}
				if !slices.EqualFunc(got, want, func(p sample.Point, w [2]float64) bool {
					return float64(p.Time) == w[0] && p.Value == w[1] && p.Offset == 2 && p.Incarnation == sample.Unnumbered
				}) {
					t.Errorf("sensor %d has %v, want %v", sensor, got, want)
				}
			}
		}
	}
}
