package direct

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// Its next message may have a loss of the same time.
func TestAConnectionHasNotReadATimeThatItHasYetToReach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, marked := newFarm(t, false), sample.Now()
		isRead := func(until sample.Time) bool {
			is, _ := f.edges["a"].readers.Orphaned(sample.Group{Turbine: 1, Kind: door}, field.GatewayOf(catalog.OPCUA, gateway), marked, until)
			return is
		}
		f.edges["a"].starved.Store(true)
		f.edges["b"].starved.Store(true)
		time.Sleep(time.Duration(4 * step))
		if before, after := isRead(marked-step), isRead(marked+3*step); !before || after {
			t.Errorf("up to its last message it has read: %v. Beyond that: %v", before, after)
		}
	})
}
