//go:build known

package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
)

// This is expected to fail: see known/README.md.

func TestKnownAnEdgeWithAnOldDiskWorksWithTheOthersBeforeItIsAdmitted(t *testing.T) {
	for name, how := range map[string]faultKind{"its own disk": powerOff, "an old disk": oldDisk} {
		t.Run(name, func(t *testing.T) {
			s := loneTurbine(line, oldestFirst)
			s.edges, s.gateways[0].most = 4, 70
			s.trip(rawLimit, 1, 1, 50*second)
			s.add(away(kill, 1, 20_000, 90_000), away(kill, 4, 20_000, 90_000), away(how, 3, 22_000, 24_000))
			playUnchecked(t, s, func(r *run) {
				r.at(55*second, func() {
					if len(must.Get(r.groups[0].api.Alerts(r.ctx, client.AlertSearch{}))) == 0 {
						r.Error("two edges run, and the alert waits for the quorum")
					}
				})
			}, func(*run) {})
		})
	}
}
