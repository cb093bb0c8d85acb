package state

import (
	"encoding/hex"
	"iter"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// A hold is a time in which the farm itself kept a gateway from sending. Holds are kept among the Outages, under causes that
// release 0.6.0 stores and passes over.
//
// A hold's time is made good once the gateway has brought the samples that it took then. Those count as if they had come on time,
// so a silence in that time needs no waiting. Other time may be a source's silence, or a poll that was skipped for the wait.

// The first three are followed by a gateway's name, and the last by an edge's.
const heldBack, sends, madeGood, starved = "held back: ", "sent by: ", "made good: ", "starved: "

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

// MadeGood is the key for what a gateway, or either of its legs, has made good for a turbine.
func MadeGood(gateway string, turbine int) Outage {
	return Outage{Turbine: turbine, Cause: madeGood + gateway}
}

// Starved is the key for an edge that is too busy to learn who is connecting. While half of the edges are, that may be any gateway.
func Starved(edge string) Outage { return Outage{Cause: starved + edge} }

// Holds is all of those. It never changes.
type Holds struct {
	senders   map[int][]sender                    // By turbine.
	byGateway map[heldOne]map[string]sample.Spans // And by leg.
	good      map[heldOne]sample.Spans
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
	h, starving := &Holds{senders: map[int][]sender{}, byGateway: map[heldOne]map[string]sample.Spans{}, good: map[heldOne]sample.Spans{}}, map[string]sample.Spans{}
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
		} else if gateway, ok := strings.CutPrefix(key.Cause, madeGood); ok {
			h.good[heldOne{gateway, key.Turbine}] = spans
		} else if strings.HasPrefix(key.Cause, starved) {
			starving[key.Cause] = spans
		}
	}
	h.ofAll = presence.CountHeads(starving).Over((len(s.View.Edges) - 1) / 2)
	return h
}

// WithGoodOf returns the same holds, with what had been made good in others.
func (h *Holds) WithGoodOf(other *Holds) *Holds {
	return &Holds{senders: h.senders, byGateway: h.byGateway, good: other.good, ofAll: h.ofAll}
}

// HasGoodOf reports whether just the same has been made good in others.
func (h *Holds) HasGoodOf(other *Holds) bool {
	return maps.EqualFunc(h.good, other.good, slices.Equal)
}

// Until returns how long a silence waits that has lasted its count by some time, which is that time if it is not held.
// It goes by the groups that an alert's key may read.
func (h *Holds) Until(groups []sample.Group, key plan.Key, at, count sample.Time) sample.Time {
	for _, span := range h.From(groups, key, at, count) {
		if span.Has(at) {
			return span.To
		}
	}
	return at
}

// From returns the spans in which a silence of some count waits, as far as they end at some time or later.
func (h *Holds) From(groups []sample.Group, key plan.Key, at, count sample.Time) sample.Spans {
	held := endingFrom(h.ofAll, at)
	for one := range h.sendersOf(groups, key) {
		own := h.of(one, at).Union(h.of(heldOne{gateway: one.gateway}, at))
		held = held.Union(endingFrom(inDoubt(own, h.good[one], count), at))
	}
	return held
}

// inDoubt returns the times of some holds at which the last count has some of that hold which is not made good.
func inDoubt(holds, good sample.Spans, count sample.Time) (left sample.Spans) {
	if len(good) == 0 {
		return holds
	}
	for _, hold := range holds {
		for _, open := range endingFrom(good, hold.From).Holes(hold) {
			left.Put(sample.Span{From: open.From, To: min(open.To+count, hold.To)})
		}
	}
	return left
}

// Good returns what the gateways of some groups have made good of a span.
func (h *Holds) Good(groups []sample.Group, span sample.Span) sample.Spans {
	return h.GoodSince(new(Holds), groups, span)
}

// GoodSince is Good, without what each had made good in some earlier holds.
func (h *Holds) GoodSince(earlier *Holds, groups []sample.Group, span sample.Span) (good sample.Spans) {
	if len(h.good) == 0 {
		return nil
	}
	for one := range h.sendersOf(groups, plan.Key{}) {
		if own, had := h.good[one], earlier.good[one]; !slices.Equal(own, had) {
			good = good.Union(endingFrom(own, span.From).Clip(span).Minus(had))
		}
	}
	return good
}

// TellWaited gives a task those of a group's runs that lie in a span, and have made a hold good.
func (h *Holds) TellWaited(task *stage.Task, g sample.Group, runs []byte, span sample.Span) {
	for _, good := range h.Good([]sample.Group{g}, span) {
		task.Waited(g, runs, good, h.GoodUntil(g, good.To))
	}
}

// GoodUntil returns by when the samples had come that have made some time good: about the end of its hold, at any leg.
func (h *Holds) GoodUntil(g sample.Group, at sample.Time) (until sample.Time) {
	const leeway = 1500 * sample.Millisecond // What is made good begins a little before a hold, and is noted until a little after.
	for one := range h.sendersOf([]sample.Group{g}, plan.Key{}) {
		for _, spans := range h.byGateway[one] {
			if spans = endingFrom(spans, at); len(spans) > 0 && spans[0].From <= at+leeway {
				until = max(until, spans[0].To+leeway)
			}
		}
	}
	return until
}

// LegUntil returns the end of a twin's hold at one edge in which a time lies that is not made good, or else that time.
func (h *Holds) LegUntil(groups []sample.Group, key plan.Key, at sample.Time) sample.Time {
	until := at
	for one := range h.sendersOf(groups, key) {
		for leg, spans := range h.byGateway[one] {
			if spans = endingFrom(spans, at); leg != "" && len(spans) > 0 && spans[0].Has(at) && !h.good[one].Meets(sample.Span{From: at - 1, To: spans[0].To}) {
				until = max(until, spans[0].To)
			}
		}
	}
	return until
}

// sendersOf gives each gateway once for each turbine on which it has sent a group that a key may read.
func (h *Holds) sendersOf(groups []sample.Group, key plan.Key) iter.Seq[heldOne] {
	return func(yield func(heldOne) bool) {
		seen := map[heldOne]bool{}
		for _, g := range groups {
			for _, one := range h.senders[g.Turbine] {
				own := heldOne{one.gateway, g.Turbine}
				if key.MayRead(g) && (one.kinds == "" || one.kinds.Has(g.Kind)) && !seen[own] {
					if seen[own] = true; !yield(own) {
						return
					}
				}
			}
		}
	}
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
