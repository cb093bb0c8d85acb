package ontrends_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/rule/ontrends"
	"github.com/windsnap/windsnap/internal/sample"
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

// Jitter leaves every tenth period of a ten-minute sensor empty.
func TestAHoldGoesOnThroughAPeriodThatASlowSensorSkips(t *testing.T) {
	for _, c := range []struct {
		stale               sample.Time
		skipped, from, want int
	}{
		{15 * sample.Minute, 1, 0, turbines}, {15 * sample.Minute, 1, 288, turbines}, {15 * sample.Minute, 1, 297, turbines},
		{15 * sample.Minute, 2, 0, 0}, {0, 1, 0, 0},
	} {
		job := jobOf(t, "read gearbox oil temp | warn if above 70 for 2 days", c.from, 300, func(_ string, _, at int) trend.Stat {
			if at < 0 || at%10 < c.skipped {
				return trend.Stat{}
			}
			return steady(80)
		})
		job.Read[0].Stale = c.stale
		alerts, _, err := job.Judge(ontrends.Past{})
		if err != nil || len(alerts) != c.want || c.want > 0 && alerts[0].Period != zero+trend.Period(max(288, c.from)) {
			t.Errorf("%+v: got %+v, %v", c, alerts, err)
		}
	}
}
