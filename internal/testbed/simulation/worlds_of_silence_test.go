package simulation

import (
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// A gateway that has nothing and one whose cable is cut send the same, until the second returns.
func TestASilenceIsOpenWhetherOrNotItsSamplesWillCome(t *testing.T) {
	const back = 320 * second
	for what, comes := range map[sim.Type]bool{sim.Silence: false, sim.Outage: true} {
		t.Run(string(what), func(t *testing.T) {
			s := small(rawLimit)
			s.turbines, s.hz, s.gateways = 1, 1, []habit{{protocol: batch, components: slices.Clone(components)}}
			s.trip(rawLimit, 1, 1, 5*second)
			s.befall(0, what, 20*second, back-20*second, 0)
			play(t, s, func(r *run) {
				r.at(back-5*second, func() {
					missing := r.picture(r.list(r.groups[0])[0]).Missing
					if len(missing) == 0 || slices.ContainsFunc(missing, func(m api.Missing) bool {
						return m.Reason != "source_silent" || !m.Open || !strings.Contains(m.Detail, "silent or cut off")
					}) {
						r.Errorf("meanwhile it lacks %+v", missing)
					}
				})
			}, func(r *run) {
				if missing := r.picture(r.alerts[0]).Missing; (len(missing) == 0) != comes {
					r.Errorf("in the end it lacks %+v", missing)
				}
			})
		})
	}
}

// One source stops as the farm loses its power. The other goes on, and loses its buffer before the farm is back.
func TestABlackoutHidesWhetherASourceHadSamples(t *testing.T) {
	for _, what := range []sim.Type{sim.Silence, sim.Outage} {
		t.Run(string(what), func(t *testing.T) {
			s := small(rawLimit)
			s.turbines, s.gateways = 1, []habit{{protocol: sparkplug, components: slices.Clone(components), every: 500 * milli}}
			s.faults = losing(powerOff, 10*second, 1, 2, 3)
			s.befall(0, what, 39500*milli, 8500*milli, 0)
			s.befall(0, sim.Reboot, 48*second, 10*second, 0)
			s.trip(rawLimit, 1, 1, 35*second)
			play(t, s, nil, func(r *run) {
				dark := sample.Span{From: r.origin + 39600*milli, To: r.origin + 50*second}
				if reasons := r.reasonsOf(r.alerts[0]); !reasons["farm_down"].Covers(dark) || reasons["source_silent"].Meets(dark) {
					r.Errorf("from %v on, it lacks %v", r.origin, reasons)
				}
			})
		})
	}
}
