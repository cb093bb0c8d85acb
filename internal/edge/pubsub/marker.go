package pubsub

import (
	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/edge/history"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// marked is an unsealed alert that a shard is a cause of.
type marked struct {
	alert records.AlertID
	time  sample.Time
	owner string // The edge that runs its task.
}

// SetUnsealed tells this edge's shards of the alerts for which they owe markers.
// Only sources hear of a cut this way. Stages learn of it from the markers.
func (n *Node) SetUnsealed(s *state.State) {
	r := n.routing.Load()
	if r == nil {
		return
	}
	alerts := map[history.Shard][]marked{}
	for id := range s.Unsealed {
		alert := s.Alerts[id]
		rule, cat := s.RuleOf(alert.Watch)
		m := marked{id, alert.Time, r.Owner(rule.ID, state.Slot(&rule.Plan.Condition, alert.Key.Turbine))}
		causes := rule.Plan.Causes(cat, s.Farm, alert.Key, plan.Window(alert.Time), alert.DataFrom)
		for _, g := range causes.Groups(cat) {
			if int(g.Kind) >= len(r.Layout) {
				continue // The routing for the new catalogue is about to be set, and this called again.
			}
			shard := r.Layout.Shard(g)
			if list := alerts[shard]; len(list) == 0 || list[len(list)-1] != m {
				alerts[shard] = append(list, m)
			}
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for shard, h := range n.held {
		h.alerts = alerts[shard]
	}
}

// markPassed sends the marks whose times a batch has just passed, right behind it.
func (n *Node) markPassed(shard history.Shard, h *held, passed sample.Span) {
	n.mark(shard, h, func(m *marked) bool { return passed.Has(m.time) || passed.Has(plan.Window(m.time).To) })
}

func (n *Node) mark(shard history.Shard, h *held, pick func(*marked) bool) {
	if len(h.alerts) == 0 || n.faulty(suppressMarkers, shard) {
		return
	}
	var markers map[string][]cut.Mark
	head := n.head(shard, h)
	for i := range h.alerts {
		m := &h.alerts[i]
		if mark, due := cut.Due(m.alert, m.time, head, n.ended(shard, h)); due && pick(m) {
			if markers == nil {
				markers = map[string][]cut.Mark{}
			}
			markers[m.owner] = append(markers[m.owner], mark)
		}
	}
	for edge, marks := range markers {
		n.Mesh.SendRecord(edge, kindMarker, Marker{Shard: shard, Marks: marks})
	}
}
