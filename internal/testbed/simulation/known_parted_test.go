//go:build known

package simulation

import "testing"

// This is expected to fail: see known/README.md.

// Only its process knew which marks to take back.
func TestKnownWhatACutOffEdgeMissedBeforeItsRestartIsNoGap(t *testing.T) {
	playParted(t, kill, byModbus, func(r *readRun) {
		r.missesPolls(hangs)
		r.add(fault{kind: kill, at: 26 * second, length: 7 * second, farm: 1, machine: 1})
	}, (*readRun).checkAll)
}

func TestKnownAPulseThatOnlyACutOffEdgeSawDoesNotOutlastIt(t *testing.T) {
	playLonePulse(t, kill, (*readRun).diesAlone)
}
