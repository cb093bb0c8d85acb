package index

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/windsnap/windsnap/internal/archive"
	"github.com/windsnap/windsnap/internal/picture"
	"github.com/windsnap/windsnap/internal/plan"
	"github.com/windsnap/windsnap/internal/report"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web"
)

// Row is all that headquarters knows of one alert. It is replaced, never changed.
type Row struct {
	Alert    report.Alert `cbor:"1,keyasint"` // As the farm last sent it.
	Received sample.Time  `cbor:"2,keyasint"`
	// Due is when a partial record must be written, if there is no record by then.
	Due sample.Time `cbor:"3,keyasint"`
	// Open says that a revision may follow without any more word of the alert itself.
	Open      bool       `cbor:"4,keyasint,omitempty"`
	Revisions []Revision `cbor:"5,keyasint,omitempty"`
	// Actions were taken at headquarters, and the farm's record does not show them yet.
	Actions []report.Action `cbor:"6,keyasint,omitempty"`
}

// Revision is one saved record of an alert. Its number is its place in Row.Revisions, from 1.
type Revision struct {
	State report.State `cbor:"1,keyasint"`
	Saved sample.Time  `cbor:"2,keyasint"`
	// Sheets has a key for each part of the scope, which is empty for an empty sheet.
	// It is nil if they all are.
	Sheets  [][]byte `cbor:"3,keyasint,omitempty"`
	Derived []byte   `cbor:"4,keyasint,omitempty"` // A key, if the rule has steps.
	Awaits  bool     `cbor:"5,keyasint,omitempty"` // Some of the missing samples may yet come.
}

// Latest is the newest revision, or a zero one.
func (r *Row) Latest() Revision {
	if len(r.Revisions) == 0 {
		return Revision{}
	}
	return r.Revisions[len(r.Revisions)-1]
}

// View is the alert as people see it, with their own actions already applied.
func (r *Row) View() web.Alert {
	latest := r.Latest()
	a := web.Alert{Alert: r.Alert, State: latest.State, Revision: len(r.Revisions), Saved: latest.Saved, Received: r.Received}
	for _, action := range r.Actions {
		if action.Clear {
			a.Cleared, a.ClearedBy = action.At, action.By
		} else {
			a.Ack = &action.Ack
		}
	}
	return a
}

// Findings reads what a revision found.
func (v *Revision) Findings(from Reader, parts int) (picture.Findings, error) {
	found := picture.Findings{Sheets: make([]*picture.Sheet, parts)}
	var err error
	for i := range found.Sheets {
		found.Sheets[i] = &picture.Sheet{}
		if i < len(v.Sheets) && len(v.Sheets[i]) > 0 {
			if found.Sheets[i], err = need[picture.Sheet](from, v.Sheets[i]); err != nil {
				return found, err
			}
		}
	}
	if v.Derived != nil {
		found.Derived, err = need[picture.Derived](from, v.Derived)
	}
	return found, err
}

func need[T any](from Reader, key []byte) (*T, error) {
	record, err := Get[T](from, key)
	if err == nil && record.Value == nil {
		err = archive.ErrDamaged
	}
	return record.Value, err
}

// GetRow reads an alert's row.
func GetRow(from Reader, id report.AlertID) (Record[Row], error) {
	return Get[Row](from, Alerts.Key(uint64(id)))
}

// PutRow adds to a batch the change of a row and its lists, on condition that the row
// is still as it was read. A nil row deletes the alert.
func PutRow(b *archive.Batch, before Record[Row], after *Row) {
	b.If = append(b.If, before.Unchanged())
	row := before.Value
	if after != nil {
		row = after
		Set(b, before.Key, after)
	} else {
		b.Delete = append(b.Delete, before.Key)
		b.Clear = append(b.Clear, Deriveds.Range(Number(before.Key)))
	}
	at := web.Position{Time: row.Alert.Time, ID: report.AlertID(Number(before.Key))}
	was, is := terms(before.Value), terms(after)
	for _, t := range was {
		if !slices.Contains(is, t) {
			b.Delete = append(b.Delete, t.key(at))
		}
	}
	var value []byte
	for _, t := range is {
		if !slices.Contains(was, t) {
			if value == nil {
				value = factsOf(&row.Alert).encode()
			}
			b.Set = append(b.Set, archive.Pair{Key: t.key(at), Value: value})
		}
	}
}

// Change is what a batch did to one alert.
type Change struct {
	Before *Row // Nil for a new alert.
	After  Record[Row]
}

// Changes finds the rows that PutRow set in a batch.
func Changes(b *archive.Batch) ([]Change, error) {
	var out []Change
	conditions := b.If // In the same order as the rows.
	for _, pair := range b.Set {
		if Table(pair.Key[0]) != Alerts {
			continue
		}
		after, err := Decode[Row](pair.Key, pair.Value)
		if err != nil {
			return nil, err
		}
		var before Record[Row]
		conditions = conditions[slices.IndexFunc(conditions, func(c archive.Condition) bool { return bytes.Equal(c.Key, pair.Key) }):]
		if !conditions[0].Absent {
			if before, err = Decode[Row](pair.Key, conditions[0].Value); err != nil {
				return nil, err
			}
		}
		out = append(out, Change{before.Value, after})
	}
	return out, nil
}

// Term names a list of alerts in order of time.
type Term struct {
	kind byte
	a, b int
	name string
}

// The lists that take no argument.
var (
	Every = Term{kind: '*'}
	// Open lists the rows that are Open, which includes all that have no record yet.
	Open     = Term{kind: 'o'}
	partial  = Term{kind: 'p'}
	active   = Term{kind: 'a'}
	acked    = Term{kind: 'k'}
	unacked  = Term{kind: 'u'}
	shelved  = Term{kind: 'h'}
	severe   = Term{kind: '2'}
	critical = Term{kind: '3'}
)

// WithActions lists a farm's rows that have Actions.
func WithActions(farm int) Term { return Term{kind: 'x', a: farm} }

func ofFarm(farm int) Term           { return Term{kind: 'f', a: farm} }
func ofTurbine(turbine int) Term     { return Term{kind: 't', a: turbine} }
func ofRule(rule int) Term           { return Term{kind: 'r', a: rule} }
func ofFarmRule(farm, rule int) Term { return Term{kind: 'b', a: farm, b: rule} }
func ofSnapshot(id string) Term      { return Term{kind: 's', a: len(id), name: id} }

func (t Term) prefix() []byte {
	key := append(make([]byte, 0, 24+len(t.name)), byte(Lists), t.kind)
	return append(binary.AppendUvarint(binary.AppendUvarint(key, uint64(t.a)), uint64(t.b)), t.name...)
}

func (t Term) key(at web.Position) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(t.prefix(), uint64(at.Time)), uint64(at.ID))
}

func positionOf(key []byte) web.Position {
	tail := key[len(key)-16:]
	return web.Position{Time: sample.Time(binary.BigEndian.Uint64(tail)), ID: report.AlertID(binary.BigEndian.Uint64(tail[8:]))}
}

// terms names the lists that hold a row.
func terms(r *Row) []Term {
	if r == nil {
		return nil
	}
	a := r.View()
	out := append(make([]Term, 0, 12), Every, ofFarm(a.Farm), ofTurbine(a.Key.Turbine), ofRule(a.Rule), ofFarmRule(a.Farm, a.Rule), ofSnapshot(a.Snapshot))
	add := func(in bool, t Term) {
		if in {
			out = append(out, t)
		}
	}
	add(r.Open, Open)
	add(a.State == report.Partial, partial)
	add(a.Cleared == 0, active)
	add(a.Ack != nil, acked)
	add(a.Ack == nil, unacked)
	add(a.Shelved, shelved)
	add(a.Severity >= plan.Alert, severe)
	add(a.Severity >= plan.Critical, critical)
	add(len(r.Actions) > 0, WithActions(a.Farm))
	return out
}

// facts is the value of a list's entry: farm, turbine, rule and severity.
type facts [4]int

func factsOf(a *report.Alert) facts { return facts{a.Farm, a.Key.Turbine, a.Rule, int(a.Severity)} }

func (f facts) encode() []byte {
	out := make([]byte, 0, 8)
	for _, n := range f {
		out = binary.AppendUvarint(out, uint64(n))
	}
	return out
}

func decodeFacts(data []byte) (f facts) {
	for i := range f {
		n, size := binary.Uvarint(data)
		f[i], data = int(n), data[max(size, 0):]
	}
	return f
}
