package flow

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// pushAt gives a turbine's channel a span, as the farm now has it.
func (f *farm) pushAt(turbine int, frontier source.Frontier, from, to sample.Time) {
	f.mu.Lock()
	push := source.Push{Group: nacelle(turbine), Stretch: f.stretch(turbine, f.span(from, to)), Frontier: frontier}
	f.mu.Unlock()
	f.runner.Push("a", push)
}

// park cuts the first turbine off, and pushes it ahead of a parked frontier up to some time.
func (f *farm) park(from, back, until sample.Time) {
	f.runUntil(from)
	f.inject(faults{noPushes: true})
	f.cutOff(1, from, back)
	for s := from; s < until; s++ {
		f.runUntil(s + 1)
		f.pushAt(1, source.Ahead, s, s+1)
		f.pushAt(2, source.Only, s, s+1)
	}
}

// sendBacklog ends that at once, and runs on.
func (f *farm) sendBacklog(from, to, until sample.Time) {
	f.lack(1)
	for s := from; s < to; s++ {
		f.pushAt(1, source.Parked, s, s+1)
	}
	late := state.Late{Turbine: 1, Kinds: sample.KindsOf(edgetest.NacelleTemp), Span: f.span(from, to)}
	late.Spares.ParkedBy = edgetest.Live("a").Boot
	f.Apply(state.Command{Report: &state.Report{Late: []state.Late{late}}})
	f.inject(faults{})
	f.runUntil(until)
}

func (f *farm) wantCalmEpisodes(count int) {
	f.t.Helper()
	if got, want := f.episodes(), f.calmEpisodes(); len(got) != count || !slices.Equal(got, want) {
		f.t.Fatalf("got %v, want %v", got, want)
	}
}

func TestATaskThatRestsJudgesABacklogOnce(t *testing.T) {
	for _, heatFrom := range []sample.Time{130, 195, 215} {
		story(t, meanOf20s, func(f *farm) {
			f.heatUp(1, heatFrom, heatFrom+30)
			f.park(100, 200, 200)
			fetches := f.fetches.Load()
			f.sendBacklog(100, 200, 250)
			if f.wantCalmEpisodes(1); f.fetches.Load() != fetches {
				t.Errorf("it has fetched %d times", f.fetches.Load()-fetches)
			}
		})
	}
}

func TestATaskThatWaitsSaysWhatOneThatWentOnWould(t *testing.T) {
	story(t, meanOf20s, func(f *farm) {
		f.runUntil(100)
		f.park(100, 1000, 400)
		f.wantRest(1, "hollow")
		if blind := f.blind(); !slices.Equal(blind["no data is arriving"], []int{1}) {
			t.Errorf("its coverage is %v", blind)
		}
		if through := f.waiver(1).Through; through < f.at(396) {
			f.wantTime("its waiver ends", through, f.at(398))
		}
		c := (*f.runner.channels.Load())[channelID{Group: nacelle(1)}]
		c.mu.Lock()
		defer c.mu.Unlock()
		if n := len(c.ahead.stretches); n != 1 {
			t.Errorf("its channel keeps %d pushes", n)
		}
	})
}

func TestLiveSamplesAheadOfABacklogAlertAtOnce(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.heatUp(1, 130, 135)
		f.heatUp(1, 210, 212)
		f.park(100, 200, 215)
		if alert := f.want(life{confirmed})[0]; alert.Raised > f.at(211) {
			f.wantTime("it was raised", alert.Raised, f.at(211))
		}
		f.sendBacklog(100, 215, 240)
		f.wantCalmEpisodes(2)
	})
}

// Its window drains in the hole, and only the hot samples are left.
func TestAGaugeRousesATaskThatWaits(t *testing.T) {
	story(t, meanOf20s, func(f *farm) {
		f.flicker(1, 190)
		f.heatUp(1, 198, 200)
		f.runUntil(197)
		f.wantRest(1, "asleep")
		f.park(200, 300, 240)
		f.wantRest(1, "awake")
	})
}

func TestATaskWithAnAlertGoesOnAndIsReviewed(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.heatUp(1, 95, 120)
		f.heatUp(1, 150, 160)
		f.park(100, 200, 200)
		f.sendBacklog(100, 200, 230)
		f.wantCalmEpisodes(2)
	})
}

func TestASuccessorJudgesTheBacklogThatATaskWasLeft(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.heatUp(1, 150, 160)
		f.park(100, 200, 200)
		f.sendBacklog(100, 200, 200)
		f.restart()
		f.runUntil(230)
		f.wantCalmEpisodes(1)
	})
}
