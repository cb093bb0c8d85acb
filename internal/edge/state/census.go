package state

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// LeaveLasts is how long an edge has to go, once it has been given leave.
const LeaveLasts = 5 * sample.Minute

// Census is what the farm knew when every live edge had last found all its entries on a second disk.
// It is replaced, never changed.
type Census struct {
	// Epoch is that of the view in which it was taken. Zero says that there has been none.
	Epoch uint64
	// Born is when each edge's log was begun. One that was begun later lacks what its forerunner had.
	Born map[string]sample.Time `cbor:",omitempty"`
	// Retired is the last of State.Retired. What later ones held may be on one disk.
	Retired sample.Time `cbor:",omitempty"`
	// Covered has the edges that were down, with their Member.Since. The rest had two copies of all that those held.
	Covered map[string]sample.Time `cbor:",omitempty"`
	// Sole is the farm's only edge, if it had but one.
	Sole string `cbor:",omitempty"`
	// LoneCrashes is when an edge was stopped without warning, while it was the only one.
	LoneCrashes sample.Spans `cbor:",omitempty"`
	// LostThrough is up to when entries may have been lost for good: two disks went with no census between, or were put back, or the ledger went.
	LostThrough sample.Time `cbor:",omitempty"`
	// WholeAt is the start of a ledger whose forerunner was lost, if all of that one's edges then had their whole logs.
	WholeAt sample.Time `cbor:",omitempty"`
	// MadeUp is the last time at which a disk came or went, and a census then met no new damage.
	// That one found two copies of every entry after LoneThrough, so damage to one log since costs none of those.
	MadeUp      sample.Time `cbor:",omitempty"`
	LoneThrough sample.Time `cbor:",omitempty"`
}

// Equal reports whether two say the same of the farm's disks.
func (c Census) Equal(o Census) bool {
	return (c.Epoch == 0) == (o.Epoch == 0) && maps.Equal(c.Born, o.Born) && maps.Equal(c.Covered, o.Covered) &&
		c.Retired == o.Retired && c.Sole == o.Sole && c.LostThrough == o.LostThrough && c.MadeUp == o.MadeUp && slices.Equal(c.LoneCrashes, o.LoneCrashes)
}

// Covers reports whether an edge is down, and the others have made up for that.
func (c Census) Covers(edge string, member Member) bool {
	since, has := c.Covered[edge]
	return has && member.Role == Down && member.Since == since
}

// Leave lets one edge go with its disk. Whoever asks has found that nothing would be lost, in the view of Epoch.
type Leave struct {
	Edge  string
	Epoch uint64
	// Withdrawn takes the leave back.
	Withdrawn bool `cbor:",omitempty"`
}

// Leaving is the process that was last given leave.
type Leaving struct {
	Edge  string
	Boot  uint64
	Until sample.Time
}

// Leaver returns the edge that has leave and still works, or "". Once it is down or gone, the view shows that a copy is missing.
func (s *State) Leaver(now sample.Time) string {
	l := s.Leaving
	if l == nil || now > l.Until || l.Boot == 0 || s.View.Edges[l.Edge].Boot != l.Boot {
		return ""
	}
	return l.Edge
}

func (a *applier) countCopies(c *Command) {
	if c.WholeLog != nil {
		a.noteWholeLog(*c.WholeLog)
	}
	if c.Census != nil && c.Census.Epoch == a.View.Epoch {
		census := *c.Census
		census.LostThrough, census.WholeAt = max(census.LostThrough, a.Census.LostThrough), a.Census.WholeAt
		a.Census = census
		a.Changes.Routing = true
	}
	if (a.Config != nil && a.Config.Refounded || c.Relay != nil && c.Relay.Refounded) && a.Census.LostThrough < a.Started {
		a.Census.LostThrough = a.Started // A ledger is lost only with most of its disks.
		if a.HasWholeLogs() {
			a.Census.WholeAt = a.Started
		}
		a.beginEra(a.Started)
		a.Changes.Routing = true
	}
	if c.Relay != nil && c.Relay.PutBack.To > a.PutBack.To {
		a.PutBack = c.Relay.PutBack
		a.beginEra(min(a.PutBack.To, a.now))
		a.Census.LostThrough = max(a.Census.LostThrough, min(a.PutBack.To, a.now))
		a.Changes.Routing = true
	}
	if c.Relay != nil && c.Relay.Checked > max(a.Vouched, a.PutBack.To+sample.Minute) { // Edges are put back at about the same time.
		a.Vouched = c.Relay.Checked
	}
	if c.Leave != nil {
		a.giveLeave(c.Leave)
	}
}

// giveLeave lets one edge go at a time, and only from the view in which the farm was counted.
func (a *applier) giveLeave(l *Leave) {
	switch leaver := a.Leaver(a.now); {
	case leaver != "" && leaver != l.Edge:
	case l.Withdrawn:
		a.Leaving = nil
	case l.Epoch == a.View.Epoch:
		a.Leaving = &Leaving{Edge: l.Edge, Boot: a.View.Edges[l.Edge].Boot, Until: a.now + LeaveLasts}
	}
}
