package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

// Stories in which a machine on the link's path fails while windows are ending.

const failsAt = 40*second + 30*milli

// windowsEnding has one end every 100 ms, from just before the failure.
func windowsEnding() *script {
	s := small(rawLimit)
	s.hq, s.edges, s.turbines = 3, 5, 10
	for i := range s.turbines {
		s.trip(rawLimit, 1, 1+i, failsAt-30*second+sample.Time(i-2)*100*milli)
	}
	return s
}

// picturesWithin wants every record complete, and half of them and all within some times of their windows' ends.
func picturesWithin(half, all sample.Time) func(*run) {
	return func(r *run) {
		completeAlerts(r.turbines)(r)
		var took []sample.Time
		for _, a := range r.alerts {
			took = append(took, sample.Time(a.Saved)-window(a).To)
		}
		slices.Sort(took)
		median, slowest := took[len(took)/2], took[len(took)-1]
		if r.Logf("the pictures took %.3f s, and at most %.3f s", median.Seconds(), slowest.Seconds()); median > half || slowest > all {
			r.Errorf("want %.3f s and %.3f s", half.Seconds(), all.Seconds())
		}
	}
}

// strikeWhoever aims one of the script's faults, just before its time.
func (r *run) strikeWhoever(i int, whoever func() *machine) {
	f := &r.faults[i]
	r.at(f.at-milli, func() { f.machine = 1 + slices.Index(r.groups[f.farm].machines, whoever()) })
}

func TestPicturesGoOnWhenTheLeaderFails(t *testing.T) {
	for _, how := range []faultKind{kill, powerOff, pause, isolate} {
		t.Run(fmt.Sprint(how), func(t *testing.T) {
			s := windowsEnding()
			s.add(fault{kind: how, at: failsAt, length: 6 * second, farm: 1, machine: leader})
			play(t, s, nil, picturesWithin(second, 3*second))
		})
	}
}

func TestPicturesGoOnWhenTheFarmsMachineAtHeadquartersFails(t *testing.T) {
	s := windowsEnding()
	s.add(fault{kind: powerOff, at: failsAt, length: 6 * second})
	play(t, s, func(r *run) { r.strikeWhoever(0, r.machineInUse) }, picturesWithin(second, 3*second))
}

// deputy returns the edge that a farm's first leader briefs.
func (g *group) deputy() *machine {
	if g.leader.Load() == g.machines[0] {
		return g.machines[1]
	}
	return g.machines[0]
}

// A deputy that has been away has an old briefing. The audit finds any sample that crosses again.
func TestTheLeaderFailsAfterItsDeputy(t *testing.T) {
	for name, first := range map[string]fault{
		"it has just died":     {kind: powerOff, at: failsAt - 200*milli, length: 10 * second},
		"it dies as it stands": {kind: powerOff, at: failsAt + 440*milli, length: 10 * second},
		"it was frozen":        {kind: pause, at: failsAt - 2*second, length: 1990 * milli},
		"it is cut off":        {kind: isolate, at: failsAt - 1600*milli, length: 1700 * milli},
	} {
		t.Run(name, func(t *testing.T) {
			s := windowsEnding()
			first.farm = 1
			s.add(first, fault{kind: powerOff, at: failsAt, length: 6 * second, farm: 1, machine: leader})
			play(t, s, func(r *run) { r.strikeWhoever(0, r.groups[1].deputy) }, completeAlerts(s.turbines))
		})
	}
}

// The briefing says that all but the windows' ends has been sent, and headquarters has lost that.
func TestHeadquartersGoesBackAsTheLeaderFails(t *testing.T) {
	s := windowsEnding()
	s.hq = 1
	s.add(fault{kind: powerOff, at: failsAt, length: 6 * second, farm: 1, machine: leader}, fault{kind: oldDisk, at: failsAt, length: 100 * milli, machine: 1})
	playUnchecked(t, s, func(*run) {}, func(r *run) {
		alerts := r.list(r.groups[0])
		if len(alerts) != s.turbines || slices.ContainsFunc(alerts, func(a api.Alert) bool { return a.State != api.Complete }) {
			r.Fatalf("headquarters has %+v", alerts)
		}
		for _, a := range alerts {
			r.wantWhole(a)
		}
	})
}

// It still answers the farm, and can save nothing.
func TestPicturesGoOnWhenTheFarmsMachineAtHeadquartersLosesItsFellows(t *testing.T) {
	s := windowsEnding()
	s.add(fault{kind: isolate, at: failsAt, length: 6 * second})
	play(t, s, func(r *run) { r.strikeWhoever(0, r.machineInUse) }, picturesWithin(2*second, 3*second))
}

// machineInUse returns the one at headquarters that the first farm last greeted.
func (r *run) machineInUse() *machine {
	hq := r.groups[0].machines
	return hq[slices.IndexFunc(hq, func(m *machine) bool { return m.addr() == *r.groups[1].greeted.Load() })]
}

// Each is the leader by then. The audit finds any sample that crosses again.
func TestAFrozenLeaderSendsNothingThatItsSuccessorHas(t *testing.T) {
	s := small(rawLimit)
	s.turbines, s.gateways = 3, []habit{{protocol: line, components: components}}
	s.gateways[0].becomeTwin(secondFeed{most: 37})
	for edge := 1; edge <= s.edges; edge++ {
		at := sample.Time(edge) * 20 * second
		s.add(fault{kind: pause, at: at, length: 8 * second, farm: 1, machine: edge})
		s.trip(rawLimit, 1, 0, at+100*milli)
	}
	play(t, s, nil, completeAlerts(s.turbines*s.edges))
}
