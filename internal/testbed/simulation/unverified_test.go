package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// One of two gateways has a clock that is 40 s slow. In another world its clock is right, and its samples take 40 s to come.
// The alert's record has the minute around the fault in that world, and a second snapshot has it in this one.
func TestSlowClockOrSteadyDelay(t *testing.T) {
	const fault, lag = 60 * second, 40 * second
	for slow, timing := range map[int]string{1: api.Unverified, 2: ""} {
		t.Run(fmt.Sprint("gateway ", slow), func(t *testing.T) {
			s := loneTurbine(line, oldestFirst)
			s.split("grid")
			s.befall(slow, sim.Clock, -10*minute, 0, -lag.Seconds())
			s.trip(rawLimit, 1, 1, fault)
			play(t, s, nil, func(r *run) {
				completeAlerts(1)(r)
				p := r.picture(r.alerts[0])
				isOfTheLag := func(t api.Timing) bool {
					return t.Timing == api.Unverified && distance(sample.Time(t.LagNS), lag) < second
				}
				if p.Alert.Timing != timing || !slices.ContainsFunc(p.Timings, isOfTheLag) {
					r.Errorf("the alert's timing is %q, and its record's are %+v", p.Alert.Timing, p.Timings)
				}
				time.Sleep(time.Minute)
				more, err := r.groups[0].api.Alerts(r.ctx, client.AlertSearch{ByHand: true})
				if r.check(err); len(more) != 1 || more[0].State != api.Complete || more[0].ByHand.MoreOf != p.Alert.Snapshot {
					r.Fatalf("the snapshots by hand are %+v", more)
				}
				rec, err := r.download(more[0].ID, 0)
				r.check(err)
				r.sent.mu.Lock()
				defer r.sent.mu.Unlock()
				r.newAudit().identify(rec)
				power := rec.readings[r.sensorsOf(p.Raw[1])[0].Stream]
				if len(power) == 0 || power[0].taken > r.origin+fault-29*second || power[len(power)-1].taken < r.origin+fault+29*second {
					r.Errorf("it lacks the power from around the fault, and has %+v", rec.Raw)
				}
			})
		})
	}
}

func TestAnAlertAcrossTurbinesHasItsSamplesTiming(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.rules, s.turbines = []rule{acrossTurbines}, 4
	s.befall(0, sim.Clock, -10*minute, 0, 8)
	s.trip(acrossTurbines, 1, 1, 20*second)
	play(t, s, nil, func(r *run) {
		if len(r.alerts) != 1 || r.alerts[0].Timing != api.Estimated {
			r.Errorf("the alerts are %+v", r.alerts)
		}
	})
}

func TestAnAdminsOffsetIsMeasured(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.befall(0, sim.Clock, -10*minute, 0, -40)
	s.trip(rawLimit, 1, 1, 50*second)
	set := func(r *run) {
		r.at(5*second, func() {
			_, err := r.groups[1].api.SetOffset(r.ctx, "1", 40*time.Second)
			r.check(err)
		})
	}
	play(t, s, set, func(r *run) {
		completeAlerts(1)(r)
		if p := r.picture(r.alerts[0]); p.Alert.Timing != "" || len(p.TimingsByTurbine()) != 1 || p.Timings[0].Timing != api.Measured {
			r.Errorf("the alert's timing is %q, and its record's are %+v", p.Alert.Timing, p.Timings)
		}
	})
}
