package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Stories in which samples are dated again after an alert was raised on them.

func loneTurbine(p protocol, backlog order) *script {
	s := small(rawLimit)
	s.turbines = 1
	s.gateways = []habit{{protocol: p, components: slices.Clone(components), every: 500 * milli, backlog: backlog}}
	return s
}

// noneVouchedIsWithdrawn is stricter than the checks of every run, which excuse a second run of a clock.
func noneVouchedIsWithdrawn(r *run) {
	for _, alert := range r.listed {
		if alert.Standing == api.Withdrawn && r.feeds.alerts[alert.ID].vouched {
			r.Errorf("%s was confirmed, and then withdrawn", r.describe(alert))
		}
	}
}

func TestClockStepsALittleInABacklog(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.gateways[0].most, s.gatewayBits = 333, 2e6
	s.befall(0, sim.Outage, 5*second, 100*second, 0)
	s.befall(0, sim.Clock, 10*second, 0, 2.5)
	s.trip(rawLimit, 1, 1, 50*second)
	play(t, s, nil, completeAlerts(1))
}

// A reboot puts the clock right, just before the gateway is heard again. Its first samples get the old offset.
func TestFastClockIsPutRightInAnOutage(t *testing.T) {
	for _, c := range []struct {
		ahead  float64
		outage sample.Time
		order
	}{{8, 0, oldestFirst}, {3600, 0, oldestFirst}, {8, 3 * second, oldestFirst}, {8, 3 * second, newestFirst}, {8, 20 * second, oldestFirst}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			s := loneTurbine(line, c.order)
			s.befall(0, sim.Clock, second, 0, c.ahead)
			s.befall(0, sim.Outage, 30*second-c.outage, c.outage+300*milli, 0)
			s.befall(0, sim.Reboot, 30*second, 300*milli, 0)
			s.befall(0, sim.Clock, 30*second, 0, 0)
			s.trip(rawLimit, 1, 1, 31*second)
			play(t, s, nil, func(r *run) {
				standing(1)(r)
				noneVouchedIsWithdrawn(r)
			})
		})
	}
}

// No rule reads what the second gateway sends. The window lies wholly after its clock's step.
func TestRelatedStreamsClockStepsInABacklog(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.rules, s.gatewayBits = []rule{everything}, 1e6
	s.split("gearbox", "grid", "generator")
	s.befall(2, sim.Outage, 5*second, 130*second, 0)
	s.befall(2, sim.Clock, 10*second, 0, 8)
	s.trip(everything, 1, 1, 55*second)
	play(t, s, nil, completeAlerts(1))
}

// stalledBacklog stops just after the window, and before anything has shown that its clock is fast.
func stalledBacklog(stall sample.Time) *script {
	s := loneTurbine(line, oldestFirst)
	s.gatewayBits = 2e5
	s.befall(0, sim.Outage, 5*second, 150*second, 0)
	s.befall(0, sim.Clock, 10*second, 0, 8)
	s.befall(0, sim.Outage, 190*second, stall, 0)
	s.trip(rawLimit, 1, 1, 45*second)
	return s
}

func TestBacklogOfAFastClockStalls(t *testing.T) {
	play(t, stalledBacklog(20*second), nil, standing(1))
}

// Until the stall ends, the farm has the same stamps and arrivals from a clock that has stepped, and from a right one that lost 8 s.
func TestBacklogStallsForMinutesAfterAJump(t *testing.T) {
	for name, isFast := range map[string]bool{"of a fast clock": true, "of a right one": false} {
		t.Run(name, func(t *testing.T) {
			s, hot := loneTurbine(line, oldestFirst), 45*second
			s.gatewayBits = 2e5
			s.befall(0, sim.Outage, 5*second, 150*second, 0)
			s.befall(0, sim.Outage, 190*second, 2*minute, 0)
			if isFast {
				s.befall(0, sim.Clock, 10*second, 0, 8)
			} else {
				s.befall(0, sim.Silence, 10*second, 8*second, 0)
				hot += 8 * second
			}
			s.trip(rawLimit, 1, 1, hot)
			play(t, s, nil, func(r *run) {
				wasPartialInDoubt(r)
				oneAlertNear(hot)(r)
				noneVouchedIsWithdrawn(r)
			})
		})
	}
}

// The third turbine's return makes a revision, while the first one's backlog has passed the window and waits for its times to be proved.
func TestRecordThatAwaitsDatesBlamesNoSource(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.rules, s.turbines, s.gatewayBits = []rule{everything}, 3, 2e5
	s.befall(0, sim.Outage, 5*second, 230*second, 0)
	s.befall(0, sim.Silence, 10*second, 5*second, 0)
	s.mishaps = append(s.mishaps, mishap{Event: sim.Event{Type: sim.Outage, Farm: 1, Turbine: 3, At: 78 * second, For: 200 * second}})
	s.trip(everything, 1, 2, 50*second)
	play(t, s, nil, standing(1))
}

// Each of its flushes begins with a jump, and that must not put off the proof that follows a real one.
func TestGapOfAGatewayThatFlushesNewestFirst(t *testing.T) {
	s := loneTurbine(mqttJSON, newestFirst)
	s.gateways[0].every, s.gateways[0].most = 5*second, 137
	s.befall(0, sim.Silence, 5*second, 6*second, 0)
	s.trip(rawLimit, 1, 1, 50*second)
	play(t, s, nil, func(r *run) {
		completeAlerts(1)(r)
		if !r.feeds.alerts[r.alerts[0].ID].vouched {
			r.Errorf("%s was never confirmed on all of its input", r.describe(r.alerts[0]))
		}
	})
}

// putRightEarly has an alert in the part of a backlog that follows its clock's step back, at 20 s.
func putRightEarly(backlog order) *script {
	s := loneTurbine(line, backlog)
	s.gateways[0].every = 200 * milli
	s.befall(0, sim.Clock, second, 0, 8)
	s.befall(0, sim.Outage, 20*second, 60*second, 0)
	s.befall(0, sim.Reboot, 20*second, 300*milli, 0)
	s.befall(0, sim.Clock, 20*second, 0, 0)
	s.trip(rawLimit, 1, 1, 67*second)
	return s
}

func TestFastClockIsPutRightEarlyInABacklog(t *testing.T) {
	play(t, putRightEarly(oldestFirst), nil, standing(1))
}

func TestFastClockIsPutRightInABacklogThatComesNewestFirst(t *testing.T) {
	play(t, putRightEarly(newestFirst), nil, standing(1))
}

func TestFirstChangeAfterAClockIsPutRightIsSoonConfirmed(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.rules, s.taps = []rule{tapIsHigh}, []tap{{5 * second, 1}, {60 * second, 3}}
	s.gateways[0].components = append(s.gateways[0].components, tapComponent)
	s.befall(0, sim.Clock, second, 0, 20)
	s.befall(0, sim.Clock, 20*second, 0, 0)
	play(t, s, nil, func(r *run) {
		standing(1)(r)
		if !r.feeds.alerts[r.alerts[0].ID].vouched {
			r.Errorf("%s was never confirmed on all of its input", r.describe(r.alerts[0]))
		}
	})
}

func TestFastClockIsPutRightThoughEachFlushIsSeveralMessages(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.gateways[0].every, s.gateways[0].most = 5*second, 137
	s.befall(0, sim.Clock, second, 0, 8)
	s.befall(0, sim.Reboot, 20*second, 300*milli, 0)
	s.befall(0, sim.Clock, 20*second, 0, 0)
	s.trip(rawLimit, 1, 1, 80*second)
	play(t, s, nil, completeAlerts(1))
}

// oneAlertNear wants one alert to stand, within 3 s of a time.
func oneAlertNear(at sample.Time) func(*run) {
	return func(r *run) {
		if len(r.alerts) != 1 || distance(sample.Time(r.alerts[0].Time), r.origin+at) > 3*second {
			r.Errorf("%d alerts stand, want one at %v s", len(r.alerts), at.Seconds())
		}
	}
}

func TestFaultAfterAClockStepsBackAMinute(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.rules = []rule{brieflyHeld}
	s.befall(0, sim.Clock, 50*second, 0, -60)
	s.trip(brieflyHeld, 1, 1, 70*second)
	play(t, s, nil, oneAlertNear(75*second))
}

func TestNewRuleOnAClockThatIsAnHourSlow(t *testing.T) {
	s := loneTurbine(mqttJSON, oldestFirst)
	s.befall(0, sim.Clock, -10*minute, 0, -3600)
	s.trip(rawLimit, 1, 1, 40*second)
	play(t, s, nil, oneAlertNear(40*second))
}

// The second run's next flush follows on from the first run too, and the first's last samples came just as late.
func TestClockStepsBackByTheLengthOfAFlush(t *testing.T) {
	s := loneTurbine(mqttJSON, oldestFirst)
	s.gateways[0].every = 5 * second
	s.befall(0, sim.Clock, 35*second+300*milli, 0, -5)
	s.trip(rawLimit, 1, 1, 45*second)
	play(t, s, nil, oneAlertNear(45*second))
}
