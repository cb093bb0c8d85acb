// Package oldstate is a farm's ledger as release 0.1.0 kept it, for replaying that release's entries.
//
// Never change what a command does here. Snapshot ids and revisions follow from it, and those have
// been shown. Also, one edge may replay an entry that another has in a snapshot, and they must agree.
package oldstate

import (
	"cmp"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/upgrade/level3"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// State is the whole of the ledger's state. records.Marshal encodes it.
type State struct {
	Farm int
	// Incarnation is random, so that a farm that is set up anew repeats no snapshot id.
	Incarnation string
	View        level3.View
	// Started is when the farm first had both a view and a catalogue.
	Started sample.Time
	CutsAt  uint64 // The last ledger index that changed the cuts.

	Config    *records.Config
	Catalogs  map[int]*catalog.Catalog // Every version that Rules refers to.
	Rules     map[int]*records.Rule    // By watch: those that run, or that Alerts refers to.
	Watches   map[int]*Watch
	Lines     map[int]*Line
	LastWatch int
	Clears    int `cbor:",omitempty"` // Counts the episodes that people have cleared.
	// Ended has the watches under which an edge may yet turn out to have shown an alert.
	Ended map[int]Ended `cbor:",omitempty"`

	Alerts       map[records.AlertID]*Alert
	Order        []records.AlertID        // Of commitment.
	Unsent       map[records.AlertID]bool // Headquarters lacks the latest Rev.
	Unsealed     map[records.AlertID]bool
	Open         level3.Open
	LastSnapshot int
	Cuts         map[string]*level3.Cut
	Shelves      []records.Shelf

	// Relayed is the revision of each of headquarters' cuts that has been taken in.
	Relayed map[string]int
	RelayAt sample.Time
}

// New returns the state of a farm to which nothing has happened.
func New(farm int) *State {
	return &State{
		Farm: farm, Catalogs: map[int]*catalog.Catalog{}, Rules: map[int]*records.Rule{},
		Watches: map[int]*Watch{}, Lines: map[int]*Line{}, Alerts: map[records.AlertID]*Alert{},
		Unsent: map[records.AlertID]bool{}, Unsealed: map[records.AlertID]bool{}, Cuts: map[string]*level3.Cut{},
	}
}

// Command is one ledger entry. Every command is safe to apply twice.
type Command struct {
	Now      sample.Time        // The proposer's clock.
	View     *level3.ViewChange `cbor:",omitempty"`
	Config   *records.Config    `cbor:",omitempty"`
	Progress *Progress          `cbor:",omitempty"`
	Sent     []level3.Sent      `cbor:",omitempty"`
	Verdicts []records.Verdict  `cbor:",omitempty"`
	Settled  []level3.Settled   `cbor:",omitempty"`
	Relay    *records.Relay     `cbor:",omitempty"`
	Actions  []records.Action   `cbor:",omitempty"`
	Shelves  []records.Shelf    `cbor:",omitempty"`
}

// Apply applies the command at a ledger index.
func (s *State) Apply(index uint64, c *Command) {
	a := applier{State: s, index: index, now: c.Now}
	if c.View != nil {
		a.changeView(c.View)
	}
	if c.Config != nil {
		a.configure(c.Config)
	}
	if s.Started == 0 && s.View.Epoch > 0 && s.Config != nil {
		s.Started = max(c.Now, s.View.At)
	}
	if c.Progress != nil {
		a.progress(c.Progress)
	}
	if c.Relay != nil {
		a.relay(c.Relay)
	}
	for _, sent := range c.Sent {
		a.sent(sent)
	}
	for _, verdict := range c.Verdicts {
		a.verdict(verdict)
	}
	for _, settled := range c.Settled {
		a.settle(settled)
	}
	for _, action := range c.Actions {
		a.act(action)
	}
	for _, shelf := range c.Shelves {
		a.shelve(shelf)
	}
}

// applier is one command's work on the state.
type applier struct {
	*State
	index uint64
	now   sample.Time
}

// Catalog returns the catalogue in force, or nil.
func (s *State) Catalog() *catalog.Catalog {
	if s.Config == nil {
		return nil
	}
	return s.Config.Catalog
}

func (a *applier) changeView(c *level3.ViewChange) {
	if c.Epoch != a.View.Epoch {
		return
	}
	a.View = level3.View{Epoch: c.Epoch + 1, At: a.now, Edges: c.Edges}
	a.Incarnation = cmp.Or(a.Incarnation, c.Incarnation)
}
