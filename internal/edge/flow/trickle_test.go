package flow

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	outageFrom, outageTo = 100, 290
	backlogPace          = 5 // Seconds of a backlog that come in each.
)

// beginOutage ends as the second turbine's gateway returns, to an edge with no parked frontier.
func (f *farm) beginOutage() {
	f.cutOff(2, outageFrom, outageTo)
	f.runUntil(300)
	f.restart()
	f.runUntil(310)
}

// sendSlowly has a part of that one's backlog logged, here or on another edge, and listed.
func (f *farm) sendSlowly(from, to sample.Time, value float32, isHere bool) {
	for s := from; s < to; s += backlogPace {
		f.lack(2, series.Hole{Span: f.span(s+backlogPace, outageTo), Reason: records.SourceSilent, Open: true})
		for at := s + 1; isHere && at <= s+backlogPace; at++ {
			f.runner.Glimpse(entryOf(log.Field, f.at(at), value))
		}
		f.list(2, s, s+backlogPace)
		f.runUntil((sample.Now()-f.t0)/second + 1)
	}
}

func TestOnAnIdleEdgeABacklogThatTricklesInIsReviewedOnce(t *testing.T) {
	for _, rule := range []string{hot, "read nacelle temp | alert if silent for 10 min"} {
		for _, length := range []sample.Time{15, 150} {
			story(t, rule, func(f *farm) {
				f.beginOutage()
				before := f.fetches.Load()
				f.sendSlowly(outageFrom, outageFrom+length, 20, true)
				f.runUntil(315 + length/backlogPace)
				// The first part can't tell that more will follow.
				if n := f.fetches.Load() - before; n > 2 || len(f.waiver(2).Doubts) > 0 {
					t.Errorf("%s: %d s took %d fetches, and left %v", rule, length, n, f.waiver(2).Doubts)
				}
			})
		}
	}
}

func TestAnAlertInTheMiddleOfABacklogDoesNotWaitForItsEnd(t *testing.T) {
	for _, isHere := range []bool{true, false} {
		story(t, hot, func(f *farm) {
			f.heatUp(2, 150, 175)
			f.beginOutage()
			f.sendSlowly(outageFrom, 150, 20, true)
			if f.sendSlowly(150, 175, 100, isHere); len(f.alerts()) != 1 {
				t.Errorf("logged here: %v: there are %d alerts", isHere, len(f.alerts()))
			}
		})
	}
}

// No value has shown it.
func TestABacklogThatGoesOnIsReviewedNowAndThen(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.heatUp(2, 110, 135)
		f.beginOutage()
		if f.sendSlowly(outageFrom, 280, 20, true); len(f.alerts()) != 1 {
			t.Errorf("there are %d alerts", len(f.alerts()))
		}
	})
}

// A frontier that has waited for its source makes up 20 s in small steps.
func TestASpanThatReachesBeyondTheFrontIsNotReviewedAtEachOfItsSteps(t *testing.T) {
	story(t, "read nacelle temp | alert if silent for 10 min", func(f *farm) {
		f.runUntil(100)
		f.inject(faults{noPushes: true})
		f.runUntil(120)
		f.list(2, 90, 120)
		f.runUntil(121)
		before := f.fetches.Load()
		for s := sample.Time(100); s < 121; s++ {
			f.pushAt(2, source.Only, s, s+1)
			time.Sleep(150 * time.Millisecond)
		}
		n := f.fetches.Load() - before
		f.inject(faults{})
		if f.runUntil(130); n > 4 || len(f.waiver(2).Doubts) > 0 {
			t.Errorf("it took %d fetches, and left %v", n, f.waiver(2).Doubts)
		}
	})
}

// The other work stands for the reviews of rules across turbines, which have most to read.
func TestAReviewThatExpectsNothingGoesLastUntilItMayFindSomething(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.beginOutage()
		defer f.crowd(time.Duration(longestWait / 2))()
		before := f.fetches.Load()
		f.sendSlowly(outageFrom, outageFrom+backlogPace, 20, true)
		if f.runUntil(320); f.fetches.Load() > before {
			t.Error("it has gone ahead of the others")
		}
		f.sendSlowly(200, 200+backlogPace, 20, false)
		if f.runUntil(324); len(f.waiver(2).Doubts) > 0 {
			t.Errorf("it has left %v", f.waiver(2).Doubts)
		}
	})
}

// The other work stands for the reviews of single turbines, which have less to read.
func TestARuleAcrossTurbinesDoesNotReviewABacklogLast(t *testing.T) {
	for length, isFirst := range map[sample.Time]bool{5: false, 60: true} {
		story(t, "read nacelle temp | group by farm | take total | change over 5s | alert if above 70", func(f *farm) {
			f.runUntil(200)
			defer f.crowd(0)()
			before := f.fetches.Load()
			f.list(2, 100, 100+length)
			if f.runUntil(205); (f.fetches.Load() > before) != isFirst {
				t.Errorf("its review of %d s has made %d fetches", length, f.fetches.Load()-before)
			}
		})
	}
}

// The mean stays above its limit for 22 s of the backlog, though all those samples lie inside.
func TestAnAlertThatRestsOnSamplesFromBeforeABacklogDoesNotWaitForItsEnd(t *testing.T) {
	story(t, "read nacelle temp | rolling mean 1 min | alert if above 70 for 40s", func(f *farm) {
		f.heatUp(2, 40, outageFrom)
		f.beginOutage()
		before := len(f.alerts())
		if f.sendSlowly(outageFrom, 125, 20, true); before != 0 || len(f.alerts()) != 1 {
			t.Errorf("it had %d alerts, and has %d", before, len(f.alerts()))
		}
	})
}
