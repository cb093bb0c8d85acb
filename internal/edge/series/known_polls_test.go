//go:build known

package series

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// These are expected to fail: see known/README.md.

// With no quorum, two edges of one view have polled by themselves. The second returns after the first's answer was saved.
func TestKnownAReturningEdgesPollReplacesNoSavedOne(t *testing.T) {
	s := &story{shape: Shape{Kind: kind, Sensors: 1, Period: 100 * ms}}
	s.send(20*ms, Reading{Time: t0, Value: 1, Mode: Polled, Session: 1})
	s.send(10*ms, Reading{Time: t0, Value: 2, Mode: Polled, Session: 2})
	if Latest(s.entries, s.shape)[0].Value != 1 {
		t.Error("the saved answer is replaced")
	}
}

// A device is back, with its switch changed. Two edges poll it 0.5 s apart, and the later poll stands for both.
func TestKnownAGapLastsUntilTheFirstNewPoll(t *testing.T) {
	s := &story{shape: switches}
	poll := func(at sample.Time, value float64, session uint16) {
		s.send(at, Reading{Time: t0 + at, Value: value, Gateway: connected, Mode: Polled, Session: session}, Reading{Time: t0 + at + 1, Gateway: connected, Mode: Affirm})
	}
	poll(second, 0, 1)
	s.send(5*second, Reading{Time: t0 + 2*second, Gateway: connected, Mode: Lost})
	poll(8*second, 1, 1)
	poll(8500*ms, 1, 2)
	got := s.read(between(8100*ms, 8400*ms))
	isOpen := slices.ContainsFunc(pointsOf(s.read(between(7*second, 8400*ms)).Runs, 0), func(p sample.Point) bool { return p.Value == 1 })
	if len(got.Holes) == 0 && !isOpen {
		t.Error("the old value holds after the gap")
	}
}
