// Package records holds the records that a farm and headquarters exchange and
// store, and the messages that carry them over the link. It does no I/O.
package records

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// Config is what headquarters wants every farm to run.
type Config struct {
	Version int // Rises with every change.
	Catalog *catalog.Catalog
	Rules   []Rule // All checked against Catalog.
	Access  []byte // Users, tokens and revocations, as package access encodes them.
	// Floor is the least that a new rule's id, or a removed rule's next version, may be.
	// Farms may have used lower ones before headquarters was restored from a backup.
	Floor int `cbor:",omitempty"`
	// Refounded is as in Relay, and is set in the first one that a new ledger gets. That must know it before it judges or cuts anything.
	Refounded bool `cbor:",omitempty"`
	// Seal is for its Wordings, and is set on the link.
	Seal Signed `cbor:",omitzero"`
}

// Rule is one version of a rule. A new catalogue makes a new version of every rule.
type Rule struct {
	ID, Version int
	Name, Text  string
	Catalog     int  // The catalogue version of Plan.
	Trial       bool // Count what it would raise, and raise nothing.
	Test        bool `cbor:",omitempty"` // Made to test an installation.
	Plan        plan.Plan
	// Origin is the version that last changed the condition, if that is not this one.
	Origin int `cbor:",omitempty"`
	// StandIns stay at headquarters. A farm gets the rule as At gives it.
	StandIns []StandIn `cbor:",omitempty"`
}

// AlertID follows from what fired and when, so a replay finds the same id.
type AlertID uint64

// String gives the id as the API shows it.
func (id AlertID) String() string { return fmt.Sprintf("a%016x", uint64(id)) }

// Alert is one alert and all that the farm has since learnt about it.
type Alert struct {
	Farm          int
	Rule, Version int
	Key           plan.Key
	Severity      plan.Severity
	Time          sample.Time // Of the sample that made the rule true.
	Value         float64
	Raised        sample.Time // When the detector fired.
	DataFrom      sample.Time // For plan.Scope.
	Lead          sample.Time `cbor:",omitempty"` // For plan.ReachBack: what its farm's cut asked for.
	Snapshot      string      `cbor:",omitempty"` // Empty only until the ledger commits the alert.
	ByHand        *ByHand     `cbor:",omitempty"` // Set if it is no alert, but a request for a snapshot.
	// SilentSince, for a silence, is when its last sample arrived, or when its count began afresh after that.
	SilentSince sample.Time `cbor:",omitempty"`
	// OnTrends says that its rule is, and so raises it minutes after its Time.
	OnTrends bool `cbor:",omitempty"`
	// Twin says that a cut-off edge had raised the same key at the same time, under a version that was no longer in force.
	Twin bool `cbor:",omitempty"`
	// Shelved is not the ledger's to decide. Each machine that shows the alert works it out, with Shelves.Cover.
	Shelved bool `cbor:",omitempty"`
	// Resent is set only on the link. It says that headquarters has acknowledged the alert before.
	Resent bool `cbor:",omitempty"`
	// Earlier is set only on the link. It says that the alert is from before its farm's ledger, which waits for headquarters to hand it back.
	Earlier bool `cbor:",omitempty"`
	// EndPending is set only on the link. It says that an edge has shown the end, which the farm's ledger lacks.
	EndPending bool `cbor:",omitempty"`
	// DatesReversals is set only on the link, for an alert that has changed. It says that its farm's release sets Reopened and Rejudged.
	DatesReversals bool `cbor:",omitempty"`
	// RuleSum is Rule.Sum of what its farm ran. It is set on the link, from release 0.4.0 on, and headquarters keeps it.
	RuleSum uint32 `cbor:",omitempty"`

	// Rev counts changes to the fields below. The highest wins.
	Rev       int         `cbor:",omitempty"`
	Cleared   sample.Time `cbor:",omitempty"`
	ClearedBy string      `cbor:",omitempty"` // A person, or why else it ended; empty when the value recovered.
	Unchecked bool        `cbor:",omitempty"` // Active, but its "only while" is false or part of its group has no value.
	Ack       *Ack        `cbor:",omitempty"` // The earliest.
	Remarks   []Action    `cbor:",omitempty"` // The clears and other acknowledgements that have notes, oldest first.
	// Reopened is when the ledger last took back an end or a withdrawal, and no earlier than that end.
	Reopened sample.Time `cbor:",omitempty"`
	// Rejudged is when the ledger last withdrew it, took that back, or changed its value. It only rises.
	Rejudged sample.Time `cbor:",omitempty"`
	// Backlogged says that it had truly ended before it was raised. Otherwise a slow clock may have made it seem so.
	Backlogged bool `cbor:",omitempty"`
	// EndUnsure says that it has cleared while input that could take that back was missing, and may yet come.
	EndUnsure bool `cbor:",omitempty"`
	// Checking says that late samples may have outdated what headquarters has of its picture, as they may any old time
	// that is asked for by hand. Its record can't be complete until the farm has compared what headquarters has with its logs.
	Checking bool `cbor:",omitempty"`
	// Undated says that it is Checking for samples whose stamps have gone back into its picture. They may belong elsewhere, which can take LongestDoubt to show.
	Undated bool `cbor:",omitempty"`
	// InDoubt says that its picture has some of a backlog whose end may yet move it. Its record can't be complete meanwhile.
	InDoubt  bool     `cbor:",omitempty"`
	Standing Standing `cbor:",omitempty"`
	// StandingReason says in plain words what input was missing, or what the late input showed.
	StandingReason string `cbor:",omitempty"`
	// Without is the input that it was last judged without. Value is among the fields that can change.
	Without []Skip      `cbor:",omitempty"`
	Timing  AlertTiming `cbor:",omitzero"`
	Seals   []Seal      `cbor:",omitempty"` // One for each step of the plan, or fewer.
}

// Standing says whether late input can still overturn an alert. Empty means Confirmed.
type Standing string

// The standings. A withdrawn alert is also cleared.
const (
	Provisional Standing = "provisional"
	Confirmed   Standing = "confirmed"
	Withdrawn   Standing = "withdrawn"
	// Unjudged is an alert that was provisional when its farm lost the means to judge it. It is cleared too.
	Unjudged Standing = "unjudged"
)

// Stands returns the alert's standing, which is never empty.
func (a *Alert) Stands() Standing { return cmp.Or(a.Standing, Confirmed) }

// ID returns the alert's identity.
func (a *Alert) ID() AlertID {
	if a.ByHand != nil {
		return AlertID(a.ByHand.Number)
	}
	text := make([]byte, 0, 96) // It stays on the stack.
	for _, n := range [...]int{a.Farm, a.Rule, a.Key.Feeder, a.Key.Turbine, int(a.Key.Kind), a.Key.Sensor, int(a.Severity)} {
		text = binary.AppendVarint(text, int64(n))
	}
	text = binary.AppendVarint(text, int64(a.Time))
	if a.Twin {
		text = append(text, 1)
	}
	sum := sha256.Sum256(text)
	return AlertID(binary.BigEndian.Uint64(sum[:]))
}

// CompareAlerts puts like alerts side by side, where they compress best.
func CompareAlerts(a, b *Alert) int {
	return cmp.Or(a.Rule-b.Rule, a.Key.Turbine-b.Key.Turbine, int(a.Key.Kind)-int(b.Key.Kind), a.Key.Sensor-b.Key.Sensor, cmp.Compare(a.Time, b.Time))
}

// Seal is a stage's record of its window for one alert, made when the cut's
// marker had arrived on all its inputs. The samples don't cross the link:
// headquarters recomputes them from their causes and compares Sum.
type Seal struct {
	Through sample.Time // The window is recorded up to here.
	Sum     uint64      // stage.Sum of the stage's outputs.
	// Ended says that Through is short of the window's end because a source fell silent.
	Ended bool `cbor:",omitempty"`
	// Rebuilt says that the task that sealed it had other input than the one that raised the
	// alert, or no longer had the outputs. Sum then stands for nothing in the snapshot.
	Rebuilt bool `cbor:",omitempty"`
	// Open, with Rebuilt, says that the input was only out of reach. The farm seals again once it has that, or knows it to be lost.
	Open bool `cbor:",omitempty"`
	// Outdated says that input has come late since, and that the farm is sealing again.
	Outdated bool `cbor:",omitempty"`
	// Skips is the input that the task went on without. The last seal's list covers all stages.
	Skips []Skip `cbor:",omitempty"`
	// Unmarked lists the turbines whose own stages have not had their markers, if the step runs on each
	// turbine's edge. The seal does not speak for their instances, and Sum leaves those out.
	Unmarked []int `cbor:",omitempty"`
	// Edition is like a Mark's. By is the edge that ran the stage, or lists them with commas. The opening marker had arrived on
	// all its inputs at Opened, and the closing one at Closed.
	Edition        uint64      `cbor:",omitempty"`
	By             string      `cbor:",omitempty"`
	Opened, Closed sample.Time `cbor:",omitempty"`
}

// AnyOpen reports whether some seals were made without input that was out of reach.
func AnyOpen(seals []Seal) bool {
	return slices.ContainsFunc(seals, func(s Seal) bool { return s.Open })
}

// Skip is a span of one input that a task did not read.
type Skip struct {
	Group sample.Group
	Span  sample.Span
	// Lost says that the source may have sent it, so that it does not count as silence.
	Lost bool `cbor:",omitempty"`
	// Unsure, if set, is why it may have lacked a change in the span. It went on with the last value.
	Unsure Reason `cbor:",omitempty"`
	// Undated says that the span may lack nothing. Samples would move there if their clock proved wrong.
	Undated bool `cbor:",omitempty"`
	// Joined is set only in a waiver. It says that the span stands for many holes, and has samples between them.
	Joined bool `cbor:",omitempty"`
}

// Cut asks one farm for raw data. Its parts only ever grow, and Rev with them.
type Cut struct {
	ID    string
	Rev   int
	Parts []plan.Part
	// Catalog is the newest version that the parts go by. A farm takes the cut once it has that.
	Catalog int `cbor:",omitempty"`
	// Unanswered is where headquarters may lack late samples, for all that the farm has said. The records of farm Asker wait for those parts.
	Unanswered []plan.Part `cbor:",omitempty"`
	Asker      int         `cbor:",omitempty"`
	// Doubted is where a backlog's end may yet move samples, as the farm last said. Those records can't be complete meanwhile.
	Doubted []plan.Part `cbor:",omitempty"`
}

// AwaitsAnswer reports whether records wait for more word from its farm.
func (c *Cut) AwaitsAnswer() bool { return len(c.Unanswered)+len(c.Doubted) > 0 }

// CutAnswer says that headquarters has acknowledged all of a relayed cut, with its late samples, but for the gaps that are Open.
type CutAnswer struct {
	ID   string
	Rev  int
	Open []plan.Part `cbor:",omitempty"`
	// Doubted is the backlogs in it whose samples may yet move.
	Doubted []plan.Part `cbor:",omitempty"`
}

// Reason says why data is missing.
type Reason string

// The reasons that a farm can give. Headquarters adds its own.
const (
	SourceSilent   Reason = "source_silent"    // The source sent nothing for the span.
	SourceDropped  Reason = "source_dropped"   // The gateway's buffer overflowed before an edge took it.
	FarmDown       Reason = "farm_down"        // No edge was running, or what they had taken was not yet on a disk when they stopped.
	NotInCatalogue Reason = "not_in_catalogue" // The catalogue of that time lacked the sensor.
	EdgesAway      Reason = "edges_away"       // Every machine that may have it is down or out of reach.
	CopiesLost     Reason = "copies_lost"      // Every machine that would have had it has lost it.
	HoldFull       Reason = "hold_full"        // It left memory while the hold was at its budget.
	OutboxFull     Reason = "outbox_full"      // It left memory while the outbox was at its budget.
	DiskFailed     Reason = "disk_failed"      // It could not be written or read back.
	HistoryExpired Reason = "history_expired"  // From release 0.1.0 only: it was asked for after the farm had stopped keeping it.
)

// SilentLimit is how long a gap stays open if its source may yet send it.
const SilentLimit = 15 * sample.Minute

// Gap is a span for which a piece has no samples, and why.
type Gap struct {
	Span   sample.Span
	Reason Reason
	Detail string `cbor:",omitempty"` // Plain words, such as which machines.
	// Open says that the data may yet come. The farm will send the span again, as
	// samples or as a final gap.
	Open bool `cbor:",omitempty"`
	// Doubted says that a report-on-change value is not known here, though an earlier edition may have restated it.
	Doubted bool `cbor:",omitempty"`
	// Unknown, with an empty Span, gives the reason for one sensor's gap, in a piece that has the others' samples.
	Unknown *Unknown `cbor:",omitempty"`
	// Caveat stands alone. Such a gap is only a note, and nothing is missing.
	Caveat *Caveat `cbor:",omitempty"`
	// Said is set by headquarters. Of two gaps in one span, the one that the farm said last counts.
	Said Turn `cbor:",omitzero"`
}

// Turn is a message's place among all that a farm has sent. Messages overtake one another,
// and a replaced connection may still deliver some, so their order of arrival doesn't give it.
type Turn struct {
	_                   struct{} `cbor:",toarray"`
	Connection, Message uint64
}

// Compare is positive if t is the later.
func (t Turn) Compare(other Turn) int {
	return cmp.Or(cmp.Compare(t.Connection, other.Connection), cmp.Compare(t.Message, other.Message))
}

// Unknown is a span in which a report-on-change sensor may have no value.
type Unknown struct {
	Sensor int // From 0.
	Span   sample.Span
}

// Piece is every sample of a group in Span, apart from Gaps. It is decoded alone.
// A later piece overrides an earlier one's gaps, and its samples only if its edition is higher.
type Piece struct {
	_     struct{} `cbor:",toarray"`
	Group sample.Group
	Span  sample.Span
	Gaps  []Gap
	Data  []byte // codec.Encode of the runs; empty when there are none.
	// Mark is not encoded with the piece: it crosses the link in Up.Marks, and is stored in the piece's summary.
	Mark Mark `cbor:"-"`
}

// Mark is what the markers around a piece's samples said of them. A piece of release 0.1.0 has none.
type Mark struct {
	_ struct{} `cbor:",toarray"`
	// Digest is sample.Digest of all that the source stage sent down the channel in the piece's span.
	Digest uint64
	// Edition is how far the source stage had followed its farm's ledger, which lists samples that
	// come late. Where two pieces have samples for one span, the higher edition counts.
	Edition uint64
	By      string // The edge that ran the source stage.
	// Opened and Closed are when the first of the markers was sent, and the last.
	Opened, Closed sample.Time
}

// Given reports whether there was a marker.
func (m Mark) Given() bool { return m.By != "" }

// Filled is the part of the piece's span for which it has every sample.
func (p *Piece) Filled() sample.Spans {
	var gaps sample.Spans
	for _, g := range p.Gaps {
		gaps = gaps.Add(g.Span)
	}
	return gaps.Holes(p.Span)
}

// Settled is the part of the piece's span that will not be sent again.
func (p *Piece) Settled() sample.Spans {
	var open sample.Spans
	for _, g := range p.Gaps {
		if g.Open {
			open = open.Add(g.Span)
		}
	}
	return open.Holes(p.Span)
}

// State is how far an alert's snapshot has come at headquarters.
type State string

// The states. Partial and Complete are saved.
const (
	Collecting State = "collecting"
	Partial    State = "partial"
	Complete   State = "complete"
)

// Verdict is headquarters' acknowledgement of the record of some alerts.
type Verdict struct {
	State    State
	Revision int
	Saved    sample.Time
	Alerts   []AlertID
}
