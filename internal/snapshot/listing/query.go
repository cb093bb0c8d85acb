// Package listing has alerts as people list them, and the queries that select them.
// The API asks in these terms, and the stores of a farm and of headquarters answer.
package listing

import (
	"cmp"
	"iter"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Alert is an alert and what this node knows of its snapshot.
type Alert struct {
	records.Alert
	// State, Revision and Saved come from headquarters' latest verdict. An empty
	// State means collecting.
	State    records.State
	Revision int
	Saved    sample.Time
	Received sample.Time // When headquarters first had the alert. Zero at a farm.
	// WaitsForFarm says that it shows an action or a request, made at headquarters, that the farm has not confirmed.
	WaitsForFarm bool
	Review       Review          // Zero if it has none, and at a farm.
	Course       *records.Course // Nil unless its fault is being followed, or has been.
}

// Review is an engineer's judgement of an alert and its snapshot.
type Review struct {
	Verdict, Note string
	Hold          bool   // Retention must not delete it.
	By            string // Who last changed any of it.
	At            sample.Time
	// VerdictBy and NoteBy are empty where they are By.
	VerdictBy, NoteBy string `cbor:",omitempty"`
}

// Query selects alerts. A field that is zero selects all.
type Query struct {
	Farm, Turbine, Rule    int
	Snapshot               string
	Severity               plan.Severity // The lowest.
	Since, Until           sample.Time   // Since <= Alert.Time <= Until.
	State                  string        // api.Pending, Collecting, Partial or Complete.
	Standing               records.Standing
	Active, Acked, Shelved *bool
	NoVerdict              bool
	Verdict                string
	Subject
	// ByHand selects snapshots by hand, in place of alerts. A search for one snapshot finds either.
	ByHand bool
	// Linked, with ByHand, selects the linked snapshots among those, or the others.
	Linked *bool
	Reason records.LinkReason // Selects among the linked ones.
	// ByPeople leaves out those that windsnap has asked for itself.
	ByPeople bool
	// Before continues an earlier search: only alerts that sort below it are selected.
	// Until is then no later than Before.Time.
	Before Position
	Limit  int
}

// Position is an alert's place in the order of searches.
type Position struct {
	Time sample.Time
	ID   records.AlertID
}

// Compare orders positions by time, and then by id.
func (p Position) Compare(o Position) int {
	return cmp.Or(cmp.Compare(p.Time, o.Time), cmp.Compare(p.ID, o.ID))
}

// Match reports whether the query selects an alert.
func (q *Query) Match(a *Alert) bool {
	is := func(want *bool, have bool) bool { return want == nil || *want == have }
	rightSort := q.ByHand == (a.ByHand != nil) || q.Snapshot != "" && !q.ByHand
	if q.ByPeople && a.ByHand != nil && a.ByHand.By == records.ByWindsnap {
		return false
	}
	if q.Reason != "" && (a.ByHand == nil || a.ByHand.Reason != q.Reason) {
		return false
	}
	return rightSort && (q.Farm == 0 || q.Farm == a.Farm) && (q.Turbine == 0 || q.Turbine == a.Key.Turbine) &&
		(q.Rule == 0 || q.Rule == a.Rule || a.ByHand != nil && q.Rule == a.ByHand.Rule) && (q.Snapshot == "" || q.Snapshot == a.Snapshot) &&
		a.Severity >= q.Severity && (q.Since == 0 || a.Time >= q.Since) && (q.Until == 0 || a.Time <= q.Until) &&
		(q.State == "" || q.State == a.ShownState()) && (q.Standing == "" || q.Standing == a.Stands()) &&
		is(q.Active, a.Cleared == 0) && is(q.Acked, a.Ack != nil) && is(q.Shelved, a.Shelved) && is(q.Linked, a.IsLinked()) && (!q.NoVerdict || a.Review.Verdict == "") &&
		(q.Verdict == "" || q.Verdict == a.Review.Verdict) &&
		(q.Before.Time == 0 || a.Time < q.Before.Time || a.Time == q.Before.Time && a.ID() < q.Before.ID)
}

// Select returns up to Limit of the matching alerts, by falling Position.
func (q *Query) Select(all iter.Seq[Alert]) []Alert {
	type found struct {
		at    Position
		alert *Alert
	}
	var best []found
	keepBest := func() {
		slices.SortFunc(best, func(a, b found) int { return b.at.Compare(a.at) })
		if q.Limit > 0 && len(best) > q.Limit {
			best = best[:q.Limit]
		}
	}
	var oldest sample.Time // No alert from before then can be among the best.
	for a := range all {
		if a.Time < oldest || !q.Match(&a) {
			continue
		}
		best = append(best, found{Position{a.Time, a.ID()}, new(a)})
		if len(best) == 2*q.Limit {
			keepBest()
			oldest = best[q.Limit-1].at.Time
		}
	}
	keepBest()
	out := make([]Alert, len(best))
	for i, f := range best {
		out[i] = *f.alert
	}
	return out
}

// ShownState is the state of the alert's snapshot as the API shows it.
func (a *Alert) ShownState() string {
	switch {
	case a.State != "":
		return string(a.State)
	case a.Snapshot == "":
		return api.Pending
	}
	return api.Collecting
}
