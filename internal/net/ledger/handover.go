package ledger

import (
	"slices"
	"time"
)

// handover is an offer of the lead.
type handover struct {
	to, term uint64
	until    time.Time
}

// HandOver offers the lead to a member, if this machine has it and that one votes. It must keep up too, unless the caller has tried all others, or none does.
func (g *Group) HandOver(name string, evenIfSlow bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.roster.byName(name)
	if s == nil || s.ID == g.self.ID || !g.leads() || !s.Voter || !g.present(*s) {
		return
	}
	isQuick := func(o seat) bool {
		return o.ID != g.self.ID && o.Voter && g.present(o) && !g.contacts[o.Name].card.Slow
	}
	evenIfSlow = evenIfSlow || !slices.ContainsFunc(g.roster.Seats, isQuick)
	if card := g.contacts[name].card; !card.Ready || card.Slow && !evenIfSlow {
		return
	}
	if evenIfSlow {
		g.handover = handover{s.ID, g.node.BasicStatus().GetTerm(), time.Now().Add(2 * stuckAfter)}
	}
	g.node.TransferLeader(s.ID)
	g.advance()
}

// renewOffer follows each tick. Raft gives a member only an election's time to catch up, and a slow one needs up to two syncs.
func (g *Group) renewOffer() {
	if g.leads() && time.Now().Before(g.handover.until) && g.node.BasicStatus().GetTerm() == g.handover.term {
		g.node.TransferLeader(g.handover.to)
	}
}
