package flow

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// mark sends the first alert's marker down some turbines' channels.
func (f *farm) mark(closes bool, turbines ...int) {
	alert := f.alerts()[0]
	m := source.Mark{Alert: alert.ID(), Slot: alert.Slot, Watch: alert.Watch, Key: alert.Key, Time: alert.Time, DataFrom: alert.DataFrom, Closes: closes}
	f.Read(func(s *state.State) { m.Edition = s.Unsealed[m.Alert] })
	for _, turbine := range turbines {
		f.runner.Marker(source.Marker{Group: nacelle(turbine), Marks: []source.Mark{m}})
	}
}

// wantSealed checks the first alert's seal against what headquarters would work out from the farm's samples.
func (f *farm) wantSealed() records.Seal {
	f.t.Helper()
	alert := f.alerts()[0]
	var want uint64
	f.Read(func(s *state.State) {
		f.mu.Lock()
		defer f.mu.Unlock()
		rule, cat := s.RuleOf(alert.Watch)
		read := func(g sample.Group) []byte { return f.stretch(g.Turbine, s.CausesOf(alert).Span).Runs }
		want = stage.Sum(stage.Recompute(&rule.Plan.Condition, cat, 1, alert.Key, plan.Window(alert.Time), alert.DataFrom, read, nil)[0])
	})
	if len(alert.Seals) != 1 || alert.Seals[0].Sum != want || alert.Seals[0].By != "a" {
		f.t.Fatalf("its seals are %+v, want one with the sum %d", alert.Seals, want)
	}
	return alert.Seals[0]
}

func (f *farm) wantUnsealed(why string) {
	f.t.Helper()
	if seals := f.alerts()[0].Seals; len(seals) > 0 {
		f.t.Fatalf("%s, it has the seals %+v", why, seals)
	}
}

func (f *farm) wantHalfSealed(why string) {
	f.t.Helper()
	if alert := f.alerts()[0]; len(alert.Seals) != 1 || alert.Seals[0].Through != alert.Time {
		f.t.Fatalf("%s, it has the seals %+v, want one through %v", why, alert.Seals, alert.Time)
	}
}

// heatFarm has the farm's average cross its limit at 50 s.
func (f *farm) heatFarm() {
	f.heatUp(1, 50, 60)
	f.heatUp(2, 50, 60)
}

func TestAStepIsSealedOnlyAsFarAsTheMarkersOfAllItsChannels(t *testing.T) {
	story(t, average, func(f *farm) {
		f.heatFarm()
		f.runUntil(85)
		f.wantUnsealed("with no markers")
		f.mark(false, 1)
		f.runUntil(88)
		f.wantUnsealed("with one channel's opening marker")
		f.mark(false, 2)
		f.runUntil(90)
		f.wantHalfSealed("with only opening markers")
		f.mark(true, 1)
		f.runUntil(95)
		f.mark(true, 1)
		f.runUntil(100)
		f.wantHalfSealed("with one channel's closing marker")
		f.mark(true, 2)
		f.runUntil(101)
		f.wantTime("its last marker came", f.wantSealed().Closed, f.at(100))
	})
}

func TestAnOpeningMarkerHasAStageKeepItsWindow(t *testing.T) {
	story(t, average, func(f *farm) {
		f.heatFarm()
		f.runUntil(51)
		f.mark(false, 1, 2)
		f.inject(faults{noFetches: true})
		f.runUntil(81)
		f.mark(true, 1, 2)
		f.runUntil(82)
		f.wantSealed()
	})
}

func TestASealOfOutputsThatWentWithoutLostSamplesIsRebuilt(t *testing.T) {
	story(t, average, func(f *farm) {
		f.heatFarm()
		f.lack(2, series.Hole{Span: f.span(60, 65), Reason: records.OutboxFull})
		f.runUntil(51)
		f.mark(false, 1, 2)
		f.runUntil(81)
		f.mark(true, 1, 2)
		f.runUntil(82)
		if seal := f.wantSealed(); !seal.Rebuilt {
			f.t.Errorf("its seal is %+v", seal)
		}
	})
}

func TestLateSamplesAreSealedByNewMarkers(t *testing.T) {
	story(t, average, func(f *farm) {
		f.heatFarm()
		f.heatUp(2, 65, 75)
		f.cutOff(2, 65, 75)
		f.runUntil(81)
		f.mark(true, 1, 2)
		f.runUntil(82)
		first := f.wantSealed()
		f.replay(2, 65, 75)
		f.runUntil(83)
		f.mark(true, 1, 2)
		f.runUntil(84)
		if next := f.wantSealed(); next.Sum == first.Sum || next.Edition <= first.Edition {
			f.t.Errorf("the seal was %+v, and is %+v", first, next)
		}
	})
}

func TestASealWithoutInputThatWasOutOfReachIsMadeAgain(t *testing.T) {
	story(t, average, func(f *farm) {
		f.heatFarm()
		f.lack(2, series.Hole{Span: f.span(60, 65), Reason: records.EdgesAway, Open: true})
		f.runUntil(81)
		for at, isOpen := range []bool{true, false} {
			f.mark(true, 1, 2)
			f.runUntil(90 + sample.Time(at))
			if seal := f.wantSealed(); seal.Rebuilt != isOpen || seal.Open != isOpen {
				f.t.Errorf("its seal is %+v", seal)
			}
			f.lack(2)
		}
	})
}
