package simulation

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// A million seeds from this one on are like those of clocks, but their field gateways send oldest first, and are declared to.
const firstOfOrders = 86_000_000

func (d *drawer) orders() {
	d.manners()
	declareOrders(d.script)
}

func declareOrders(s *script) *script {
	for i := range s.gateways {
		if h := &s.gateways[i]; h.protocol != batch {
			h.backlog, h.declared = oldestFirst, gatewayRecord{quality: api.QualityOPCUA, order: api.OrderOldestFirst}
		}
	}
	return s
}

// showsAt wants the farm to show one alert at some time, which is dated near another, and has some word on that.
func showsAt(at, near sample.Time, timing string) func(*run) {
	return func(r *run) {
		r.at(at, func() {
			got := slices.DeleteFunc(r.list(r.groups[1]), func(a api.Alert) bool { return a.Standing == api.Withdrawn })
			if len(got) != 1 || got[0].Timing != timing || distance(sample.Time(got[0].Time), r.origin+near) > second {
				r.Errorf("at %v s, the farm shows %+v", at.Seconds(), got)
			}
		})
	}
}

// The clock steps just after a flush, so the next has nothing of the first run.
func TestAnAlertJustAfterAStepBackIsPromptIfTheOrderIsDeclared(t *testing.T) {
	for p, by := range map[protocol]float64{mqttJSON: 40, line: 5, sparkplug: 3600} {
		t.Run(string(p), func(t *testing.T) {
			play(t, declareOrders(stepsBack(p, 50*second+100*milli, by)), showsAt(56*second, 54*second, api.Estimated), oneAlertNear(54*second))
		})
	}
}

func TestNoAlertWaitsForAClockIfTheOrderIsDeclared(t *testing.T) {
	t.Run("backlog", func(t *testing.T) { play(t, declareOrders(stepInASlowBacklog()), nil, oneAlertNear(50*second)) })
	t.Run("outages", func(t *testing.T) { play(t, declareOrders(stepBetweenOutages()), nil, oneAlertNear(25*second)) })
}

// The time between the runs could also be a delay.
func TestAStepBackInAPauseIsDatedByItsArrivalAndUnverified(t *testing.T) {
	s := declareOrders(stepsBack(line, 46*second, 40))
	s.befall(0, sim.Silence, 45*second+100*milli, 7*second, 0)
	play(t, s, showsAt(56*second, 54*second, api.Unverified), oneAlertNear(54*second))
}

// A frozen edge reads the flush of 30 s long after its retry has gone to another.
func TestARetryIsNoStepBack(t *testing.T) {
	for _, p := range []protocol{line, mqttJSON, sparkplug} {
		for machine := 1; machine <= 3; machine++ {
			t.Run(fmt.Sprint(p, machine), func(t *testing.T) {
				s := declareOrders(loneTurbine(p, oldestFirst))
				s.gateways[0].every = 5 * second
				s.add(fault{kind: pause, at: 29 * second, length: 13 * second, farm: 1, machine: machine})
				s.trip(rawLimit, 1, 1, 28*second)
				play(t, s, nil, func(r *run) {
					if oneAlertNear(28 * second)(r); len(r.feeds.alerts) != 1 {
						r.Errorf("%d alerts were shown", len(r.feeds.alerts))
					}
				})
			})
		}
	}
}

func TestAStepBackIsProvedAcrossAFailover(t *testing.T) {
	for machine := 1; machine <= 3; machine++ {
		t.Run(fmt.Sprint(machine), func(t *testing.T) {
			s := declareOrders(stepsBack(line, 50*second+100*milli, 40))
			s.add(fault{kind: kill, at: 51 * second, length: 30 * second, farm: 1, machine: machine})
			play(t, s, showsAt(57*second, 54*second, api.Estimated), oneAlertNear(54*second))
		})
	}
}

// The clock is right, but samples of 10 to 15 s come alone at 55 s, just after a pause as long as they are.
func TestAWronglyDeclaredOrderDatesLateSamplesByTheirArrival(t *testing.T) {
	s := declareOrders(loneTurbine(mqttJSON, oldestFirst))
	old := sample.Span{From: 10*second + 100*milli, To: 15*second + 100*milli}
	s.gateways[0].every, s.gateways[0].mislays, s.gateways[0].findsAt = 5*second, old, 55*second
	s.befall(0, sim.Silence, old.From-3*second, 3*second, 0)
	s.befall(0, sim.Silence, old.To, 3*second, 0)
	s.befall(0, sim.Silence, old.From+40*second, old.Len(), 0)
	s.trip(rawLimit, 1, 1, 14*second)
	synctest.Test(t, func(t *testing.T) { // The checks would rightly call that a broken promise.
		r, finish := newRun(t, s)
		defer finish()
		r.build()
		r.configure()
		showsAt(120*second, 54*second, api.Estimated)(r)
		r.perform()
		r.sleepUntil(121 * second)
	})
}

// Late samples that have a hole to go to stay there.
func TestAWronglyDeclaredOrderMovesNothingThatFollowsOn(t *testing.T) {
	s := declareOrders(loneTurbine(mqttJSON, oldestFirst))
	s.gateways[0].mislays, s.gateways[0].findsAt = sample.Span{From: 10 * second, To: 15 * second}, 55*second
	s.trip(rawLimit, 1, 1, 14*second)
	play(t, s, nil, oneAlertNear(14*second))
}
