package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
)

func sensorsCommand() *cobra.Command {
	var farm int
	var all bool
	cmd := Command("sensors TURBINE", "Show what a turbine's gateways are sending, and what the farm has refused", cobra.ExactArgs(1), func(s *Session) error {
		got, err := s.Reception(s.Ctx, farm, s.Args[0])
		return s.show(got, err, func() { s.reception(&got, all) })
	})
	cmd.Flags().IntVar(&farm, "farm", 0, "the turbine's farm, if there are several")
	cmd.Flags().BoolVar(&all, "all", false, "also list the sensors with no problem")
	return cmd
}

func (s *Session) reception(got *api.Reception, all bool) {
	troubled := slices.DeleteFunc(slices.Clone(got.Sensors), func(sensor api.SensorState) bool { return len(sensor.Problems) == 0 })
	s.say("Farm %d, %s: %s sensors have a problem.\n", got.Farm, api.Turbines(s.forNames(), got.Farm, got.Turbine), outOf(len(troubled), len(got.Sensors)))
	if got.Problem != "" {
		s.say("%s.\n", got.Problem)
	}
	if len(got.Connections) > 0 {
		columns(s, got.Connections, "", "ADDRESS|EDGE|CONNECTION", connectionRow)
		for _, c := range got.Connections {
			if c.Trouble() != "" {
				s.say("%s, from %s: %s", c.Address, c.Edge, c.Trouble())
			}
		}
		s.say("")
	}
	listed := troubled
	if all {
		listed = got.Sensors
	}
	columns(s, listed, "--all lists their values.", "SENSOR|TAG|LAST VALUE|AT|RATE|DECLARED|DELAY|PROBLEMS", sensorRow)
	s.say("")
	columns(s, got.Refusals, "Nothing was refused in the last 10 minutes.", "GATEWAY|PROTOCOL|REFUSED|LAST|WHY", func(r *api.Refusal) []any {
		return []any{r.Gateway, r.Protocol, r.Count, when(r.Last), r.Message}
	})
}

func connectionRow(c *api.Connection) []any {
	state := "down"
	if c.Writing {
		state = "in use"
	} else if c.Connected {
		state = "standing by"
	}
	return []any{c.Address, c.Edge, state}
}

func sensorRow(sensor *api.SensorState) []any {
	var value, rate, delay string
	if last := cmp.Or(sensor.Value, sensor.LastValue); last != nil {
		value = fmt.Sprintf("%s %s", last, sensor.Unit)
	}
	if sensor.Hz > 0 {
		rate = fmt.Sprintf("%.3g Hz", sensor.Hz)
	}
	if sensor.Delay != nil {
		delay = fmt.Sprintf("%.1f s", *sensor.Delay)
	}
	declared := fmt.Sprintf("%.4g Hz", sensor.DeclaredHz)
	if sensor.OnChange {
		declared = "on change"
	}
	return []any{sensor.Name, sensor.Tag, value, when(cmp.Or(sensor.Time, sensor.LastTime)), rate, declared, delay, strings.Join(sensor.Problems, "; ")}
}
