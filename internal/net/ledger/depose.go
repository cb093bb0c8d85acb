package ledger

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// deposeEvery leaves time for an ordinary election, if the last try has failed.
const deposeEvery = 2 * time.Second

// deposal is the last that this member has been told of.
type deposal struct {
	of              uint64
	isHeir          bool // This member is among those that may follow it.
	toldAt, triedAt time.Time
	// outdidAt is when this member refused the heir its vote, for having the better log.
	outdidAt time.Time
}

// Depose takes the lead from a member that is too slow to be asked for it, if this one is the heir: the one that elections favour,
// or else the first that votes. Every member should call it, with the same names. It stands as if it had been handed the lead,
// so it still needs most votes, and a log as good as theirs.
func (g *Group) Depose(leader string, heirs []string, favouredOnly bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if s := g.roster.byID(g.lead); s == nil || s.Name != leader || !g.active() || !g.ready {
		return
	}
	g.deposal.of, g.deposal.isHeir, g.deposal.toldAt = g.lead, leader != g.cfg.Name && slices.Contains(heirs, g.cfg.Name), time.Now()
	if time.Since(g.deposal.triedAt) < deposeEvery {
		return
	}
	heirs = slices.DeleteFunc(slices.Clone(heirs), func(name string) bool {
		s := g.roster.byName(name)
		return s == nil || name == leader || !s.Voter || !g.present(*s) || g.cardOf(name).Slow
	})
	heir := slices.IndexFunc(heirs, func(name string) bool { return g.cardOf(name).Eager })
	if heir < 0 && !favouredOnly {
		heir = 0
	}
	if heir < 0 || heir >= len(heirs) || heirs[heir] != g.cfg.Name {
		return
	}
	g.log.Warn("taking the lead from a machine that is slow", "from", leader)
	g.deposal.triedAt = time.Now()
	g.step(&pb.Message{Type: new(pb.MsgTimeoutNow), From: new(g.lead), To: new(g.self.ID), Term: new(g.node.BasicStatus().GetTerm())})
	g.advance()
}

// passesOver reports whether a message asks for a vote for a leader that is being deposed. That has the best log, and would often win again.
func (g *Group) passesOver(m *pb.Message) bool {
	isVote := m.GetType() == pb.MsgVote
	if isVote && len(m.Context) > 0 && g.lead != raft.None && !g.isDeposing() { // Only an heir's has a context. It may be a beat ahead.
		g.deposal.of, g.deposal.isHeir, g.deposal.toldAt = g.lead, !g.leads(), time.Now()
	}
	if !isVote && m.GetType() != pb.MsgPreVote || !g.isDeposing() {
		return false
	}
	if isVote && m.GetIndex() < must(g.store.LastIndex()) && g.deposal.isHeir {
		g.deposal.outdidAt = time.Now()
	}
	return m.GetFrom() == g.deposal.of
}

func (g *Group) isDeposing() bool { return time.Since(g.deposal.toldAt) < deposeEvery }

// standForHeir follows each tick. If the heir has lost for its log, one that has a better stands without waiting for its timer.
func (g *Group) standForHeir() {
	if at := g.deposal.outdidAt; !at.IsZero() && time.Since(at) > tick/2 {
		if g.deposal.outdidAt = (time.Time{}); g.lead == raft.None {
			check(g.node.Campaign())
		}
	}
}

// cardOf is for a member that is present.
func (g *Group) cardOf(name string) card {
	if name == g.cfg.Name {
		return g.cardFor(name)
	}
	return g.contacts[name].card
}

// SyncTime returns how long this machine's disk keeps taking: the less of its last two syncs, with any that is under way. One that hangs counts alone.
func (g *Group) SyncTime() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	q := &g.disk
	const hung = 500 * time.Millisecond
	if under := age(q.since); under >= hung {
		return under
	}
	if q.since.IsZero() && time.Since(q.syncedAt) > slowFor {
		return 0
	}
	return min(q.took[1], max(q.took[0], age(q.since)))
}
