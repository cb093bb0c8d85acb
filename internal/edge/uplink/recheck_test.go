package uplink

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestWhatHeadquartersHoldsOfADoubtedTimeIsCheckedFirst(t *testing.T) {
	asked, g := cutOf("hand", 1, 0, 1), sample.Group{Turbine: 1}
	asked.Wants[0].ByHand, asked.Wants[0].Edition, asked.Wants[0].Replaces = true, 5, true
	d := drive(30*sample.Hour, nil, asked)
	d.known = nil
	d.learn(&records.Holdings{Of: d.inquiry(), Have: []records.Have{{Group: g, Spans: sample.Spans{plan.Window(t0)}}}})
	if pulls := d.ask(); len(pulls) != 1 || pulls[0].span != plan.Window(t0) || !pulls[0].doubted {
		t.Errorf("the pulls are %+v", pulls)
	}
}

func TestACutWaitsHoursForItsSeals(t *testing.T) {
	d, unsealed := drive(sample.Minute, nil, cutOf("a", 1, 0, 1)), map[string]bool{"a": true}
	d.run(second)
	if settled := append(d.settle(d.now, unsealed), d.settle(d.now+23*sample.Hour, unsealed)...); len(settled) > 0 {
		t.Errorf("it ends with %+v", settled)
	}
}

func TestARevisionKeepsAnEndThatIsPending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, 1, 0)
		r.raise(1)
		for _, change := range []func(*state.State, records.AlertID){
			func(s *state.State, id records.AlertID) {
				ended := s.Alerts[id].Alert
				ended.Cleared = sample.Now()
				r.pending = map[records.AlertID]*records.Alert{id: &ended}
			},
			func(s *state.State, id records.AlertID) {
				revised := *s.Alerts[id]
				revised.Rev++
				s.Alerts[id] = &revised
				s.MarkUnsent(id)
			},
		} {
			time.Sleep(time.Second)
			r.Read(func(s *state.State) { change(s, r.copies[0].ID()) })
			r.uplink.Changed()
		}
		time.Sleep(time.Second)
		r.Read(func(*state.State) {
			if last := r.copies[len(r.copies)-1]; last.Rev != 1 || last.Cleared == 0 {
				t.Errorf("headquarters last got %+v", last)
			}
		})
	})
}
