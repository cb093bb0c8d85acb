package edge

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Two edges are down, and headquarters hands back three alerts, the middle one last. One edge returns, with some of them pending.
func TestAReturningEdgeExplainsOnlyAlertsThatItHad(t *testing.T) {
	ledger := edgetest.NewLedger(3, "a")
	ledger.SetRule("read nacelle temp | alert if above 70")
	var image []byte
	var notices []state.Notice
	ledger.Read(func(s *state.State) {
		s.View.Edges["dead"], s.View.Edges["parted"] = state.Member{Role: state.Down}, state.Member{Role: state.Down}
		image = marshal(stored{State: s})
		for turbine, after := range []sample.Time{1, 3, 2} {
			notices = append(notices, state.NoticeOf(&records.Alert{
				Farm: 1, Rule: 1, Version: s.ConfigVersion(), Severity: plan.Alert, Time: sample.Now() + after*sample.Second,
				Key: plan.Key{Turbine: turbine + 1, Kind: edgetest.NacelleTemp, Sensor: 1},
			}))
		}
	})
	start := func() *replica {
		r := newReplica(1, nil, func(state.Changes) {})
		must.Do(r.Restore(image))
		return r
	}
	apply := func(r *replica, c state.Command) { r.Apply(r.State.Index+1, entryOf(c)) }
	handBack := func(r *replica, list []state.Notice) *replica {
		for i := range list {
			apply(r, state.HandBack(list[i:i+1]))
		}
		return r
	}
	// isCleared has the edge report, and say what it can.
	isCleared := func(r *replica) bool {
		if _, isDue := r.explanation("parted"); isDue {
			t.Error("it explains them before the ledger has heard of its samples")
		}
		delete(r.State.Apart, "parted")
		r.State.View.Edges["parted"] = state.Member{Role: state.Live}
		if note, isDue := r.explanation("parted"); isDue {
			apply(r, state.Command{Note: &note})
		}
		return len(r.State.TakenApart()) == 0
	}

	for name, catchUp := range map[string]func(*replica){
		"entries":    func(r *replica) { handBack(r, notices) },
		"a snapshot": func(r *replica) { must.Do(r.Restore(handBack(start(), notices).Snapshot()())) },
	} {
		for _, had := range [][2]int{{0, 0}, {0, 2}, {1, 3}, {0, 3}} {
			t.Run(fmt.Sprint(name, had), func(t *testing.T) {
				r := start()
				r.showPending(notices[had[0]:had[1]])
				if catchUp(r); isCleared(r) != (had == [2]int{0, 3}) {
					t.Errorf("the dead edge may have taken %v", r.State.TakenApart())
				}
			})
		}
	}

	r := start()
	r.showPending(notices[:2])
	if !isCleared(handBack(r, notices[:2])) || len(handBack(r, notices[2:]).State.TakenApart()) == 0 {
		t.Error("an alert that comes after the explanation, between those that it had, is no sign")
	}
}
