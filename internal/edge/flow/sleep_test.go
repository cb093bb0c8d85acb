package flow

import (
	"fmt"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func (f *farm) setRules(texts ...string) {
	var config *records.Config
	f.Read(func(s *state.State) { config = edgetest.NextConfig(s, texts...) })
	f.Apply(state.Command{Config: config})
}

// flicker heats a nacelle for one second in four, so its samples cross the limit and its mean doesn't.
func (f *farm) flicker(turbine int, until sample.Time) {
	for s := sample.Time(0); s < until; s += 4 {
		f.heatUp(turbine, s, s+1)
	}
}

func (f *farm) wantPromptAndCalm() {
	f.t.Helper()
	if got, want := f.episodes(), f.calmEpisodes(); len(got) != 1 || !slices.Equal(got, want) {
		f.t.Fatalf("got %v, want %v", got, want)
	}
	if alert := f.alerts()[0]; alert.Raised > alert.Time+period {
		f.wantTime("it was raised", alert.Raised, alert.Time)
	}
}

func TestATaskSleepsThoughItsSamplesCrossItsLimit(t *testing.T) {
	story(t, meanOf20s, func(f *farm) {
		f.flicker(1, 200)
		f.heatUp(1, 200, 230)
		f.runUntil(204)
		f.wantRest(1, "asleep")
		f.runUntil(300)
		f.wantPromptAndCalm()
	})
}

func TestRulesWithOneFirstStepShareAGauge(t *testing.T) {
	story(t, meanOf20s, func(f *farm) {
		f.setRules(meanOf20s, "read nacelle temp | rolling mean 20s | warn if above 60", "read nacelle temp | rolling mean 20s | alert if above 200")
		f.flicker(1, 200)
		f.runUntil(150)
		for turbine, want := range map[int]int{1: 1, 2: 0} {
			c := (*f.runner.channels.Load())[channelID{Group: nacelle(turbine)}]
			c.mu.Lock()
			if len(c.gauged) != want || len(c.awake) > 0 {
				t.Errorf("turbine %d has %d gauges, and %d readers are awake", turbine, len(c.gauged), len(c.awake))
			}
			c.mu.Unlock()
		}
	})
}

// The hole's samples are hot. Without them, the gauge's mean stays far from the limit.
func TestNoTaskRestsOnAGaugeThatLacksItsLateSamples(t *testing.T) {
	story(t, "read nacelle temp | rolling mean 1 min | alert if above 70", func(f *farm) {
		f.flicker(1, 200)
		f.cutOff(1, 200, 228)
		f.heatUp(1, 200, 228)
		f.heatUp(1, 240, 250)
		f.runUntil(229)
		f.replay(1, 200, 228)
		f.runUntil(350)
		f.wantPromptAndCalm()
	})
}

func TestATaskDozesUntilItsHoldMayRunOut(t *testing.T) {
	for _, rule := range []string{hot + " for 30.3s", "read nacelle temp | alert if stuck for 140.3s | only turbine 1"} {
		story(t, rule, func(f *farm) {
			f.heatUp(1, 100, 500)
			f.runUntil(120)
			task := f.runner.placed.Load().tasks[state.Slot{Line: 1, Turbine: 1}]
			task.mu.Lock()
			if task.front.done > f.at(120)-second/2 {
				t.Errorf("%q is fed each push", rule)
			}
			task.mu.Unlock()
			if lag := f.runner.Lag(); lag > period {
				t.Errorf("%q counts as %v s behind", rule, lag.Seconds())
			}
			f.runUntil(245)
			f.wantPromptAndCalm()
		})
	}
}

func TestTasksThatAreSoundAsleepAreWaivedOnlyAsFarAsIsSecure(t *testing.T) {
	story(t, hot, func(f *farm) {
		wantListed := func(want int) {
			t.Helper()
			if listed, _, _ := f.runner.roster.call(); len(listed) != want {
				t.Fatalf("%d tasks are listed, want %d", len(listed), want)
			}
		}
		f.runUntil(100)
		wantListed(0)
		f.inject(faults{oneDisk: true})
		for s := sample.Time(101); s < 110; s++ {
			if f.runUntil(s); !f.span(98, 100).Has(f.waiver(1).Through) {
				f.wantTime("its waiver ends", f.waiver(1).Through, f.at(99))
			}
		}
		wantListed(2)
		f.inject(faults{})
		f.runUntil(120)
		if wantListed(0); f.waiver(1).Through < f.at(118) {
			f.wantTime("its waiver ends", f.waiver(1).Through, f.at(119))
		}
	})
}

func TestTheTasksOfALateTurbineShareOneWaiver(t *testing.T) {
	story(t, hot, func(f *farm) {
		rules := []string{hot}
		for limit := range 2 * fewExceptions {
			rules = append(rules, fmt.Sprint("read nacelle temp | alert if below ", limit))
		}
		f.setRules(rules...)
		f.cutOff(1, 50, 60)
		f.heatUp(1, 55, 56)
		f.runUntil(150)
		f.inject(faults{noFetches: true})
		f.replay(1, 50, 60)
		f.runUntil(155)
		f.Read(func(s *state.State) {
			if len(s.Waivers)+len(s.Late) > 0 || len(s.Unusual["a"]) != 1 {
				t.Errorf("the ledger has %v, %v and %v", s.Waivers, s.Unusual, s.Late)
			}
		})
		f.restart()
		f.inject(faults{})
		f.runUntil(160)
		if alerts := f.alerts(); len(alerts) != 1 || alerts[0].Standing != confirmed {
			t.Errorf("the alerts are %+v", alerts)
		}
	})
}
