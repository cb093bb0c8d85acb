package index

import (
	"encoding/binary"
	"strings"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/listing"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Term names a list of alerts in order of time.
type Term struct {
	kind byte
	a, b int
	name string
}

// The lists that take no argument.
var (
	Every = Term{kind: '*'}
	// Active lists the alerts that have not cleared.
	Active = Term{kind: 'a'}
	// Open lists the rows that are Open.
	Open = Term{kind: 'o'}
	// ByHand lists the snapshots by hand.
	ByHand = Term{kind: 'm'}
	// Ruleless lists the rows that get no record until their farms have been asked for their rules.
	Ruleless = Term{kind: 'l'}
	// EndPending lists the rows that are that.
	EndPending = Term{kind: 'n'}
	// Pending lists the alerts that have no snapshot id.
	Pending     = ofSnapshot("")
	partial     = Term{kind: 'p'}
	acked       = Term{kind: 'k'}
	unacked     = Term{kind: 'u'}
	shelved     = Term{kind: 'h'}
	provisional = Term{kind: 'v'}
	withdrawn   = Term{kind: 'w'}
	unjudged    = Term{kind: 'j'}
	noted       = Term{kind: 'N'}
	severe      = Term{kind: '2'}
	critical    = Term{kind: '3'}
)

// WithActions lists a farm's rows that wait for it.
func WithActions(farm int) Term { return Term{kind: 'x', a: farm} }

// OfFarm lists all of a farm's rows.
func OfFarm(farm int) Term { return Term{kind: 'f', a: farm} }

// Revised lists a farm's rows that have more than one revision.
func Revised(farm int) Term { return Term{kind: 'e', a: farm} }

func ofTurbine(turbine int) Term     { return Term{kind: 't', a: turbine} }
func ofRule(rule int) Term           { return Term{kind: 'r', a: rule} }
func ofFarmRule(farm, rule int) Term { return Term{kind: 'b', a: farm, b: rule} }
func ofSnapshot(id string) Term      { return Term{kind: 's', a: len(id), name: id} }
func ofVerdict(v string) Term        { return Term{kind: 'V', a: len(v), name: v} }
func ofValue(whole int) Term         { return Term{kind: 'C', a: whole} }

// inFacts reports whether any entry's facts tell if its alert is in the list.
func (t Term) inFacts() bool { return strings.IndexByte("*ftrb23", t.kind) >= 0 }

func (t Term) prefix() []byte {
	key := append(make([]byte, 0, 24+len(t.name)), byte(Lists), t.kind)
	return append(binary.AppendUvarint(binary.AppendUvarint(key, uint64(t.a)), uint64(t.b)), t.name...)
}

func (t Term) key(at listing.Position) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(t.prefix(), uint64(at.Time)), uint64(at.ID))
}

func positionOf(key []byte) listing.Position {
	tail := key[len(key)-16:]
	return listing.Position{Time: sample.Time(binary.BigEndian.Uint64(tail)), ID: records.AlertID(binary.BigEndian.Uint64(tail[8:]))}
}

// usualTerms is how many lists hold a new critical alert.
const usualTerms = 12

// appendTerms names the lists that hold a row.
func appendTerms(out []Term, r *Row) []Term {
	if r == nil {
		return out
	}
	a := r.View()
	out = append(out, Every, OfFarm(a.Farm), ofTurbine(a.Key.Turbine), ofRule(a.Rule), ofFarmRule(a.Farm, a.Rule), ofSnapshot(a.Snapshot))
	add := func(in bool, t Term) {
		if in {
			out = append(out, t)
		}
	}
	add(r.Open, Open)
	add(r.EndPending, EndPending)
	add(r.Committed() && !r.Undelivered && !r.Open && len(r.Revisions) == 0, Ruleless)
	add(a.State == records.Partial, partial)
	add(a.Cleared == 0, Active)
	add(a.Ack != nil, acked)
	add(a.Ack == nil, unacked)
	add(a.Shelved, shelved)
	add(a.Standing == records.Provisional, provisional)
	add(a.Standing == records.Withdrawn, withdrawn)
	add(a.Standing == records.Unjudged, unjudged)
	add(a.Severity >= plan.Alert, severe)
	add(a.Severity >= plan.Critical, critical)
	add(a.ByHand != nil, ByHand)
	add(a.Review.Verdict != "", ofVerdict(a.Review.Verdict))
	add(a.NoteText() != "", noted)
	whole, isWhole := a.WholeValue()
	add(isWhole, ofValue(whole))
	add(len(r.Revisions) > 1, Revised(a.Farm))
	add(r.WaitsForFarm(), WithActions(a.Farm))
	return out
}

// facts is the value of a list's entry. In the list of alerts that have notes, those follow.
type facts [5]int

const (
	farmFact = iota
	turbineFact
	ruleFact
	severityFact
	kindFact
)

// The values of kindFact. Releases before 0.6.0 left it out.
const (
	kindUnknown = iota
	kindMerged
	firstKind
)

func factsOf(a *records.Alert) facts {
	f := facts{a.Farm, a.Key.Turbine, a.Rule, int(a.Severity), kindMerged}
	if a.Key.Sensor > 0 {
		f[kindFact] = firstKind + int(a.Key.Kind)
	}
	return f
}

func (f facts) encode() []byte {
	out := make([]byte, 0, 8)
	for _, n := range f {
		out = binary.AppendUvarint(out, uint64(n))
	}
	return out
}

func decodeFacts(data []byte) (f facts, notes []byte) {
	for i := range f {
		n, size := binary.Uvarint(data)
		f[i], data = int(n), data[max(size, 0):]
	}
	return f, data
}

// notedValue is a row's entry in the list of alerts that have notes.
func notedValue(r *Row) []byte {
	a := r.View()
	return append(factsOf(&r.Alert).encode(), a.NoteText()...)
}
