package state

import "slices"

// A new ledger can't tell a whole log from an old copy of it. Only the site can, when it drops the last one.

// WholeLog is an edge's word that its disk is the one that the farm's last ledger ended with.
type WholeLog struct {
	Edge string
	Boot uint64
	// Edges is how many the farm had.
	Edges int
}

func (a *applier) noteWholeLog(said WholeLog) {
	isSameEdge := func(other WholeLog) bool { return other.Edge == said.Edge }
	a.WholeLogs = append(slices.DeleteFunc(slices.Clone(a.WholeLogs), isSameEdge), said)
}

// HasWholeLogs reports whether every edge of the farm's last ledger has said so, and is at work.
func (s *State) HasWholeLogs() bool {
	atWork, needed := 0, 1
	for _, said := range s.WholeLogs {
		if member := s.View.Edges[said.Edge]; member.Role == Live && member.Boot == said.Boot {
			atWork++
		}
		needed = max(needed, said.Edges)
	}
	return atWork >= needed
}
