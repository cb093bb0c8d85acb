package hq_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Its tasks and cuts begin with that configuration, whenever a relay may come.
func TestANewLedgerKnowsOfItsPastFromItsFirstConfiguration(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f := r.farm(1)
		for _, hasPast := range []bool{false, true} {
			f.connect(r.any(), records.Hello{})
			config := f.awaitDown("a configuration", func(d *records.Down) bool { return d.Config != nil }).Config
			ledger := state.New(1)
			ledger.Apply(1, &state.Command{Now: sample.Now(), Config: config})
			ledger.Apply(2, &state.Command{Now: sample.Now(), View: &state.ViewChange{Edges: map[string]state.Member{"e1": {Role: state.Live}}}})
			if ledger.Started == 0 || (ledger.Census.LostThrough == ledger.Started) != hasPast {
				r.Errorf("it has started at %v, and may lack samples through %v", ledger.Started, ledger.Census.LostThrough)
			}
			f.send(records.Up{Status: &records.Status{At: sample.Now(), Config: config.Version}})
		}
	})
}
