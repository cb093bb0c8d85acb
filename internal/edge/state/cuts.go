package state

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Settled says that headquarters has acknowledged all that a revision of a cut
// wants, except for Left. With nothing left, the cut ends and its outbox is freed.
type Settled struct {
	Cut  string
	Rev  uint64
	Left []cut.Want `cbor:",omitempty"`
}

// want adds one picture's parts to a cut.
func (a *applier) want(id string, rule int, parts []plan.Part) {
	c := a.Cuts[id]
	if c == nil {
		c = &cut.Cut{ID: id}
	}
	if c.Rev != a.index {
		c = &cut.Cut{ID: id, Rev: a.index, Wants: slices.Clone(c.Wants)}
	}
	weight := cut.Weigh(a.Catalog(), parts)
	for _, part := range parts {
		c.Wants = cut.AddWant(c.Wants, cut.Want{Part: part, Weight: weight, Rule: rule})
	}
	a.Cuts[id], a.Changes.Cuts = c, true
}

func (a *applier) settle(s Settled) {
	if c := a.Cuts[s.Cut]; c == nil || c.Rev != s.Rev {
		return
	}
	a.Changes.Cuts = true
	if len(s.Left) > 0 {
		a.Cuts[s.Cut] = &cut.Cut{ID: s.Cut, Rev: a.index, Wants: s.Left}
		return
	}
	delete(a.Cuts, s.Cut)
	for id := range a.Unsealed {
		if a.Alerts[id].Snapshot == s.Cut {
			delete(a.Unsealed, id)
			a.Changes.Sealing = true
		}
	}
}

// relay takes in other farms' cuts, in the same entry as the waivers that follow them.
func (a *applier) relay(r *records.Relay) {
	if r.At <= a.RelayAt || a.Config == nil {
		return
	}
	relayed := map[string]int{}
	for _, c := range r.Cuts {
		if rev, ok := a.Relayed[c.ID]; !ok || rev != c.Rev {
			a.want(c.ID, 0, c.Parts)
		}
		relayed[c.ID] = c.Rev
	}
	a.Relayed, a.RelayAt, a.RemoteWaivers = relayed, r.At, r.Waivers
}

// Pinned returns all that the open cuts want.
func (s *State) Pinned() map[sample.Group]sample.Spans {
	pinned := map[sample.Group]sample.Spans{}
	for _, c := range s.Cuts {
		for _, want := range c.Wants {
			for _, g := range s.Groups(&want.Part) {
				if !pinned[g].Covers(want.Span) {
					pinned[g] = pinned[g].Add(want.Span)
				}
			}
		}
	}
	return pinned
}
