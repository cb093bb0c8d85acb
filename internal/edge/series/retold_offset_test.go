package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAChangeIsToldAgainWithAnotherOffset(t *testing.T) {
	s, span := story{shape: switches}, between(0, second)
	s.batch(second, span, 1, "")
	before := pointsOf(s.read(span).Runs, 0)
	last := before[4]
	last.Incarnation, last.Seq, last.Time, last.Offset = 2, 0, last.Time+ms, ms
	data := (&group{shape: switches}).pack([][]sample.Point{{last}})
	s.add(50*second, log.Entry{Form: log.Batch, Span: sample.Span{From: last.Time - 1, To: last.Time + 49*second}, Before: records.SourceSilent, Data: data})
	for _, split := range []sample.Time{span.From, last.Time - ms} { // The second lies between the change and its copy.
		parts := append(s.read(sample.Span{From: span.From, To: split}).Runs, s.read(sample.Span{From: split, To: span.To}).Runs...)
		if got := pointsOf(parts, 0); len(got) != len(before) {
			t.Errorf("%d samples have become %d", len(before), len(got))
		}
	}
}
