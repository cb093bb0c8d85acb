package upgrade

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/edge/upgrade/level3"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// Convert returns the ledger in today's form, for a first entry of today's format that is dated at: sample.Forever while there is none.
// It depends only on that and on what a snapshot holds, so all edges agree. It leaves the Ledger as it is.
func (l *Ledger) Convert(at sample.Time) (*state.State, model.RecordSet) {
	ledger := l.atLevel3()
	old := *ledger.State
	old.Finish(at)
	s := sameFields(old)
	for edge, audited := range old.Audited {
		s.Audited[edge] = state.Audited{Own: audited.Own, All: audited.All}
	}
	return s, slices.Clone(ledger.Records)
}

// sameFields copies, through their encoding, the fields that have kept their name and form. New ones stay zero.
func sameFields(old level3.State) *state.State {
	old.Audited = map[string]level3.Audited{}
	s := state.New(old.Farm)
	if err := records.Unmarshal(records.Marshal(old), s); err != nil {
		panic(err) // A field has changed its form, and must be left out above.
	}
	return s
}
