package edge

import (
	"bytes"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAStormsEntryDoesWhatItsFindingsWould(t *testing.T) {
	f := newFullFarm("read tower strain | alert if above 30", "read gearbox oil temp | compare with farm | alert if above 30")
	plain := newFullFarm()
	must.Do(plain.Restore(f.Snapshot()()))
	for _, edge := range f.State.View.With(state.Live) {
		p := f.progress(edge)
		for slot, task := range f.State.Tasks {
			for sensor := 1; task.Owner == edge && sensor <= f.State.Catalog().Kinds[task.Anchor].Count; sensor++ {
				key, at := plan.Key{Turbine: max(slot.Turbine, 1), Kind: task.Anchor, Sensor: sensor}, sample.Now()+1
				p.Findings = append(p.Findings, state.Finding{
					Slot: slot, Key: key, Severity: plan.Alert, Time: at, Found: at + 1, Ended: at * sample.Time(sensor%2), Value: float64(sensor), Standing: records.Confirmed,
				})
			}
		}
		data := entryOf(state.Command{Progress: p})
		var e entry
		if must.Get(unmarshal(data, &e)); len(e.Storm.Shared) > 2 {
			t.Errorf("two rules' findings are %d records", len(e.Storm.Shared))
		}
		e.Storm, e.Progress = nil, p
		f.take(data)
		plain.take(marshal(e))
	}
	if len(f.State.Alerts) < 90 || !bytes.Equal(f.Snapshot()(), plain.Snapshot()()) {
		t.Errorf("the ledgers differ, and have %d and %d alerts", len(f.State.Alerts), len(plain.State.Alerts))
	}
}
