package simulation

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Stories in which headquarters has a switch as it seemed during its gateway's outage, and the farm knows better.

func lateChangeAt15() *script {
	s := small(savesSwitch, tapIsHigh)
	s.turbines, s.taps = 1, []tap{{-minute, 1}, {15 * second, 0}}
	s.gateways = []habit{{protocol: batch, components: components, steady: true}, {protocol: line, components: []string{tapComponent}}}
	s.befall(0, sim.Outage, 10*second, 70*second, 0)
	s.trip(savesSwitch, 1, 1, 2*second)
	return s
}

// hasTheChangeWhenComplete checks each revision of a rule's only alert.
func hasTheChangeWhenComplete(rule int) func(*run) {
	return func(r *run) {
		r.at(130*second, func() {
			r.wantTheChangeWhenComplete(slices.DeleteFunc(r.list(r.groups[0]), func(a api.Alert) bool { return a.Rule != rule }))
		})
	}
}

func (r *run) wantTheChangeWhenComplete(alerts []api.Alert) {
	isChange := func(x api.Sample) bool {
		return x.Stream.Farm == 1 && x.Stream.Kind == len(r.whole.Kinds)-1 && x.Value == 0 && sample.Time(x.Time) == r.origin+15*second
	}
	if len(alerts) != 1 || alerts[0].State != api.Complete {
		r.Errorf("its alerts are %+v", alerts)
		return
	}
	rec, err := r.fetchAll(alerts[0])
	r.check(err)
	for _, earlier := range rec.before {
		has := false
		for _, samples := range earlier.samples {
			has = has || slices.ContainsFunc(samples, isChange)
		}
		if earlier.Alert.State == api.Complete && !has {
			r.Errorf("revision %d is complete without the change at 15 s", earlier.Alert.Revision)
		}
	}
}

func TestAnAlertOfABacklogHasTheBacklogsOtherChanges(t *testing.T) {
	s := lateChangeAt15()
	s.taps = append(s.taps, tap{32500 * milli, 2}, tap{35 * second, 3}, tap{36 * second, 1})
	play(t, s, hasTheChangeWhenComplete(2), nil)
}

// Both gateways' backlogs come while the link is down. What fills a gap then crosses sooner than what replaces samples.
func TestAFilledGapDoesNotCompleteARecordBeforeItsLateChanges(t *testing.T) {
	s := lateChangeAt15()
	s.gateways[0].steady = false
	s.add(fault{kind: linkDown, at: 70 * second, length: 30 * second, farm: 1})
	play(t, s, hasTheChangeWhenComplete(1), nil)
}

// The second farm's alert reaches headquarters while the first has yet to send its late change.
func TestAnotherFarmsShareHasItsLateChanges(t *testing.T) {
	everywhere := rule{"everywhere", "read wind speed | critical if above 50 m/s | snapshot only tap position from all farms", otherFarms.anomaly}
	s := lateChangeAt15()
	s.farms, s.rules = 2, append(s.rules, everywhere)
	s.trip(savesSwitch, 1, 1, 35*second)
	s.trip(everywhere, 2, 1, 5*second)
	s.add(fault{kind: linkDown, at: 75 * second, length: 40 * second, farm: 1}, fault{kind: linkDown, at: second, length: 89 * second, farm: 2})
	play(t, s, hasTheChangeWhenComplete(3), nil)
}

func TestAFilledGapDoesNotCompleteASnapshotByHandBeforeItsLateChanges(t *testing.T) {
	s := lateChangeAt15()
	s.events, s.gateways[0].steady = nil, false
	s.add(fault{kind: linkDown, at: 70 * second, length: 30 * second, farm: 1})
	play(t, s, func(r *run) {
		r.at(2*second, func() {
			r.ask(1, api.SnapshotRequest{Turbines: []int{1}})
			r.at(130*second, func() { r.wantTheChangeWhenComplete(r.byHand(1)) })
		})
	}, nil)
}
