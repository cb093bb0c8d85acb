package simulation

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

func TestAStepBackInASlowBacklogIsPutRight(t *testing.T) {
	play(t, stepInASlowBacklog(), clockShownAt(99*second), oneAlertNear(50*second))
}

// stepInASlowBacklog has each message of a backlog wait for slow disks. The step is not in the first.
func stepInASlowBacklog() *script {
	s := loneTurbine(line, oldestFirst)
	s.gateways[0].every, s.gateways[0].most, s.sync = second, 333, 200*time.Millisecond
	s.befall(0, sim.Outage, 20*second, 70*second, 0)
	s.befall(0, sim.Clock, 22*second, 0, -12)
	s.trip(rawLimit, 1, 1, 50*second)
	return s
}

func TestAStepBackIsPutRightIfEachFlushComesNewestFirst(t *testing.T) {
	s := loneTurbine(line, newestFirst)
	s.gateways[0].every, s.gateways[0].most = 5*second, 137
	s.befall(0, sim.Clock, 22*second, 0, -12)
	s.trip(rawLimit, 1, 1, 60*second)
	play(t, s, nil, oneAlertNear(60*second))
}

func TestASlowClockIsPutRightOnSlowDisks(t *testing.T) {
	play(t, slowClockOnSlowDisks(), nil, oneAlertNear(50*second))
}

// slowClockOnSlowDisks has every message wait for the answer to the last, as a backlog's would.
func slowClockOnSlowDisks() *script {
	s := loneTurbine(sparkplug, oldestFirst)
	s.gateways[0].every, s.sync = 500*milli, 400*time.Millisecond
	s.befall(0, sim.Clock, 10*second, 0, -3600)
	s.befall(0, sim.Reboot, 10*second, 2*second, 0)
	s.trip(rawLimit, 1, 1, 50*second)
	return s
}

// stepsBack has a gateway flush every 5 s. Its clock steps back at some time, and a fault follows before the flush at 55 s.
func stepsBack(p protocol, at sample.Time, by float64) *script {
	s := loneTurbine(p, oldestFirst)
	s.gateways[0].every = 5 * second
	s.befall(0, sim.Clock, at, 0, -by)
	s.trip(rawLimit, 1, 1, 54*second)
	return s
}

func TestAnAlertInTheFlushOfAStepBackIsPrompt(t *testing.T) {
	for p, by := range map[protocol]float64{mqttJSON: 40, line: 5, sparkplug: 3600} {
		t.Run(string(p), func(t *testing.T) { play(t, stepsBack(p, 51*second, by), nil, oneAlertNear(54*second)) })
	}
}

func TestChecksBoundTheWaitForAClock(t *testing.T) {
	play(t, stepsBack(line, 51*second, 40), clockShownAt(60*second), func(r *run) {
		h := r.feeds.alerts[r.alerts[0].ID]
		for shown, isLate := range map[sample.Time]bool{r.origin + 61*second: false, r.origin + 62*second: true, 0: true} {
			r.feeds.mu.Lock()
			h.atFarm = shown
			r.feeds.mu.Unlock()
			r.sent.mu.Lock()
			a := r.newAudit()
			a.checkTimes()
			r.sent.mu.Unlock()
			if isLate != (len(a.violations) > 0) {
				r.Errorf("if it is shown at %s, the checks find %q", r.when(shown), a.violations)
			}
		}
	})
}

// The new run's first stamps lie in the window, and an outage keeps them from being dated.
func TestAStepBackBeforeAnOutageRevisesNoEarlierRecord(t *testing.T) {
	for _, c := range []struct {
		rule
		outage sample.Time
	}{{rawLimit, 40 * second}, {rolling, 4 * minute}} {
		t.Run(c.name, func(t *testing.T) {
			s := loneTurbine(line, oldestFirst)
			s.rules = []rule{c.rule}
			s.trip(c.rule, 1, 1, 20*second)
			s.befall(0, sim.Clock, 80*second+300*milli, 0, -60)
			s.befall(0, sim.Outage, 80*second+700*milli, c.outage, 0)
			play(t, s, func(r *run) { r.at(120*second+c.outage, func() {}) }, func(r *run) {
				if completeAlerts(1)(r); r.alerts[0].Revision > 1 {
					r.Errorf("the complete record has %d revisions", r.alerts[0].Revision)
				}
			})
		})
	}
}

// The same input, but nothing ever shows that the samples belong elsewhere.
func TestARecordIsRevisedOnceSamplesThatWentBackCanNoLongerMove(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.trip(rawLimit, 1, 1, 20*second)
	s.befall(0, sim.Clock, 80*second+300*milli, 0, -60)
	s.befall(0, sim.Death, 80*second+700*milli, 0, 0)
	play(t, s, func(r *run) { r.at(80*second+longestDelay, func() {}) }, func(r *run) {
		if oneAlertNear(20 * second)(r); r.alerts[0].Revision != 2 {
			r.Errorf("the record has %d revisions", r.alerts[0].Revision)
		}
	})
}

// The sensor's last samples before its pause are the first of the new clock.
func TestSamplesBetweenAStepAndAPauseGetTheNewOffset(t *testing.T) {
	for name, c := range map[string]struct {
		from, to float64
		pause    sample.Time
	}{"3 s, fast to slow": {5, -5, 43 * second}, "1 s, fast to slow": {5, -5, 41 * second}, "1 s, right to slow": {0, -12, 41 * second}} {
		t.Run(name, func(t *testing.T) {
			s := loneTurbine(line, oldestFirst)
			s.gateways[0].every = 5 * second
			s.befall(0, sim.Clock, 5*second, 0, c.from)
			s.befall(0, sim.Clock, 40*second+100*milli, 0, c.to)
			s.events = append(s.events, sim.Event{Type: sim.Gap, Kind: "nacelle temp", Farm: 1, Turbine: 1, At: c.pause, For: 14 * second})
			s.trip(rawLimit, 1, 1, 80*second)
			play(t, s, nil, oneAlertNear(80*second))
		})
	}
}
