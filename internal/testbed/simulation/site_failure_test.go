package simulation

import (
	"fmt"
	"testing"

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
