package uplink

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// An edge is down, and headquarters hands back an alert that has ended before the leader has committed what it has of that.
func TestOnlyNewsFromHeadquartersShowsThatAnAbsentEdgeWasAtWork(t *testing.T) {
	for has, want := range map[string]bool{"nothing": true, "the start": true, "all": false} {
		t.Run(has, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, 0, 1, 0)
				started := records.Alert{Farm: 1, Rule: 1, Time: sample.Now() - sample.Second}
				ended := started
				ended.Cleared = sample.Now()
				r.Read(func(s *state.State) {
					s.View.Edges = map[string]state.Member{"dead": {Role: state.Down}}
					r.returns = []records.Alert{ended}
					if shown := map[string]*records.Alert{"the start": &started, "all": &ended}[has]; shown != nil {
						r.pending = map[records.AlertID]*records.Alert{shown.ID(): shown}
					}
				})
				r.raise(1)
				time.Sleep(10 * time.Second)
				r.Read(func(s *state.State) {
					if r.returns != nil || s.TakenApart().Meets(sample.Span{From: started.Time, To: ended.Cleared}) != want {
						t.Errorf("%d are yet to be handed back, and absent edges may have taken %v", len(r.returns), s.TakenApart())
					}
				})
			})
		})
	}
}

// An edge is down, and headquarters hands back two alerts that the leader lacks. Another live edge, which answers only after 3 s, has the later one.
func TestAnAlertThatAnotherLiveEdgeHasIsNoNews(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 0, 1, 0)
		began := sample.Now()
		r.otherKnows = func(offered []state.Notice) ([]bool, error) {
			if sample.Now() < began+3*sample.Second {
				return nil, errors.New("out of reach")
			}
			return []bool{offered[0].Alert.Time == began, offered[1].Alert.Time == began}, nil
		}
		earlier := began - sample.Second
		r.Read(func(s *state.State) {
			s.View.Edges = map[string]state.Member{"dead": {Role: state.Down}, "other": {Role: state.Live}}
			r.returns = []records.Alert{{Farm: 1, Rule: 1, Time: earlier}, {Farm: 1, Rule: 1, Time: began}}
		})
		r.raise(1)
		time.Sleep(10 * time.Second)
		r.Read(func(s *state.State) {
			if !s.WasJudgedApart(earlier) || s.WasJudgedApart(began) {
				t.Errorf("absent edges were at work in %v, want only at %v", s.Apart, earlier)
			}
		})
	})
}
