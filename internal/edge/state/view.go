package state

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// Role is an edge's part in the farm's work.
type Role string

// The roles.
const (
	Down    Role = "down"
	Joining Role = "joining" // It is catching up with the ledger, and runs nothing yet.
	Live    Role = "live"
)

// Member is one edge in a view.
type Member struct {
	Role  Role
	Boot  uint64 // Of the process that has the role. A restarted one has lost its memory.
	Since sample.Time
}

// View says which edges work. It is replaced, never changed.
type View struct {
	Epoch uint64
	At    sample.Time // When it was proposed.
	Edges map[string]Member
}

// With lists, in order, the edges that have one of the roles.
func (v View) With(roles ...Role) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(v.Edges)), func(name string) bool {
		return !slices.Contains(roles, v.Edges[name].Role)
	})
}

// ViewChange makes the next view, unless another has been made since Epoch.
type ViewChange struct {
	Epoch       uint64
	Edges       map[string]Member
	Incarnation string // Taken only by the farm's first view.
}

func (a *applier) changeView(c *ViewChange) {
	if c.Epoch != a.View.Epoch {
		return
	}
	accounted := a.AccountedThrough()
	for edge := range c.Edges {
		if a.Joined[edge] == 0 {
			a.Joined[edge] = a.now
		}
	}
	for _, edge := range slices.Sorted(maps.Keys(a.View.Edges)) {
		if _, stays := c.Edges[edge]; !stays {
			if a.logic >= Logic6 {
				a.relistStrays(edge)
			}
			a.Retired = append(a.Retired, a.now)
			a.retireDisk(edge)
			delete(a.Joined, edge)
			delete(a.Strayed, edge)
		}
	}
	a.View = View{Epoch: c.Epoch + 1, At: a.now, Edges: c.Edges}
	if a.logic >= Logic6 { // Nobody awaits a retired edge's word.
		a.rejudgeSilences(sample.Span{From: accounted, To: a.AccountedThrough()})
	}
	a.Incarnation = cmp.Or(a.Incarnation, c.Incarnation)
	a.Changes.Routing = true
}

// Works reports whether an edge still has the standing under which it made a command.
func (v View) Works(edge string, as Member) bool { return as.Role == Live && v.Edges[edge] == as }

// Sighting is what the leader knows of a member that it can reach.
type Sighting struct {
	Boot   uint64
	Deaf   []string // Edges that it has not heard for a while.
	Filled bool     // It has caught up, as a joining edge.
	// Unfit says that its disk or its clock is bad, and OnlyDisk that its clock is not.
	Unfit, OnlyDisk bool
}

// Next returns the members of the view that should follow v, or nil if v is right.
// The working edges all hear each other, and are enough for two copies. The leader hears most of the farm.
func (v View) Next(now sample.Time, leader string, members []string, seen map[string]Sighting) map[string]Member {
	working := v.clique(leader, seen)
	if len(working) < min(2, len(members)) {
		working = v.clique(leader, v.excusingRestarts(seen))
	}
	if 2*len(seen) <= len(members) || len(working) < min(2, len(members)) {
		return nil
	}
	roles, live := map[string]Role{}, 0
	for _, name := range working {
		roles[name] = Joining
		if old := v.Edges[name]; old.Boot == seen[name].Boot && (old.Role == Live || old.Role == Joining && seen[name].Filled) {
			roles[name] = Live
			live++
		}
	}
	next := map[string]Member{}
	for _, name := range members {
		m := Member{Role: cmp.Or(roles[name], Down), Since: now}
		if m.Role == Joining && live < min(2, len(working)) {
			m.Role = Live // Too few are left to do without it.
		}
		if m.Role != Down {
			m.Boot = seen[name].Boot
		}
		if old := v.Edges[name]; old.Role == m.Role && old.Boot == m.Boot {
			m = old
		}
		next[name] = m
	}
	if maps.Equal(next, v.Edges) {
		return nil
	}
	return next
}

// AwaitedAfterBlackout counts the live edges that are not seen, if none of the others has its process either.
// The wait for those runs even while too few are seen for a view, as when an edge is admitted just then.
func (v View) AwaitedAfterBlackout(seen map[string]Sighting) (edges int) {
	for _, name := range v.With(Live) {
		if sighting, isSeen := seen[name]; !isSeen {
			edges++
		} else if sighting.Boot == v.Edges[name].Boot {
			return 0
		}
	}
	return edges
}

// excusingRestarts passes over the bad disks of live edges, if one of those has restarted.
// A farm that can't do without an edge keeps it in its view, and so must take its next process too.
func (v View) excusingRestarts(seen map[string]Sighting) map[string]Sighting {
	excused, hasRestarted := maps.Clone(seen), false
	for name, s := range seen {
		if old := v.Edges[name]; old.Role == Live && (!s.Unfit || s.OnlyDisk) {
			s.Unfit = false
			excused[name], hasRestarted = s, hasRestarted || old.Boot != s.Boot
		}
	}
	if !hasRestarted {
		return seen
	}
	return excused
}

// clique drops the unfit edges, and then the edge with the most broken paths until none is left. Between two
// that can't hear each other, the one that is not yet live goes, or else the deaf one:
// it may be about to lose the others too.
func (v View) clique(leader string, seen map[string]Sighting) []string {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(seen)), func(name string) bool { return seen[name].Unfit })
	for {
		worst, most := -1, 0
		for i, name := range names {
			broken := 0
			for _, other := range names {
				if slices.Contains(seen[name].Deaf, other) {
					broken += 3
				} else if slices.Contains(seen[other].Deaf, name) {
					broken += 2
				}
			}
			if broken > 0 && v.Edges[name].Role != Live {
				broken += 3 * len(names)
			}
			if name != leader && broken > most {
				worst, most = i, broken
			}
		}
		if worst < 0 {
			return names
		}
		names = slices.Delete(names, worst, worst+1)
	}
}
