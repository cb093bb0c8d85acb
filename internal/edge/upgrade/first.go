package upgrade

import (
	"github.com/windsnap/windsnap/internal/edge/upgrade/oldstate"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// firstLedger is a farm's ledger as 0.1.0 kept it. records.Marshal gives its snapshot.
type firstLedger struct {
	Old     *oldstate.State `cbor:"State"`
	Records model.RecordSet
	Book    oldstate.Book `cbor:",omitempty"`
}

type oldEntry struct {
	oldstate.Command
	Records []model.Record `cbor:",omitempty"`
	Page    *oldstate.Page `cbor:",omitempty"`
}

// apply applies an entry that 0.1.0 wrote.
func (l *firstLedger) apply(index uint64, data []byte) error {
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
