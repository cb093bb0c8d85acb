package simulation

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// On slow disks, a task's progress can be committed between a clear by hand and its restart.
func TestStandingFaultIsActiveAfterAClearByHand(t *testing.T) {
	standing := rule{"standing", "read nacelle temp | critical if above 70 | clear manually | snapshot only power",
		sim.Event{Type: sim.Step, Kind: "nacelle temp", Value: 70, For: 10 * minute}}
	for at := 12 * second; at < 16*second; at += 500 * milli {
		t.Run(fmt.Sprint("at ", at.Seconds()), func(t *testing.T) {
			s := small(standing)
			s.trip(standing, 1, 1, second)
			s.add(fault{kind: clearByHand, at: at, farm: 1})
			for machine := 1; machine <= s.edges; machine++ {
				s.add(fault{kind: slowDisk, at: 10 * second, length: 15 * second, farm: 1, machine: machine, value: 1.2})
			}
			play(t, s, nil, func(r *run) {
				if len(r.alerts) != 2 || !r.alerts[1].Active || sample.Time(r.alerts[1].Time) < r.origin+at {
					r.Errorf("got %+v", r.alerts)
				}
			})
		})
	}
}

// The gateways send again, piece by piece, what the dead edges had. The alert's own sample comes last.
func TestALoneEdgeRingsNoOldEpisodeAgain(t *testing.T) {
	highest := rule{"highest", "read gearbox temps | group by turbine | take highest | alert if above 95", sim.Event{Type: sim.Overheat, For: 12 * second}}
	s := small(highest)
	s.trip(highest, 1, 0, 5*second)
	for machine := 1; machine < s.edges; machine++ {
		s.add(fault{kind: kill, at: 70 * second, length: 90 * second, farm: 1, machine: machine})
	}
	play(t, s, nil, func(r *run) {
		if len(r.listed) != s.turbines {
			r.Errorf("%d alerts were shown for %d episodes", len(r.listed), s.turbines)
		}
	})
}
