package records

import (
	"fmt"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// LongestByHand bounds the window of a snapshot by hand.
const LongestByHand = sample.Hour

// checkedAfter is a little less than the time for which a farm sends late samples to headquarters unasked.
const checkedAfter = 23 * sample.Hour

// ByHand is a person's request for a snapshot. It travels in an Alert that has no rule and no severity, and
// was never active. So it is committed, sent, judged, served and kept as an alert's snapshot is. It never changes.
type ByHand struct {
	// Number follows from the request, so that a repeat of it has the same ids wherever it is taken.
	Number   uint64
	By, Note string
	MoreOf   string // The alert or snapshot that it adds to, if any.
	Catalog  int    // The version that names its turbines and kinds.
	Window   sample.Span
	// Parts is its whole scope. The first stands for a rule's causes, and is empty.
	Parts []plan.Part
	// Reason is set if it is a linked snapshot: one that its farm has taken of its own accord.
	Reason LinkReason `cbor:",omitempty"`
	// Rule is the one that has recorded it, if any.
	Rule int `cbor:",omitempty"`
	// Sensors are those for whose sake it was taken. Parts may have others too.
	Sensors []plan.Key `cbor:",omitempty"`
}

// MostUnsavedByHand is how many of people's snapshots a farm may have that are not yet saved.
const MostUnsavedByHand = 20

// ByWindsnap is the By of a request that no person has made.
const ByWindsnap = "windsnap"

// Alert returns the record of a request that was made at one time, about another.
func (h *ByHand) Alert(farm, turbine int, asked, about sample.Time) Alert {
	sort := "hand"
	if h.Reason != "" {
		sort = "link"
	}
	return Alert{
		Farm: farm, Key: plan.Key{Turbine: turbine}, Time: about, Raised: asked, Cleared: about,
		Snapshot: snapshotByHand(farm, sort, h.Number), ByHand: h,
		Checking: h.Window.From < asked-checkedAfter,
	}
}

func snapshotByHand(farm int, sort string, number uint64) string {
	return fmt.Sprintf("f%d-%s-%016x", farm, sort, number)
}
