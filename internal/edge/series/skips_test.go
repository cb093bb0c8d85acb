package series

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestNumbersAreFollowedHoweverSensorsShareRuns(t *testing.T) {
	var n Numbering
	var skips []Skip
	for _, r := range []sample.Run{
		{Sensors: 4, Seq: 1, Start: 10},
		{First: 2, Sensors: 2, Seq: 2, Start: 20},
		{Sensors: 1, Seq: 2, Start: 21},
		{Sensors: 4, Seq: 3, Start: 33},
		{Sensors: 4, Seq: 4, Start: 43},
		{Sensors: 4, Seq: 6, Start: 63}, // Times show this one.
		{Sensors: 4, Seq: 9, Start: 70, Incarnation: 1},
	} {
		r.Count = 1
		skips = n.Add(skips, &r, Shape{Sensors: 4})
	}
	if want := []Skip{{1, 1, sample.Span{From: 10, To: 32}}}; !slices.Equal(skips, want) {
		t.Errorf("it finds %v, want %v", skips, want)
	}
}
