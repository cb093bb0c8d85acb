package flow

import (
	"testing"
	"time"
)

func TestAfterAFailoverAPlainLimitDoesNotWaitForItsRulesLongTest(t *testing.T) {
	story(t, "read nacelle temp | warn if above 10 for 635s | critical if above 70", func(f *farm) {
		f.heatUp(1, 595, 700)
		f.runUntil(595)
		f.inject(faults{perSecond: 20 * time.Millisecond})
		f.restart()
		f.wantAlertWithin(1500*time.Millisecond, 595)
		f.runUntil(650)
		alerts := f.alerts()
		if len(alerts) != 2 || alerts[0].Standing != confirmed || alerts[1].Standing != confirmed {
			f.t.Fatalf("the alerts are %+v", alerts)
		}
		if at := alerts[1].Time - f.t0; alerts[1].Key.Turbine != 2 || at < 600*second || at > 601*second {
			f.t.Errorf("the long test's alert is of turbine %d, at %v s", alerts[1].Key.Turbine, at.Seconds())
		}
	})
}
