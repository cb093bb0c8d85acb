package model

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Fleet is the health of what a node can see.
type Fleet struct {
	HQ    []records.EdgeHealth // Name, State, Leader, Since and Problems. Empty at a farm.
	Farms []Farm               // One that has never been heard from may be left out.
	// Restored is when headquarters last found that it had gone back, as by a restore, or zero.
	Restored    sample.Time
	BackedUp    sample.Time   // The time of the last scheduled backup, or zero.
	Undelivered []Undelivered // Only at headquarters.
	Upgrade     string        // As in api.Fleet.
	Upgrading   []int         // The farms whose edges restart for it now.
}

// Farm is the latest that is known of one farm.
type Farm struct {
	ID          int
	LinkUp      bool
	Behind      bool        // It may have alerts that headquarters lacks, although its link is up.
	LastContact sample.Time // When a message last crossed the link.
	Config      int
	Release     int // As records.Release, if headquarters has heard it.
	Health      records.Health
	HealthAt    sample.Time          // When headquarters took it.
	Rules       []records.RuleStatus // All of them.
	// Shelves has the farm's copy of each shelf, by id, as it last told headquarters.
	Shelves map[string]ShelfCopy
	// ReceivedBytes counts the messages that this headquarters process has had from the farm.
	ReceivedBytes int64
}

// IsHeard reports whether headquarters has the farm's reports as they are made.
func (f *Farm) IsHeard() bool { return f.LinkUp && !f.Behind }

// IsCounted reports whether the figures that come from the farm's ledger are as they are now. That takes a leader with a quorum.
// One that has lost its quorum may keep its link, and goes on reporting what the ledger last had.
func (f *Farm) IsCounted(atHQ bool) bool {
	voters, isLed := 0, false
	for i := range f.Health.Edges {
		if edge := &f.Health.Edges[i]; edge.State != "down" {
			if isLed = isLed || edge.Leader; !edge.Voteless {
				voters++
			}
		}
	}
	return isLed && 2*voters > len(f.Health.Edges) && (!atHQ || f.IsHeard())
}

// ShelfCopy is what matters of the version of a shelf that a farm has.
type ShelfCopy struct{ Changed, Until sample.Time }

// Farm returns what is known of a farm, which may be nothing.
func (f *Fleet) Farm(id int) Farm {
	if i := slices.IndexFunc(f.Farms, func(farm Farm) bool { return farm.ID == id }); i >= 0 {
		return f.Farms[i]
	}
	return Farm{ID: id}
}
