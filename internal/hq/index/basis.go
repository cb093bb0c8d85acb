package index

import (
	"math"
	"reflect"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Basis is the fields of an alert that its record depends on, and that the farm can change.
type Basis struct {
	Value    float64        `cbor:"1,keyasint"`
	Seals    []records.Seal `cbor:"2,keyasint,omitempty"`
	DataFrom sample.Time    `cbor:"3,keyasint,omitempty"`
	Lead     sample.Time    `cbor:"4,keyasint,omitempty"`
}

// BasisOf returns what an alert says now.
func BasisOf(a *records.Alert) *Basis { return &Basis{a.Value, a.Seals, a.DataFrom, a.Lead} }

// Equal reports whether two bases are the same in every detail.
func (b *Basis) Equal(other *Basis) bool {
	sameScope := b.DataFrom == other.DataFrom && b.Lead == other.Lead
	return sameScope && b.Agrees(other) && (len(b.Seals) == 0 || reflect.DeepEqual(b.Seals, other.Seals))
}

// Agrees reports whether two bases stand for the same value and outputs, whoever sealed those and when.
// A rebuilt seal stands for no outputs.
func (b *Basis) Agrees(other *Basis) bool {
	sameOutputs := func(x, y records.Seal) bool {
		return x.Through == y.Through && (x.Sum == y.Sum || x.Rebuilt || y.Rebuilt)
	}
	return math.Float64bits(b.Value) == math.Float64bits(other.Value) && slices.EqualFunc(b.Seals, other.Seals, sameOutputs)
}

// SameVerdict reports whether two words on one alert would get the same record from the same samples.
func SameVerdict(a, b *records.Alert) bool {
	sameStanding := (a.Standing == records.Withdrawn) == (b.Standing == records.Withdrawn) && (a.Standing == "") == (b.Standing == "")
	return sameStanding && BasisOf(a).Equal(BasisOf(b))
}

// AlertAt returns the alert with the basis that one of its revisions was checked against.
func (r *Row) AlertAt(v Revision) *records.Alert {
	a := r.Alert
	if b := v.Basis; b != nil {
		a.Value, a.Seals, a.DataFrom, a.Lead = b.Value, b.Seals, b.DataFrom, b.Lead
	}
	return &a
}

// SetAlert replaces the alert of a row that nobody else has yet. Its revisions keep their bases.
func (r *Row) SetAlert(a records.Alert) {
	old := BasisOf(&r.Alert)
	r.Alert = a
	if old.Equal(BasisOf(&a)) {
		return
	}
	r.Revisions = slices.Clone(r.Revisions)
	for i := range r.Revisions {
		if r.Revisions[i].Basis == nil {
			r.Revisions[i].Basis = old
		}
	}
}
