package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// For 10 s, the catalogue has no way for turbine 2's gateway to report its switch. Nothing can show whether that changed meanwhile.
func TestASwitchIsUnknownAfterAnImportThatLeftItOut(t *testing.T) {
	tapKind := func(cat *catalog.Catalog) *catalog.Kind { return &cat.Kinds[cat.Names().Find(switchName)[0].Kind] }
	for name, c := range map[string]struct {
		change  func(*catalog.Catalog)
		unknown []int
	}{
		"its turbine":                   {func(cat *catalog.Catalog) { cat.Farms[0].Turbines = []catalog.Turbine{{ID: 1, Feeder: 1}} }, []int{2}},
		"only a tag that is not in use": {func(cat *catalog.Catalog) { tapKind(cat).Aliases = nil }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := small()
			s.turbines, s.taps = 2, []tap{{-minute, 1}}
			s.gateways = []habit{{protocol: line, components: []string{tapComponent}}}
			play(t, s, func(r *run) {
				restore := func(cat *catalog.Catalog) { cat.Farms, tapKind(cat).Aliases = r.whole.Farms, []string{"TapPos"} }
				r.reimport(5*second, func(cat *catalog.Catalog) { tapKind(cat).Aliases = []string{"TapPos"} })
				r.reimport(10*second, c.change)
				r.reimport(20*second, restore)
			}, func(r *run) {
				r.sleepUntil(r.now() + minute)
				asked := r.ask(1, api.SnapshotRequest{Sensors: switchName, AfterSeconds: new(1.0)})
				r.sleepUntil(r.now() + 15*second)
				var unknown []int
				for _, m := range r.picture(asked).Missing {
					unknown = append(unknown, m.Stream.Turbine)
				}
				if slices.Sort(unknown); !slices.Equal(slices.Compact(unknown), c.unknown) {
					r.Errorf("the switch is unknown on turbines %v, want %v", unknown, c.unknown)
				}
			})
		})
	}
}

// The switch changes after the images were taken. Only headquarters can tell that the farm has lost that.
func TestASwitchIsUnknownAfterItsFarmIsPutBackFromDiskImages(t *testing.T) {
	for _, edges := range []int{1, 3} {
		for how, want := range map[faultKind][]string{oldDisk: {"copies_lost"}, powerOff: nil} {
			t.Run(fmt.Sprint(edges, " ", how), func(t *testing.T) {
				s := small()
				s.edges, s.turbines, s.taps = edges, 1, []tap{{-minute, 1}, {10 * second, 0}}
				s.gateways = []habit{{protocol: line, components: []string{tapComponent, "nacelle"}}}
				s.add(losing(how, 5*second, []int{1, 2, 3}[:edges]...)...)
				play(t, s, nil, func(r *run) {
					r.sleepUntil(r.now() + minute)
					asked := r.ask(1, api.SnapshotRequest{Sensors: switchName, AfterSeconds: new(1.0)})
					r.sleepUntil(r.now() + 15*second)
					var reasons []string
					for _, m := range r.picture(asked).Missing {
						reasons = append(reasons, m.Reason)
					}
					if !slices.Equal(reasons, want) {
						r.Errorf("the switch is missing as %v, want %v", reasons, want)
					}
				})
			})
		}
	}
}

func TestAWindowThatCrossesAnImportHasASteadySwitchWithANewID(t *testing.T) {
	t.Parallel()
	hot := sim.Event{Type: sim.Step, Kind: "nacelle temp", Value: 85, For: second}
	s := small(rule{"gated", "read nacelle temp | only while " + switchName + " above 0 | alert if above 70", hot})
	s.turbines, s.taps = 1, []tap{{-minute, 1}}
	s.gateways = []habit{{protocol: line, components: append(slices.Clone(components), tapComponent)}}
	s.trip(s.rules[0], 1, 1, 10*second)
	if told := alertsWithImports(t, s, giveNewID(switchName), 20*second); len(told) != 1 {
		t.Errorf("the alerts are %v", told)
	}
}
