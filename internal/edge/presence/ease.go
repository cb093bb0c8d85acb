package presence

import (
	"maps"
	"slices"
)

// A slow machine gives up all its work at once, and a busy one a quarter at a time. Nothing but work shows what a machine can do.
// So after a rest it takes back an eighth at a time, each once it has been on time with the last. Each relapse doubles those waits.

// AllParts is how many parts a machine's work has.
const AllParts = 8

// These count beats, or parts.
const (
	shedParts            = 2
	firstRest, firstStep = 80, 10
	mostDoublings        = 5
	forgivenAfter        = 18_000
)

// Eased is how many parts of its work each machine has given up. It is replaced, never changed.
type Eased map[string]int

// easing is what a course has seen of its parts.
type easing struct {
	parts    int
	steady   int  // Beats since they changed.
	wasEased bool // The last change was up.
	spells   int  // How often they have turned up.
}

func (e *easing) follow(parts int) {
	if e.steady++; e.parts == 0 && e.steady > forgivenAfter {
		e.spells = 0
	}
	if parts == e.parts {
		return
	}
	if parts > e.parts && !e.wasEased {
		e.spells++
	}
	e.parts, e.steady, e.wasEased = parts, 0, parts > e.parts
}

func (e *easing) doublings() int { return min(max(e.spells-1, 0), mostDoublings) }
func (e *easing) rest() int      { return firstRest << e.doublings() }

// mayTakeMore reports whether it has been on time for long enough.
func (c *course) mayTakeMore() bool {
	wait := firstStep << c.doublings()
	return c.steady >= wait && c.calm >= wait && (!c.wasEased || c.calm >= c.rest())
}

// Crew is a group as its ledger has it.
type Crew struct {
	Members []string
	Eased   Eased
	// Sheds says that its work can be divided, so that a machine which is only busy gains by giving up a part.
	Sheds bool
	// Works says whether a machine may be given work, and Lacks whether it has yet to take up some that is its own.
	Works, Lacks func(name string) bool
}

// Ease returns what should follow a crew's Eased.
func (p *Pacer) Ease(crew Crew) Eased {
	next, whole := Eased{}, 0
	for _, name := range crew.Members {
		if next[name] = crew.Eased[name]; next[name] == 0 && p.isInReach(name) {
			whole++
		}
	}
	for _, name := range crew.Members {
		c, parts := p.courses[name], next[name]
		switch {
		case c == nil || !c.inReach || c.parts != parts || !crew.Works(name):
		case c.crawls() || c.lateDisk >= slowDiskAfter:
			next[name] = AllParts
		case crew.Sheds && c.busy >= busyAfter && c.steady >= busyAfter && (parts > 0 || 2*(whole-1) > len(crew.Members)):
			next[name] = min(parts+shedParts, AllParts)
		case parts > 0 && c.mayTakeMore() && !crew.Lacks(name):
			next[name]--
		}
		if parts == 0 && next[name] > 0 {
			whole--
		}
	}
	p.endRests(next, crew.Members)
	maps.DeleteFunc(next, func(_ string, parts int) bool { return parts == 0 })
	return next
}

// endRests gives all their work back to machines that are on time again, while most of the group would else do none.
func (p *Pacer) endRests(eased Eased, members []string) {
	working := 0
	for _, name := range members {
		if p.isInReach(name) && eased[name] < AllParts {
			working++
		}
	}
	for _, name := range members {
		if 2*working <= len(members) && p.isInReach(name) && eased[name] == AllParts && p.courses[name].calm >= firstStep {
			eased[name], working = 0, working+1
		}
	}
}

func (p *Pacer) isInReach(name string) bool { return p.courses[name] != nil && p.courses[name].inReach }

// Benched returns the machine that the others should wait for no more than for a dead one, or "". It has given up all its work,
// and crawls or is resting from that. Only one can be done without, since all that is kept is on two.
// One that has been alone stays until that is so. It seems slow when the others return and take its work.
func (p *Pacer) Benched(crew Crew) string {
	for _, name := range crew.Members {
		c := p.courses[name]
		if crew.Eased[name] < AllParts || c == nil || !c.crawls() && (crew.Works(name) || c.calm >= c.rest()) {
			continue
		}
		if c.isLone && crew.Works(name) {
			continue
		}
		isAway := func(other string) bool { return other != name && (!p.isInReach(other) || !crew.Works(other)) }
		if !slices.ContainsFunc(crew.Members, isAway) {
			return name
		}
	}
	return ""
}
