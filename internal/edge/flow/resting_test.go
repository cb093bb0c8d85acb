package flow

import (
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/stage"
)

const meanOf20s = "read nacelle temp | rolling mean 20s | alert if above 70"

func (f *farm) wantRest(turbine int, want string) {
	f.t.Helper()
	t := f.runner.placed.Load().tasks[state.Slot{Line: 1, Turbine: turbine}]
	t.mu.Lock()
	defer t.mu.Unlock()
	got := "resting"
	switch {
	case t.rest == nil:
		got = "awake"
	case t.rest.asleepAt != 0:
		got = "asleep"
	case t.rest.hollowFrom != 0:
		got = "hollow"
	}
	if got != want {
		f.t.Fatalf("turbine %d's task is %s, want %s", turbine, got, want)
	}
}

func (f *farm) stages(turbine int) *stage.Task {
	t := f.runner.placed.Load().tasks[state.Slot{Line: 1, Turbine: turbine}]
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.front.stages
}

func (f *farm) blind() map[string][]int {
	statuses, _ := f.runner.Coverage(false)
	return statuses[0].Blind
}

func TestATaskThatIsAsleepAlertsAtOnceAndSealsWithNoFetch(t *testing.T) {
	story(t, meanOf20s, func(f *farm) {
		f.heatUp(1, 200, 230)
		f.runUntil(199)
		f.wantRest(1, "asleep")
		if through := f.waiver(1).Through; through < f.at(197) {
			f.wantTime("its waiver ends", through, f.at(197))
		}
		f.inject(faults{noFetches: true})
		f.runUntil(213)
		f.wantRest(1, "awake")
		f.wantRest(2, "asleep")
		alert := f.want(life{confirmed})[0]
		if alert.Raised > alert.Time+period {
			f.wantTime("it was raised", alert.Raised, alert.Time)
		}
		f.mark(false, 1)
		f.runUntil(244)
		f.mark(true, 1)
		f.runUntil(245)
		f.wantSealed()
		f.runUntil(400)
		f.wantRest(1, "asleep")
	})
}

func TestCoverageFollowsASensorThatStopsWhileItsTaskIsAsleep(t *testing.T) {
	story(t, meanOf20s, func(f *farm) {
		wantReason := func(want string) {
			t.Helper()
			if blind := f.blind(); !slices.Contains(blind[want], 1) {
				t.Errorf("the turbines are %v, want the first under %q", blind, want)
			}
		}
		f.cutOff(1, 200, 230)
		f.runUntil(205)
		f.wantRest(1, "hollow")
		wantReason("no data is arriving")
		f.runUntil(248)
		wantReason(`"rolling mean 20s" is waiting for a full window`)
		f.runUntil(252)
		wantReason("")
	})
}

func TestANewRuleFillsItsWindowBeforeItSleeps(t *testing.T) {
	story(t, meanOf20s, func(f *farm) {
		f.runUntil(200)
		f.setRules(meanOf20s, strings.Replace(meanOf20s, "20s", "1 min", 1))
		f.runUntil(400)
		if statuses, _ := f.runner.Coverage(false); len(statuses) != 2 || len(statuses[0].Blind[""]) != 2 || len(statuses[1].Blind[""]) != 2 {
			t.Errorf("the coverage is %+v", statuses)
		}
	})
}

// The hole's samples are cool, and put the alert off.
func TestAWindowWithLateSamplesIsNotFilledFromATapeThatLacksThem(t *testing.T) {
	story(t, meanOf20s, func(f *farm) {
		f.cutOff(1, 195, 199)
		f.heatUp(1, 202, 230)
		f.runUntil(200)
		f.replay(1, 195, 199)
		f.runUntil(202)
		f.wantRest(1, "hollow")
		f.runUntil(300)
		if got, want := f.episodes(), f.calmEpisodes(); len(got) != 1 || !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	})
}

func TestPushesThatATaskMissesInItsSleepAreFetched(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.heatUp(1, 101, 102)
		f.runUntil(100)
		f.wantRest(1, "asleep")
		f.inject(faults{noPushes: true})
		f.runUntil(104)
		f.inject(faults{})
		f.runUntil(105)
		f.wantTime("it was raised", f.want(life{confirmed})[0].Time, f.at(101)+period)
	})
}

func TestATaskThatHasMovedRestsOnWhatItHasFetched(t *testing.T) {
	story(t, meanOf20s, func(f *farm) {
		f.heatUp(1, 110, 140)
		f.runUntil(100)
		f.restart()
		f.runUntil(102)
		stages := f.stages(1)
		f.runUntil(109)
		if f.wantRest(1, "hollow"); f.stages(1) != stages {
			t.Error("it has been roused")
		}
		f.runUntil(200)
		if got, want := f.episodes(), f.calmEpisodes(); len(got) != 1 || !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	})
}
