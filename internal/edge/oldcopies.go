package edge

import (
	"context"
	"sync"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A twin's later copy of a sample must show no life, or a lagging leg would hide a silence. A lane's primary sees to that by its own log.
// That lacks the first copies from before it was the primary or the standby, so the edge that takes such a copy looks for those.

// holders has the edges of each twin's lane, as this one last saw them.
type holders struct {
	mu    sync.Mutex
	lanes map[laneID]holding
}

type laneID struct{ turbine, place int }

// holding has since when each of a lane's edges has been given its entries, as far as this edge can tell.
type holding struct {
	primary, standby           string
	tenure                     route.Tenure
	primarySince, standbySince sample.Time
}

// primarySince notes a lane as it is now.
func (h *holders) primarySince(id laneID, lane *route.Lane, now sample.Time) sample.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	was, isKnown := h.lanes[id]
	is := holding{lane.Primary, lane.Standby, lane.Tenure, now, now}
	switch {
	case !isKnown:
		is.primarySince, is.standbySince = 0, 0
	case is.primary == was.primary && is.tenure == was.tenure:
		is.primarySince = was.primarySince
	case is.primary == was.standby:
		is.primarySince = was.standbySince
	}
	switch is.standby {
	case was.standby:
		is.standbySince = was.standbySince
	case was.primary:
		is.standbySince = was.primarySince
	}
	if h.lanes == nil {
		h.lanes = map[laneID]holding{}
	}
	h.lanes[id] = is
	return is.primarySince
}

// withOldCopiesUnheard takes a twin's entry. It waits only if that is late, and of a time that its primary has missed while other edges worked.
func (s sink) withOldCopiesUnheard(ctx context.Context, table *route.Table, e *log.Entry) *log.Entry {
	isMissed := false
	for i := range table.Lanes[e.Turbine] {
		if lane := &table.Lanes[e.Turbine][i]; lane.Kinds.Meets(e.Kinds) && e.Span.From < s.holders.primarySince(laneID{e.Turbine, i}, lane, e.Arrived) {
			isMissed = true
		}
	}
	if !isMissed || table.Deaf.Meets(e.Span) {
		return e
	}
	if onChange := table.OnChange(e.Kinds); series.HasLateLife(e, onChange) {
		var life series.ShownLife
		e.ID.Taker = s.boot
		life.Learn(s.Gather(ctx, series.LifeQuery(e, onChange)), e, onChange)
		e = life.Take(e, onChange)
	}
	if e.Flags != 0 || e.Arrived-e.Span.To <= records.OnTime {
		return e
	}
	var earlier []*log.Entry
	for _, other := range s.Gather(ctx, log.Query{Turbine: e.Turbine, Kinds: e.Kinds, Span: e.Span, OnlyField: true}) {
		if other.Flags&log.Void != 0 { // Samples are being moved, and dating must see each as it came.
			return e
		}
		if other.Flags == 0 {
			earlier = append(earlier, &other)
		}
	}
	if earlier == nil {
		return e
	}
	return series.WithCopiesUnheard(e, earlier)
}
