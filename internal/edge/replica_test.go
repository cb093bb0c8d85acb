package edge

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

func TestALedgerThatGoesBackGivesNoSnapshotIDAgain(t *testing.T) {
	ledger := edgetest.NewLedger(2, "a")
	ledger.SetRule("read nacelle temp | alert if above 70")
	var image []byte
	var version int
	ledger.Read(func(s *state.State) { image, version = marshal(stored{State: s}), s.ConfigVersion() })

	ids := map[string]bool{}
	for turbine := 1; turbine <= 2; turbine++ {
		r := newReplica(1, nil, func(state.Changes) {})
		must.Do(r.Restore(image))
		alert := records.Alert{
			Farm: 1, Rule: 1, Version: version, Severity: plan.Alert, Time: sample.Now(),
			Key: plan.Key{Turbine: turbine, Kind: edgetest.NacelleTemp, Sensor: 1},
		}
		r.Apply(r.State.Index+1, entryOf(state.Command{Notices: []state.Notice{state.NoticeOf(&alert)}}))
		ids[r.State.Alerts[alert.ID()].Snapshot] = true
	}
	if len(ids) != 2 {
		t.Errorf("two alerts have the ids %v", ids)
	}
}

func TestAnAlertIsNewOnlyIfTheLastRunCannotHaveShownIt(t *testing.T) {
	const second = sample.Second
	started := sample.Now()
	for name, c := range map[string]struct{ ledger, firstNew sample.Time }{
		"a long stop":   {started - 60*second, started - 50*second},
		"a short one":   {started - 3*second, started + 2*second},
		"an empty disk": {0, started + 2*second},
	} {
		b := backend{&Edge{replica: newReplica(1, nil, func(state.Changes) {})}}
		isNew := func(at sample.Time) bool { return b.IsNew(&model.Alert{Alert: records.Alert{Time: at}}) }
		b.replica.State.Now = c.ledger
		if b.replica.noteStart(started.UTC()); isNew(c.firstNew) || !isNew(c.firstNew+1) {
			t.Errorf("after %s, new alerts don't begin %.0f s after the start", name, (c.firstNew - started).Seconds())
		}
		if b.replica.setCurrent(true); isNew(started + sample.Hour) {
			t.Errorf("after %s, an alert is new though the ledger has caught up, and may go back again", name)
		}
	}
}
