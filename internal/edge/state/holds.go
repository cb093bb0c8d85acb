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

// The first two are followed by a gateway's name, and the last by an edge's.
const heldBack, sends, starved = "held back: ", "sent by: ", "starved: "

// HeldBack is the key for a gateway's turbine, or with zero for all that it sends. One that sends everything to two edges
// has the edge as its leg, and counts only while two hold it back.
func HeldBack(gateway string, turbine int, leg string) Outage {
	return Outage{Turbine: turbine, Protocol: leg, Cause: heldBack + gateway}
}

// Sends is the key that says whose silences its holds put off. No kinds mean all. Its spans only keep it from being forgotten.
// An edge to which a gateway has just turned knows little of that, so the words of all edges add up.
func Sends(gateway string, turbine int, kinds sample.Kinds) Outage {
	return Outage{Turbine: turbine, Protocol: hex.EncodeToString([]byte(kinds)), Cause: sends + gateway}
}

// Starved is the key for an edge that is too busy to learn who is connecting. While half of the edges are, that may be any gateway.
func Starved(edge string) Outage { return Outage{Cause: starved + edge} }

// Holds is all of those. It never changes.
type Holds struct {
	senders   map[int][]sender                    // By turbine.
	byGateway map[heldOne]map[string]sample.Spans // And by leg.
	ofAll     sample.Spans
}

type heldOne struct {
	gateway string
	turbine int
}

type sender struct {
	gateway string
	kinds   sample.Kinds
}

// Holds returns those that the ledger has now.
func (s *State) Holds() *Holds {
	h, starving := &Holds{senders: map[int][]sender{}, byGateway: map[heldOne]map[string]sample.Spans{}}, map[string]sample.Spans{}
	for key, spans := range s.Outages {
		if gateway, ok := strings.CutPrefix(key.Cause, heldBack); ok {
			one := heldOne{gateway, key.Turbine}
			if h.byGateway[one] == nil {
				h.byGateway[one] = map[string]sample.Spans{}
			}
			h.byGateway[one][key.Protocol] = spans
		} else if gateway, ok := strings.CutPrefix(key.Cause, sends); ok {
			kinds, _ := hex.DecodeString(key.Protocol) // Sends has made it.
			h.senders[key.Turbine] = append(h.senders[key.Turbine], sender{gateway, sample.Kinds(kinds)})
		} else if strings.HasPrefix(key.Cause, starved) {
			starving[key.Cause] = spans
		}
	}
	h.ofAll = presence.CountHeads(starving).Over((len(s.View.Edges) - 1) / 2)
	return h
}

// Until returns the end of the hold in which a time lies, or else that time. It goes by the groups that an alert's key may read.
func (h *Holds) Until(groups []sample.Group, key plan.Key, at sample.Time) sample.Time {
	for _, span := range h.From(groups, key, at) {
		if span.Has(at) {
			return span.To
		}
	}
	return at
}

// From returns those holds that end at some time or later.
func (h *Holds) From(groups []sample.Group, key plan.Key, at sample.Time) sample.Spans {
	held, seen := endingFrom(h.ofAll, at), map[heldOne]bool{}
	for _, g := range groups {
		for _, one := range h.senders[g.Turbine] {
			own := heldOne{one.gateway, g.Turbine}
			if key.MayRead(g) && (one.kinds == "" || one.kinds.Has(g.Kind)) && !seen[own] {
				held, seen[own] = held.Union(h.of(own, at)).Union(h.of(heldOne{gateway: one.gateway}, at)), true
			}
		}
	}
	return held
}

// of returns a gateway's, from some time on.
func (h *Holds) of(gateway heldOne, at sample.Time) sample.Spans {
	legs := map[string]sample.Spans{}
	for leg, spans := range h.byGateway[gateway] {
		if leg != "" {
			legs[leg] = endingFrom(spans, at)
		}
	}
	return endingFrom(h.byGateway[gateway][""], at).Union(presence.CountHeads(legs).Over(1))
}

// endingFrom keeps a flood of silences from going through every hold of the last week.
func endingFrom(spans sample.Spans, at sample.Time) sample.Spans {
	return spans[sort.Search(len(spans), func(i int) bool { return spans[i].To >= at }):]
}
