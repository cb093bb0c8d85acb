package series

import "testing"

func TestAChangeThatABatchHasTooIsOneSample(t *testing.T) {
	s, span := story{shape: switches}, between(0, second)
	s.batch(second, span, 1, "")
	alone := s.read(span)
	last := pointsOf(alone.Runs, 0)[4]
	s.send(2*second, Reading{Time: last.Time, Value: last.Value})
	expect(t, describe(s.read(span)), describe(alone))
}
