package index

import (
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/snapshot/listing"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Backlog is some lists that earlier releases did not keep. A search uses them only once every row has been looked at.
type Backlog struct {
	progress []byte // A key.
	kinds    string // Of the lists.
}

var (
	// Unjudged is for releases before 0.4.0.
	Unjudged = Backlog{Listed.Key(), "j"}
	// Subjects is for those before 0.6.0: the lists by verdict and by value, and that of notes.
	Subjects = Backlog{Listed.Key(6), "VCN"}
)

// listed is how far that has come.
type listed struct {
	Through []byte `cbor:",omitempty"` // A row's key.
	IsDone  bool   `cbor:",omitempty"`
}

func (l Backlog) isDone(from Reader) (bool, error) {
	progress, err := Get[listed](from, l.progress)
	return progress.Value != nil && progress.Value.IsDone, err
}

// List adds the next step of that to a batch, or nothing once it is done.
func (l Backlog) List(from Reader, b *archive.Batch) (isDone bool, err error) {
	const rowsAStep = 2000
	progress, err := Get[listed](from, l.progress)
	if err != nil || progress.Value != nil && progress.Value.IsDone {
		return err == nil, err
	}
	keys, count := Alerts.Range(), 0
	if progress.Value != nil {
		keys.From = append(progress.Value.Through, 0)
	}
	var next listed
	scanErr := from.Scan(keys, func(key, raw []byte) bool {
		var row Record[Row]
		if row, err = Decode[Row](append([]byte(nil), key...), append([]byte(nil), raw...)); err != nil {
			return false
		}
		l.listRow(b, row)
		next.Through, count = row.Key, count+1
		return count < rowsAStep
	})
	if err != nil {
		return false, err
	}
	next.IsDone, b.If = count < rowsAStep, append(b.If, progress.Unchanged())
	Set(b, progress.Key, next)
	return next.IsDone, scanErr
}

func (l Backlog) listRow(b *archive.Batch, row Record[Row]) {
	r, changes := row.Value, len(b.Set)+len(b.Delete)
	at := listing.Position{Time: r.Alert.Time, ID: records.AlertID(Number(row.Key))}
	terms := appendTerms(nil, r)
	for _, t := range terms {
		if strings.IndexByte(l.kinds, t.kind) < 0 {
			continue
		}
		value := factsOf(&r.Alert).encode()
		if t == noted {
			value = notedValue(r)
		}
		b.Set = append(b.Set, archive.Pair{Key: t.key(at), Value: value})
	}
	if r.Review != nil { // A machine of an earlier release may have changed a verdict that this one had listed.
		for _, t := range verdictLists() {
			if strings.IndexByte(l.kinds, t.kind) >= 0 && !slices.Contains(terms, t) {
				b.Delete = append(b.Delete, t.key(at))
			}
		}
	}
	if len(b.Set)+len(b.Delete) > changes {
		b.If = append(b.If, row.Unchanged())
	}
}
