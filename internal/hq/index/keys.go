// Package index is the layout of headquarters' records in the archive: their keys,
// their encodings, and the lists that make alerts searchable.
//
// Any machine may change any record. A change of an alert is conditional on the
// bytes that were read, so no machine needs a lock or a lease.
package index

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Table is the first byte of a key.
type Table byte

// The tables, and what follows in their keys. They are stored, so never renumber one.
const (
	Alerts     Table = 'a' // id: Row.
	Lists      Table = 'l' // term, time, id: the facts that never change.
	Listed     Table = 'U' // How far each Backlog has been listed.
	Sheets     Table = 's' // end of its span, digest: a Blob of a picture.Sheet.
	Deriveds   Table = 'd' // alert id, digest: a Blob of a picture.Derived.
	Reviews    Table = 'v' // snapshot: listing.Review. Only 0.1.0 wrote these; now each Row has its own.
	Cuts       Table = 'x' // farm, cut id: report.Cut.
	LastByHand Table = 'y' // The key of the newest snapshot by hand. It is a condition for deleting samples.
	Expired    Table = 'z' // The latest cutoff by which retention has deleted an alert.
	Remains    Table = 'j' // alert id: the listing.Review of an alert that retention has deleted.
	Shelves    Table = 'h' // shelf id: report.Shelf.
	NewShelves Table = 'H' // shelf id: one farm's shelf, until it has been applied to the alerts that have cleared.

	Cases        Table = 'C' // id: model.Case.
	CasesChanged Table = 'E' // A number that each change of a case replaces. It is a condition for deleting alerts.
	Files        Table = 'D' // number, part: some bytes of a case's file.
	Uploads      Table = 'J' // number: when such a file was begun, until a case lists it.

	ConfigVersion Table = 'n' // The version of the next three together.
	Access        Table = 'u' // report.Config.Access.
	Seals         Table = 'S' // The key that seals changes of Access. With a time, that headquarters has that change.
	Rules         Table = 'r' // id, version: model.RuleChange.
	Catalogs      Table = 'k' // version: catalog.Catalog.
	LostMembers   Table = 't' // kind id: the tags of a set that a farm has had with more members than headquarters.
	LostCounts    Table = 'N' // The counts that sets have taken from farms after a restore, and the time of the latest such word.
	LostRules     Table = 'R' // id, version, farm: a records.Rule that a restore had lost, and a farm has given back.
	LostCatalogs  Table = 'K' // version, farm: the catalog.Catalog of such rules.
	Regained      Table = 'G' // The time of the latest list of rules that a farm has given back.
	Lineage       Table = 'b' // Which life of the archive this is, and where numbering went on after a restore.
	Policy        Table = 'p' // model.Policy.
	Web           Table = 'w' // Package web's own key.

	Farms    Table = 'f' // farm: its link and latest status.
	Coverage Table = 'g' // farm: its rules' status.
	Settings Table = 'F' // farm, version: model.SettingsChange.
	Offsets  Table = 'c' // farm, turbine: the last records.Clock that an admin has set.
	Machines Table = 'm' // name: a headquarters machine's own report.
	Backups  Table = 'B' // When the last scheduled backup was, which machine is taking one, and how many there have been.
	Trends   Table = 'T' // Which headquarters machines have all the trends.
	Leaving  Table = 'q' // ledger.Member.ID: the name of a headquarters machine whose retirement is decided. With "leave", whether the others have its data.

	Upgrades Table = 'O' // The list of packages, the latest upgrade, and each farm's order.
	Packages Table = 'P' // digest, number: a part of a package's body.
	Programs Table = 'Q' // farm: records.Programs.

	HookEvents    Table = 'e' // webhook, time, alert id, event: alert ids.
	HookLinks     Table = 'i' // farm: when its link went down, while webhooks believe that it is.
	HookWaits     Table = 'W' // webhook, time, alert id: an event that it is paged for at that time.
	HookIncidents Table = 'I' // webhook, id: what it has been paged for.
	HookLost      Table = 'L' // webhook, id: an incident that a restore may have lost, until it has been resolved.
	HookPosts     Table = 'o' // webhook: the message being delivered. With "/failure", why that fails.
	HookAside     Table = 'A' // webhook, then a number or a subject and a number: a message that was not taken, and its place.
)

// Key builds a key whose numbers sort by value.
func (t Table) Key(numbers ...uint64) []byte {
	key := append(make([]byte, 0, 1+8*len(numbers)), byte(t))
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return key
}

// Named builds a key that ends in a name.
func (t Table) Named(name string, numbers ...uint64) []byte {
	return append(t.Key(numbers...), name...)
}

// Range is the keys that start with the numbers.
func (t Table) Range(numbers ...uint64) archive.Range { return archive.Prefix(t.Key(numbers...)) }

// Number returns the first number of a key.
func Number(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }

// Reader is the reading half of the archive's key-value index.
type Reader interface {
	Get(key []byte) ([]byte, bool, error)
	Scan(r archive.Range, visit func(key, value []byte) bool) error
	ScanBack(r archive.Range, visit func(key, value []byte) bool) error
}

// Record is a decoded record with the bytes that it was read from.
type Record[T any] struct {
	Key, Raw []byte
	Value    *T // Nil if there is none.
}

// Unchanged is the condition that the record is still as it was read.
func (r Record[T]) Unchanged() archive.Condition {
	return archive.Condition{Key: r.Key, Value: r.Raw, Absent: r.Value == nil}
}

// Decode makes a Record of bytes, and keeps them.
func Decode[T any](key, raw []byte) (Record[T], error) {
	value := new(T)
	if err := records.Unmarshal(raw, value); err != nil {
		return Record[T]{Key: key}, fmt.Errorf("record %q: %w", key, err)
	}
	return Record[T]{key, raw, value}, nil
}

// Get reads one record.
func Get[T any](from Reader, key []byte) (Record[T], error) {
	raw, found, err := from.Get(key)
	if err != nil || !found {
		return Record[T]{Key: key}, err
	}
	return Decode[T](key, raw)
}

// First reads the record with the lowest key in a range, if there is one.
func First[T any](from Reader, r archive.Range) (first Record[T], failed error) {
	err := from.Scan(r, func(key, raw []byte) bool {
		first, failed = Decode[T](slices.Clone(key), slices.Clone(raw))
		return false
	})
	return first, errors.Join(err, failed)
}

// All reads the records in a range, by rising key.
func All[T any](from Reader, r archive.Range) ([]Record[T], error) {
	var out []Record[T]
	var failed error
	err := from.Scan(r, func(key, raw []byte) bool {
		var record Record[T]
		record, failed = Decode[T](append([]byte(nil), key...), append([]byte(nil), raw...))
		out = append(out, record)
		return failed == nil
	})
	if failed != nil {
		return nil, failed
	}
	return out, err
}

// Set adds a record to a batch.
func Set(b *archive.Batch, key []byte, record any) {
	b.Set = append(b.Set, archive.Pair{Key: key, Value: records.Marshal(record)})
}
