package state

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Progress is where one edge's tasks differ from the ledger, and how far they have come.
type Progress struct {
	Edge     string
	As       Member
	Findings []Finding  `cbor:",omitempty"`
	Seals    []Seals    `cbor:",omitempty"`
	Unjudged []Unjudged `cbor:",omitempty"`
	// Usual, if set, is the waiver of every task that the edge had at RoutingAt, but those of Turbines and those in Except.
	Usual     *Waiver         `cbor:",omitempty"`
	Turbines  map[int]Waiver  `cbor:",omitempty"`
	Except    map[Slot]Waiver `cbor:",omitempty"`
	RoutingAt uint64
}

// Unjudged is a span in which a line may lack alerts, because a budget had cost some of its input.
type Unjudged struct {
	Line int
	Span sample.Span
}

// Waiver says that the ledger has all of a task's alerts up to Through, as they finally stand.
// That leaves out Doubts, and whatever State.Late lists after the index Seen.
type Waiver struct {
	_       struct{} `cbor:",toarray"`
	Through sample.Time
	Seen    uint64
	Doubts  sample.Spans
	// Holes is what a task whose episodes can outlast their causes has gone without. Later alerts must name it.
	Holes []records.Skip
}

// WaiverOf returns a task's waiver.
func (s *State) WaiverOf(slot Slot) Waiver {
	if waiver, ok := s.Waivers[slot]; ok {
		return waiver
	}
	waiver, _ := s.sharedWaiver(s.Tasks[slot].Owner, slot.Turbine)
	return waiver
}

// sharedWaiver returns that of an edge's tasks on a turbine, but for those that have their own.
func (s *State) sharedWaiver(edge string, turbine int) (_ Waiver, hasWaived bool) {
	if waiver, ok := s.Unusual[edge][turbine]; ok {
		return waiver, true
	}
	waiver, ok := s.Usual[edge]
	return waiver, ok
}

// Finding is all that a task says of one alert.
type Finding struct {
	Slot      Slot             `cbor:"1,keyasint"`
	Key       plan.Key         `cbor:"2,keyasint"`
	Severity  plan.Severity    `cbor:"3,keyasint"`
	Time      sample.Time      `cbor:"4,keyasint"`
	Found     sample.Time      `cbor:"5,keyasint,omitempty"` // When the detector fired.
	Value     float64          `cbor:"6,keyasint"`
	Missing   []byte           `cbor:"7,keyasint,omitempty"` // The members that its merge lacked.
	Ended     sample.Time      `cbor:"8,keyasint,omitempty"` // When the value had recovered.
	Unchecked bool             `cbor:"9,keyasint,omitempty"`
	Standing  records.Standing `cbor:"10,keyasint"`
	Without   []records.Skip   `cbor:"11,keyasint,omitempty"`
	// Sampled is the time of the sample that gave Value, if that is before the alert's window, as a slow sensor's can be.
	Sampled sample.Time `cbor:"12,keyasint,omitempty"`
	// Unproven says that no run has found it: it is taken as given, since the samples that could disprove it are lost.
	Unproven bool `cbor:"13,keyasint,omitempty"`
	// Waited is the latest times in which it was Unchecked, if its key has members. One of those may stay away for longer than any warm-up.
	Waited sample.Spans `cbor:"14,keyasint,omitempty"`
	// Losses is what the farm had lost of its look-back, hole by hole. Without may name several as one.
	Losses []Loss `cbor:"15,keyasint,omitempty"`
	// Givers is the members of its group that gave the code for which it rang.
	Givers []plan.Key `cbor:"30,keyasint,omitempty"`
	// These are the record's.
	SilentSince sample.Time `cbor:"17,keyasint,omitempty"`
	EndUnsure   bool        `cbor:"18,keyasint,omitempty"`
	// Heard, for a silence, is the hearing from which it counts, if it counts from one.
	Heard  sample.Time         `cbor:"16,keyasint,omitempty"`
	Timing records.AlertTiming `cbor:"23,keyasint,omitzero"`
}

// Loss is a span in which a task had no sample of a group or, with Some, none of some of its sensors.
type Loss struct {
	_     struct{} `cbor:",toarray"`
	Group sample.Group
	Span  sample.Span
	Some  bool
}

// Alert returns the alert that a finding raises, as yet with no snapshot.
func (f *Finding) Alert(farm int, rule *records.Rule, dataFrom sample.Time) records.Alert {
	return records.Alert{
		Farm: farm, Rule: rule.ID, Version: rule.Version, Key: f.Key, Severity: f.Severity, Time: f.Time, Value: f.Value, SilentSince: f.SilentSince,
		Raised: f.Found, DataFrom: dataFrom, Standing: f.Standing, StandingReason: f.reason(), Without: f.Without, Timing: f.Timing,
	}
}

func (f *Finding) reason() string {
	text := f.standingReason()
	if i := slices.IndexFunc(f.Without, func(skip records.Skip) bool { return skip.Unsure != "" }); i >= 0 && f.Standing != records.Withdrawn {
		skip := &f.Without[i]
		doubt := "changed since " + skip.Span.From.UTC().Format(time.DateTime) + " UTC"
		if skip.Unsure.IsGuess() {
			doubt = "been misread"
		}
		text += fmt.Sprintf(" It went by a value that may have %s. %s", doubt, records.UnsureWords(skip.Unsure))
	}
	return strings.TrimSpace(text)
}

func (f *Finding) standingReason() string {
	lacks := slices.ContainsFunc(f.Without, func(skip records.Skip) bool { return skip.Unsure == "" && !skip.Undated })
	switch {
	case f.Standing == records.Withdrawn:
		return "Judged again on all the samples that the farm now has, the rule raises no alert at this time."
	case f.Standing == records.Unjudged:
		return "The farm had dropped the rule's input at a disk budget, before it could make sure that no machine had heard the source."
	case f.Standing == records.Provisional && lacks:
		return "Some of the rule's input was missing, and may yet come."
	case f.Standing == records.Provisional:
		return "The farm has not yet made sure of all the rule's input."
	case lacks:
		return "It was judged without some of the rule's input, which did not come."
	case slices.ContainsFunc(f.Without, func(skip records.Skip) bool { return skip.Undated }):
		return "Its samples came late, and the farm has not made sure that their source's clock was right."
	}
	return ""
}

// Seals is all of one alert's seals so far.
type Seals struct {
	Alert records.AlertID
	Seals []records.Seal
}

func (a *applier) progress(p *Progress) {
	if !a.View.Works(p.Edge, p.As) {
		return // Its tasks have moved, and their new owners find the same.
	}
	for i := range p.Findings {
		f := &p.Findings[i]
		if t := a.Tasks[f.Slot]; t != nil && t.Owner == p.Edge && t.RestartedAt <= p.RoutingAt {
			a.find(t, f)
		}
	}
	for _, seals := range p.Seals {
		a.seal(seals)
	}
	for _, unjudged := range p.Unjudged {
		if line := a.Lines[unjudged.Line]; line != nil {
			line.declareUnjudged(unjudged.Span)
		}
	}
	if p.Usual != nil && p.RoutingAt == a.RoutingAt {
		a.waive(p)
	}
}

func (a *applier) waive(p *Progress) {
	a.Usual[p.Edge] = *p.Usual
	if a.Unusual[p.Edge] = p.Turbines; len(p.Turbines) == 0 {
		delete(a.Unusual, p.Edge)
	}
	had := len(a.Waivers)
	maps.DeleteFunc(a.Waivers, func(slot Slot, _ Waiver) bool { return a.Tasks[slot].Owner == p.Edge })
	if len(a.Waivers) < had*3/4 {
		a.Waivers = maps.Collect(maps.All(a.Waivers)) // A map takes as long to walk as it did at its largest.
	}
	for slot, waiver := range p.Except {
		if t := a.Tasks[slot]; t != nil && t.Owner == p.Edge {
			a.Waivers[slot] = waiver
		}
	}
	a.forgetLate()
}

// AlertOf returns the alert that a task's finding raises, as yet with no snapshot.
func (s *State) AlertOf(f *Finding) *Alert {
	line, t := s.Lines[f.Slot.Line], s.Tasks[f.Slot]
	watch := line.At(f.Time)
	// A task that release 0.2.0 began took up each new catalogue for all its time, and may have found a key that came with one.
	if rule, cat := s.RuleOf(watch); !rule.Plan.HasKey(cat, s.Farm, f.Key) {
		watch = t.Watch
	}
	alert := &Alert{Alert: f.Alert(s.Farm, s.Rules[watch], line.DataFrom), Watch: watch}
	// An alert that is inherited may be a twin too.
	if _, origin := s.taskAt(f.Slot.Line, f.Key, f.Time); origin != nil && len(origin.Strays) > 0 {
		alert.Twin = slices.Contains(origin.Strays, alert.ID())
	}
	return alert
}

// find makes an alert what a finding says.
func (a *applier) find(t *Task, f *Finding) {
	line, raised := a.Lines[f.Slot.Line], a.AlertOf(f)
	id := raised.ID()
	have := a.Alerts[id]
	if have != nil && !a.Follows(f.Slot, have) {
		return // A task that has run past its end finds its successor's alerts too.
	}
	f = new(a.Within(*f, have))
	rule, cat := a.RuleOf(raised.Watch)
	hasCauses := rule.Plan.HasKey(cat, a.Farm, f.Key)
	switch {
	case have == nil && t.Span.Has(f.Time) && f.Standing != records.Withdrawn && hasCauses:
		a.raise(raised, f)
	case have != nil && have.Differs(f) && !a.isStale(f, have):
		a.revise(id, func(alert *Alert) {
			a.take(alert, f)
			a.creditClear(alert)
			a.endWithLast(alert)
		})
		a.count(line, have, -1)
		a.count(line, a.Alerts[id], +1)
	}
}

// isStale reports whether a finding was made from a replica that lacked a decision. A task never takes one back for a doubt.
func (a *applier) isStale(f *Finding, have *Alert) bool {
	return f.Standing == records.Provisional && have.Standing != records.Provisional
}

func (a *applier) count(line *Line, alert *Alert, n int) {
	if alert.Trial && alert.Standing != records.Withdrawn {
		line.WouldFire += n
	}
}

// raise commits a new alert, gives it a snapshot and widens that one's cut.
func (a *applier) raise(alert *Alert, f *Finding) {
	rule := a.Rules[alert.Watch]
	id := alert.ID()
	alert.Slot, alert.Trial = f.Slot, !rule.Rings()
	a.take(alert, f)
	a.creditClear(alert)
	if t := a.Tasks[f.Slot]; t != nil {
		t.insert(Dated{Time: alert.Time, ID: id})
		if t.Span.To != sample.Forever {
			a.endWithLast(alert)
			a.handOn(nil, alert)
		}
	}
	a.Alerts[id] = alert
	a.Order = append(a.Order, id)
	if alert.Trial {
		a.count(a.Lines[f.Slot.Line], alert, +1)
		return
	}

	if alert.Snapshot == "" { // An earlier ledger may have given it one.
		alert.Snapshot = a.Open.Join(a.now, f.Time, a.Cuts, func() string { return a.newSnapshot(id) })
	}
	a.MarkUnsent(id)
	a.Changes.Alerts = append(a.Changes.Alerts, AlertChange{After: alert})
	lead := plan.Lead
	if f.Sampled != 0 {
		lead = plan.LeadTo(f.Sampled, plan.Window(f.Time))
	}
	p := a.wantPicture(alert, lead)
	if p.onChange || f.Sampled != 0 {
		alert.Lead = lead
	}
	alert.InDoubt = meetsAny(a.Doubts, p.parts)
	if alert.Checking = p.isOwed; p.isOwed {
		a.outdate(id, p.parts)
	}
	if len(rule.Plan.LiveSteps()) > 0 {
		p.past.Stepped = append(p.past.Stepped, id)
		a.Unsealed[id] = 0
		a.Changes.Sealing = true
	}
}

func (a *applier) seal(s Seals) {
	edition, unsealed := a.Unsealed[s.Alert]
	if !unsealed || len(s.Seals) == 0 || s.Seals[0].Edition < edition {
		return
	}
	alert := a.Alerts[s.Alert]
	same := slices.EqualFunc(alert.Seals, s.Seals, func(x, y records.Seal) bool {
		return x.Through == y.Through && x.Sum == y.Sum && x.Rebuilt == y.Rebuilt && x.Open == y.Open && !x.Outdated
	})
	whole := sealsAll(s.Seals, alert, len(a.Rules[alert.Watch].Plan.Steps))
	// A stage that has moved starts again at the opening marker, and that must not undo a closing one.
	if !same && (whole || reach(s.Seals) >= reach(alert.Seals)) {
		a.revise(s.Alert, func(alert *Alert) { alert.Seals = s.Seals })
	}
	if whole && !records.AnyOpen(s.Seals) {
		delete(a.Unsealed, s.Alert)
		a.Changes.Sealing = true
	}
}

func sealsAll(seals []records.Seal, alert *Alert, steps int) bool {
	return len(seals) == steps && seals[steps-1].Through >= plan.Window(alert.Time).To && len(seals[steps-1].Unmarked) == 0
}

// reach adds up how far some seals go.
func reach(seals []records.Seal) (sum float64) {
	for _, seal := range seals {
		sum += seal.Through.Seconds()
	}
	return sum
}
