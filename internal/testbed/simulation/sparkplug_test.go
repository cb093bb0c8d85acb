package simulation

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// The switch opens the gate, shuts it while the story's fault lasts, goes high, and opens it again.
func TestSwitchOnSparkplug(t *testing.T) {
	for name, story := range map[string]func(*script){
		"no fault":            func(*script) {},
		"an edge is killed":   func(s *script) { s.add(losing(kill, 10*second, 1)...) },
		"an edge loses power": func(s *script) { s.add(losing(powerOff, never, 2)...) },
		"an edge is paused":   func(s *script) { s.add(losing(pause, 10*second, 3)...) },
		"a blackout":          func(s *script) { s.add(losing(powerOff, 10*second, 1, 2, 3)...) },
		"an outage":           func(s *script) { s.befall(0, sim.Outage, 38*second, 12*second, 0) },
		"a reboot":            func(s *script) { s.befall(0, sim.Reboot, 40*second, 3*second, 0) },
	} {
		for node, isAlone := range map[string]bool{"with periodic sensors": false, "on its own node": true} {
			t.Run(name+", "+node, func(t *testing.T) {
				s := small(whileTapped, tapIsHigh)
				s.gateways = []habit{{protocol: sparkplug, components: append([]string{tapComponent}, components...), every: 500 * milli}}
				if isAlone {
					s.split(tapComponent)
				}
				s.taps = []tap{{-minute, 1}, {41 * second, 0}, {62 * second, 3}, {64 * second, 1}}
				for _, at := range []sample.Time{20 * second, 46 * second, 58 * second, 66 * second} {
					s.trip(whileTapped, 1, 0, at)
				}
				story(s)
				play(t, s, nil, standing(3*s.turbines))
			})
		}
	}
}

// No edge that is left has known the one that had the node's connection. The blackouts come at different ages of the last carry.
func TestAQuietNodeIsUnknownFromJustBeforeABlackout(t *testing.T) {
	for _, at := range []sample.Time{40 * second, 47 * second, 54 * second} {
		t.Run(fmt.Sprint(at.Seconds()), func(t *testing.T) {
			s := small(savesSwitch)
			s.turbines, s.taps = 3, []tap{{-minute, 1}}
			s.gateways = []habit{{protocol: batch, components: components}, {protocol: sparkplug, components: []string{tapComponent}, every: 500 * milli}}
			for edge := range s.edges {
				s.add(fault{kind: powerOff, at: at, length: 2 * second, farm: 1, machine: 1 + edge})
			}
			s.trip(savesSwitch, 1, 0, at-5*second)
			play(t, s, nil, func(r *run) {
				standing(s.turbines)(r)
				dark := sample.Span{From: r.origin + at + milli, To: r.origin + at + 2*second}
				for _, a := range r.alerts {
					rec, err := r.fetchAll(a)
					r.check(err)
					unknown := rec.listed(api.Stream{Farm: 1, Key: api.Key{Turbine: a.Turbine, Kind: len(r.whole.Kinds) - 1, Sensor: 1}})
					if !unknown.Covers(dark) || unknown[0].From < dark.From-3*second {
						r.Errorf("%s lacks %+v", r.describe(a), rec.Missing)
					}
				}
			})
		})
	}
}

// The node's last packet is long before the alert, so the loss of its connection puts the gate at that time in doubt.
func TestDoubtWithdrawsNoConfirmedAlert(t *testing.T) {
	s := small(whileTapped)
	s.gateways = []habit{{protocol: sparkplug, components: append([]string{tapComponent}, components...), every: 500 * milli}}
	s.split(tapComponent).quiet = true
	s.taps = []tap{{-minute, 1}, {41 * second, 0}, {62 * second, 3}, {64 * second, 1}}
	for _, at := range []sample.Time{20 * second, 46 * second, 66 * second} {
		s.trip(whileTapped, 1, 0, at)
	}
	s.befall(0, sim.Reboot, 40*second, 3*second, 0)
	play(t, s, nil, standing(2*s.turbines))
}
