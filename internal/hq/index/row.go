package index

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/listing"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Row is all that headquarters knows of one alert. It is replaced, never changed.
type Row struct {
	Alert    records.Alert `cbor:"1,keyasint"` // As the farm last sent it, apart from Shelved.
	Received sample.Time   `cbor:"2,keyasint"`
	// Due is when a partial record must be written, if there is no record by then.
	Due sample.Time `cbor:"3,keyasint"`
	// Open says that a revision may follow without any more word of the alert itself.
	Open      bool       `cbor:"4,keyasint,omitempty"`
	Revisions []Revision `cbor:"5,keyasint,omitempty"`
	// Actions were taken at headquarters, and the farm's record does not show them yet.
	Actions []records.Action `cbor:"6,keyasint,omitempty"`
	// Reopened counts the times that a piece has overtaken what was final. It changes the row, so that a
	// record which was made before then fails its condition.
	Reopened int `cbor:"7,keyasint,omitempty"`
	// ShelvedLate says that the alert is shelved, and had been announced before that.
	ShelvedLate bool `cbor:"20,keyasint,omitempty"`
	// Recovered says that a restore lost the alert, whose webhooks had gone, and the farm sent it again.
	Recovered bool            `cbor:"21,keyasint,omitempty"`
	Review    *listing.Review `cbor:"22,keyasint,omitempty"`
	// Early says that webhooks don't wait for the alert's snapshot id. They do for one that 0.1.0 stored.
	Early bool `cbor:"30,keyasint,omitempty"`
	// Undelivered says that it is a snapshot by hand that was asked for here, and that the farm has not confirmed.
	Undelivered bool `cbor:"40,keyasint,omitempty"`
	// EndPending says that an edge with no quorum has told of its end, and that the farm's ledger has not yet.
	EndPending bool `cbor:"55,keyasint,omitempty"`
	// Retold is what webhooks add to the alert's Rev, so that this rises each time that the alert is raised again.
	Retold int `cbor:"66,keyasint,omitempty"`
	// Course is as the farm last sent it, if the alert has one.
	Course *records.Course `cbor:"162,keyasint,omitempty"`
	// Checked is the farm's last records.Checked. To lose it only costs time.
	Checked *Checked `cbor:"25,keyasint,omitempty"`
}

// Checked has the Rev of a records.Checked, and its message.
type Checked struct {
	_    struct{} `cbor:",toarray"`
	Rev  int
	Said records.Turn
}

// IsChecking reports whether the alert's late samples may have yet to come, given the number of its farm's latest connection.
func (r *Row) IsChecking(connection uint64) bool {
	isChecked := r.Checked != nil && r.Checked.Rev == r.Alert.Rev && r.Checked.Said.Connection == connection && !r.Recorded()
	return r.Alert.Checking && !isChecked
}

// Revision is one saved record of an alert. Its number is its place in Row.Revisions, from 1.
type Revision struct {
	State records.State `cbor:"1,keyasint"`
	Saved sample.Time   `cbor:"2,keyasint"`
	// Sheets has a key for each part of the scope, which is empty for an empty sheet.
	// It is nil if they all are.
	Sheets  [][]byte `cbor:"3,keyasint,omitempty"`
	Derived []byte   `cbor:"4,keyasint,omitempty"` // A key, unless there is nothing derived.
	Awaits  bool     `cbor:"5,keyasint,omitempty"` // Some of the missing samples may yet come.
	// Basis is what the alert said when the revision was checked. It is nil while the row's alert says the same.
	Basis *Basis `cbor:"6,keyasint,omitempty"`
	// Pending says that the alert had no snapshot id yet, so that the revision has no samples.
	Pending bool `cbor:"7,keyasint,omitempty"`
	// Unchecked says that it was due before the alert's steps and value had been recomputed, and so has none of them.
	Unchecked bool `cbor:"12,keyasint,omitempty"`
	// Uncompared says that it was due while its alert was Checking.
	Uncompared bool `cbor:"13,keyasint,omitempty"`
	// InDoubt says that it lacked nothing, and its alert was InDoubt.
	InDoubt bool `cbor:"21,keyasint,omitempty"`
	// Timed is that of assemble.Findings.
	Timed bool `cbor:"20,keyasint,omitempty"`
}

// Committed reports whether there is a row, and its alert has a snapshot id. Until then the
// alert asks nothing of other farms, and any record of it is empty.
func (r *Row) Committed() bool { return r != nil && r.Alert.Snapshot != "" }

// Recorded reports whether the alert has had a record since it was committed or, until then, at all.
func (r *Row) Recorded() bool { return len(r.Revisions) > 0 && r.Latest().Pending != r.Committed() }

// Announced reports whether the alert's webhook has been queued. That happens once: when it is first not shelved.
func (r *Row) Announced() bool {
	return r != nil && (r.Early || r.Committed()) && (!r.Alert.Shelved || r.ShelvedLate)
}

// WaitsForFarm reports whether the row has something that its farm must be told.
func (r *Row) WaitsForFarm() bool { return len(r.Actions) > 0 || r.Undelivered }

// Latest is the newest revision, or a zero one.
func (r *Row) Latest() Revision {
	if len(r.Revisions) == 0 {
		return Revision{}
	}
	return r.Revisions[len(r.Revisions)-1]
}

// View is the alert as people see it, with their own actions already applied.
func (r *Row) View() listing.Alert {
	latest := r.Latest()
	a := listing.Alert{Alert: r.Alert, State: latest.State, Revision: len(r.Revisions), Saved: latest.Saved, Received: r.Received, Course: r.Course}
	for _, action := range r.Actions {
		a.Take(action)
	}
	a.WaitsForFarm = r.WaitsForFarm()
	if r.Review != nil {
		a.Review = *r.Review
	}
	return a
}

// Findings reads what a revision found.
func (v *Revision) Findings(from Reader, parts int) (assemble.Findings, error) {
	found := assemble.Findings{Sheets: make([]*assemble.Sheet, parts), Unchecked: v.Unchecked, Uncompared: v.Uncompared, InDoubt: v.InDoubt, Timed: v.Timed}
	var err error
	for i := range found.Sheets {
		found.Sheets[i] = &assemble.Sheet{}
		if i < len(v.Sheets) && len(v.Sheets[i]) > 0 {
			if found.Sheets[i], err = getBlob[assemble.Sheet](from, v.Sheets[i]); err != nil {
				return found, err
			}
		}
	}
	if v.Derived != nil {
		found.Derived, err = getBlob[assemble.Derived](from, v.Derived)
	}
	return found, err
}

// GetRow reads an alert's row.
func GetRow(from Reader, id records.AlertID) (Record[Row], error) {
	return Get[Row](from, Alerts.Key(uint64(id)))
}

// PutRow adds to a batch the change of a row and its lists, on condition that the row
// is still as it was read. A nil row deletes the alert.
func PutRow(b *archive.Batch, before Record[Row], after *Row) {
	unchanged := before.Unchanged()
	unchanged.Decoded = before.Value
	b.If = append(b.If, unchanged)
	row := before.Value
	if after != nil {
		row = after
		b.Set = append(b.Set, archive.Pair{Key: before.Key, Value: records.Marshal(after), Decoded: new(*after)})
	} else {
		b.Delete = append(b.Delete, before.Key)
		b.Clear = append(b.Clear, Deriveds.Range(Number(before.Key)))
	}
	if before.Value == nil && row.Alert.ByHand != nil {
		b.Set = append(b.Set, archive.Pair{Key: LastByHand.Key(), Value: records.Marshal(before.Key)})
	}
	at := listing.Position{Time: row.Alert.Time, ID: records.AlertID(Number(before.Key))}
	was, is := appendTerms(make([]Term, 0, usualTerms), before.Value), appendTerms(make([]Term, 0, usualTerms), after)
	if cap(b.Set)-len(b.Set) <= len(is) {
		b.Set = slices.Grow(b.Set, 3*len(b.Set)+len(is)) // By quarters, a storm's batch would be copied a dozen times.
	}
	for _, t := range was {
		if !slices.Contains(is, t) {
			b.Delete = append(b.Delete, t.key(at))
		}
	}
	var value []byte
	for _, t := range is {
		if t == noted {
			if notes := notedValue(after); before.Value == nil || !bytes.Equal(notes, notedValue(before.Value)) {
				b.Set = append(b.Set, archive.Pair{Key: t.key(at), Value: notes})
			}
		} else if !slices.Contains(was, t) {
			if value == nil {
				value = factsOf(&row.Alert).encode()
			}
			b.Set = append(b.Set, archive.Pair{Key: t.key(at), Value: value})
		}
	}
}

// SortLists puts a batch's list entries in order, which the index takes faster. Other
// records keep their order.
func SortLists(b *archive.Batch) {
	slices.SortFunc(b.Delete, bytes.Compare)
	order := make([]int32, len(b.Set)) // These are cheaper to move than pairs.
	for i := range order {
		order[i] = int32(i)
	}
	slices.SortFunc(order, func(i, j int32) int {
		x, y := b.Set[i].Key, b.Set[j].Key
		if Table(x[0]) != Lists || Table(y[0]) != Lists {
			x, y = x[:1], y[:1]
		}
		return cmp.Or(bytes.Compare(x, y), int(i-j))
	})
	sorted := make([]archive.Pair, len(order))
	for i, from := range order {
		sorted[i] = b.Set[from]
	}
	b.Set = sorted
}

// Change is what a batch did to one alert.
type Change struct {
	Before *Row // Nil for a new alert.
	After  Record[Row]
}

// Changes finds the rows that PutRow set in a batch. Every later batch waits for
// this, so it decodes only another machine's rows, and many of those on several processors.
func Changes(b *archive.Batch) ([]Change, error) {
	const rowsPerProcessor = 32
	var out []Change
	var befores [][]byte
	isDecoded := true
	conditions := b.If // In the same order as the rows.
	for _, pair := range b.Set {
		if Table(pair.Key[0]) == Alerts {
			conditions = conditions[slices.IndexFunc(conditions, func(c archive.Condition) bool { return bytes.Equal(c.Key, pair.Key) }):]
			before, hasBefore := conditions[0].Decoded.(*Row)
			after, hasAfter := pair.Decoded.(*Row)
			out, befores = append(out, Change{before, Record[Row]{pair.Key, pair.Value, after}}), append(befores, conditions[0].Value)
			isDecoded = isDecoded && hasBefore && hasAfter
		}
	}
	if isDecoded {
		return out, nil
	}
	decode := func(from int) (err error) {
		for i := from; err == nil && i < min(from+rowsPerProcessor, len(out)); i++ {
			c := &out[i]
			if c.After, err = Decode[Row](c.After.Key, c.After.Raw); err == nil && len(befores[i]) > 0 {
				c.Before = &Row{}
				err = records.Unmarshal(befores[i], c.Before)
			}
		}
		return err
	}
	var others errgroup.Group
	for from := rowsPerProcessor; from < len(out); from += rowsPerProcessor {
		others.Go(func() error { return decode(from) })
	}
	return out, errors.Join(decode(0), others.Wait())
}
