package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// silenceBesideASwitch has an outage that begins just after a whole second, at which the switch is restated.
func silenceBesideASwitch(t *testing.T, s *script) {
	s.turbines, s.taps = 1, []tap{{-minute, 1}}
	s.rules = []rule{{name: "silent", text: "read tap position, wind speed | group by turbine | alert if silent for 10s | snapshot only power"}}
	s.gateways[0].components = append([]string{tapComponent}, components...)
	s.befall(0, sim.Outage, 10*second+100*milli, 20*second, 0)
	play(t, s, nil, func(r *run) {
		if len(r.alerts) != 1 || sample.Time(r.alerts[0].Time)-r.origin > 20*second+400*milli {
			r.Errorf("the silences are %+v", r.alerts)
		}
	})
}

func TestASwitchDoesNotPutOffTheSilenceOfAPeriodicSensorBesideIt(t *testing.T) {
	onEach(t, []kind{kind(batch), kind(line), kind(mqttJSON)}, silenceBesideASwitch)
}
