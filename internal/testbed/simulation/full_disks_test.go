package simulation

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
)

// Every disk is full, so what the edges read is only in their memory, and their restart loses it. Headquarters has been shown the alerts.
func TestAnAlertStandsThoughItsSamplesNeverReachedADisk(t *testing.T) {
	for _, c := range []struct {
		edges int
		apart sample.Time // From one edge's stop to the next one's.
	}{{1, 0}, {3, 0}, {3, 5 * second}} {
		t.Run(fmt.Sprintf("%d edges, %.0f s apart", c.edges, c.apart.Seconds()), func(t *testing.T) { restartWithFullDisks(t, c.edges, c.apart) })
	}
}

func restartWithFullDisks(t *testing.T, edges int, apart sample.Time) {
	const full, opens, stop = 15 * second, 30 * second, 60 * second
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		run, finish := newRun(t, &script{seed: firstOfTurbines + 1, hq: 1, farms: 1, edges: edges, turbines: 3})
		defer finish()
		r := &readRun{run: run, controllers: controllers{origin: run.origin, open: sample.Spans{{From: opens, To: opens + 2*second}}}}
		for machine := 1; machine <= edges; machine++ {
			at := stop + sample.Time(machine-1)*apart
			r.add(fault{kind: fullDisk, at: full, length: at + second - full, farm: 1, machine: machine})
			r.add(fault{kind: kill, at: at, length: 2 * second, farm: 1, machine: machine})
		}
		run.protocols = r.protocols
		r.build()
		r.commission()
		hq, count := r.groups[0].api, r.value(meterSensor, run.origin+opens)
		_, err := hq.AddRule(r.ctx, api.RuleRequest{Text: fmt.Sprintf("read meter | alert if between %.0f and %.0f", count, count+20), Confirm: true})
		r.check(err)
		r.perform()
		r.sleepUntil(stop + 2*minute)
		alerts, err := hq.Alerts(r.ctx, client.AlertSearch{})
		r.check(err)
		standing := map[int]int{}
		for _, a := range alerts {
			if a.Standing == api.Confirmed && !a.Active {
				standing[a.Rule]++
			}
			t.Logf("rule %d at %.1f s on turbine %d: %s, active: %v", a.Rule, (sample.Time(a.Time) - run.origin).Seconds(), a.Turbine, a.Standing, a.Active)
		}
		if coverage := must.Get(hq.Rule(r.ctx, 1)).Coverage.Farms[0]; len(coverage.Unjudged) == 0 {
			r.Errorf("the doors' rule lists no time as unjudged")
		}
		if standing[1] != r.turbines || standing[3] != r.turbines || standing[2] > 0 {
			r.Errorf("%d alerts of the doors stand, and %d of the meters, want %d of each. So do %d silences", standing[1], standing[3], r.turbines, standing[2])
		}
	})
}
