// Package upgrade turns what release 0.1.0 left in an edge's data folder into today's forms.
//
// Samples and notices are moved as the edge starts. An old file is deleted only once its content
// is safe in its new place, and doing a step twice is harmless, so a crash may come at any point.
//
// The ledger is not rewritten, since its members may have different parts of it. Each replays the old
// entries as 0.1.0 would, and converts the result at the first entry of today's kind. They all get one state.
package upgrade

import (
	"github.com/windsnap/windsnap/internal/edge/upgrade/oldstate"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// Ledger is a farm's ledger as 0.1.0 kept it. records.Marshal gives its snapshot.
type Ledger struct {
	Old     *oldstate.State `cbor:"State"`
	Records model.RecordSet
	Book    oldstate.Book `cbor:",omitempty"`
}

type oldEntry struct {
	oldstate.Command
	Records []model.Record `cbor:",omitempty"`
	Page    *oldstate.Page `cbor:",omitempty"`
}

// NewLedger returns the ledger of a farm to which nothing has happened.
func NewLedger(farm int) *Ledger { return &Ledger{Old: oldstate.New(farm), Book: oldstate.Book{}} }

// RestoreLedger reads a snapshot that 0.1.0 wrote.
func RestoreLedger(snapshot []byte) (*Ledger, error) {
	l := &Ledger{Book: oldstate.Book{}}
	return l, records.Unmarshal(snapshot, l)
}

// Apply applies an entry that 0.1.0 wrote.
func (l *Ledger) Apply(index uint64, data []byte) error {
	var e oldEntry
	if err := records.Unmarshal(data, &e); err != nil {
		return err
	}
	l.Old.Apply(index, &e.Command)
	l.Records.Apply(e.Records)
	if e.Page != nil {
		l.Book.Apply(e.Page, e.Now)
	}
	return nil
}
