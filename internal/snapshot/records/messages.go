package records

import (
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// Up is one message from a farm. Messages arrive whole and in any order, and all
// are safe to repeat. A connection starts with Hello; the farm sends alerts at
// once. Pieces that come before the Welcome wait for it.
type Up struct {
	// N, if not zero, comes back in Down.Saved once all of this message is durable.
	N      uint64  `cbor:"1,keyasint,omitempty"`
	Hello  *Hello  `cbor:"2,keyasint,omitempty"`
	Alerts []Alert `cbor:"3,keyasint,omitempty"`
	Pieces []Piece `cbor:"4,keyasint,omitempty"`
	Status *Status `cbor:"5,keyasint,omitempty"`
	Answer *Answer `cbor:"6,keyasint,omitempty"`
	// Shelves go when they change, and again with the alerts that they name, which could overtake them.
	Shelves []Shelf `cbor:"7,keyasint,omitempty"`
	Marks   []Mark  `cbor:"12,keyasint,omitempty"` // One for each of Pieces, or for Check.
	// Period stands for a RateNote on all of each of Pieces, or of Check.
	Period sample.Time `cbor:"14,keyasint,omitempty"`
	Check  *Check      `cbor:"13,keyasint,omitempty"`
	// Timed stands for a TimedNote in the same way.
	Timed bool `cbor:"23,keyasint,omitempty"`
	// Notes are those of the piece that Check stands for.
	Notes []Gap `cbor:"81,keyasint,omitempty"`
	// Inquiry asks for the Holdings of times that Hello.Wanted left out.
	Inquiry sample.Spans `cbor:"20,keyasint,omitempty"`
	// Recital answers Down.Recite.
	Recital *Recital `cbor:"30,keyasint,omitempty"`
	// Accounts has a version and its accounts, which an edge has had and its ledger has not.
	Accounts *Config `cbor:"130,keyasint,omitempty"`
	// Forgotten lists the alerts that headquarters has asked about or acted on, and that the farm's ledger lacks.
	Forgotten []AlertID `cbor:"31,keyasint,omitempty"`
	// Declined lists those of Down.Pending that the ledger will never take, since it lacks their version of the rule.
	Declined []AlertID `cbor:"45,keyasint,omitempty"`
	// Offsets has the last clock that an admin has set for each turbine. It goes with each connection, and on a change.
	Offsets []Clock `cbor:"32,keyasint,omitempty"`
	// Detour, with Alerts, says that the connection came by a search for an edge with a route. So the link was there before it.
	Detour bool `cbor:"71,keyasint,omitempty"`
	// Unled comes from a messenger every UnledEvery, while its edge has long had no leader.
	Unled bool `cbor:"82,keyasint,omitempty"`
	// Cuts answers those of a Relay that are Unanswered.
	Cuts []CutAnswer `cbor:"83,keyasint,omitempty"`
	// Lists follows a Hello that says so.
	Lists *Lists `cbor:"90,keyasint,omitempty"`
	// Copy stands alone, and needs no Hello. It is an encoded Up whose own way may have failed. It is never acknowledged.
	Copy []byte `cbor:"91,keyasint,omitempty"`
	// Trends stands alone, and is never acknowledged. It is a message of package share. Headquarters speaks first.
	Trends []byte `cbor:"110,keyasint,omitempty"`
	// Courses go once headquarters has their alerts.
	Courses []Course `cbor:"162,keyasint,omitempty"`
	// Storm stands for Alerts, and is decoded as those. A machine of 0.3.0 would acknowledge it unread.
	Storm *Storm[Alert] `cbor:"120,keyasint,omitempty"`
	// Round stands for Pieces, Marks and Periods, and is decoded as those. A machine before Release6 would acknowledge it unread.
	Round *Round `cbor:"21,keyasint,omitempty"`
	// Periods has a Period for each of Pieces.
	Periods []sample.Time `cbor:"22,keyasint,omitempty"`
	// After has a Check or Checked wait for the answers to some earlier messages. If one of those differs, so does this.
	// It needs Welcome.KeepsOrder.
	After   []uint64 `cbor:"24,keyasint,omitempty"`
	Checked *Checked `cbor:"25,keyasint,omitempty"`

	Upgrade *UpgradeUp `cbor:"171,keyasint,omitempty"`
}

// UnledEvery is the time between two messages with Up.Unled.
const UnledEvery = 2 * time.Second

// Check asks whether headquarters has a span already, with exactly some samples. If so, its message counts as saved.
type Check struct {
	_      struct{} `cbor:",toarray"`
	Group  sample.Group
	Span   sample.Span
	Digest uint64
}

// Checked says that headquarters has the late samples for which one Rev of an alert is Checking. It counts
// only for a first record, and only until the connection is replaced or sends another of that alert.
type Checked struct {
	_     struct{} `cbor:",toarray"`
	Alert AlertID
	Rev   int // With NoRev, it only takes back an earlier one.
}

// NoRev is no alert's Rev.
const NoRev = -1

// Hello opens a connection. It replaces the farm's earlier one.
type Hello struct {
	// Release is missing before 0.3.0.
	Release int `cbor:",omitempty"`

	Config int // The version that the farm runs.
	// Digest is that of Recital.Config.
	Digest uint64 `cbor:",omitempty"`
	// Wanted holds every span that the farm may still ship.
	Wanted sample.Spans
	// Waiting lists the alerts that headquarters has, and that the farm has not seen complete.
	Waiting []AlertID
	// Oldest is the time of the earliest alert that the farm remembers. It may have missed revisions of any since.
	Oldest sample.Time `cbor:",omitempty"`
	// LastSaved is of the record that the farm last heard of. Release 0.3.0 sends a time under the key "LastSaved".
	LastSaved *Receipt `cbor:"Receipt,omitempty"`
	// LastCourse is the newest finished course that headquarters has acknowledged. Releases up to 0.6.0 send none.
	LastCourse *CourseReceipt `cbor:",omitempty"`
	// Unsealed says that its configuration has no Seal, as release 0.4.0 drops that.
	Unsealed bool `cbor:",omitempty"`
	// Messenger opens a connection that carries only alerts and Up.Unled, and replaces no other.
	Messenger bool `cbor:",omitempty"`
	// Active has the Rev of each alert that headquarters has acknowledged, and that has not cleared.
	Active map[AlertID]int `cbor:",omitempty"`
	// ListsFollow says that Waiting and Active are long, and come apart, so that nothing waits for them.
	ListsFollow bool `cbor:",omitempty"`
	// TakesEarly says that the farm knows Welcome.IsEarly.
	TakesEarly bool `cbor:",omitempty"`
}

// Lists are those of a Hello.
type Lists struct {
	Waiting []AlertID
	Active  map[AlertID]int
}

// Status is a farm's report on itself, every second or two. The latest At wins.
type Status struct {
	At     sample.Time
	Config int
	// Owes says that headquarters may still lack an alert from before this connection, or from some seconds ago.
	Owes bool `cbor:",omitempty"`
	// Health and Rules are sent every ten seconds, and Rules only where it changed.
	Health *Health      `cbor:",omitempty"`
	Rules  []RuleStatus `cbor:",omitempty"`
}

// Health is the state of a farm's machines and backlog.
type Health struct {
	Epoch        uint64
	Edges        []EdgeHealth
	OpenCuts     int
	BacklogBytes int64        // An estimate of what is left to ship.
	Oldest       sample.Time  // The start of the oldest data that is left to ship.
	LinkBits     float64      // The link's measured rate a second.
	Links        []LinkHealth `cbor:",omitempty"` // Those that the settings name.
	Silent       []int        `cbor:",omitempty"` // The turbines of which no periodic sensor has been heard lately.
	// Unread counts the turbines with whose gateways the farm is far behind, and UnreadFor is how far with the worst.
	Unread    int         `cbor:",omitempty"`
	UnreadFor sample.Time `cbor:",omitempty"`
	// CaughtUpAt is when that will be over, at its pace: sample.Forever if never, and zero if it is too soon to say.
	CaughtUpAt sample.Time `cbor:",omitempty"`
	Troubles   *Troubles   `cbor:",omitempty"`
	// Settings are the ledger's, with no Text.
	Settings FarmSettings `cbor:",omitzero"`
}

// LinkHealth is the state of one of a farm's links.
type LinkHealth struct {
	Name        string
	Up, Metered bool
	Bits        float64
	RoundTrip   sample.Time
}

// EdgeHealth is the state of one edge machine.
type EdgeHealth struct {
	Name   string
	Addr   string `cbor:",omitempty"` // Where its fellows reach it.
	State  string // "live", "joining" or "down".
	Leader bool
	Since  sample.Time // When it entered State.
	Clock  sample.Time // Its clock minus the reporter's.

	HorizonLag                sample.Time
	MemoryBytes               int64
	HoldBytes, HoldBudget     int64
	OutboxBytes, OutboxBudget int64
	SensorsSeen, SensorsDue   int      // On the shards of which it is primary.
	Problems                  []string `cbor:",omitempty"` // Budgets reached and disk errors, in plain words.

	// HoldFrom is since when its log has all that came. HoldDropped says that it once had more.
	HoldFrom    sample.Time `cbor:",omitempty"`
	HoldDropped bool        `cbor:",omitempty"`

	// What the machine lets the process use, or zero if it has not said.
	Cores       int   `cbor:",omitempty"`
	MemoryLimit int64 `cbor:",omitempty"`
	// Busy is how many of those processors it has used in the last minute, or zero.
	Busy float64 `cbor:",omitempty"`
	// Release is that of its program, from 0.4.0 on.
	Release string `cbor:",omitempty"`

	Log *LogHealth `cbor:",omitempty"`
	// Voteless says that its disk takes none of the ledger's entries, so it is no part of a quorum.
	Voteless bool `cbor:",omitempty"`

	Settings SettingsHealth `cbor:",omitzero"`
}

// LogHealth lets headquarters tell that an edge's log is an old copy.
type LogHealth struct {
	_            struct{} `cbor:",toarray"`
	Born, Synced sample.Time
	// Stops is the latest times in which it was closed, as far as it knows.
	Stops sample.Spans
}

// RuleStatus is what one rule watches on one farm.
type RuleStatus struct {
	Rule, Version int
	Watched       int              // Turbines whose value is being tested now.
	Blind         map[string][]int `cbor:",omitempty"` // The other turbines, by reason in plain words.
	Unsure        UnsureInputs     `cbor:",omitempty"`
	Sensors       SensorCounts     `cbor:",omitempty"` // Of the watched turbines on which some have no value.
	WouldFire     int              `cbor:",omitempty"` // Alerts counted in trial.
	Recorded      Recorded         `cbor:",omitzero"`
	Since         sample.Time      // When the rule came into force.
	Unjudged      sample.Spans     `cbor:",omitempty"` // When a budget cost it input, so that it may lack alerts.
	LostDisks     sample.Spans     `cbor:",omitempty"` // When alerts may have been raised that were only on disks which are lost.
	Outlasted     sample.Spans     `cbor:",omitempty"` // The parts of that in which other edges judged all that was acknowledged.
	Predated      *Predated        `cbor:",omitempty"`
	Ambiguous     []Ambiguous      `cbor:",omitempty"`
}

// Former is some versions of rules, and their catalogues.
type Former struct {
	Rules    []*Rule
	Catalogs []*catalog.Catalog
}

// Add adds one, unless that is there.
func (f *Former) Add(rule *Rule, cat *catalog.Catalog) {
	if have, _ := f.Rule(rule.ID, rule.Version); have == nil {
		f.Rules = append(f.Rules, rule)
	}
	if have, _ := f.Rule(rule.ID, rule.Version); have == nil {
		f.Catalogs = append(f.Catalogs, cat)
	}
}

// Rule returns one of them, or nils.
func (f Former) Rule(id, version int) (*Rule, *catalog.Catalog) {
	for _, rule := range f.Rules {
		for _, cat := range f.Catalogs {
			if rule.ID == id && rule.Version == version && rule.Catalog == cat.Version {
				return rule, cat
			}
		}
	}
	return nil, nil
}

// Ahead is headquarters' Rev of an alert, and what had been done to that by then.
type Ahead struct {
	Alert AlertID
	Rev   int
	Deeds []Action `cbor:",omitempty"`
	// Judged is set if headquarters has another judgement of it than was sent. Rev is then -1, so that a farm which doesn't know the field does nothing.
	Judged *Judgement `cbor:",omitempty"`
}

// Down is one message from headquarters, under the same terms as Up.
type Down struct {
	Saved    []uint64  `cbor:"1,keyasint,omitempty"`
	Welcome  *Welcome  `cbor:"2,keyasint,omitempty"`
	Config   *Config   `cbor:"3,keyasint,omitempty"` // Sent while Hello or Status shows an older one.
	Verdicts []Verdict `cbor:"4,keyasint,omitempty"` // On each change, and for Hello.Waiting.
	Relay    *Relay    `cbor:"5,keyasint,omitempty"`
	Ask      *Ask      `cbor:"6,keyasint,omitempty"`
	// Actions and Shelves are sent again until the farm's own records show them.
	Actions []Action `cbor:"7,keyasint,omitempty"`
	Shelves []Shelf  `cbor:"8,keyasint,omitempty"`
	// Unknown asks again for the alerts that a restore has lost or put back to an older state.
	Unknown []AlertID `cbor:"9,keyasint,omitempty"`
	// Differs takes the place of Saved for a message whose Check has failed, or that had a piece
	// which did not match its mark. Such a piece is stored as an open gap.
	Differs []uint64 `cbor:"12,keyasint,omitempty"`
	// Pending hands back alerts that still have no snapshot id. The edges that raised them may be gone.
	// It also answers Alert.Earlier, with the id if there is one.
	Pending []Alert `cbor:"13,keyasint,omitempty"`
	// ByHand has the requests for snapshots that were made at headquarters, until the farm sends them back.
	ByHand   []Alert   `cbor:"20,keyasint,omitempty"`
	Holdings *Holdings `cbor:"21,keyasint,omitempty"`
	// Reopened follows a Welcome that IsEarly.
	Reopened bool `cbor:"22,keyasint,omitempty"`
	// Recite asks for a Recital.
	Recite bool `cbor:"30,keyasint,omitempty"`
	// Former has the versions that raised those of Pending which are from before the farm's ledger.
	Former Former `cbor:"131,keyasint,omitzero"`
	// Ahead answers alerts that the farm has sent in an earlier state than headquarters has.
	Ahead []Ahead `cbor:"130,keyasint,omitempty"`
	// Doubted has the Rev of some alerts at headquarters, and asks for those that have a later one.
	Doubted map[AlertID]int `cbor:"31,keyasint,omitempty"`
	// Offsets hands back Up.Offsets, in case the farm's ledger has been begun again.
	Offsets []Clock `cbor:"32,keyasint,omitempty"`
	// Trends is as in Up.
	Trends []byte `cbor:"110,keyasint,omitempty"`
	// Upgrade answers Up.Upgrade.
	Upgrade *UpgradeDown `cbor:"171,keyasint,omitempty"`
	// Budget goes with each connection, and on a change, once an admin has set one.
	Budget *Budget `cbor:"162,keyasint,omitempty"`
	// Settings goes while the farm's Health shows others.
	Settings *SentSettings `cbor:"180,keyasint,omitempty"`
	// Accounts has only the Version and Access of a configuration that the farm can't take whole.
	Accounts *Config `cbor:"97,keyasint,omitempty"`
}

// Welcome answers Hello.
type Welcome struct {
	Have []Have // What is durable and has no gap, within Hello.Wanted.
	// Seams are those beside which a gap is still to be filled.
	Seams   []Seam    `cbor:",omitempty"`
	Undated []Undated `cbor:",omitempty"`
	// Release is missing from a machine before 0.3.0, which would drop parts of a piece.
	Release int `cbor:",omitempty"`
	// KeepsOrder says that the machine knows Up.After, and makes no Check before it has all that was acknowledged.
	KeepsOrder bool `cbor:",omitempty"`
	// IsEarly says that it has yet to reopen the records which Have may change. The farm must end no cut until Down.Reopened.
	IsEarly bool `cbor:",omitempty"`
}

// Holdings is a Welcome for other times.
type Holdings struct {
	Of      sample.Spans
	Have    []Have
	Seams   []Seam    `cbor:",omitempty"`
	Undated []Undated `cbor:",omitempty"`
}

// Have is the part of a group that headquarters holds.
type Have struct {
	_     struct{} `cbor:",toarray"`
	Group sample.Group
	Spans sample.Spans
}

// Relay is all that other farms' rules need of this one. It is sent when Cuts
// changes, and every two seconds while there are any.
type Relay struct {
	At sample.Time // The latest wins.
	// Cuts lists every cut for which this farm has not yet settled all its parts.
	Cuts []Cut
	// Refounded says that the farm had another ledger before this one. Cuts then has what that one had left to send.
	Refounded bool `cbor:",omitempty"`
	// Heard, with Refounded, is until when headquarters had every alert of that ledger.
	Heard sample.Time `cbor:",omitempty"`
	// LostDisks and Outlasted, with Refounded, are what its earlier ledgers had in each RuleStatus.
	LostDisks, Outlasted sample.Spans `cbor:",omitempty"`
	// PutBack is the last time of which the farm has lost its logs to disk images.
	PutBack sample.Span `cbor:",omitzero"`
	// Checked is the last restart of the farm's edges that headquarters has looked at for that.
	Checked sample.Time `cbor:",omitempty"`
}

// Ask asks for the current value at each step of a rule on one turbine or, if Kinds
// is set, for the current values of those kinds on every turbine. With Reception,
// it asks for that of the turbine, and with Rehearsal for that alone.
type Ask struct {
	N             uint64
	Rule, Turbine int
	Kinds         []sample.KindID `cbor:",omitempty"`
	Reception     bool            `cbor:",omitempty"`
	Rehearsal     *Rehearsal      `cbor:",omitempty"`
	// Replace names an edge that is to be replaced.
	Replace string `cbor:",omitempty"`
	// Version asks for that version of the Rule itself, and Catalog for that of the catalogue.
	Version, Catalog int `cbor:",omitempty"`
	// Recount is answered with Receipts, and with none at its end.
	Recount *Recount `cbor:",omitempty"`
	// Settings asks for the ledger's.
	Settings bool `cbor:",omitempty"`
	// Bundle asks for a part of a support bundle.
	Bundle *BundleAsk `cbor:",omitempty"`
}

// AnswerWithin is how long a farm has to answer an Ask.
const AnswerWithin = 10 * time.Second

// Answer answers an Ask.
type Answer struct {
	N         uint64
	Probes    []Probe
	Readings  []Reading  `cbor:",omitempty"`
	Reception *Reception `cbor:",omitempty"`
	Rehearsed *Rehearsed `cbor:",omitempty"`
	Error     string     `cbor:",omitempty"`
	Receipts  []Receipt  `cbor:",omitempty"`
	// Courses has the Rev of each receipt's course, if it has one.
	Courses map[AlertID]sample.Time `cbor:",omitempty"`
	// Objection says why replacing the edge may lose samples.
	Objection string `cbor:",omitempty"`
	// These are nil if the farm doesn't have what was asked for.
	Rule    *Rule            `cbor:",omitempty"`
	Catalog *catalog.Catalog `cbor:",omitempty"`

	Settings *FarmSettings `cbor:",omitempty"`
	Bundle   *BundlePart   `cbor:",omitempty"`
}

// Reading is the latest value of each of a group's sensors, NaN where it is unknown.
type Reading struct {
	_      struct{} `cbor:",toarray"`
	Group  sample.Group
	Values []float64
}

// Probe is one value within a running rule.
type Probe struct {
	Step  string // "read", a gate's or step's text, or a test's.
	Key   plan.Key
	Time  sample.Time
	Value float64 // NaN when unknown.
	Note  string  `cbor:",omitempty"` // Why it is unknown, or how long a test has held.
}
