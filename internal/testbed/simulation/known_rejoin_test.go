//go:build known

package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// These are expected to fail: see known/README.md.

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

// The third edge runs throughout, and hears nobody while the second is down.
func TestKnownOneEdgesRestartIsNotTheFarms(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.rules, s.turbines, s.taps = []rule{whileTapped}, 3, []tap{{-30 * second, 1}}
	s.gateways[0].components = append(s.gateways[0].components, tapComponent)
	s.add(fault{kind: powerOff, at: 5 * second, length: never, farm: 1, machine: 1})
	s.add(away(kill, 2, 20_000, 30_000), away(isolate, 3, 20_000, 30_000), away(linkDown, 0, 19_000, 31_000))
	s.mishaps = []mishap{{Event: sim.Event{Type: sim.Outage, Farm: 1, At: 19 * second, For: 12 * second}}}
	s.trip(whileTapped, 1, 0, 70*second)
	play(t, s, nil, nil)
}
