//go:build known

package edge

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// This is expected to fail: see known/README.md.

// Its source stages or its fetches hang, so no task owes anything.
func TestKnownAnEdgeWhoseTasksGetNoInputIsFoundOutInSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &state.State{}
		s.Tasks = map[state.Slot]*state.Task{{Turbine: 1}: {Owner: "a", Span: sample.Span{To: sample.Forever}}}
		var w standstill
		began := time.Now()
		for !w.look(s, "a", nil, false) {
			time.Sleep(time.Second)
		}
		if took := time.Since(began); took > 10*time.Second {
			t.Errorf("it keeps its turbines for %v", took)
		}
	})
}
