package presence

import (
	"slices"
	"time"
)

// Lead says whether an edge is led, or else for how long it has not been. Each is worse than the last.
type Lead int

const (
	// Led is an edge that is in touch with a leader, and has caught up with it.
	Led Lead = iota
	// Unsound is one that has a leader, but is behind it, can't write its disk, or reaches few edges. Or its leader gets nothing done.
	Unsound
	// Unled is one that has had no leader for a beat.
	Unled
	// Leaderless is one that places work on those in its reach, so that alerting waits neither for an election nor for a quorum.
	Leaderless
	// Stranded is one that does so even if it is alone or has just started, and tells headquarters itself.
	Stranded
	// LongUnled is one that connects only to say so. That is well within a record's deadline.
	LongUnled
)

const (
	// StrandedAfter, like the next two, counts beats without a leader.
	StrandedAfter                   = 15
	leaderlessAfter, longUnledAfter = 3, 300
	// LongestElection is how long a farm may be without a leader, and yet be well.
	LongestElection = 4 * time.Second
	// CurrentFor is how long an edge vouches for its answers after it last knew that it had every change.
	CurrentFor = 2 * time.Second
)

type lead struct {
	leader         string
	sound, inTouch bool
	// with and without count the beats in a row at which it had a leader, and had none.
	with, without int
	lastHad       time.Time
	// stuck counts those at which its leader could commit nothing, or left work with an edge that has gone.
	stuck int
	// currentAt is when it last had every change. To be led doesn't show that: a machine that crawls, or was frozen, hears old messages.
	currentAt time.Time
}

func (l *lead) step(now time.Time, self string, sight *Sight, live map[string]uint64) {
	_, reachesLeader := sight.InReach[sight.Leader]
	reachesMost := 2*len(sight.InReach) > len(sight.Members)
	if sight.Beat {
		l.with++
		l.without++
		l.stuck++
	}
	isAlone := len(sight.InReach) == 1 && !reachesMost // The ledger takes longer to find that out.
	if reachesLeader && !isAlone {
		l.leader, l.without, l.lastHad = sight.Leader, 0, now
	} else {
		l.leader, l.with = "", 0
	}
	if l.leader == "" || !sight.lacksVotes() && !sight.missesOneOf(live) {
		l.stuck = 0
	}
	reachesEnough := reachesMost || l.leader != "" && sight.worksWithAll(self, live)
	l.sound = sight.Ready && !sight.InReach[self].Stalled && reachesEnough && !l.isStuck()
	// One that goes on is no election: the farm may have gone on with members that this edge doesn't know.
	electing := now.Sub(l.lastHad) < LongestElection && !someHearsMore(self, sight)
	l.inTouch = l.sound && (l.leader != "" || electing)
}

// isStuck reports whether the ledger has had its time to place the work, and has not.
func (l *lead) isStuck() bool { return l.stuck > StrandedAfter }

// lacksVotes reports whether the leader keeps its place only by the answers of edges whose disks fail.
func (s *Sight) lacksVotes() bool {
	votes := 0
	for _, member := range s.Members {
		if !s.InReach[member].Voteless && !slices.Contains(s.InReach[s.Leader].Deaf, member) {
			votes++
		}
	}
	return votes < len(s.Members) && 2*votes <= len(s.Members)
}

// missesOneOf reports whether one of some processes has ended, or is heard neither here nor by the leader.
func (s *Sight) missesOneOf(boots map[string]uint64) bool {
	for name, boot := range boots {
		status, inReach := s.InReach[name]
		if inReach && status.Boot != boot || !inReach && slices.Contains(s.InReach[s.Leader].Deaf, name) {
			return s.Ready // Otherwise the ledger may have seen to that.
		}
	}
	return false
}

// worksWithAll reports whether an edge is live, and reaches the others that are. With broken paths, those may be few of the farm.
func (s *Sight) worksWithAll(self string, live map[string]uint64) bool {
	for name, boot := range live {
		if s.InReach[name].Boot != boot {
			return false
		}
	}
	_, isLive := live[self]
	return isLive
}

// someHearsMore reports whether a peer hears a member that this edge can't reach.
func someHearsMore(self string, sight *Sight) bool {
	for _, member := range sight.Members {
		if _, inReach := sight.InReach[member]; inReach {
			continue
		}
		for name, status := range sight.InReach {
			if name != self && !slices.Contains(status.Deaf, member) {
				return true
			}
		}
	}
	return false
}

func (l *lead) state() Lead {
	switch {
	case l.without > longUnledAfter:
		return LongUnled
	case l.without > StrandedAfter:
		return Stranded
	case l.without > leaderlessAfter:
		return Leaderless
	case l.without > 0:
		return Unled
	case l.leader == "" || !l.sound:
		return Unsound
	}
	return Led
}

// Unproved reports whether it is time for the edge to show again that it has all that its farm has committed.
func (j *Judge) Unproved(now time.Time) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.lead.state() == Led && now.Sub(j.lead.currentAt) >= CurrentFor/4
}

// Prove takes the ledger's word that the edge has all that was committed by some time.
func (j *Judge) Prove(asked time.Time) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.lead.currentAt = asked
}
