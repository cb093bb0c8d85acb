package ledger

import (
	"slices"

	"go.etcd.io/raft/v3"
)

// When all members have just started, there is no leader to wait for. So each in turn asks for votes once, a tick after the one before.

// coldStart is how far that has come for this member.
type coldStart struct {
	term  uint64 // At its first tick.
	ticks int
}

// standCold is called at each tick.
func (g *Group) standCold() {
	if g.ready || !g.active() {
		return
	}
	status, cold := g.node.BasicStatus(), &g.cold
	if cold.ticks == 0 {
		cold.term = status.GetTerm()
	}
	turn := slices.IndexFunc(g.roster.Seats, func(s seat) bool { return s.ID == g.self.ID && s.Voter })
	isDue := cold.ticks == turn && status.GetTerm() == cold.term && status.Lead == raft.None && status.RaftState == raft.StateFollower
	if cold.ticks++; !isDue {
		return
	}
	for _, c := range g.contacts {
		if c.card.Ready && c.recent() {
			return
		}
	}
	check(g.node.Campaign())
}
