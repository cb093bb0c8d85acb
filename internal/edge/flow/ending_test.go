package flow

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// The samples of a recovery are lost afterwards. The last that the farm still has is hot, and not yet stale.
func TestAValueFromBeforeALostRecoveryDoesNotRingAgain(t *testing.T) {
	for _, steps := range []string{"", "rolling mean 500ms | ", "group by farm | take max | "} {
		story(t, "read nacelle temp | "+steps+"alert if above 70 | clear below 50", func(f *farm) {
			f.heatUp(1, 10, 15)
			f.heatUp(1, 25, 30)
			f.runUntil(40)
			f.lack(1, series.Hole{Span: f.span(14, 20), Reason: records.CopiesLost})
			f.list(1, 12, 20)
			f.runUntil(60)
			f.want(life{confirmed}, life{confirmed})
		})
	}
}

// An edge that never returns may have heard more. The sensor then falls silent for good.
func TestAnEndDoesNotWaitForEverForAnEdgeThatIsAway(t *testing.T) {
	for tests, endsBy := range map[string]sample.Time{"": 38, " | critical if above 70": 70} {
		story(t, "read nacelle temp | alert if silent for 8s"+tests, func(f *farm) {
			silent := func(from, to sample.Time) series.Hole {
				return series.Hole{Span: f.span(from, to), Reason: records.SourceSilent}
			}
			f.lack(1, silent(10, 25), series.Hole{Span: f.span(28, 30), Reason: records.EdgesAway, Open: true, Some: true}, silent(36, 1000))
			f.reportUntil(endsBy)
			f.wantTime("the first silence ended", f.alerts()[0].Cleared, f.at(35)+period)
		})
	}
}

// The first end is held back, since the count that it rests on reaches into a hole.
func TestAnAlertIsNotActiveBesideTheNextEpisodes(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		story(t, "read nacelle temp | rolling max 1s | alert if above 70 | critical if above 200 3 times in 10 min", func(f *farm) {
			away := series.Hole{Span: f.span(16, 17), Reason: records.EdgesAway, Open: true}
			f.lack(1, away)
			f.heatUp(1, 10, 15)
			f.heatUp(1, 220, 1000)
			f.runUntil(219)
			if restarts {
				f.restart()
			}
			f.runUntil(222)
			f.wantTime("the first episode ended", f.want(life{confirmed}, life{confirmed})[0].Cleared, f.at(26))
		})
	}
}

// The first code is seen a second late, and cleared. A later one keeps the episode open.
func TestAClearFollowsItsAlertWhileALaterCodeIsLatched(t *testing.T) {
	story(t, "read nacelle temp | alert if it is not 5 | clear manually", func(f *farm) {
		f.heatUp(1, 10, 15)
		f.cutOff(1, 10, 11)
		f.runUntil(20)
		f.Apply(state.Command{Actions: []records.Action{{Alert: f.alerts()[2].ID(), Clear: true, Ack: records.Ack{By: operator, At: sample.Now()}}}})
		f.runUntil(25)
		f.replay(1, 10, 11)
		f.runUntil(60)
		f.restart()
		f.runUntil(70)
		f.wantTime("the alert in its place was cleared", f.alerts()[2].Cleared, f.at(20))
	})
}

// The gateway keeps some seconds to itself, with three more excursions in them or none. Until they come, both look alike.
func TestAnEndThatLateInputMayTakeBackSaysSo(t *testing.T) {
	for _, flaps := range []bool{false, true} {
		story(t, "read nacelle temp | alert if above 70 3 times in 60s", func(f *farm) {
			for at := sample.Time(10); at < 19; at += 3 {
				if f.heatUp(1, at, at+1); flaps {
					f.heatUp(1, at+40, at+41)
				}
			}
			f.cutOff(1, 49, 59)
			f.runUntil(90)
			if alert := f.want(life{confirmed})[0]; alert.Cleared == 0 || !alert.EndUnsure {
				t.Errorf("before the backlog it is %+v", alert.Alert)
			}
			f.replay(1, 49, 59)
			f.runUntil(95)
			if alert := f.want(life{confirmed})[0]; (alert.Cleared == 0) != flaps || alert.EndUnsure {
				t.Errorf("after the backlog it is %+v", alert.Alert)
			}
		})
	}
}

func TestAnEndThatRestsOnWholeInputIsSure(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.heatUp(1, 10, 15)
		f.cutOff(1, 14, 20)
		f.runUntil(40)
		if alert := f.want(life{confirmed})[0]; alert.Cleared == 0 || alert.EndUnsure {
			t.Errorf("it is %+v", alert.Alert)
		}
	})
}

// Both copies go out of reach, and the gateway brings a part back. The mean of that part passes the limit sooner.
func TestPartOfAnEpisodesInputRaisesNoSecondAlert(t *testing.T) {
	story(t, "read nacelle temp | rolling mean 10s | alert if above 70", func(f *farm) {
		f.heatUp(1, 20, 40)
		f.runUntil(80)
		away := func(from, to sample.Time) series.Hole {
			return series.Hole{Span: f.span(from, to), Reason: records.EdgesAway, Open: true}
		}
		f.lack(1, away(0, 19), away(25, 70))
		f.list(1, 19, 25)
		f.runUntil(100)
		f.want(life{confirmed})
	})
}

// An edge that is now away had seen the first fault pass, and raised the second.
func TestAnAlertEndsBeforeTheNextThatIsTakenAsGiven(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.heatUp(1, 10, 1000)
		f.lack(1, series.Hole{Span: f.span(15, 60), Reason: records.EdgesAway, Open: true})
		f.runUntil(70)
		next := f.alerts()[0].Finding()
		next.Time = f.at(55)
		f.Apply(state.Command{Notices: []state.Notice{{Finding: next, Alert: next.Alert(1, &records.Rule{ID: 1}, 0)}}})
		for _, until := range []sample.Time{80, 300} {
			f.runUntil(until)
			if got := f.alerts(); len(got) != 2 || got[0].Cleared == 0 || got[0].Cleared > next.Time || !got[0].EndUnsure || got[1].Cleared != 0 {
				t.Fatalf("at %d s, the first has cleared at %d, and the next at %d", until, got[0].Cleared, got[1].Cleared)
			}
			f.restart()
		}
	})
}
