package flow

import (
	"fmt"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func (f *farm) front(turbine int) *run {
	t := f.runner.placed.Load().tasks[state.Slot{Line: 1, Turbine: turbine}]
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.front
}

func TestAReviewOfThePastRaisesWhatWasMissedAndLeavesTheFront(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.cutOff(1, 5, 20)
		f.heatUp(1, 10, 15)
		f.heatUp(1, 100, 300)
		f.runUntil(200)
		front := f.front(1)
		f.replay(1, 5, 20)
		f.runUntil(203)
		alerts := f.want(life{confirmed}, life{confirmed})
		f.wantTime("the missed one was raised", alerts[0].Time, f.at(10)+period)
		f.wantTime("it cleared", alerts[0].Cleared, f.at(15)+period+clearsAfter)
		if f.front(1) != front || alerts[1].Rev != 0 {
			f.t.Errorf("the review went on to the present, and the later alert is %+v", alerts[1])
		}
	})
}

func TestAReviewThatMovesAnActiveAlertTakesTheFrontsPlace(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.cutOff(1, 5, 20)
		f.heatUp(1, 10, 100)
		f.runUntil(50)
		front := f.front(1)
		f.replay(1, 5, 20)
		f.runUntil(120)
		alerts := f.want(life{confirmed}, life{provisional, withdrawn})
		f.wantTime("the right one was raised", alerts[0].Time, f.at(10)+period)
		f.wantTime("it cleared", alerts[0].Cleared, f.at(100)+period+clearsAfter)
		if f.front(1) == front {
			f.t.Error("the front goes on with the episode that was withdrawn")
		}
	})
}

func TestAFarmWideAlertThatAMissingTurbineCausedIsWithdrawn(t *testing.T) {
	story(t, average, func(f *farm) {
		f.heatUp(1, 0, 300) // With the other turbine, the average is 60.
		f.cutOff(2, 20, 50)
		f.runUntil(50)
		f.want(life{provisional})
		f.replay(2, 20, 50)
		f.runUntil(200)
		if alert := f.want(life{provisional, withdrawn})[0]; alert.Cleared == 0 || len(f.waiver(0).Doubts) > 0 {
			f.t.Errorf("it is %+v, and the waiver %+v", alert, f.waiver(0))
		}
	})
}

func TestLateInputThatChangesNothingRevisesNothing(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.heatUp(1, 10, 15)
		f.heatUp(1, 40, 100)
		f.runUntil(50)
		before := f.alerts()
		f.list(1, 0, 50)
		f.runUntil(55)
		for i, alert := range f.want(life{confirmed}, life{confirmed}) {
			if alert != before[i] {
				f.t.Errorf("%+v has become %+v", before[i], alert)
			}
		}
	})
}

func TestLateInputThatJoinsTwoEpisodesLeavesOneAlert(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.heatUp(1, 10, 15)
		f.heatUp(1, 30, 100)
		f.runUntil(80)
		f.heatUp(1, 20, 22) // It came among other samples, so nothing showed its absence.
		f.list(1, 20, 22)
		f.runUntil(120)
		f.wantTime("the first cleared", f.want(life{confirmed}, life{confirmed, withdrawn})[0].Cleared, f.at(100)+period+clearsAfter)
	})
}

func TestAnAlertStandsWhenTheFarmHasLostItsSamplesSince(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.heatUp(1, 10, 15)
		f.runUntil(100)
		f.lack(1, series.Hole{Span: f.span(0, 20), Reason: records.HoldFull})
		f.list(1, 5, 6)
		f.runUntil(200)
		f.want(life{confirmed})
	})
}

func TestADoubtWithdrawsNoConfirmedAlertButASampleDoes(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.heatUp(1, 30, 35)
		f.runUntil(100)
		ended := f.want(life{confirmed})[0].Ended
		doubt := series.Hole{Span: f.span(20, 90), Reason: records.SourceSilent, Open: true, Doubted: true}
		f.lack(1, doubt)
		for _, until := range []sample.Time{150, 200} {
			f.list(1, 20, 90)
			f.runUntil(until)
			f.wantTime("its end", f.want(life{confirmed})[0].Ended, ended)
		}

		f.mu.Lock()
		f.heat[1] = nil
		f.mu.Unlock()
		doubt.Span = f.span(20, 29)
		f.lack(1, doubt)
		f.list(1, 29, 90)
		f.runUntil(250)
		f.want(life{confirmed, withdrawn})
	})
}

func TestALateSpanIsJudgedThoughItsTaskRestartsDuringTheReview(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.cutOff(1, 5, 20)
		f.heatUp(1, 10, 15)
		f.runUntil(100)
		f.inject(faults{noFetches: true})
		f.replay(1, 5, 20)
		f.runUntil(110)
		f.want()
		f.restart()
		f.inject(faults{})
		f.runUntil(115)
		f.want(life{confirmed})
	})
}

func TestASpanThatWasOutOfReachIsJudgedOnceItCanBeRead(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.lack(1, series.Hole{Span: f.span(5, 20), Reason: records.EdgesAway, Open: true})
		f.heatUp(1, 10, 15)
		f.runUntil(100)
		f.lack(1) // Its edges are back. Nothing is listed, as it reached their logs in time.
		f.runUntil(200)
		f.want(life{confirmed})
	})
}

func TestACommitThatTimedOutAndIsAppliedLaterLeavesNoAlertProvisional(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.cutOff(1, 5, 20)
		f.heatUp(1, 10, 100)
		f.runUntil(15)
		f.inject(faults{noQuorum: true})
		f.runUntil(30)
		f.replay(1, 5, 20)
		f.mu.Lock()
		inDoubt := f.proposed
		f.mu.Unlock()
		f.runUntil(45)
		for _, c := range inDoubt {
			f.Apply(state.Command{Progress: c.Progress})
		}
		f.inject(faults{})
		f.runUntil(200)
		f.want(life{confirmed}, life{provisional, withdrawn})
	})
}

func TestATrickleOfOldLateSpansDelaysNoNewAlert(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.heatUp(1, 200, 300)
		for now := sample.Time(200); now < 220; now++ {
			f.runUntil(now)
			f.list(1, 300-now, 301-now) // As gateways are asked for what a blackout has cost, newest first.
		}
		f.Apply(state.Command{Actions: []records.Action{{Alert: f.alerts()[0].ID(), Clear: true, Ack: records.Ack{By: operator, At: f.at(219)}}}})
		f.runUntil(220)
		f.want(life{confirmed}, life{confirmed})
	})
}

func TestOfTheAlertsThatSplitEdgesShowedForOneLostEpisodeOnlyTheFirstStands(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.lack(1, series.Hole{Span: f.span(5, 60), Reason: records.HoldFull})
		f.runUntil(100)
		for _, at := range []sample.Time{18, 12, 15, 50} {
			key := plan.Key{Turbine: 1, Kind: edgetest.NacelleTemp, Sensor: 1}
			shown := state.Finding{Key: key, Severity: plan.Alert, Time: f.at(at), Value: 100}
			f.Apply(state.Command{Notices: []state.Notice{{Finding: shown, Alert: shown.Alert(1, &records.Rule{ID: 1}, 0)}}})
		}
		f.runUntil(110)
		// The episode could have ended before the last, which may be of a new one.
		alerts := f.want(life{provisional, confirmed}, life{provisional, withdrawn}, life{provisional, withdrawn}, life{provisional, confirmed})
		f.wantTime("the last cleared", alerts[3].Cleared, f.at(60)+period+clearsAfter)
	})
}

func TestAnEditedRuleStopsWaitingForOlderInputOnceThatCanBeRead(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.lack(1, series.Hole{Span: f.span(10, 15), Reason: records.CopiesLost, Open: true})
		f.heatUp(1, 25, 100)
		f.runUntil(20)
		f.SetRule("read nacelle temp | alert if above 75")
		f.runUntil(30)
		f.lack(1)
		f.runUntil(60)
		if alert := f.want(life{provisional, confirmed})[0]; len(alert.Without) > 0 {
			f.t.Errorf("it was judged without %v", alert.Without)
		}
	})
}

func TestAnEndThatAReviewHasMovedSurvivesARestartBeforeTheNextReview(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.heatUp(1, 10, 15)
		f.cutOff(1, 20, 100)
		f.runUntil(120)
		f.lack(1, series.Hole{Span: f.span(30, 100), Reason: records.SourceSilent, Open: true})
		f.list(1, 20, 30)
		f.list(1, 104, 105)
		f.runUntil(120)
		time.Sleep(time.Duration(period + shortestRest/2))
		f.inject(faults{noFetches: true})
		f.runUntil(125)
		f.restart()
		f.inject(faults{})
		f.runUntil(130)
		f.wantTime("it cleared", f.want(life{confirmed})[0].Cleared, f.at(15)+period+clearsAfter)
	})
}

func TestLateInputThatNeverReachedASecondDiskLeavesNoTrace(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.heatUp(1, 10, 15)
		f.runUntil(100)
		f.inject(faults{oneDisk: true})
		f.heatUp(1, 20, 22)
		f.list(1, 20, 22)
		f.runUntil(105)
		f.stop()
		f.heat[1] = sample.Spans{f.span(10, 15)}
		f.inject(faults{})
		f.start()
		f.runUntil(110)
		f.wantTime("it cleared", f.want(life{confirmed})[0].Cleared, f.at(15)+period+clearsAfter)
	})
}

func TestAShownAlertThatCannotBeJudgedDisplacesNoConfirmedOne(t *testing.T) {
	story(t, hot+" | clear manually", func(f *farm) {
		f.heatUp(1, 80, 300)
		f.runUntil(100)
		f.lack(1, series.Hole{Span: f.span(5, 20), Reason: records.HoldFull})
		shown := f.alerts()[0].Finding()
		shown.Time = f.at(10)
		f.Apply(state.Command{Notices: []state.Notice{{Finding: shown, Alert: shown.Alert(1, &records.Rule{ID: 1}, 0)}}})
		f.runUntil(110)
		f.want(life{provisional, confirmed}, life{confirmed})
	})
}

func TestAnAlertIsWithdrawnThoughTheFrontFollowsItBeyondItsRulesEnd(t *testing.T) {
	story(t, hot+" | clear after 60s", func(f *farm) {
		f.inject(faults{oneDisk: true})
		f.heatUp(1, 10, 60)
		f.runUntil(90)
		f.SetRule("read nacelle temp | alert if above 110")
		f.mu.Lock()
		f.heat[1] = nil // As when an admin has corrected a clock.
		f.mu.Unlock()
		f.list(1, 9, 11)
		f.runUntil(130)
		f.inject(faults{})
		f.runUntil(135)
		f.want(life{provisional, withdrawn})
	})
}

func TestASpanThatWasOutOfReachIsJudgedThoughAnotherReviewHasReadIt(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.lack(1, series.Hole{Span: f.span(20, 25), Reason: records.CopiesLost, Open: true})
		f.heatUp(1, 1, 2)
		f.runUntil(100)
		shown := f.alerts()[0].Finding()
		shown.Time, shown.Ended = f.at(40), 0
		f.Apply(state.Command{Notices: []state.Notice{{Finding: shown, Alert: shown.Alert(1, &records.Rule{ID: 1}, 0)}}})
		f.runUntil(300)
		f.lack(1)
		f.list(1, 15, 16) // Its review passes that span, and stops short of the alert.
		f.runUntil(700)
		f.want(life{confirmed}, life{provisional, confirmed, withdrawn})
	})
}

func TestAReviewAfterARestartStillNamesAnOldHole(t *testing.T) {
	story(t, hot+" | clear manually", func(f *farm) {
		f.lack(1, series.Hole{Span: f.span(5, 8), Reason: records.SourceDropped}, series.Hole{Span: f.span(60, 70), Reason: records.SourceDropped})
		f.heatUp(1, 40, 45)
		f.runUntil(100)
		f.restart()
		f.list(1, 39, 41)
		f.runUntil(105)
		if alert := f.want(life{confirmed})[0]; len(alert.Without) == 0 {
			f.t.Error("it claims that its input was whole")
		}
	})
}

// Turbine 2 is back from the fault when turbine 1 leaves, long before any warm-up, and then goes too. It returns with a new fault.
func TestAFaultBehindAMemberThatLeftLongAgoSurvivesAReview(t *testing.T) {
	for _, at := range []sample.Time{90, 110} {
		for name, upset := range map[string]func(*farm){"review": func(f *farm) { f.list(2, at-15, at-14) }, "restart": (*farm).restart} {
			t.Run(fmt.Sprint(name, at), func(t *testing.T) {
				story(t, "read nacelle temp | group by farm | alert if above 70", func(f *farm) {
					f.heatUp(1, 20, 21)
					f.heatUp(2, 100, 105)
					f.lack(1, series.Hole{Span: f.span(22, 1000), Reason: records.SourceDropped})
					f.lack(2, series.Hole{Span: f.span(40, 100), Reason: records.SourceDropped})
					f.runUntil(at)
					upset(f)
					f.runUntil(130)
					f.want(life{confirmed}, life{confirmed})
				})
			})
		}
	}
}

// The first alert goes on to wait so often that the ledger forgets the wait in which the second was raised.
func TestAFaultBehindAMissingMemberSurvivesAReviewWhenThatWaitIsForgotten(t *testing.T) {
	story(t, "read nacelle temp | group by farm | alert if above 70", func(f *farm) {
		dropped := func(from, to sample.Time) series.Hole {
			return series.Hole{Span: f.span(from, to), Reason: records.SourceDropped}
		}
		f.heatUp(1, 20, 21)
		f.heatUp(2, 100, 105)
		f.lack(1, dropped(22, 106))
		pauses, end := []series.Hole{dropped(40, 100)}, sample.Time(106+20*(mostWaits+1))
		for at := sample.Time(106); at < end; at += 20 {
			pauses = append(pauses, dropped(at, at+19))
		}
		f.lack(2, pauses...)
		f.runUntil(end)
		if first := f.alerts()[0]; first.Waited[0].From < f.at(100) {
			t.Fatalf("the ledger still has the wait %v", first.Waited[0])
		}
		f.list(2, 75, 76)
		f.runUntil(end + 5)
		f.want(life{confirmed}, life{confirmed})
		f.Read(func(s *state.State) {
			if !s.Lines[1].Unjudged.Covers(f.span(75, 100)) {
				t.Errorf("the spans that are declared unjudged are %v", s.Lines[1].Unjudged)
			}
		})
	})
}

// Release 0.2.0 kept no waits.
func TestAFaultBehindAMissingMemberSurvivesAReviewFromBeforeTheUpgrade(t *testing.T) {
	story(t, "read nacelle temp | group by farm | alert if above 70", func(f *farm) {
		f.heatUp(1, 20, 21)
		f.heatUp(2, 100, 105)
		f.lack(1, series.Hole{Span: f.span(22, 1000), Reason: records.SourceDropped})
		f.lack(2, series.Hole{Span: f.span(40, 100), Reason: records.SourceDropped})
		f.runUntil(130)
		f.stop()
		f.Read(func(s *state.State) {
			s.LevelledAt = sample.Now()
			for _, alert := range s.Alerts {
				alert.Waited = nil
			}
		})
		f.start()
		f.list(2, 75, 76)
		f.runUntil(140)
		f.want(life{confirmed}, life{confirmed})
	})
}

// The fault is first seen where a lost span ends. Then that span is had again, with its start, and others stay lost.
func TestAnAlertThatWasRaisedAcrossALostSpanIsWithdrawnWhenPartOfThatComes(t *testing.T) {
	for name, c := range map[string]struct {
		others []sample.Time // When each begins.
		some   bool
	}{
		"one other":            {others: []sample.Time{32}},
		"more than are listed": {others: []sample.Time{26, 28, 30, 32}},
		"a dead sensor's":      {others: []sample.Time{32}, some: true},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, hot, func(f *farm) {
				var stillLost []series.Hole
				for _, from := range c.others {
					stillLost = append(stillLost, series.Hole{Span: f.span(from, from+1), Reason: records.CopiesLost, Some: c.some})
				}
				f.heatUp(1, 40, 1000)
				f.lack(1, append(stillLost, series.Hole{Span: f.span(35, 45), Reason: records.CopiesLost})...)
				f.runUntil(60)
				f.lack(1, stillLost...)
				f.list(1, 35, 45)
				f.runUntil(120)
				f.want(life{confirmed}, life{confirmed, withdrawn})
			})
		})
	}
}

// What the alert names is no proof that it was raised on nothing there.
func TestAnAlertThatLackedOnlySomeOfASpanStandsWhenAllOfItIsLost(t *testing.T) {
	for name, holes := range map[string]func(f *farm) []series.Hole{
		"another sensor": func(f *farm) []series.Hole {
			return []series.Hole{{Span: f.span(0, 50), Reason: records.SourceSilent, Some: true}}
		},
		"holes that are named as one": func(f *farm) (holes []series.Hole) {
			for from := sample.Time(31); from < 40; from += 2 {
				holes = append(holes, series.Hole{Span: f.span(from, from+1), Reason: records.CopiesLost})
			}
			return holes
		},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, "read nacelle temp | alert if above 70 3 times in 1 min", func(f *farm) {
				for _, from := range []sample.Time{32, 36, 41} {
					f.heatUp(1, from, from+1)
				}
				f.lack(1, holes(f)...)
				f.runUntil(120)
				f.lack(1, series.Hole{Span: f.span(31, 40), Reason: records.CopiesLost})
				f.list(1, 33, 34)
				f.runUntil(200)
				f.want(life{confirmed})
			})
		})
	}
}
