package upgrade

import (
	"bytes"
	"os"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// recorded is some random entries, of the levels of 0.2.0 and 0.3.0, and the snapshot that release 0.3.0 made after them.
type recorded struct {
	Entries  [][]byte
	Snapshot []byte
}

func recordedLedgers() (list []recorded) {
	must.Do(records.Unmarshal(must.Get(os.ReadFile("testdata/ledgers-0.3.0")), &list))
	return list
}

// replay goes through a snapshot after so many entries.
func (r *recorded) replay(restartAt int) *Ledger {
	l := NewLedger(1)
	for i, entry := range r.Entries {
		if i == restartAt {
			l = must.Get(RestoreLedger(l.Snapshot()))
		}
		must.Get(l.Apply(uint64(i+1), entry))
	}
	return l
}

// Package level3 calls others, such as plan and stage. If a change there fails this, copy the old logic into level3.
func TestOldEntriesLeadToTheDecisionsThatTheyLedTo(t *testing.T) {
	for i, r := range recordedLedgers() {
		want := must.Get(RestoreLedger(r.Snapshot))
		if len(want.later.State.Alerts) == 0 || !bytes.Equal(r.replay(0).Snapshot(), want.Snapshot()) {
			t.Errorf("ledger %d differs from that of release 0.3.0", i)
		}
	}
}

func TestEdgesAgreeWhereverTheirOldSnapshotsWereMade(t *testing.T) {
	converted := func(l *Ledger) []byte {
		s, _ := l.Convert(l.later.State.Now + sample.Minute)
		return records.Marshal(s)
	}
	for i, r := range recordedLedgers() {
		want := converted(must.Get(RestoreLedger(r.Snapshot)))
		for _, restartAt := range []int{0, 100, 200} {
			if !bytes.Equal(converted(r.replay(restartAt)), want) {
				t.Errorf("ledger %d is converted to another state after a restart at entry %d", i, restartAt)
			}
		}
	}
}
