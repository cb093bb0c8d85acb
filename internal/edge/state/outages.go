package state

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// MostOutages is how many spans are kept of one Outage.
const MostOutages = 256

// NotConnected is the Cause of those in which a connection could not be made, or had broken.
const NotConnected = "The farm had no connection to the turbine."

// Outage is one way in which the edges' own connections to a turbine have lacked samples.
type Outage struct {
	_               struct{} `cbor:",toarray"`
	Turbine         int
	Protocol, Cause string
}

// Outages has the times of each. It never changes.
type Outages map[Outage]sample.Spans

// With adds more, and forgets those that are too old for any record.
func (o Outages) With(more Outages, now sample.Time) Outages {
	all := maps.Clone(more)
	for key, spans := range o {
		all[key] = slices.Clone(spans).Union(slices.Clone(more[key]))
	}
	for key, spans := range all {
		if all[key] = spans[max(0, len(spans)-MostOutages):]; !spans.Meets(sample.Span{From: now - 7*LateLimit, To: sample.Forever}) {
			delete(all, key)
		}
	}
	return all
}

// MayHaveReadUnseen reports whether the ledger has stood still since an edge that is down last spoke, at a farm that reads some turbine itself.
// Edges that were off meanwhile have noted no outage.
func (s *State) MayHaveReadUnseen(edge string) bool {
	if s.View.Edges[edge].Role != Down || s.Catalog() == nil || s.Catalog().Farm(s.Farm) == nil {
		return false
	}
	isRead := func(t catalog.Turbine) bool { return len(t.Addresses) > 0 }
	isSince := func(still Standstill) bool { return still.Span.To > s.Accounted[edge] }
	return slices.ContainsFunc(s.Catalog().Farm(s.Farm).Turbines, isRead) && slices.ContainsFunc(s.Standstills, isSince)
}
