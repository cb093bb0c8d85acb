package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAnInheritedValueFillsNoGapOfItsPast(t *testing.T) {
	span, gap := sample.Span{To: sample.Minute}, sample.Span{From: 15 * sample.Second, To: 29 * sample.Second}
	s := Succession{Kind: 1, Span: span, From: []Forerunner{{Heirs: Heirs{0: {Kind: 1}}}}}
	past := Stretch{Span: span, Holes: []Hole{{Span: gap, Reason: records.SourceSilent}}}
	got := s.Fill(&Stretch{Span: span}, Shape{Kind: 1, Sensors: 1, OnChange: true}, []Stretch{past})
	if len(got.Holes) != 1 || got.Holes[0] != past.Holes[0] {
		t.Errorf("the holes are %v", got.Holes)
	}
}
