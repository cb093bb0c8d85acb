package ledger

import (
	"time"

	"go.etcd.io/raft/v3"
)

// Elections favour a member that is ready to lead. It asks for votes as soon as the others would give
// them, and they ask for none meanwhile. A leader keeps its votes for as long as ever.
const (
	eagerFrom, eagerUntil = 450 * time.Millisecond, 650 * time.Millisecond // After the leader was last heard.
	eagerEvery            = 20 * time.Millisecond
)

type favour struct {
	isEager bool
	// leader is the last that this member has followed. heldBack says that it has given up a turn to stand.
	leader   string
	heldBack bool
}

// SetEager says whether this member should be the next to lead. At most one should be.
func (g *Group) SetEager(eager bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.favour.isEager = eager
}

// Elected signals when this member has begun to lead.
func (g *Group) Elected() <-chan struct{} { return g.elected }

// sinceLed returns how long ago this member heard the last leader that it followed.
func (g *Group) sinceLed() time.Duration {
	if s := g.roster.byID(g.lead); s != nil {
		g.favour.leader = s.Name
	}
	if c := g.contacts[g.favour.leader]; c != nil && !g.leads() {
		return time.Since(c.stepped)
	}
	return forever
}

// standEarly stands for election if that is due, and returns how soon to look again, or zero if the next tick will do.
func (g *Group) standEarly() time.Duration {
	g.standCold()
	unled := g.sinceLed()
	state := g.node.BasicStatus().RaftState
	mayStand := g.active() && g.ready && time.Since(g.slowAt) > stuckAfter && state != raft.StateCandidate
	switch {
	case unled >= eagerUntil:
		if g.favour.heldBack && state == raft.StatePreCandidate {
			check(g.node.Campaign())
		}
		g.favour.heldBack = false
	case !g.favour.isEager || !mayStand || unled < eagerFrom-2*tick:
	case unled < eagerFrom:
		return eagerFrom - unled
	default:
		check(g.node.Campaign())
		return eagerEvery
	}
	return 0
}

// holdsBack reports whether it is another member's turn to ask for votes, and notes that.
func (g *Group) holdsBack() bool {
	if g.favour.isEager || g.sinceLed() >= eagerUntil {
		return false
	}
	for name, c := range g.contacts {
		if c.card.Eager && !c.card.Slow && c.recent() && name != g.favour.leader {
			g.favour.heldBack = true
			return true
		}
	}
	return false
}
