package simulation

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// A million seeds from this one on are like those of clocks, but their field gateways' orders are declared.
// In the first half they send oldest first. In the second they send in any order, and never correct.
const firstOfOrders = 86_000_000

func (d *drawer) orders() {
	d.manners()
	if d.seed < firstOfOrders+500_000 {
		declareOrders(d.script)
	} else {
		declareFinal(d.script)
	}
}

func declareFinal(s *script) *script {
	for i := range s.gateways {
		if h := &s.gateways[i]; h.protocol != batch {
			h.declared = gatewayRecord{quality: api.QualityOPCUA, order: api.OrderNeverCorrects}
		}
	}
	return s
}

func declareOrders(s *script) *script {
	for i := range s.gateways {
		if h := &s.gateways[i]; h.protocol != batch {
			h.backlog, h.declared = oldestFirst, gatewayRecord{quality: api.QualityOPCUA, order: api.OrderOldestFirst}
		}
	}
	return s
}

func (r *run) shownAtFarm() []api.Alert {
	return slices.DeleteFunc(r.list(r.groups[1]), func(a api.Alert) bool { return a.Standing == api.Withdrawn })
}

// showsAt wants the farm to show one alert at some time, which is dated near another, and has some word on that.
func showsAt(at, near sample.Time, timing string) func(*run) {
	return func(r *run) {
		r.at(at, func() {
			got := r.shownAtFarm()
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

func TestAWronglyDeclaredOrderDatesLateSamplesByTheirArrival(t *testing.T) {
	s := declareOrders(lateSamplesInAPause())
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

// A gateway has only a switch, and a heartbeat each second. Its times go back at some second, and the switch trips at another.
func TestAChangeFollowsItsHeartbeatsAtOnceIfTheOrderIsDeclared(t *testing.T) {
	const step = 12*second + 300*milli
	for name, c := range map[string]struct{ every, backAt, tripsAt, back, moves sample.Time }{
		"a step back":             {1, 21, 21, step, step},
		"early in the next flush": {5, 21, 21, step, step},
		"within a flush":          {5, 23, 24, step, step},
		"before it in that flush": {5, 23, 21, step, 0},
		"a retry":                 {1, 21, 21, 4 * second, 0}, // The change is new, if the farm could not keep it the first time.
	} {
		t.Run(name, func(t *testing.T) {
			s := small(tapIsHigh)
			s.turbines, s.taps = 1, []tap{{-minute, 1}}
			s.gateways = []habit{{protocol: line, components: []string{tapComponent}}, {protocol: line, components: components}}
			play(t, declareOrders(s), nil, func(r *run) {
				start, who := r.now(), r.sent.gateways[0].identity()
				who.Name = "scada-1-1"
				stamp := func(n sample.Time) sample.Time {
					if n < c.backAt || n > c.backAt && c.back != step {
						return r.origin + start + n*second
					}
					return r.origin + start + n*second - c.back
				}
				for end := c.every; end <= 80; end += c.every {
					r.sleepUntil(start + end*second)
					w, err := r.groups[1].machines[0].process.edge.Inputs().NewWrite("influx", who)
					r.check(err)
					for n, part := end-c.every+1, w.Turbine(0, []byte("1")); n <= end; n++ {
						w.AddText(0, part, []byte(field.Heartbeat), field.Reading{Time: stamp(n)})
						if value := map[sample.Time]float64{1: 1, c.tripsAt: 3}[n]; value != 0 {
							w.Add(0, part, []byte(switchName), field.Reading{Time: stamp(n), Value: value})
						}
					}
					_, _, err = w.Commit(r.ctx)
					r.check(err)
					r.sleepUntil(start + end*second + 900*milli)
					got, want := r.shownAtFarm(), stamp(c.tripsAt)+c.moves
					if end >= c.tripsAt && (len(got) != 1 || distance(sample.Time(got[0].Time), want) > 100*milli) {
						r.Fatalf("after %d s, the farm shows %+v, and not one alert at %s", end, got, r.when(want))
					}
				}
			})
		})
	}
}
