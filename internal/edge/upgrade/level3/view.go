package level3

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
	for edge := range c.Edges {
		if a.Joined[edge] == 0 {
			a.Joined[edge] = a.now
		}
	}
	for edge := range a.View.Edges {
		if _, stays := c.Edges[edge]; !stays {
			a.Retired = append(a.Retired, a.now)
			delete(a.Joined, edge)
			delete(a.Strayed, edge)
		}
	}
	a.View = View{Epoch: c.Epoch + 1, At: a.now, Edges: c.Edges}
	a.Incarnation = cmp.Or(a.Incarnation, c.Incarnation)
	a.Changes.Routing = true
}

// forgetRetired drops the retirements since which every edge of release 0.2.0 has copied what it lacked.
// Later releases report no such thing, and go by the Census.
func (a *applier) forgetRetired() {
	copied := sample.Forever
	for edge := range a.View.Edges {
		copied = min(copied, a.Audited[edge].Copied)
	}
	if len(a.Retired) > 0 && slices.Min(a.Retired) <= copied {
		a.Retired = slices.DeleteFunc(slices.Clone(a.Retired), func(at sample.Time) bool { return at <= copied })
		a.Changes.Routing = true
	}
}

// Works reports whether an edge still has the standing under which it made a command.
func (v View) Works(edge string, as Member) bool { return as.Role == Live && v.Edges[edge] == as }
