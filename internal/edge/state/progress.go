package state

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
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
	// Usual, if set, is the waiver of every task that the edge had at RoutingAt, but those in Except.
	Usual     *Waiver         `cbor:",omitempty"`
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
	return s.Usual[s.Tasks[slot].Owner]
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
}

// Alert returns the alert that a finding raises, as yet with no snapshot.
func (f *Finding) Alert(farm int, rule *records.Rule, dataFrom sample.Time) records.Alert {
	return records.Alert{
		Farm: farm, Rule: rule.ID, Version: rule.Version, Key: f.Key, Severity: f.Severity, Time: f.Time, Value: f.Value,
		Raised: f.Found, DataFrom: dataFrom, Standing: f.Standing, StandingReason: f.reason(), Without: f.Without,
	}
}

func (f *Finding) reason() string {
	switch {
	case f.Standing == records.Withdrawn:
		return "Judged again on all the samples that the farm now has, the rule raises no alert at this time."
	case f.Standing == records.Provisional && len(f.Without) > 0:
		return "Some of the rule's input was missing, and may yet come."
	case f.Standing == records.Provisional:
		return "The farm has not yet made sure of all the rule's input."
	case len(f.Without) > 0:
		return "It was judged without some of the rule's input, which did not come."
	}
	return ""
}

// Notice is an alert, or the end of one, that was shown before the ledger had it. Any edge can commit it.
type Notice struct {
	Finding Finding
	Alert   records.Alert
}

// NoticeOf makes a notice again from the alert that it showed.
func NoticeOf(a *records.Alert) Notice {
	f := Finding{Key: a.Key, Severity: a.Severity, Time: a.Time, Found: a.Raised, Value: a.Value, Ended: a.Cleared, Standing: a.Standing, Without: a.Without}
	return Notice{Finding: f, Alert: *a}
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
		if t := a.Tasks[f.Slot]; t != nil && t.Owner == p.Edge {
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
	maps.DeleteFunc(a.Waivers, func(slot Slot, _ Waiver) bool { return a.Tasks[slot].Owner == p.Edge })
	for slot, waiver := range p.Except {
		if t := a.Tasks[slot]; t != nil && t.Owner == p.Edge {
			a.Waivers[slot] = waiver
		}
	}
	a.forgetLate()
}

// find makes an alert what a finding says.
func (a *applier) find(t *Task, f *Finding) {
	line := a.Lines[f.Slot.Line]
	watch := line.At(f.Time)
	raised := f.Alert(a.Farm, a.Rules[watch], line.DataFrom)
	id := raised.ID()
	have := a.Alerts[id]
	switch {
	case have == nil && t.Span.Has(f.Time) && f.Standing != records.Withdrawn:
		a.raise(&Alert{Alert: raised, Watch: watch}, f)
	case have != nil && have.Slot == f.Slot && have.Differs(f): // A task that has run past its end finds its successor's alerts too.
		a.revise(id, func(alert *Alert) {
			alert.take(f, a.now)
			alert.endWith(t)
		})
		a.count(line, have, -1)
		a.count(line, a.Alerts[id], +1)
	}
}

func (a *applier) count(line *Line, alert *Alert, n int) {
	if alert.Trial && alert.Standing != records.Withdrawn {
		line.WouldFire += n
	}
}

// raise commits a new alert, gives it a snapshot and widens that one's cut.
func (a *applier) raise(alert *Alert, f *Finding) {
	rule, cat := a.RuleOf(alert.Watch)
	id := alert.ID()
	alert.Slot, alert.Trial = f.Slot, rule.Trial
	alert.take(f, a.now)
	if t := a.Tasks[f.Slot]; t != nil {
		at, _ := slices.BinarySearchFunc(t.Alerts, f.Time+1, func(d Dated, t sample.Time) int { return cmp.Compare(d.Time, t) })
		t.Alerts = slices.Insert(t.Alerts, at, Dated{Time: f.Time, ID: id})
		alert.endWith(t)
	}
	a.Alerts[id] = alert
	a.Order = append(a.Order, id)
	if alert.Trial {
		a.count(a.Lines[f.Slot.Line], alert, +1)
		return
	}

	alert.Snapshot = a.Open.Join(a.now, f.Time, a.Cuts, func() string {
		a.LastSnapshot++
		return fmt.Sprintf("f%d-%s-%d", a.Farm, a.Incarnation, a.LastSnapshot)
	})
	a.Unsent[id] = true
	a.Changes.Alerts = append(a.Changes.Alerts, AlertChange{After: alert})
	window := plan.Window(f.Time)
	parts, onChange := plan.ReachBack(cat, rule.Plan.Scope(cat, a.Farm, f.Key, window, alert.DataFrom), window, plan.Lead)
	if onChange {
		alert.Lead = plan.Lead
	}
	past := a.want(alert.Snapshot, cut.Want{Rule: rule.ID}, slices.DeleteFunc(parts, func(p plan.Part) bool { return p.Farm != a.Farm }))
	if len(rule.Plan.Steps) > 0 {
		past.Stepped = append(past.Stepped, id)
		a.Unsealed[id] = 0
		a.Changes.Sealing = true
	}
}

// notice commits what has been shown, unless it is known, and has the alert's task judge that time again.
func (a *applier) notice(n *Notice) {
	if a.Config == nil || a.Has(n) {
		return
	}
	f := n.Finding
	if have := a.Alerts[n.Alert.ID()]; have != nil {
		a.revise(have.ID(), func(alert *Alert) {
			alert.Ended = f.Ended
			alert.showEnd()
		})
		a.doubt(have.Slot, f.Ended)
		return
	}
	if slot, ok := a.slotOf(&n.Alert); ok {
		f.Slot, f.Standing = slot, records.Provisional
		a.find(a.Tasks[slot], &f)
		a.doubt(slot, f.Time)
		if f.Ended != 0 {
			a.doubt(slot, f.Ended)
		}
		return
	}
	// Its edge was cut off, and went on with a rule that had been changed.
	rule, _ := a.Rule(n.Alert.Rule, n.Alert.Version)
	if rule == nil {
		a.Forgotten[n.Alert.ID()] = a.Index
		return
	}
	a.LastWatch++
	a.Rules[a.LastWatch] = rule
	f.Slot, f.Standing = Slot{}, records.Withdrawn
	alert := &Alert{Alert: n.Alert, Watch: a.LastWatch}
	a.raise(alert, &f)
	alert.StandingReason = "It was raised by a machine that was cut off, under a version of the rule that was no longer in force."
}

// Has reports whether the ledger has, or has had, all that a notice says.
func (s *State) Has(n *Notice) bool {
	id := n.Alert.ID()
	if alert := s.Alerts[id]; alert != nil {
		return alert.Has(n)
	}
	return s.Forgotten[id] != 0
}

// slotOf finds the task that judges an alert's rule, key and time.
func (s *State) slotOf(alert *records.Alert) (Slot, bool) {
	for id, line := range s.Lines {
		if line.Rule != alert.Rule || !line.Span.Has(alert.Time) {
			continue
		}
		rule, cat := s.RuleOf(line.At(alert.Time))
		slot := SlotOf(id, stage.PartitionOf(&rule.Plan.Condition, cat, alert.Key))
		for slot.Spell = range line.Spells[slot.Partition()] + 1 {
			if t := s.Tasks[slot]; t != nil && t.Span.Has(alert.Time) {
				return slot, !rule.Trial
			}
		}
	}
	return Slot{}, false
}

func (a *applier) seal(s Seals) {
	edition, unsealed := a.Unsealed[s.Alert]
	if !unsealed || len(s.Seals) == 0 || s.Seals[0].Edition < edition {
		return
	}
	alert := a.Alerts[s.Alert]
	same := slices.EqualFunc(alert.Seals, s.Seals, func(x, y records.Seal) bool {
		return x.Through == y.Through && x.Sum == y.Sum && x.Rebuilt == y.Rebuilt
	})
	whole := sealsAll(s.Seals, alert, len(a.Rules[alert.Watch].Plan.Steps))
	// A stage that has moved starts again at the opening marker, and that must not undo a closing one.
	if !same && (whole || reach(s.Seals) >= reach(alert.Seals)) {
		a.revise(s.Alert, func(alert *Alert) { alert.Seals = s.Seals })
	}
	if whole {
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
