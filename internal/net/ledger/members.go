package ledger

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A group begins with a snapshot at this index and term, which only its first founder has.
const genesisIndex, genesisTerm = 1, 1

// absentFounders lists those who have not said that they, too, belong to no group.
func (g *Group) absentFounders() []string {
	var absent []string
	for name := range g.cfg.Peers {
		if c := g.contacts[name]; name != g.cfg.Name && (!c.recent() || !c.card.Fresh && !c.card.waits()) {
			absent = append(absent, name)
		}
	}
	slices.Sort(absent)
	return absent
}

// maybeFound founds a group if this machine is the first founder: a seeded one, then
// by name. It takes every founder's word, as an empty disk can't tell a new group from a lost one.
func (g *Group) maybeFound() {
	if !g.fresh() || g.founding != 0 || len(g.absentFounders()) > 0 {
		return
	}
	r := roster{Incarnation: random()}
	r.add(seat{Name: g.cfg.Name, Addr: g.cfg.Peers[g.cfg.Name], ID: g.self.ID, Voter: true})
	for name, addr := range g.cfg.Peers {
		if name == g.cfg.Name || g.contacts[name].card.waits() {
			continue
		}
		theirs := g.contacts[name].card
		if theirs.Seeded && !g.cfg.Seeded || theirs.Seeded == g.cfg.Seeded && name < g.cfg.Name {
			return
		}
		r.add(seat{Name: name, Addr: addr, ID: theirs.ID, Voter: true})
	}
	g.founding = r.Incarnation
	g.capture(r, func(encode func() []byte) {
		if g.founding = 0; !g.fresh() {
			return
		}
		g.log.Info("founding the ledger", "members", len(r.Seats))
		snap := &pb.Snapshot{Data: encode(), Metadata: &pb.SnapshotMetadata{
			Index: new(uint64(genesisIndex)), Term: new(uint64(genesisTerm)), ConfState: r.confState(),
		}}
		check(g.store.ApplySnapshot(snap))
		check(g.store.SetHardState(&pb.HardState{Term: snap.Metadata.Term, Commit: snap.Metadata.Index}))
		check(g.install(snap))
		g.startRaft()
		g.saved, g.introduced, g.disk.rewrite = false, false, true
		g.disk.wake.ring()
	})
}

// steward is the leader's care of the roster.
func (g *Group) steward() {
	if s, addr := g.roster.byID(g.self.ID), g.cfg.Peers[g.cfg.Name]; s != nil && s.Addr != addr {
		g.proposeChange(change{Op: move, Name: s.Name, Addr: addr, ID: s.ID})
	}
	for name, c := range g.contacts {
		if !c.recent() || g.foreign(c.card) || g.judge(c) != accepted {
			continue
		}
		want := change{Name: name, Addr: c.card.Addr, ID: c.card.ID, Join: c.card.Join}
		switch s := g.roster.byName(name); {
		case s == nil && !want.Join:
			continue
		case s == nil || s.ID != want.ID:
			want.Op = admit
		case !s.Voter && c.card.Ready:
			want.Op = promote
		case s.Addr != want.Addr:
			want.Op = move
		default:
			continue
		}
		g.proposeChange(want)
	}
}

// proposeChange offers a change, unless one is under way. Callers repeat it.
func (g *Group) proposeChange(c change) {
	if time.Since(g.changedAt) < retryAfter || g.backedUp() {
		return
	}
	g.changedAt = time.Now()
	g.log.Info("changing the ledger's members", "change", [...]string{admit: "admit", promote: "promote", move: "move", retire: "retire"}[c.Op], "member", c.Name)
	_ = g.node.ProposeConfChange(&pb.ConfChange{Context: records.Marshal(c)}) // Dropped if there is no leader.
}

// standIn answers for the other of exactly two voters, once that one has come back
// with a new identity, or knows that it is retired. Otherwise the pair could never
// record that. It is safe because every majority of two includes this member, which so has every entry.
func (g *Group) standIn(m *pb.Message) bool {
	s := g.roster.byID(m.GetTo())
	if s == nil || !s.Voter || g.roster.voters() != 2 {
		return false
	}
	c := g.contacts[s.Name]
	if !c.recent() || c.card.ID == s.ID && !c.card.Retired || g.foreign(c.card) || g.judge(c) != accepted {
		return false
	}
	for _, e := range g.entriesAfter(g.node.BasicStatus().Applied) {
		if e.GetType() == pb.EntryConfChange {
			if next := parseChange(e); next.Op == promote || next.Op == retire && next.ID != s.ID {
				return false // The voters may no longer be these two.
			}
		}
	}
	answer := &pb.Message{From: m.To, To: m.From, Term: m.Term}
	switch m.GetType() {
	case pb.MsgPreVote:
		answer.Type = pb.MsgPreVoteResp.Enum()
	case pb.MsgVote:
		answer.Type = pb.MsgVoteResp.Enum()
	case pb.MsgHeartbeat:
		answer.Type, answer.Context = pb.MsgHeartbeatResp.Enum(), m.Context
	case pb.MsgApp:
		answer.Type, answer.Index = pb.MsgAppResp.Enum(), new(m.GetIndex()+uint64(len(m.Entries)))
	default:
		return false
	}
	g.step(answer)
	return true
}

func (g *Group) membershipProblem() string {
	if g.spurious != "" {
		return fmt.Sprintf("this machine was founded separately from the group of %s, which has it as a member, so it has stopped: "+
			"to join them, move %s away and set join = true. If theirs is the one to be given up, stop them and restart this one", g.spurious, g.cfg.Dir)
	}
	if g.removed {
		return fmt.Sprintf("this machine was retired; to add it again, delete %s and set join = true", g.cfg.Dir)
	}
	if time.Since(g.began) < silence {
		return ""
	}
	for _, name := range slices.Sorted(maps.Keys(g.contacts)) {
		switch c := g.contacts[name]; {
		case !c.recent():
		case g.foreign(c.card):
			return name + " belongs to a group that was founded separately, and is ignored"
		case c.card.Verdict == stranger && len(g.roster.Seats) == 0:
			return fmt.Sprintf("%s knows no machine named %s; set join = true to add it", name, g.cfg.Name)
		case c.card.Group != 0 && len(g.roster.Seats) == 0:
			return "waiting for a majority of the other machines to admit this one"
		}
	}
	if absent := g.absentFounders(); g.fresh() && len(absent) > 0 {
		return "waiting for " + strings.Join(absent, ", ") + ": a new group starts once all its founders are running"
	}
	if len(g.roster.Seats) == 0 {
		return "this machine has no copy of its group's data, and waits for the others to admit it. If none of them has one either, " + withNoCopy
	}
	if g.lead == raft.None && !g.roster.majority(g.present, raft.None) {
		return "fewer than a majority of the machines are within reach, so nothing can be recorded"
	}
	return ""
}
