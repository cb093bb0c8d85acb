package flow

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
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
