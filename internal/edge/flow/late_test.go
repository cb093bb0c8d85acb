package flow

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAnAlertNoLongerNamesInputThatHasCome(t *testing.T) {
	story(t, hot+" for 20s", func(f *farm) {
		f.cutOff(1, 5, 7)
		f.heatUp(1, 43, 200)
		f.runUntil(80)
		if alert := f.want(life{provisional, confirmed})[0]; len(alert.Without) != 1 {
			f.t.Fatalf("it was judged without %v, want the hole", alert.Without)
		}
		f.replay(1, 5, 7)
		f.runUntil(85)
		if alert := f.want(life{provisional, confirmed})[0]; len(alert.Without) != 0 {
			f.t.Errorf("it still names %v", alert.Without)
		}
	})
}

func TestOneLateWriteIntoASilenceLeavesOneAlertAtOnce(t *testing.T) {
	for _, rule := range []string{hot, hot + " for 1s"} {
		story(t, rule, func(f *farm) {
			f.cutOff(1, 5, 28)
			f.heatUp(1, 25, 200)
			f.runUntil(30)
			f.cutOff(1, 5, 25)
			f.list(1, 25, 28)
			f.runUntil(32)
			f.want(life{provisional}, life{provisional, withdrawn})
		})
	}
}

func TestAnAlertIsNotTakenForARepeatOfOneThatAHoleMayOverturn(t *testing.T) {
	story(t, average, func(f *farm) {
		f.cutOff(1, 5, 28)
		f.cutOff(2, 5, 40)
		f.heatUp(1, 25, 200)
		f.runUntil(35)
		f.cutOff(1, 5, 25)
		f.list(1, 25, 28)
		f.runUntil(37)
		f.want(life{provisional}, life{provisional})
	})
}

func TestInputThatWasAwayInATasksWarmUpIsNoLongerAwaited(t *testing.T) {
	story(t, hot+" | clear manually", func(f *farm) {
		f.heatUp(1, 150, 200)
		f.runUntil(40)
		f.lack(1, series.Hole{Span: f.span(28, 35), Reason: records.EdgesAway, Open: true})
		f.restart()
		f.runUntil(75)
		f.lack(1)
		f.runUntil(155)
		if alert := f.want(life{confirmed})[0]; len(alert.Without) != 0 {
			f.t.Errorf("it still names %v", alert.Without)
		}
	})
}

func TestAnAlertIsWithdrawnThoughTheTaskThatFoundItsEpisodesStartHasStopped(t *testing.T) {
	story(t, hot+" | clear manually", func(f *farm) {
		f.heatUp(1, 60, 61)
		f.runUntil(70)
		f.stop()
		f.heatUp(1, 5, 6)
		f.list(1, 5, 6)
		shown := f.want(life{confirmed})[0].Finding()
		shown.Time = f.at(5) + period
		f.Apply(state.Command{Notices: []state.Notice{{Finding: shown, Alert: shown.Alert(1, &records.Rule{ID: 1}, 0)}}})
		f.start()
		f.runUntil(80)
		f.want(life{provisional, confirmed}, life{confirmed, withdrawn})
	})
}

// The run that takes over starts between the two holes.
func TestAnAlertDoesNotNameTheTimeBetweenTwoHoles(t *testing.T) {
	for name, takeOver := range map[string]func(*farm){
		"a review":    func(f *farm) { f.heatUp(1, 98, 101); f.list(1, 98, 101) },
		"a new owner": (*farm).restart,
	} {
		t.Run(name, func(t *testing.T) {
			story(t, hot+" | clear manually", func(f *farm) {
				dropped := func(from, to sample.Time) series.Hole {
					return series.Hole{Span: f.span(from, to), Reason: records.SourceDropped}
				}
				f.lack(1, dropped(5, 8), dropped(95, 97))
				f.heatUp(1, 110, 200)
				f.runUntil(102)
				takeOver(f)
				f.runUntil(120)
				want := []records.Skip{{Group: nacelle(1), Span: f.span(5, 8)}, {Group: nacelle(1), Span: f.span(95, 97)}}
				if got := f.want(life{confirmed})[0].Without; !slices.Equal(got, want) {
					f.t.Errorf("it names %v, want %v", got, want)
				}
			})
		})
	}
}

func TestAnAlertNoLongerNamesInputThatWasAwayInATasksWarmUp(t *testing.T) {
	story(t, hot+" | clear manually", func(f *farm) {
		f.heatUp(1, 230, 240)
		f.runUntil(40)
		f.lack(1, series.Hole{Span: f.span(28, 35), Reason: records.EdgesAway, Open: true})
		f.restart()
		f.runUntil(250)
		if alert := f.want(life{confirmed})[0]; len(alert.Without) != 1 {
			f.t.Fatalf("it was judged without %v, want the hole", alert.Without)
		}
		f.lack(1)
		f.runUntil(400)
		if alert := f.want(life{confirmed})[0]; len(alert.Without) != 0 {
			f.t.Errorf("it still names %v", alert.Without)
		}
	})
}

func TestATaskThatHasEndedDoesNotRecallAHoleThatWasFilled(t *testing.T) {
	story(t, hot+" | clear manually", func(f *farm) {
		f.cutOff(1, 5, 8)
		f.runUntil(25)
		f.restart()
		f.runUntil(30)
		f.replay(1, 5, 8)
		f.runUntil(50)
		f.SetRule("read nacelle temp | alert if above 71 | clear manually")
		f.runUntil(52)
		f.heatUp(1, 40, 41)
		f.list(1, 40, 41)
		f.runUntil(70)
		if alert := f.want(life{confirmed})[0]; len(alert.Without) != 0 {
			f.t.Errorf("it names %v", alert.Without)
		}
	})
}

// The waiver gives the five holes as one span.
func TestFiveHolesThatAreFilledAfterAFailoverAreNotNamed(t *testing.T) {
	story(t, hot+" | clear manually", func(f *farm) {
		starts := []sample.Time{5, 45, 85, 125, 165}
		var holes []series.Hole
		for _, at := range starts {
			holes = append(holes, series.Hole{Span: f.span(at, at+2), Reason: records.SourceSilent, Open: true})
		}
		f.lack(1, holes...)
		f.heatUp(1, 250, 300)
		f.runUntil(190)
		f.restart()
		for i, at := range starts {
			f.runUntil(195 + 5*sample.Time(i))
			f.lack(1, holes[i+1:]...)
			f.list(1, at, at+2)
		}
		f.runUntil(260)
		if alert := f.want(life{confirmed})[0]; len(alert.Without) > 0 {
			f.t.Errorf("it still names %v", alert.Without)
		}
	})
}
