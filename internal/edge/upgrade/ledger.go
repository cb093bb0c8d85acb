// Package upgrade turns what earlier releases left in an edge's data folder into today's forms.
//
// The samples and notices of 0.1.0 are moved as the edge starts. An old file is deleted only once its content
// is safe in its new place, and doing a step twice is harmless, so a crash may come at any point.
//
// The ledger is not rewritten, since its members may have different parts of it. Each replays an old entry as
// its release would, and converts the result at the first entry of a later format. They all get one state.
package upgrade

import (
	"bytes"
	"cmp"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/upgrade/level3"
	"github.com/windsnap/windsnap/internal/edge/upgrade/oldstate"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// level3Format is the first byte of the entries and snapshots of releases 0.2.0 and 0.3.0. Those of 0.1.0 are bare records.
const level3Format = 2

// Ledger is a farm's ledger while it has had only entries of earlier releases.
type Ledger struct {
	// first is set while all were of 0.1.0, and later from then on.
	first *firstLedger
	later *level3Ledger
}

// level3Ledger is a snapshot of releases 0.2.0 and 0.3.0.
type level3Ledger struct {
	State   *level3.State
	Records model.RecordSet
}

type level3Entry struct {
	level3.Command
	Records     []model.Record `cbor:",omitempty"`
	Incarnation string         `cbor:",omitempty"`
}

// NewLedger returns the ledger of a farm to which nothing has happened.
func NewLedger(farm int) *Ledger { return &Ledger{later: &level3Ledger{State: level3.New(farm)}} }

// RestoreLedger reads an earlier release's snapshot.
func RestoreLedger(snapshot []byte) (*Ledger, error) {
	if body, isLater := bytes.CutPrefix(snapshot, []byte{level3Format}); isLater {
		later := new(level3Ledger)
		return &Ledger{later: later}, records.Unmarshal(body, later)
	}
	first := &firstLedger{Book: oldstate.Book{}}
	return &Ledger{first: first}, records.Unmarshal(snapshot, first)
}

// Snapshot is the reverse of RestoreLedger.
func (l *Ledger) Snapshot() []byte {
	if l.first != nil {
		return records.Marshal(l.first)
	}
	return append([]byte{level3Format}, records.Marshal(l.later)...)
}

// Apply applies an earlier release's entry. If that converts a ledger of 0.1.0, it returns its LastValues.
func (l *Ledger) Apply(index uint64, data []byte) (lastValues []log.Entry, err error) {
	body, isLater := bytes.CutPrefix(data, []byte{level3Format})
	if !isLater {
		return nil, l.applyFirst(index, data)
	}
	var e level3Entry
	if err := records.Unmarshal(body, &e); err != nil {
		return nil, err
	}
	lastValues = l.LastValues()
	l.first, l.later = nil, l.atLevel3()
	l.later.State.Incarnation = cmp.Or(e.Incarnation, l.later.State.Incarnation)
	l.later.State.Apply(index, &e.Command)
	l.later.Records.Apply(e.Records)
	return lastValues, nil
}

// applyFirst applies an entry of release 0.1.0. One that follows a later release's is
// from an edge that was left out of that upgrade, and counts for nothing.
func (l *Ledger) applyFirst(index uint64, data []byte) error {
	if l.first == nil && l.later.State.Index == 0 {
		l.first, l.later = &firstLedger{Old: oldstate.New(l.later.State.Farm), Book: oldstate.Book{}}, nil
	}
	if l.first == nil {
		return nil
	}
	return l.first.apply(index, data)
}

func (l *Ledger) atLevel3() *level3Ledger {
	if l.first != nil {
		return &level3Ledger{State: l.first.converted(), Records: l.first.Records}
	}
	return l.later
}

// LastValues returns what the sample log must take when the ledger is converted. Release 0.1.0 kept report-on-change values here.
func (l *Ledger) LastValues() []log.Entry {
	if l.first == nil {
		return nil
	}
	return l.first.lastValues()
}
