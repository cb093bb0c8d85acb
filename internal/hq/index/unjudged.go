package index

import (
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/snapshot/listing"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Releases before 0.4.0 kept no list of unjudged alerts. So a search uses that only once every row has been looked at.

// listed is how far that has come.
type listed struct {
	Through []byte `cbor:",omitempty"` // A row's key.
	IsDone  bool   `cbor:",omitempty"`
}

func hasListedUnjudged(from Reader) (bool, error) {
	progress, err := Get[listed](from, Listed.Key())
	return progress.Value != nil && progress.Value.IsDone, err
}

// ListUnjudged adds the next step of that to a batch, or nothing once it is done.
func ListUnjudged(from Reader, b *archive.Batch) (isDone bool, err error) {
	const rowsAStep = 2000
	progress, err := Get[listed](from, Listed.Key())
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
		if a := &row.Value.Alert; a.Standing == records.Unjudged {
			at := listing.Position{Time: a.Time, ID: records.AlertID(Number(key))}
			b.If, b.Set = append(b.If, row.Unchanged()), append(b.Set, archive.Pair{Key: unjudged.key(at), Value: factsOf(a).encode()})
		}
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
