package simulation

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/testbed/sim"
)

func TestCoverageTellsOfDeadSensorsOnAWatchedTurbine(t *testing.T) {
	const six = "[{6 of its 7 sensors have no value [2]}]"
	var rules []rule
	var wants []string
	for _, c := range [][2]string{
		{"read gearbox temps | alert if above 150°C", six},
		{"read gearbox temps | group by turbine | rolling mean 2s | alert if above 190°C", six},
		{"read gearbox temps | rolling mean 2s | group by farm | take highest | alert if above 150°C", six},
		{"read gearbox temps | group by turbine | take highest | compare with farm | alert if above 100°C", six},
		{"read gearbox temps | group by turbine | rolling mean 2s | compare with farm | alert if above 100°C", six},
		{"read gearbox bearing temps, nacelle temp | alert if above 150°C", six},
		{"read gearbox temps | alert if silent for 10 min", "[]"},
	} {
		rules, wants = append(rules, rule{name: fmt.Sprint("rule ", len(rules)), text: c[0]}), append(wants, c[1])
	}
	s := small(rules...)
	s.turbines = 4
	s.events = append(s.events, sim.Event{Type: sim.Gap, Farm: 1, Turbine: 2, Kind: "gearbox bearing temp", At: second, For: 40 * second})
	play(t, s, func(r *run) {
		r.at(35*second, func() {
			for i, want := range wants {
				got, err := r.groups[0].api.Rule(r.ctx, i+1)
				r.check(err)
				if farm := got.Coverage.Farms[0]; fmt.Sprint(farm.Partly) != want {
					r.Errorf("%s: %s: %+v", got.Text, got.Coverage.Summary, farm)
				}
			}
		})
	}, nil)
}

func TestTheFleetNamesASilentTurbine(t *testing.T) {
	s := small(rawLimit)
	s.events = append(s.events, sim.Event{Type: sim.Death, Farm: 1, Turbine: 2, At: 5 * second})
	play(t, s, func(r *run) {
		want := func(turbines string) func() {
			return func() {
				fleet, err := r.groups[0].api.Fleet(r.ctx)
				r.check(err)
				if got := fmt.Sprint(fleet.Farms[0].SilentTurbines); got != turbines {
					r.Errorf("the silent turbines are %s, want %s", got, turbines)
				}
			}
		}
		r.at(4*second, want("[]"))
		r.at(20*second, want("[2]"))
	}, nil)
}
