package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

const siteFailsAt = 50*second + 30*milli

// onSite has a gateway on each of three protocols, and a window that ends every 300 ms from the failure on. Each picture needs all three.
func onSite() *script {
	s := small()
	s.edges, s.turbines, s.fresh = 5, 10, true
	s.gateways = []habit{
		{protocol: batch, components: []string{"generator", "weather"}, ownStamps: true},
		{protocol: sparkplug, components: []string{"grid"}, ownStamps: true},
		{protocol: line, components: []string{"gearbox", "nacelle"}, ownStamps: true},
	}
	for n, kind := range []string{"gearbox oil temp", "slip ring temp", "nacelle temp", "wind speed"} {
		text := "read " + kind + " | alert if above 150 | snapshot only grid voltages, power, gearbox temps, wind speed"
		s.rules = append(s.rules, rule{kind, text, sim.Event{Type: sim.Step, Kind: kind, Value: 170, For: second}})
		for i := range s.turbines {
			s.trip(s.rules[n], 1, 1+i, siteFailsAt-30*second+sample.Time(n*s.turbines+i)*300*milli)
		}
	}
	s.rules = append(s.rules, storm)
	return s
}

// A window that ends while a gateway waits for the failed edge must wait too. No other may, though that gateway
// then resends, its lanes move twice, and the edge delivers old messages when it is back.
func TestPicturesOfFieldGatewaysGoOnWhenAnEdgeFails(t *testing.T) {
	for _, how := range []faultKind{kill, pause, isolate} {
		t.Run(fmt.Sprint(how), func(t *testing.T) {
			s := onSite()
			s.add(fault{kind: how, at: siteFailsAt, length: 6 * second, farm: 1, machine: 4})
			play(t, s, nil, func(r *run) {
				completeAlerts(4 * r.turbines)(r)
				for _, a := range r.alerts {
					ended, took, limit := window(a).To-r.origin-siteFailsAt, sample.Time(a.Saved)-window(a).To, 1500*milli
					if how != kill {
						limit += max(0, sample.Time(patience)-ended)
					}
					if r.Logf("T%d %s %.3f %.3f", a.Turbine, a.State, ended.Seconds(), took.Seconds()); took > limit {
						r.Errorf("turbine %d's window ended %.3f s after the failure, and its picture took %.3f s", a.Turbine, ended.Seconds(), took.Seconds())
					}
				}
			})
		})
	}
}

// A switch has no value before its gateway's start, so its windows must begin after that.
const twinsFailAt = siteFailsAt + 20*second

// A line gateway sends nothing until it has been answered, so it must be answered without the failed edge.
// A window ends on every turbine just after the failure. Where it has a switch, that changes in between.
func TestPicturesOfTwinsDoNotWaitForAnEdgeToBeGivenUp(t *testing.T) {
	for _, f := range []fault{{kind: kill, machine: 4}, {kind: pause, machine: 4}, {kind: pause, machine: leader}} {
		t.Run(fmt.Sprint(f.kind, f.machine), func(t *testing.T) {
			s := onSite()
			s.rules, s.events = s.rules[:1], nil
			if f.kind == pause {
				s.taps = []tap{{0, 0}, {35 * second, 1}, {twinsFailAt + 50*milli, 2}}
				s.gateways[2].components = append(s.gateways[2].components, tapComponent)
				s.rules[0].text += ", tap position"
			}
			s.gateways[1].becomeTwin(secondFeed{})
			s.gateways[2].becomeTwin(secondFeed{})
			for i := range s.turbines {
				s.trip(s.rules[0], 1, 1+i, twinsFailAt-30*second+50*milli)
			}
			f.at, f.length, f.farm = twinsFailAt, 6*second, 1
			s.add(f)
			play(t, s, nil, picturesWithin(700*milli, 800*milli))
		})
	}
}

// A storm is crossing, and a window ends on every turbine just after the failure. In some orders the farm's machine has the lead too.
func TestPicturesOfTwinsDoNotWaitForAMachineOfHeadquarters(t *testing.T) {
	for _, how := range []faultKind{kill, isolate} {
		t.Run(fmt.Sprint(how), func(t *testing.T) {
			s := onSite()
			s.hq, s.rules, s.events = 3, []rule{s.rules[0], storm}, nil
			s.gateways[1].becomeTwin(secondFeed{})
			s.gateways[2].becomeTwin(secondFeed{})
			s.trip(storm, 1, 0, siteFailsAt-3*second)
			for i := range s.turbines {
				s.trip(s.rules[0], 1, 1+i, siteFailsAt-30*second+sample.Time(i)*70*milli)
			}
			s.add(fault{kind: how, at: siteFailsAt, length: 6 * second})
			play(t, s, func(r *run) { r.strikeWhoever(0, r.machineInUse) }, func(r *run) {
				r.alerts = slices.DeleteFunc(r.alerts, func(a api.Alert) bool { return a.RuleName == storm.name })
				picturesWithin(second, 1500*milli)(r)
			})
		})
	}
}
