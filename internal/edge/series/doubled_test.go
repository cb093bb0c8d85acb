package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAChangeThatABatchHasTooIsOneSample(t *testing.T) {
	s, span := story{shape: switches}, between(0, second)
	s.batch(second, span, 1, "")
	alone := s.read(span)
	last := pointsOf(alone.Runs, 0)[4]
	s.send(2*second, Reading{Time: last.Time, Value: last.Value})
	expect(t, describe(s.read(span)), describe(alone))
}

func TestAChangeThatARestartedGatewayTellsAgainIsOneSample(t *testing.T) {
	s, span := story{shape: switches}, between(0, second)
	s.batch(second, span, 1, "")
	before := s.read(span)
	last := pointsOf(before.Runs, 0)[4]
	last.Incarnation, last.Seq = 2, 0
	data := (&group{shape: switches}).pack([][]sample.Point{{last}})
	s.add(50*second, log.Entry{Form: log.Batch, Span: sample.Span{From: last.Time - 1, To: last.Time + 49*second}, Before: records.SourceSilent, Data: data})
	expect(t, describe(s.read(span)), describe(before))
}
