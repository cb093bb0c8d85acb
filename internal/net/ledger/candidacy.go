package ledger

import (
	"time"

	"go.etcd.io/raft/v3"
)

// A vote is sent only once it is on disk. A candidate that gave up sooner than a slow voter can sync would
// have it sync for the next term, and so on for ever, and that voter's own clock rests meanwhile.

// longestCandidacy bounds the wait, since an answer can be lost.
const longestCandidacy = 30 * time.Second

// candidacy is this member's last.
type candidacy struct {
	term    uint64
	began   time.Time
	refused map[uint64]bool
}

func (g *Group) noteCandidacy(term uint64) {
	if g.candidacy.term != term {
		g.candidacy = candidacy{term: term, began: time.Now(), refused: map[uint64]bool{}}
	}
}

// awaitsSlowVote reports whether this member stands, and can still win, but only with the vote of a slow one.
func (g *Group) awaitsSlowVote() bool {
	if g.node.BasicStatus().RaftState != raft.StateCandidate || time.Since(g.candidacy.began) > longestCandidacy {
		return false
	}
	isQuick := func(s seat) bool { return s.ID == g.self.ID || g.present(s) && !g.contacts[s.Name].card.Slow }
	mayVote := func(s seat) bool { return g.present(s) && !g.candidacy.refused[s.ID] }
	return !g.roster.majority(isQuick, raft.None) && g.roster.majority(mayVote, raft.None)
}
