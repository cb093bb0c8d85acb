package state

import (
	"encoding/hex"
	"sort"
	"strings"

	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// A hold is a time in which the farm itself kept a gateway from sending. Holds are kept among the Outages, under causes that
// release 0.6.0 stores and passes over. They only ever grow, so they can put a silence off, and never bring one forward.

// The last two are followed by an edge's name.
const heldBack, legHeldBack, starved = "held back", "leg held back by ", "starved: "

// HeldBack is the key for a gateway of some kinds of a turbine. No kinds mean all, and so does turbine 0.
func HeldBack(turbine int, kinds sample.Kinds) Outage {
	return Outage{Turbine: turbine, Protocol: hex.EncodeToString([]byte(kinds)), Cause: heldBack}
}

// LegHeldBack is that for a gateway that sends everything to two edges. It counts only while two are holding it back.
func LegHeldBack(edge string, turbine int, kinds sample.Kinds) Outage {
	key := HeldBack(turbine, kinds)
	key.Cause = legHeldBack + edge
	return key
}

// Starved is the key for an edge that is too busy to learn who is connecting. While half of the edges are, that may be any gateway.
func Starved(edge string) Outage { return Outage{Cause: starved + edge} }

// Holds is all of those. It never changes.
type Holds struct {
	byTurbine map[int][]hold
	ofAll     sample.Spans
}

type hold struct {
	kinds sample.Kinds
	leg   string
	spans sample.Spans
}

// Holds returns those that the ledger has now.
func (s *State) Holds() *Holds {
	h, starving := &Holds{byTurbine: map[int][]hold{}}, map[string]sample.Spans{}
	for key, spans := range s.Outages {
		leg, isLeg := strings.CutPrefix(key.Cause, legHeldBack)
		kinds, _ := hex.DecodeString(key.Protocol) // A reader's is no hold.
		switch {
		case isLeg:
			h.byTurbine[key.Turbine] = append(h.byTurbine[key.Turbine], hold{sample.Kinds(kinds), leg, spans})
		case key.Cause == heldBack:
			h.byTurbine[key.Turbine] = append(h.byTurbine[key.Turbine], hold{sample.Kinds(kinds), "", spans})
		case strings.HasPrefix(key.Cause, starved):
			starving[key.Cause] = spans
		}
	}
	h.ofAll = presence.CountHeads(starving).Over((len(s.View.Edges) - 1) / 2)
	for _, one := range h.byTurbine[0] {
		h.ofAll = h.ofAll.Union(one.spans)
	}
	return h
}

// Until returns the end of the hold in which a time lies, or else that time. It goes by the groups that an alert's key may read.
func (h *Holds) Until(groups []sample.Group, key plan.Key, at sample.Time) sample.Time {
	byLeg := map[string]sample.Spans{"": endingFrom(h.ofAll, at)}
	for _, g := range groups {
		for _, one := range h.byTurbine[g.Turbine] {
			if key.MayRead(g) && (one.kinds == "" || one.kinds.Has(g.Kind)) {
				byLeg[one.leg] = byLeg[one.leg].Union(endingFrom(one.spans, at))
			}
		}
	}
	held := byLeg[""]
	delete(byLeg, "")
	for _, span := range held.Union(presence.CountHeads(byLeg).Over(1)) {
		if span.Has(at) {
			return span.To
		}
	}
	return at
}

// endingFrom keeps a flood of silences from going through every hold of the last week.
func endingFrom(spans sample.Spans, at sample.Time) sample.Spans {
	return spans[sort.Search(len(spans), func(i int) bool { return spans[i].To >= at }):]
}
