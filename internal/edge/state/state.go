package state

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// State is the whole of the ledger's state. records.Marshal encodes it.
type State struct {
	Farm int
	// Incarnation is the random part of the snapshot ids that releases before 0.5.0 gave.
	Incarnation string
	// Index is that of the last command, and Now the latest time that any command bore.
	Index uint64
	Now   sample.Time
	// LevelledAt is the end of the time that release 0.2.0 or an earlier one judged. Tasks must find the same alerts there.
	LevelledAt sample.Time `cbor:",omitempty"`
	// Logic5At is the same for release 0.4.0. It is zero until a later one has proposed a command.
	Logic5At sample.Time `cbor:",omitempty"`
	// Started is when the farm first had both a view and a catalogue.
	Started sample.Time
	// Deaf is when no edge heard a gateway or another edge, and the ledger stood still. That is nobody's silence.
	Deaf        sample.Spans
	Standstills []Standstill `cbor:",omitempty"`

	View View
	// Eased is how much of its work each slow edge has given up, since the index EasedAt.
	Eased   presence.Eased `cbor:",omitempty"`
	EasedAt uint64         `cbor:",omitempty"`

	Joined map[string]sample.Time // When each edge was first in a view.
	// Retired is when edges were retired.
	Retired []sample.Time
	// Outlasted is the parts of LostDisks in which the other edges judged all that was acknowledged.
	Outlasted sample.Spans `cbor:",omitempty"`
	// LostDisks is when alerts may have been raised that were only on disks which are lost.
	LostDisks sample.Spans    `cbor:",omitempty"`
	Disks     map[string]Disk `cbor:",omitempty"`
	Census    Census
	// WholeLogs has what edges have said of their disks before this ledger started.
	WholeLogs []WholeLog `cbor:",omitempty"`
	// Vouched is the last restart of the edges of which headquarters says that it was no more than that.
	Vouched sample.Time `cbor:",omitempty"`
	// PutBack is the last time of which headquarters says that the farm has lost its logs to disk images.
	PutBack sample.Span    `cbor:",omitzero"`
	Era     Era            `cbor:",omitzero"`
	Leaving *Leaving       `cbor:",omitempty"`
	Lanes   map[int][]Lane // By turbine.
	// FansOut says that the lanes of turbines that are dealt out together have different second choices.
	FansOut bool `cbor:",omitempty"`
	// PlacedAt is the last index at which a lane moved, RoutingAt at which anything in Changes.Routing
	// changed, and CutsAt at which the cuts did.
	PlacedAt, RoutingAt, CutsAt uint64

	Config    *records.Config
	Catalogs  map[int]*catalog.Catalog // Every version that Rules refers to.
	Rules     map[int]*records.Rule    // By watch: those that Lines or Alerts refer to.
	Lines     map[int]*Line
	Tasks     map[Slot]*Task
	Folds     []*Fold `cbor:",omitempty"`
	LastWatch int
	Clocks    map[int][]records.Clock // By turbine.
	Delays    map[string]Delays       `cbor:",omitempty"` // By edge.
	Lags      Lags                    `cbor:",omitempty"`
	LateRuns  LateRuns                `cbor:",omitempty"`
	Births    Births                  `cbor:",omitempty"`
	Notes     Notes                   `cbor:",omitempty"`
	Outages   Outages                 `cbor:",omitempty"`
	Lapses    Lapses                  `cbor:",omitempty"`
	Imports   []Import                `cbor:",omitempty"` // Oldest first.
	Dropped   catalog.Dropped         `cbor:",omitempty"`
	Undated   []Undated               `cbor:",omitempty"`
	Doubts    []Doubt                 `cbor:",omitempty"` // Those by which alerts are InDoubt.

	PastBacklogs []PastBacklog `cbor:",omitempty"`

	// Usual is, by edge, the waiver of all its tasks but those on the turbines in Unusual, and those in Waivers.
	Usual   map[string]Waiver
	Unusual map[string]map[int]Waiver
	Waivers map[Slot]Waiver
	Late    []Late // By rising index, until every waiver has seen them.
	LateAt  uint64 // The index of the last that was listed.
	// Audited is, by edge, how far its log holds nothing late that Late has not listed.
	Audited map[string]Audited
	// Accounted is, by edge, the time up to which it has told of all that it heard.
	Accounted map[string]sample.Time `cbor:",omitempty"`
	// Strayed is, by edge, when it lately took entries that may be on its disk alone.
	Strayed map[string]sample.Spans `cbor:",omitempty"`
	Lives   []Life                  `cbor:",omitempty"` // The latest last.
	// Apart holds, for each edge that is away, the times of the alerts that it may have raised meanwhile.
	Apart map[string]sample.Span `cbor:",omitempty"`
	// Unjudged is the latest input that came too late to be judged.
	Unjudged   *Late
	UnjudgedAt sample.Time

	Alerts map[records.AlertID]*Alert
	Order  []records.AlertID        // Of commitment.
	Unsent map[records.AlertID]bool // Headquarters lacks the latest Rev. MarkUnsent adds to it.
	// Unsealed has the alerts whose stages await markers, with the least edition that their seals must have.
	Unsealed map[records.AlertID]uint64
	// Outdated has the alerts that wait for late samples to reach headquarters.
	Outdated map[records.AlertID]Outdated `cbor:",omitempty"`
	// Forgotten has the alerts that were dropped while some edge was away. It may return with one of them.
	// Each has the index at which it was. ForgotThrough is the latest end of any alert that was ever dropped.
	Forgotten     map[records.AlertID]uint64
	ForgotThrough sample.Time
	Shelves       []records.Shelf
	// Clears has the alerts that people have cleared, by the time from which that counts.
	Clears map[sample.Time][]records.AlertID `cbor:",omitempty"`

	// Following has the alerts whose courses have been opened. Those that had ended by FollowsFrom get none.
	Following   map[records.AlertID]Following `cbor:",omitempty"`
	FollowsFrom sample.Time                   `cbor:",omitempty"`
	Spending    Spending                      `cbor:",omitzero"`
	Recordings  map[int]Recordings            `cbor:",omitempty"` // By rule.

	Turn     Turn                 `cbor:",omitzero"`
	Settings records.FarmSettings `cbor:",omitzero"`

	Open         cut.Open
	LastSnapshot int
	Cuts         map[string]*cut.Cut
	Past         []*Past // What recent snapshots have asked for, oldest first.
	// Relayed is the revision of each of headquarters' cuts that has been taken in.
	Relayed map[string]int
	RelayAt sample.Time

	duties func() map[Share]*Duty
	news   News // Of Unsent.
	lineup *lineup
}

// New returns the state of a farm to which nothing has happened.
func New(farm int) *State {
	return &State{
		Farm: farm, Joined: map[string]sample.Time{}, Lanes: map[int][]Lane{}, Catalogs: map[int]*catalog.Catalog{}, Rules: map[int]*records.Rule{},
		Lines: map[int]*Line{}, Tasks: map[Slot]*Task{}, Clocks: map[int][]records.Clock{},
		Usual: map[string]Waiver{}, Unusual: map[string]map[int]Waiver{},
		Waivers: map[Slot]Waiver{}, Audited: map[string]Audited{}, Forgotten: map[records.AlertID]uint64{},
		Alerts: map[records.AlertID]*Alert{}, Unsent: map[records.AlertID]bool{}, Unsealed: map[records.AlertID]uint64{},
		Cuts: map[string]*cut.Cut{},
	}
}

// Command is one ledger entry. Every command is safe to apply twice.
type Command struct {
	Now      sample.Time       // The proposer's clock.
	View     *ViewChange       `cbor:",omitempty"`
	Easing   *Easing           `cbor:",omitempty"`
	Config   *records.Config   `cbor:",omitempty"`
	Census   *Census           `cbor:",omitempty"`
	Leave    *Leave            `cbor:",omitempty"`
	Claims   []Claim           `cbor:",omitempty"`
	Clock    *records.Clock    `cbor:",omitempty"`
	Birth    *Birth            `cbor:",omitempty"`
	Note     *Note             `cbor:",omitempty"`
	Outages  Outages           `cbor:",omitempty"`
	Report   *Report           `cbor:",omitempty"`
	Progress *Progress         `cbor:",omitempty"`
	Notices  []Notice          `cbor:",omitempty"`
	Lost     []Late            `cbor:",omitempty"`
	Sent     []Sent            `cbor:",omitempty"`
	Verdicts []records.Verdict `cbor:",omitempty"`
	Unsaved  []records.AlertID `cbor:",omitempty"`
	Settled  []Settled         `cbor:",omitempty"`
	Updated  []Updated         `cbor:",omitempty"`
	Relay    *records.Relay    `cbor:",omitempty"`
	Actions  []records.Action  `cbor:",omitempty"`
	Ahead    []records.Ahead   `cbor:",omitempty"`
	Shelves  []records.Shelf   `cbor:",omitempty"`
	ByHand   []records.Alert   `cbor:",omitempty"`
	Trends   *TrendFindings    `cbor:",omitempty"`
	Follow   *Follow           `cbor:",omitempty"`
	Budget   *int64            `cbor:",omitempty"` // For Spending.
	Turn     *Turn             `cbor:",omitempty"`
	// Settings replaces the farm's.
	Settings *records.FarmSettings `cbor:",omitempty"`
	// Follows comes with a view whose proposer's release follows faults.
	Follows bool `cbor:",omitempty"`
	// FansOut comes with a view, and sets the state's.
	FansOut bool `cbor:",omitempty"`
	// AskedHere is a snapshot by hand that headquarters has not counted.
	AskedHere *records.Alert `cbor:",omitempty"`
	// Ambiguous comes from the edge that is about to log such samples.
	Ambiguous *Ambiguous `cbor:",omitempty"`
	// HandedBack says that the notices come from headquarters, since no edge in reach has committed them.
	HandedBack bool `cbor:",omitempty"`
	// Former comes with those that are from before this ledger.
	Former records.Former `cbor:",omitzero"`
	// Release moves a share to its first choice.
	Release *Share `cbor:",omitempty"`
	// WholeLog comes from an edge whose last ledger was dropped.
	WholeLog *WholeLog `cbor:",omitempty"`
	// Woken says that the proposer has just woken from a long freeze.
	Woken bool `cbor:",omitempty"`
	// DatesReversals has alerts say when they were Reopened and Rejudged.
	DatesReversals bool `cbor:",omitempty"`
	// NotesRegained has an import note the kinds that it gives back, and the marks that it changes.
	NotesRegained bool `cbor:",omitempty"`
	// TurnBack says that Now is right, and that the ledger's time is ahead of it.
	TurnBack bool `cbor:",omitempty"`
	// Logic is the proposer's. An entry that release 0.4.0 wrote has zero, and must lead to the decisions that it did then.
	Logic Logic `cbor:",omitempty"`
}

// Changes tells what a command changed.
type Changes struct {
	Routing bool // The view, the catalogue, the lanes or the tasks.
	Cuts    bool
	Late    bool
	Sealing bool // The unsealed alerts.
	Alerts  []AlertChange
}

// AlertChange is an alert before and after. Before is nil for a new one.
type AlertChange struct {
	Before, After *Alert
	Unseen        bool // Nothing has changed that people are shown.
}

// applier is one command's work on the state.
type applier struct {
	*State
	Changes Changes
	now     sample.Time
	logic   Logic
	// datesReversals is its command's.
	datesReversals bool
	// notesRegained is its command's too.
	notesRegained bool
	// regrouped says that it may have given any share new tasks, and unfolded that some have no owner yet.
	regrouped, unfolded bool
	// These save a storm's alerts from each doing the same. owedLate is nil until it has been worked out.
	lastPicture picture
	owedLate    map[int]*owed
	released    *Share
	// overrun is nil until it has been worked out too.
	overrun overruns
	// lateChanges is by snapshot.
	lateChanges map[string]*lateChanges
}

// Apply applies the command at a ledger index.
func (s *State) Apply(index uint64, c *Command) Changes {
	a := applier{State: s, now: c.Now, logic: c.Logic, datesReversals: c.DatesReversals, notesRegained: c.NotesRegained, released: c.Release}
	s.Index = index
	a.noteLogic(c)
	if s.duties == nil || s.Started == 0 || c.Config != nil || c.TurnBack {
		a.regroup()
	}
	if c.TurnBack {
		a.turnBack()
	}
	if s.trustsClockOf(c) {
		a.noteTime(c)
	}
	a.route(c)
	a.countCopies(c)
	if c.Clock != nil {
		s.Clocks[c.Clock.Turbine] = records.AddClock(s.Clocks[c.Clock.Turbine], *c.Clock)
	}
	if c.Turn != nil {
		a.takeTurn(*c.Turn)
	}
	if c.Settings != nil {
		s.Settings = *c.Settings
	}
	if c.Ambiguous != nil {
		a.noteAmbiguous(c.Ambiguous)
	}
	if c.Birth != nil {
		s.Births = s.Births.With(*c.Birth)
	}
	if c.Note != nil {
		s.Notes = s.Notes.With(c.Note, index)
	}
	if len(c.Outages) > 0 {
		s.Outages = s.Outages.With(c.Outages, s.Now)
	}
	if c.Report != nil {
		a.report(c.Report)
	}
	if c.Progress != nil {
		a.progress(c.Progress)
	}
	if c.Trends != nil {
		a.findOnTrends(c.Trends)
	}
	for _, late := range c.Lost {
		a.noteLost(late)
	}
	for i := range c.Notices {
		if c.HandedBack {
			a.noteApart(&c.Notices[i])
		}
		a.notice(&c.Notices[i], c.Former)
		a.takeCourse(&c.Notices[i])
	}
	a.outdateUnfinished()
	a.hearFromHQ(c)
	a.keepCourses(c)
	if a.unfolded {
		a.placeTasks()
	}
	a.prune()
	if a.Changes.Routing {
		s.RoutingAt = index
	}
	if a.Changes.Cuts {
		s.CutsAt = index
	}
	return a.Changes
}

// trustsClockOf reports whether a command is from the leader or a live edge. Any other's clock may be wrong.
func (s *State) trustsClockOf(c *Command) bool {
	return c.View != nil || c.Report != nil && s.View.Works(c.Report.Edge, c.Report.As) || c.Progress != nil && s.View.Works(c.Progress.Edge, c.Progress.As)
}

// route applies the parts of a command that can move work.
func (a *applier) route(c *Command) {
	if c.View != nil {
		a.changeView(c.View)
		a.FansOut = a.FansOut || c.FansOut && a.Changes.Routing
	}
	if c.Easing != nil {
		a.ease(c.Easing)
	}
	if c.Config != nil {
		a.configure(c.Config)
	}
	if a.View.Epoch == 0 || a.Config == nil {
		return
	}
	for _, claim := range c.Claims {
		a.claim(claim)
	}
	if a.Started == 0 {
		a.Started = max(c.Now, a.View.At)
		a.Changes.Cuts = true // So that the uplink looks for alerts from before.
	}
	if a.Changes.Routing = a.Changes.Routing || c.Release != nil; a.Changes.Routing {
		a.placeLanes()
		a.placeTasks()
	}
}

func (a *applier) hearFromHQ(c *Command) {
	if c.Relay != nil {
		a.relay(c.Relay)
		a.noteLostLedger(c.Relay)
	}
	for _, sent := range c.Sent {
		a.sent(sent)
	}
	for _, verdict := range c.Verdicts {
		a.verdict(verdict)
	}
	a.unsave(c.Unsaved)
	for _, settled := range c.Settled {
		a.settle(settled)
	}
	for _, u := range c.Updated {
		a.updated(u)
	}
	for _, ahead := range c.Ahead {
		a.catchUp(ahead)
	}
	for _, action := range c.Actions {
		a.act(action)
	}
	for _, shelf := range c.Shelves {
		a.shelve(shelf)
	}
	for _, asked := range c.ByHand {
		a.takeByHand(asked)
	}
	if c.AskedHere != nil {
		a.takeAskedHere(c.AskedHere)
	}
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

// ConfigVersion returns the version of the configuration in force, or zero.
func (s *State) ConfigVersion() int {
	if s.Config == nil {
		return 0
	}
	return s.Config.Version
}
