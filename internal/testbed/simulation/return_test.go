package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// The third edge returns at 16 s, and something else fails while it takes its work back. An alert is due each second of that.
func TestAReturnIsCutShort(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string][]fault{
		"by nothing":         {away(isolate, 3, 10_000, 16_000)},
		"by its death":       {away(kill, 3, 10_000, 16_000), away(powerOff, 3, 21_300, 30_000)},
		"by its isolation":   {away(pause, 3, 10_000, 16_000), away(isolate, 3, 20_300, 26_000)},
		"by the leader's":    {away(kill, 3, 10_000, 16_000), away(kill, 1, 21_250, 30_000)},
		"by a lost majority": {away(kill, 3, 10_000, 16_000), away(kill, 1, 21_300, 30_000), away(pause, 2, 21_300, 30_000)},
	} {
		t.Run(name, func(t *testing.T) {
			s := small(rawLimit, acrossTurbines)
			s.turbines = 9
			s.add(faults...)
			for turbine := 1; turbine <= s.turbines; turbine++ {
				s.trip(rawLimit, 1, turbine, sample.Time(14+turbine)*second)
			}
			s.trip(acrossTurbines, 1, 6, 20*second)
			play(t, s, nil, completeAlerts(10))
		})
	}
}
