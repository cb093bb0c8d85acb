package ontrends_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/rule/ontrends"
	"github.com/windsnap/windsnap/internal/trend"
)

// The first bearing goes from 62.3 to 64.3, which are 2.0000038 apart as float32s.
func TestAValueAtItsLimitRaisesNoAlert(t *testing.T) {
	for _, text := range []string{
		"temp 1 | change over 70 min | warn if above 2",
		"temp 1 | rate of change over 2 hours | warn if above 1 °C/h",
		"temp 2 | minus gearbox bearing temp 1 | rolling min 70 min | warn if below -2",
		"temps | group by turbine | take spread | rolling max 70 min | warn if outside -1 to 2",
		"temps | change over 70 min | group by turbine | count above 2 | warn if above 0",
		"temps | rolling max 70 min | group by turbine | count above 64.3 | warn if above 0",
	} {
		for warm, want := range map[float64]int{64.3: 0, 64.301: turbines} {
			alerts, _, err := jobOf(t, "read gearbox bearing "+text, 0, 3, func(name string, _, at int) trend.Stat {
				if name == "gearbox bearing temp 1" && at >= 0 {
					return steady(warm)
				}
				return steady(62.3)
			}).Judge(ontrends.Past{})
			if err != nil || len(alerts) != want {
				t.Errorf("%s, at %v: %d alerts, want %d: %v", text, warm, len(alerts), want, err)
			}
		}
	}
}
