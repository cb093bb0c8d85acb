package ledger

import (
	"maps"
	"slices"
	"strings"

	pb "go.etcd.io/raft/v3/raftpb"
)

// maxSessions is how many runs of members the roster remembers.
const maxSessions = 128

// roster is the ledger's own replicated state, beside the Machine's.
type roster struct {
	Incarnation uint64
	Seats       []seat // By name.
	Gone        map[uint64]verdict
	Sessions    []session // The most recently used comes last.
}

type seat struct {
	Name, Addr string
	ID         uint64
	Voter      bool
}

// session is the highest number that one run of a member has had applied.
// Proposals with a lower one are ignored, so the member may safely send them anew.
type session struct{ ID, Last uint64 }

// verdict is what a member thinks of an identity.
type verdict uint8

const (
	accepted verdict = iota
	replaced         // Its name has a newer identity.
	retired
	outdated // Its log is older than one that it has had.
	stranger // Its name is unknown, and it didn't ask to join.
)

// change is one change of membership.
type change struct {
	Op         op
	Name, Addr string
	ID         uint64
	Join       bool
}

type op uint8

const (
	admit op = iota + 1 // As a learner, in place of the name's earlier identity.
	promote
	move
	retire
)

func (r *roster) find(match func(seat) bool) *seat {
	if i := slices.IndexFunc(r.Seats, match); i >= 0 {
		return &r.Seats[i]
	}
	return nil
}

func (r *roster) byName(name string) *seat {
	return r.find(func(s seat) bool { return s.Name == name })
}
func (r *roster) byID(id uint64) *seat { return r.find(func(s seat) bool { return s.ID == id }) }

func (r *roster) voters() int {
	n := 0
	for _, s := range r.Seats {
		if s.Voter {
			n++
		}
	}
	return n
}

// majority reports whether most voters, leaving one identity out, pass the test.
func (r *roster) majority(test func(seat) bool, except uint64) bool {
	lead := 0
	for _, s := range r.Seats {
		switch {
		case !s.Voter || s.ID == except:
		case test(s):
			lead++
		default:
			lead--
		}
	}
	return lead > 0
}

func (r *roster) confState() *pb.ConfState {
	cs := &pb.ConfState{}
	for _, s := range r.Seats {
		if s.Voter {
			cs.Voters = append(cs.Voters, s.ID)
		} else {
			cs.Learners = append(cs.Learners, s.ID)
		}
	}
	return cs
}

func (r *roster) clone() roster {
	return roster{r.Incarnation, slices.Clone(r.Seats), maps.Clone(r.Gone), slices.Clone(r.Sessions)}
}

func (r *roster) add(s seat) {
	r.Seats = append(r.Seats, s)
	slices.SortFunc(r.Seats, func(a, b seat) int { return strings.Compare(a.Name, b.Name) })
}

// apply makes a change, unless it no longer fits, and returns Raft's part of it.
// No change adds or removes more than one voter, or the last one.
func (r *roster) apply(c change) (steps []*pb.ConfChange) {
	step := func(t pb.ConfChangeType, id uint64) {
		steps = append(steps, &pb.ConfChange{Type: t.Enum(), NodeId: new(id)})
	}
	s := r.byName(c.Name)
	vacate := func(why verdict) bool {
		if s.Voter && r.voters() == 1 {
			return false
		}
		if r.Gone == nil {
			r.Gone = map[uint64]verdict{}
		}
		r.Gone[s.ID] = why
		step(pb.ConfChangeRemoveNode, s.ID)
		r.Seats = without(r.Seats, *s)
		return true
	}
	switch {
	case c.Op == admit:
		if r.byID(c.ID) == nil && r.Gone[c.ID] == accepted && (s == nil && c.Join || s != nil && vacate(replaced)) {
			r.add(seat{Name: c.Name, Addr: c.Addr, ID: c.ID})
			step(pb.ConfChangeAddLearnerNode, c.ID)
		}
	case s == nil || s.ID != c.ID:
	case c.Op == promote && !s.Voter:
		s.Voter = true
		step(pb.ConfChangeAddNode, c.ID)
	case c.Op == move:
		s.Addr = c.Addr
	case c.Op == retire:
		vacate(retired)
	}
	return steps
}

// last returns a session's highest number, and whether that is certain.
func (r *roster) last(id uint64) (uint64, bool) {
	if i := slices.IndexFunc(r.Sessions, func(s session) bool { return s.ID == id }); i >= 0 {
		return r.Sessions[i].Last, true
	}
	return 0, len(r.Sessions) < maxSessions
}

// take reports whether a proposal is to be applied, and notes it.
func (r *roster) take(id, n uint64) bool {
	last, _ := r.last(id)
	if n <= last {
		return false
	}
	r.Sessions = append(without(r.Sessions, session{id, last}), session{id, n})
	r.Sessions = r.Sessions[max(0, len(r.Sessions)-maxSessions):]
	return true
}
