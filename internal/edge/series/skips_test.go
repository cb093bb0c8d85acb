package series

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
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

// A gateway speaks for a kind that has moved to its component, until it learns that another goes on sending that.
func TestAnotherSourcesEmptyBatchesMakeAndHideNoSkip(t *testing.T) {
	for _, phase := range []sample.Time{0, 3} {
		for lost, want := range [][]Skip{nil, {{0, 1, sample.Span{From: 15, To: 25}}}} {
			var had []log.Entry
			for i, at := range []sample.Time{4, 15, 26, 37} {
				e := log.Entry{Form: log.Batch, Kinds: sample.KindsOf(0), Span: sample.Span{From: 10 * sample.Time(i), To: 10 * sample.Time(i+1)}, Arrived: 50}
				empty := e
				empty.Span.From, empty.Span.To = e.Span.From+phase, e.Span.To+phase
				if i == 2 {
					empty.Arrived--
				}
				run := sample.Run{Sensors: 1, Count: 1, Seq: uint64(i + i/2*lost), Start: at, Values: make([]byte, 4)}
				e.Data = run.Append(nil)
				had = append(had, e, empty)
			}
			if got := SkipsAcross(had, Shape{Sensors: 1}, sample.Span{To: 20}); !slices.Equal(got, want) {
				t.Errorf("%d lost, and a phase of %d: it finds %v, want %v", lost, phase, got, want)
			}
		}
	}
}
