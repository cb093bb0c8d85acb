package cli_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func TestSensors(t *testing.T) {
	sh := newShell(t)
	at := webtest.Epoch
	sh.backend.With(func(s *webtest.State) {
		s.Reception = records.Reception{
			Sensors: []records.Heard{
				{Sensor: 0, Time: at, Value: 61.25, Hz: 10, Arrived: at},
				{Sensor: 1, Time: at, Value: 9999, Hz: 1, Arrived: at + 5*sample.Second},
				{Sensor: 2, Time: at, Value: 60, Quality: sample.Bad, Hz: 20, Arrived: at},
			},
			Refusals: []records.Refusal{{Refused: records.Refused{Protocol: "mqtt", Gateway: "scada"}, Count: 7, Last: at, Example: `no tag "Oil"`}},
			Away:     []string{"edge3"},
		}
	})
	sh.run("fleet,sensors,T91,--farm,1", "error:", `no turbine "T91"`)
	sh.run("fleet,sensors,T17,--farm,1", "999 of 1,000 sensors", "edge3 did not answer", "outside its range; slower than declared; late",
		"bad quality; faster than declared", "not heard", "scada", `no tag "Oil"`)
	sh.run("fleet,sensors,17,--farm,1,--all", "61.25 °C")
}
