// Package state is the state that a farm's ledger replicates: who is up, which rules
// run, episodes, alerts, cuts and waivers. Applying equal commands to equal states
// gives equal states. It does no I/O and reads no clock, and callers do the locking.
package state

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// State is the whole of the ledger's state. report.Marshal encodes it.
type State struct {
	Farm int
	// Incarnation is random, so that a farm that is set up anew repeats no snapshot id.
	Incarnation string
	View        View
	// Started is when the farm first had both a view and a catalogue.
	Started sample.Time
	// Restarted is the time of the last view that kept no live process of the one before.
	Restarted sample.Time `cbor:",omitempty"`
	// RoutingAt and CutsAt are the last ledger indexes that made those Changes.
	RoutingAt, CutsAt uint64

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
	Open         cut.Open
	LastSnapshot int
	Cuts         map[string]*cut.Cut
	Shelves      []records.Shelf

	// Relayed is the revision of each of headquarters' cuts that has been taken in.
	Relayed       map[string]int
	RelayAt       sample.Time
	RemoteWaivers map[int]sample.Time
}

// New returns the state of a farm to which nothing has happened.
func New(farm int) *State {
	return &State{
		Farm: farm, Catalogs: map[int]*catalog.Catalog{}, Rules: map[int]*records.Rule{},
		Watches: map[int]*Watch{}, Lines: map[int]*Line{}, Alerts: map[records.AlertID]*Alert{},
		Unsent: map[records.AlertID]bool{}, Unsealed: map[records.AlertID]bool{}, Cuts: map[string]*cut.Cut{},
	}
}

// Command is one ledger entry. Every command is safe to apply twice.
type Command struct {
	Now      sample.Time       // The proposer's clock.
	View     *ViewChange       `cbor:",omitempty"`
	Config   *records.Config   `cbor:",omitempty"`
	Progress *Progress         `cbor:",omitempty"`
	Sent     []Sent            `cbor:",omitempty"`
	Verdicts []records.Verdict `cbor:",omitempty"`
	Settled  []Settled         `cbor:",omitempty"`
	Relay    *records.Relay    `cbor:",omitempty"`
	Actions  []records.Action  `cbor:",omitempty"`
	Shelves  []records.Shelf   `cbor:",omitempty"`
}

// Changes tells what a command changed.
type Changes struct {
	Routing bool // The view, the catalogue or the watches.
	Cuts    bool
	Sealing bool // The set of unsealed alerts.
	Alerts  []AlertChange
}

// AlertChange is an alert before and after. Before is nil for a new one.
type AlertChange struct{ Before, After *Alert }

// Apply applies the command at a ledger index.
func (s *State) Apply(index uint64, c *Command) Changes {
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
	if a.Changes.Routing {
		s.RoutingAt = index
	}
	if a.Changes.Cuts {
		s.CutsAt = index
	}
	return a.Changes
}

// applier is one command's work on the state.
type applier struct {
	*State
	Changes Changes
	index   uint64
	now     sample.Time
}

// Catalog returns the catalogue in force, or nil.
func (s *State) Catalog() *catalog.Catalog {
	if s.Config == nil {
		return nil
	}
	return s.Config.Catalog
}

// CutList returns the open cuts by id.
func (s *State) CutList() []*cut.Cut {
	var out []*cut.Cut
	for _, id := range slices.Sorted(maps.Keys(s.Cuts)) {
		out = append(out, s.Cuts[id])
	}
	return out
}

// Groups lists a part's groups in every catalogue that is still in use, so that an
// edit of the catalogue takes nothing from a cut that is open.
func (s *State) Groups(part *plan.Part) []sample.Group {
	var out []sample.Group
	for _, cat := range s.Catalogs {
		out = append(out, part.Groups(cat)...)
	}
	if len(s.Catalogs) > 1 {
		slices.SortFunc(out, func(a, b sample.Group) int { return cmp.Or(a.Turbine-b.Turbine, int(a.Kind)-int(b.Kind)) })
	}
	return slices.Compact(out)
}

// AllGroups is Groups of the whole farm.
func (s *State) AllGroups() []sample.Group {
	all, turbines := plan.Part{Farm: s.Farm}, map[int]bool{}
	for _, cat := range s.Catalogs {
		for _, t := range cmp.Or(cat.Farm(s.Farm), &catalog.Farm{}).Turbines {
			turbines[t.ID] = true
		}
	}
	for _, kind := range s.Catalog().Kinds {
		all.Kinds = append(all.Kinds, kind.ID)
	}
	all.Turbines = slices.Sorted(maps.Keys(turbines))
	return s.Groups(&all)
}

// ConfigVersion returns the version of the configuration in force, or zero.
func (s *State) ConfigVersion() int {
	if s.Config == nil {
		return 0
	}
	return s.Config.Version
}
