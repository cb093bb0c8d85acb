//go:build known

package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// This is expected to fail: see known/README.md.

// The edge has restarted, and so have the others' connections. Nobody knows any more that they read that time.
func TestKnownWhatACutOffEdgeMissedIsNoGapThoughTheOthersMissLater(t *testing.T) {
	playParted(t, kill, byModbus, func(r *readRun) {
		r.missesPolls(hangs)
		r.add(fault{kind: kill, at: 26 * second, length: 7 * second, farm: 1, machine: 1})
		r.controllers.troubles = append(r.controllers.troubles, trouble{unreachable, "", sample.Span{From: 28 * second, To: 29 * second}})
		r.outages = sample.Spans{{From: 27 * second, To: 35 * second}}
	}, (*readRun).checkAll)
}
