//go:build known

package grid

import (
	"testing"

	"github.com/windsnap/windsnap/internal/rule/plan"
)

// This is expected to fail: see known/README.md.

func TestKnownASagFromBeforeTheSnapshotIsNoAllClear(t *testing.T) {
	r := row{event: event}
	if findDips(&r, []signal{shape{{-40, 5, 580}}.signal(false)}, plan.Window(event)); r.HasVoltage && r.Dips == 0 {
		t.Error("a sag to 83% is reported as no dip")
	}
}
