package ledger

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	cardEvery   = time.Second
	reviewEvery = cardEvery / 2
	// silence is how long a connection may be quiet before it counts as dead.
	silence = 3 * time.Second
	// introduceWithin is how long a starting member waits for those who might know
	// that its log is old.
	introduceWithin = time.Second
)

// card is what one machine tells another about them both: first on each connection,
// then on every change, and every second.
type card struct {
	Name, Addr       string
	Group, ID        uint64
	Boot, BootSerial uint64
	Fresh            bool // It has never belonged to a group, and may help to found one.
	Join, Seeded     bool
	Retired          bool
	Ready, Slow      bool
	Eager            bool `cbor:",omitempty"`

	YourBoot uint64 // The life that Verdict is about.
	Verdict  verdict
	Hearing  bool // The other direction works.
}

// waits reports whether a machine belongs to no group, and leaves the founding to others.
func (c card) waits() bool { return c.Join && c.Group == 0 }

// contact is another machine that has been heard from.
type contact struct {
	card     card
	outdated bool
	referred map[string]string // The members that it knows, if this machine knows none.
	heard    time.Time         // Any byte.
	stepped  time.Time         // A Raft message.
}

func (c *contact) recent() bool { return c != nil && time.Since(c.heard) < silence }

// present reports whether a member is running and in touch.
func (g *Group) present(s seat) bool {
	c := g.contacts[s.Name]
	return s.ID == g.self.ID || c.recent() && c.card.ID == s.ID && !c.outdated
}

func (g *Group) foreign(c card) bool {
	return c.Group != 0 && g.self.Group != 0 && c.Group != g.self.Group
}

func (g *Group) fresh() bool { return g.self.Group == 0 && !g.self.Rejoin && !g.cfg.Join }

func (g *Group) judge(c *contact) verdict {
	switch {
	case g.foreign(c.card) || len(g.roster.Seats) == 0:
		return accepted
	case g.roster.Gone[c.card.ID] != accepted:
		return g.roster.Gone[c.card.ID]
	case c.outdated:
		return outdated
	case g.ready && !c.card.Join && g.roster.byName(c.card.Name) == nil:
		return stranger
	}
	return accepted
}

func (g *Group) cardFor(name string) card {
	mine := card{
		Name: g.cfg.Name, Addr: g.cfg.Peers[g.cfg.Name], Group: g.self.Group, ID: g.self.ID,
		Boot: g.boot, BootSerial: g.bootSerial, Fresh: g.fresh(), Join: g.cfg.Join, Seeded: g.cfg.Seeded,
		Eager: g.favour.isEager, Retired: g.removed, Ready: g.ready, Slow: !g.ready || time.Since(g.slowAt) < slowFor,
	}
	if c := g.contacts[name]; c != nil {
		mine.YourBoot, mine.Verdict, mine.Hearing = c.card.Boot, g.judge(c), c.recent()
	}
	return mine
}

// meet takes a card.
func (g *Group) meet(theirs card, referred map[string]string) {
	c := g.contacts[theirs.Name]
	if c == nil || c.card.Boot != theirs.Boot {
		if l := g.links[theirs.Name]; l != nil && (c != nil || !l.connected) {
			g.unlink(theirs.Name) // It has just started: don't wait for a timeout.
		}
		seen := g.seen[theirs.ID]
		c = &contact{outdated: seen.Boot != theirs.Boot && seen.Serial > theirs.BootSerial}
		g.contacts[theirs.Name] = c
	}
	news := c.card != theirs || !c.recent()
	c.card, c.referred, c.heard = theirs, referred, time.Now()
	if theirs.YourBoot == g.boot && !g.foreign(theirs) {
		if l := g.links[theirs.Name]; l != nil && theirs.Hearing {
			l.confirmed = c.heard
		}
		switch theirs.Verdict {
		case outdated:
			g.rejoin(theirs.Name + " has seen a newer log from this machine")
		case replaced:
			g.rejoin("this log belongs to an earlier machine of the same name")
		case retired:
			g.removed = true
		}
	}
	// Only members are called, so this machine has lost that group's log, and must not be taken for it.
	if g.foreign(theirs) && theirs.Ready && len(g.roster.Seats) == 1 {
		g.removed, g.spurious = true, theirs.Name
	}
	if news {
		g.review()
	}
}

func (g *Group) rejoin(why string) {
	g.log.Warn("rejoining the ledger under a new identity", "why", why)
	g.renew(identity{Group: g.self.Group, Rejoin: true})
}

// hear takes a frame, and its message if it has one, from the life that sent a card.
func (g *Group) hear(from card, serial uint64, m *pb.Message) {
	c := g.contacts[from.Name]
	if c == nil || c.card.Boot != from.Boot {
		return
	}
	c.heard = time.Now()
	if c.outdated || g.foreign(from) || g.roster.Gone[from.ID] != accepted {
		return
	}
	if serial > g.seen[from.ID].Serial && g.roster.byID(from.ID) != nil {
		g.seen[from.ID] = sighting{Boot: from.Boot, Serial: serial}
	}
	if m != nil && !raft.IsLocalMsg(m.GetType()) {
		c.stepped = c.heard
		g.deliver(m)
	}
}

// review does what follows from the contacts. It runs twice a second, and when a card has news.
func (g *Group) review() {
	if !g.saved {
		return
	}
	g.reviewedAt = time.Now()
	g.removed = g.removed || g.roster.Gone[g.self.ID] == retired
	g.maybeFound()
	g.maybeIntroduce()
	if g.established() {
		g.steward()
	}
	g.tendLinks()
}

// maybeIntroduce lets this member into Raft once the others have had their say.
func (g *Group) maybeIntroduce() {
	// An old log may be from before the group grew. Members that it doesn't list will call.
	if g.introduced || g.bootSerial > 0 && g.roster.voters() == 1 && time.Since(g.began) < cardEvery+2*redialAfter {
		return
	}
	for _, s := range g.roster.Seats {
		c := g.contacts[s.Name]
		if s.ID != g.self.ID && (c == nil || c.card.YourBoot != g.boot) && time.Since(g.began) < introduceWithin {
			return
		}
	}
	g.introduced = true
	if s := g.roster.byID(g.self.ID); s != nil && s.Voter && (g.roster.voters() == 1 || g.hard.GetTerm() == genesisTerm) {
		check(g.node.Campaign())
	}
}
