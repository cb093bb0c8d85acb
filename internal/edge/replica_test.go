package edge

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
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
