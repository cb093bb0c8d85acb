//go:build known

package ingest_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
)

// This is expected to fail: see known/README.md.

// It does nothing but wait, and gets a tenth of a second's samples through in each half.
func TestKnownABacklogThatFallsBehindThroughShortWaitsIsHeldBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &holdRig{Holds: ingest.NewHolds(new(ingest.Stalls)), start: sample.Now()}
		r.Caller = r.Holds.Caller(trust.Identity{Name: "gateway"}, "10.0.0.1:5")
		for i := range 60 {
			r.send(float64(i)/10-100, 500*time.Millisecond)
		}
		if len(r.Unlisted()) == 0 {
			t.Error("it was never held back")
		}
	})
}
