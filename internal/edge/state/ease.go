package state

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/presence"
)

// Easing says how much of its work each edge gives up, unless another has been applied since the ledger index After.
type Easing struct {
	After uint64
	Eased presence.Eased `cbor:",omitempty"`
}

func (a *applier) ease(e *Easing) {
	if e.After == a.EasedAt {
		a.Eased, a.EasedAt, a.Changes.Routing = e.Eased, a.Index, true
	}
}

// partOf returns the part of an edge's work that a share is in. Things are dealt out busiest first, so the first part has the most.
func partOf(dealt, lane, edges int) int { return (dealt/edges + 3*lane) % presence.AllParts }

func (s *State) partOfLine(share Share) int { return partOf(share.Line, 0, max(1, len(s.View.Edges))) }

// spare moves the edges that have given up a part to the end of an order. They get such a share only if no other edge works.
func (s *State) spare(order []string, part int) []string {
	if len(s.Eased) == 0 {
		return order
	}
	isSpared := func(edge string) bool { return part < s.Eased[edge] }
	spared := slices.DeleteFunc(slices.Clone(order), func(edge string) bool { return !isSpared(edge) })
	return append(slices.DeleteFunc(order, isSpared), spared...)
}

// Benched returns the edge that is down because it is slow, if no other is down. Nothing need wait for its log, since all that
// was acknowledged is on a second disk.
func (s *State) Benched() string {
	if down := s.View.With(Down); len(down) == 1 && s.Eased[down[0]] == presence.AllParts {
		return down[0]
	}
	return ""
}
