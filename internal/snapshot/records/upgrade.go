package records

import (
	"github.com/windsnap/windsnap/internal/base/signed"
	"github.com/windsnap/windsnap/internal/sample"
)

// UpgradeUp stands alone in an Up, and is never acknowledged. A farm speaks first, with a report.
type UpgradeUp struct {
	Report *Programs `cbor:",omitempty"`
	// Wants has parts with no data. Each is answered once.
	Wants []PackagePart `cbor:",omitempty"`
}

// UpgradeDown has the farm's order, after its first report and on each change, or else a part.
type UpgradeDown struct {
	Order *UpgradeOrder `cbor:",omitempty"`
	// Count rises with each order of a connection.
	Count int          `cbor:",omitempty"`
	Part  *PackagePart `cbor:",omitempty"`
}

// PackagePart is of the body with some digest. An answer has no data if headquarters lacks it.
type PackagePart struct {
	Sum    string
	Number int
	Data   []byte `cbor:",omitempty"`
}

// UpgradeGoal is what an order asks of each edge.
type UpgradeGoal string

// The goals. A farm that has had no order has none.
const (
	RunRelease   UpgradeGoal = "run"
	FinalRelease UpgradeGoal = "final" // Run it, and give up the way back.
	UndoOrder    UpgradeGoal = "undo"  // Go back, if this order has brought the program.
	LeaveRelease UpgradeGoal = "back"  // Go back, whichever has.
)

// UpgradeOrder stands until the next, so it also reaches edges that are added or replaced.
type UpgradeOrder struct {
	ID      sample.Time // When its upgrade was started.
	Goal    UpgradeGoal
	Release string
	Heads   []signed.Head `cbor:",omitempty"` // One for each processor.
	// Trial is how long an edge must be well before the next has its turn.
	Trial sample.Time
}

// Installs reports whether edges that lack the release should get it.
func (o *UpgradeOrder) Installs() bool {
	return o != nil && (o.Goal == RunRelease || o.Goal == FinalRelease)
}

// Programs is what all of a farm's edges run. The latest At of a connection wins.
type Programs struct {
	At    sample.Time
	Edges []EdgeProgram
}

// EdgeProgram is what one edge runs. One that is Away has only its name.
type EdgeProgram struct {
	Name string
	Away bool `cbor:",omitempty"`
	signed.Machine
	// Kept is the release that it can go back to, and From the order that has brought the one that it runs.
	Kept    string      `cbor:",omitempty"`
	From    sample.Time `cbor:",omitempty"`
	OnTrial bool        `cbor:",omitempty"`
	// Failure says why it has gone back for good from the program of the order Failed.
	Failed  sample.Time `cbor:",omitempty"`
	Failure string      `cbor:",omitempty"`

	// It has the first Parts of the body with the digest Sum.
	Sum   string `cbor:",omitempty"`
	Parts int    `cbor:",omitempty"`
	// The rest is about the order For. Ready says that it only needs its turn, and Trouble what holds it up.
	For     sample.Time `cbor:",omitempty"`
	Ready   bool        `cbor:",omitempty"`
	Refusal string      `cbor:",omitempty"`
	Trouble string      `cbor:",omitempty"`
}

// Runs reports whether the edge has passed its trial with a release.
func (e *EdgeProgram) Runs(release string) bool { return e.Release == release && !e.OnTrial }

// MustLeave reports whether an order asks the edge to go back, and it can.
func (e *EdgeProgram) MustLeave(o *UpgradeOrder) bool {
	return o != nil && e.Kept != "" && e.Release == o.Release && (o.Goal == LeaveRelease || o.Goal == UndoOrder && e.From == o.ID)
}
