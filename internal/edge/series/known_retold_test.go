//go:build known

package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// This is expected to fail: see known/README.md.
func TestKnownAChangeIsToldAgainWithAnotherOffset(t *testing.T) {
	s, span := story{shape: switches}, between(0, second)
	s.batch(second, span, 1, "")
	before := pointsOf(s.read(span).Runs, 0)
	last := before[4]
	last.Incarnation, last.Seq, last.Time, last.Offset = 2, 0, last.Time+ms, ms
	data := (&group{shape: switches}).pack([][]sample.Point{{last}})
	s.add(50*second, log.Entry{Form: log.Batch, Span: sample.Span{From: last.Time - 1, To: last.Time + 49*second}, Before: records.SourceSilent, Data: data})
	if len(pointsOf(s.read(span).Runs, 0)) > len(before) {
		t.Error("the change counts twice")
	}
}
