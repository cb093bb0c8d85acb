//go:build known

package series

import "testing"

// This is expected to fail: see known/README.md.

// With no quorum, two edges of one view have polled by themselves. The second returns after the first's answer was saved.
func TestKnownAReturningEdgesPollReplacesNoSavedOne(t *testing.T) {
	s := &story{shape: Shape{Kind: kind, Sensors: 1, Period: 100 * ms}}
	s.send(20*ms, Reading{Time: t0, Value: 1, Mode: Polled, Session: 1})
	s.send(10*ms, Reading{Time: t0, Value: 2, Mode: Polled, Session: 2})
	if Latest(s.entries, s.shape)[0].Value != 1 {
		t.Error("the saved answer is replaced")
	}
}
