package records

import (
	"reflect"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/sample"
)

// DefaultBudget is the bytes a day that a farm may spend on linked snapshots and courses, until an admin sets another.
const DefaultBudget = 200_000_000

// Budget is what an admin has set in place of DefaultBudget.
type Budget struct {
	At    sample.Time // When it was sent. The latest wins.
	Bytes int64
}

// Course is what a farm has found out about an alert afterwards. Its Curve is empty if the fault fits in the alert's window.
// It is replaced, never changed.
// It crosses the link apart from its alert, and behind all else.
type Course struct {
	Alert AlertID
	Rev   sample.Time // The highest wins. It is a time, so that it also rises across a new ledger.
	Curve Curve
	Links []Link `cbor:",omitempty"`
}

// Curve is an alert's tested value over some time.
type Curve struct {
	// Onset is when the value began to meet the alert's test. It is zero if that was an earlier alert's, or can't be read.
	Onset sample.Time `cbor:",omitempty"`
	// Span is how much has been read: from the onset, or else the alert, up to the alert's end at most.
	Span sample.Span
	// Points has one for each Step in which a value was tested, by rising time. Steps end at its multiples.
	Step   sample.Time `cbor:",omitempty"`
	Points []Point     `cbor:",omitempty"`
	// Worst is the value furthest beyond the alert's limit, if its test has one.
	Worst  TestedValue `cbor:",omitzero"`
	Latest TestedValue `cbor:",omitzero"`
	// Unread is where the farm lacked input that its sources may have sent, or had no good value to test.
	Unread sample.Spans `cbor:",omitempty"`
}

// Point is the range of the values in one step of a curve. At is the time of the worst of them, or else of the first.
type Point struct {
	_         struct{} `cbor:",toarray"`
	At        sample.Time
	Low, High float64
}

// TestedValue is one value that a rule has tested. Time is zero if there is none.
type TestedValue struct {
	Time  sample.Time
	Value float64
}

// LinkReason says why a farm has taken a snapshot of its own accord.
type LinkReason string

// The reasons.
const (
	OfOnset LinkReason = "onset"
	OfEnd   LinkReason = "end"
	// OfOddest is for the sensors of an alert's turbine that stand out, among those that its rule does not save.
	OfOddest LinkReason = "oddest"
	// OfRule is for a rule with "record if". No alert links to it.
	OfRule LinkReason = "recorded"
)

// Link ties an alert to a linked snapshot. Other alerts may share that.
type Link struct {
	Reason LinkReason
	Time   sample.Time // The moment of interest, for this alert.
	// To is the id of the snapshot's record. It is zero if the day's budget had no room for it, or if nothing was odd.
	To AlertID `cbor:",omitempty"`
	// Looked is set for OfOddest, unless the budget had no room for a look, or the farm was Crowded with them.
	Looked  *Looked `cbor:",omitempty"`
	Crowded bool    `cbor:",omitempty"`
}

// Looked counts the sensors that a farm has looked at. Odd is those of Judged that left their earlier range.
type Looked struct {
	Judged, Odd, Unjudged int
}

// Link returns the course's link for a reason, or nil. The course may be nil.
func (c *Course) Link(reason LinkReason) *Link {
	if c == nil {
		return nil
	}
	if i := slices.IndexFunc(c.Links, func(l Link) bool { return l.Reason == reason }); i >= 0 {
		return &c.Links[i]
	}
	return nil
}

// IsLinked reports whether the record is of a snapshot that its farm has taken of its own accord.
func (a *Alert) IsLinked() bool { return a.ByHand != nil && a.ByHand.Reason != "" }

// LinkedSnapshot returns the snapshot id of a farm's linked snapshot.
func LinkedSnapshot(farm int, id AlertID) string { return snapshotByHand(farm, "link", uint64(id)) }

// ShowsSame reports whether two courses, either of which may be nil, add the same to their alert. A look at the oddest sensors adds nothing.
func (c *Course) ShowsSame(other *Course) bool {
	if c == other {
		return true
	}
	shown := func(c *Course) (curve Curve, links [2]*Link) {
		if c != nil {
			curve = Curve{Onset: c.Curve.Onset, Worst: c.Curve.Worst, Latest: c.Curve.Latest, Unread: c.Curve.Unread}
		}
		return curve, [...]*Link{c.Link(OfOnset), c.Link(OfEnd)}
	}
	curve, links := shown(c)
	otherCurve, otherLinks := shown(other)
	return reflect.DeepEqual(curve, otherCurve) && reflect.DeepEqual(links, otherLinks)
}

// IsLinkedSnapshot reports whether a snapshot id is one of those.
func IsLinkedSnapshot(id string) bool { return strings.Contains(id, "-link-") }
