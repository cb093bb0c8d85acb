//go:build known

package mesh

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

// This is expected to fail: see known/README.md.

// It goes on polling, and dates the answers by that clock.
func TestKnownAnEdgeThatIsAloneFindsItsClockFarOff(t *testing.T) {
	withClocks(t, []sample.Time{0, 0}, func(m *Mesh, host *memnet.Host, setAhead func(sample.Time)) {
		host.Pause(true)
		defer host.Pause(false)
		time.Sleep(5 * time.Second)
		setAhead(30 * sample.Second)
		if time.Sleep(5 * time.Second); !m.IsClockFarOff() {
			t.Error("it trusts a clock that is 30 s ahead")
		}
	})
}
