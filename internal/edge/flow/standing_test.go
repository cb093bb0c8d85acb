package flow

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// clearsAfter is how long a value must have recovered for its episode to end.
const clearsAfter = 10 * second

func TestAnAlertFromWholeInputIsConfirmedFromTheStart(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.heatUp(1, 10, 15)
		f.runUntil(40)
		alert := f.want(life{confirmed})[0]
		f.wantTime("it was raised", alert.Time, f.at(10)+period)
		f.wantTime("it cleared", alert.Cleared, f.at(15)+period+clearsAfter)
		if w := f.waiver(1); w.Through < f.at(37) || len(w.Doubts)+len(f.notices())+len(alert.Without) > 0 {
			f.t.Errorf("the waiver is %+v, the notices are %+v, and it lacked %v", w, f.notices(), alert.Without)
		}
	})
}

func TestAnAlertIsProvisionalUntilItsInputIsOnTwoDisks(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.heatUp(1, 10, 15)
		f.runUntil(5)
		f.inject(faults{oneDisk: true})
		f.runUntil(100)
		f.want(life{provisional})
		if w := f.waiver(1); w.Through > f.at(5) {
			f.t.Errorf("the waiver has passed input that may be lost: %+v", w)
		}
		f.inject(faults{})
		f.runUntil(103)
		f.want(life{provisional, confirmed})
	})
}

func TestAnAlertBehindAHoleIsConfirmedWhenTheHoleIsFilled(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.cutOff(1, 5, 8)
		f.heatUp(1, 10, 100)
		f.runUntil(20)
		f.want(life{provisional})
		f.replay(1, 5, 8)
		f.runUntil(23)
		if alert := f.want(life{provisional, confirmed})[0]; len(alert.Without) > 0 || alert.Cleared != 0 {
			f.t.Errorf("it is %+v", alert)
		}
	})
}

func TestAHoleThatIsNeverFilledIsGivenUpAndNamed(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.cutOff(1, 5, 8)
		f.heatUp(1, 10, 15)
		f.runUntil(63)
		f.want(life{provisional})
		f.runUntil(68)
		alert := f.want(life{provisional, confirmed})[0]
		if !slices.Equal(alert.Without, []records.Skip{{Group: nacelle(1), Span: f.span(5, 8)}}) {
			f.t.Errorf("it was judged without %v", alert.Without)
		}
	})
}

func TestAHoleThatItsSourceHasExplainedKeepsNoAlertWaiting(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.lack(1, series.Hole{Span: f.span(5, 8), Reason: records.SourceDropped})
		f.heatUp(1, 10, 15)
		f.runUntil(12)
		f.want(life{confirmed})
	})
}

func TestAnAlertThatTheLedgerCannotCommitIsShownAndCommittedLater(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.heatUp(1, 10, 15)
		f.runUntil(5)
		f.inject(faults{noQuorum: true})
		f.runUntil(11)
		f.want()
		if len(f.notices()) != 1 || f.notices()[0].Alert.Standing != provisional {
			f.t.Fatalf("the notices are %+v", f.notices())
		}
		f.runUntil(40)
		f.inject(faults{})
		f.runUntil(45)
		if alert := f.want(life{confirmed})[0]; alert.ID() != f.notices()[0].Alert.ID() || alert.Cleared == 0 {
			f.t.Errorf("it was shown as %+v, and committed as %+v", f.notices()[0].Alert, alert)
		}
	})
}

func TestANoticeThatTheSamplesDoNotBearOutIsWithdrawn(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.heatUp(1, 10, 15)
		f.runUntil(100)
		invented := f.alerts()[0].Finding()
		invented.Time, invented.Ended = f.at(50), 0
		f.Apply(state.Command{Notices: []state.Notice{{Finding: invented, Alert: invented.Alert(1, &records.Rule{ID: 1}, 0)}}})
		f.runUntil(103)
		f.want(life{confirmed}, life{provisional, withdrawn})
	})
}

func TestPushesThatAreLostAreFetched(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.heatUp(1, 10, 15)
		f.runUntil(5)
		f.inject(faults{noPushes: true})
		f.runUntil(70)
		f.inject(faults{})
		f.runUntil(72)
		f.wantTime("it was raised", f.want(life{confirmed})[0].Time, f.at(10)+period)
	})
}

func TestARestartedTaskRepeatsNoAlertAndSeesItEnd(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.heatUp(1, 10, 50)
		for _, at := range []sample.Time{11, 30, 55} {
			f.runUntil(at)
			f.restart()
		}
		f.runUntil(70)
		f.wantTime("it cleared", f.want(life{confirmed})[0].Cleared, f.at(50)+period+clearsAfter)
	})
}

func TestARestartedTaskSettlesWhatItsPredecessorLeftProvisional(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.cutOff(1, 5, 8)
		f.heatUp(1, 10, 15)
		f.runUntil(40)
		f.restart()
		f.runUntil(70)
		f.want(life{provisional, confirmed})
	})
}

func TestATaskThatWasLongDownAlertsAtOnceAndJudgesThePastToo(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.heatUp(1, 100, 105)
		f.heatUp(1, 595, 700)
		f.runUntil(10)
		f.stop()
		f.runUntil(600)
		f.start()
		f.runUntil(605)
		alerts := f.alerts()
		if len(alerts) != 2 || alerts[0].Standing != confirmed || alerts[1].Standing != confirmed {
			f.t.Fatalf("the alerts are %+v", alerts)
		}
		f.wantTime("the first cleared", alerts[0].Cleared, f.at(105)+period+clearsAfter)
		f.wantTime("the second was raised", alerts[1].Time, f.at(595)+period)
	})
}

func TestAFaultThatOutlastsAClearByHandRingsAgainOnce(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.heatUp(1, 10, 60)
		f.runUntil(20)
		f.Apply(state.Command{Actions: []records.Action{{Alert: f.alerts()[0].ID(), Clear: true, Ack: records.Ack{By: "ada", At: f.at(20)}}}})
		f.runUntil(40)
		f.restart()
		f.list(1, 5, 30)
		f.runUntil(80)
		alerts := f.want(life{confirmed}, life{confirmed})
		f.wantTime("the first cleared", alerts[0].Cleared, f.at(20))
		f.wantTime("the second was raised", alerts[1].Time, f.at(20)+period)
		f.wantTime("the second cleared", alerts[1].Cleared, f.at(60)+period+clearsAfter)
	})
}

func TestAFaultThatLastsAcrossAnEditOfTheLimitIsNotLost(t *testing.T) {
	story(t, hot+" for 90s", func(f *farm) {
		f.heatUp(1, 10, 105)
		f.runUntil(70)
		f.SetRule("read nacelle temp | alert if above 75 for 90s")
		f.runUntil(110)
		f.wantTime("it was raised", f.want(life{confirmed})[0].Time, f.at(100)+period)
	})
}

func TestARemovedRuleJudgesItsLateInput(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.cutOff(1, 5, 30)
		f.heatUp(1, 10, 100)
		f.runUntil(20)
		var none *records.Config
		f.Read(func(s *state.State) { none = edgetest.NextConfig(s) })
		f.Apply(state.Command{Config: none})
		f.runUntil(50)
		f.replay(1, 5, 30)
		f.runUntil(53)
		if alert := f.want(life{confirmed})[0]; alert.ClearedBy != state.RuleGone || len(f.waiver(1).Doubts) > 0 {
			f.t.Errorf("it is %+v, and the waiver %+v", alert, f.waiver(1))
		}
	})
}

func TestATaskThatWasLongDownNamesTheHolesFromBefore(t *testing.T) {
	story(t, hot+" | clear manually", func(f *farm) {
		f.cutOff(1, 7, 9)
		f.heatUp(1, 195, 300)
		f.runUntil(15)
		f.stop()
		f.runUntil(200)
		f.start()
		f.runUntil(205)
		if alert := f.alerts()[0]; alert.Standing != confirmed || !slices.Equal(alert.Without, []records.Skip{{Group: nacelle(1), Span: f.span(7, 9)}}) {
			f.t.Errorf("it is %s, and was judged without %v", alert.Standing, alert.Without)
		}
	})
}

func TestATaskThatRestartsTwiceStillNamesAnOldHole(t *testing.T) {
	story(t, hot+" | clear manually", func(f *farm) {
		f.cutOff(1, 5, 8)
		f.heatUp(1, 100, 300)
		f.runUntil(20)
		f.inject(faults{noFetches: true})
		f.restart()
		f.runUntil(25)
		f.inject(faults{})
		f.restart()
		f.runUntil(105)
		if alert := f.want(life{confirmed})[0]; len(alert.Without) == 0 {
			f.t.Error("it claims that its input was whole")
		}
	})
}

func TestAnAlertIsShownThoughReviewsKeepFindingItAgain(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.cutOff(1, 5, 20)
		f.heatUp(1, 10, 100)
		f.runUntil(15)
		f.inject(faults{noQuorum: true})
		f.runUntil(25)
		f.replay(1, 5, 20)
		for range 20 {
			time.Sleep(100 * time.Millisecond)
			f.list(1, 5, 6)
		}
		if !slices.ContainsFunc(f.notices(), func(n state.Notice) bool { return n.Alert.Time < f.at(15) }) {
			f.t.Errorf("2 s after its samples came, the notices are %+v", f.notices())
		}
	})
}
