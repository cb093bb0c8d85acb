package state

import (
	"bytes"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// withdrawal is who is said to have cleared an alert that was withdrawn.
const withdrawal = "it was withdrawn"

// Alert is an alert and what headquarters has said of it. It is replaced, never changed.
type Alert struct {
	records.Alert
	Watch   int
	Slot    Slot
	Trial   bool         `cbor:",omitempty"` // It is only counted, and shown to nobody.
	Missing []byte       `cbor:",omitempty"` // As in its Finding.
	Givers  []plan.Key   `cbor:",omitempty"` // The same.
	Waited  sample.Spans `cbor:",omitempty"` // The same.
	Losses  []Loss       `cbor:",omitempty"` // The same.
	Heard   sample.Time  `cbor:",omitempty"` // The same.
	// Unproven is as in its Finding. A change of that alone makes no revision.
	Unproven bool `cbor:",omitempty"`
	// Ended is when its value recovered. Stopped is when a person, or the end of its rule, cleared it.
	// The record's Cleared and ClearedBy follow from these.
	Ended     sample.Time `cbor:",omitempty"`
	Stopped   sample.Time `cbor:",omitempty"`
	StoppedBy string      `cbor:",omitempty"`
	// StoppedLag is how much later than Stopped the person acted, if its samples came steadily late.
	StoppedLag sample.Time `cbor:",omitempty"`
	// Overruled is set if headquarters has handed back a later judgement than the ledger's.
	Overruled *Overruled `cbor:",omitempty"`

	// Recorded, with Trial, says that its rule records, and has asked for its snapshot.
	Recorded bool `cbor:",omitempty"`
	// Course is set once its curve has been read. A change of that makes no revision.
	Course *records.Course `cbor:",omitempty"`

	AtHQ     bool          `cbor:",omitempty"` // Headquarters has some Rev of it.
	State    records.State `cbor:",omitempty"`
	Revision int           `cbor:",omitempty"`
	Saved    sample.Time   `cbor:",omitempty"`
}

// Sent says that headquarters has acknowledged one revision of an alert.
type Sent struct {
	_     struct{} `cbor:",toarray"`
	Alert records.AlertID
	Rev   int
}

// Finding returns what its task last said of the alert.
func (a *Alert) Finding() Finding {
	return Finding{
		Slot: a.Slot, Key: a.Key, Severity: a.Severity, Time: a.Time, Found: a.Raised, Value: a.Value, Missing: a.Missing,
		Ended: a.Ended, Unchecked: a.Unchecked, Standing: a.Standing, Without: a.Without, Unproven: a.Unproven, Waited: a.Waited,
		Givers: a.Givers, Losses: a.Losses, Heard: a.Heard, SilentSince: a.SilentSince, EndUnsure: a.EndUnsure, Timing: a.Timing,
	}
}

// Differs reports whether a finding would change the alert.
func (a *Alert) Differs(f *Finding) bool {
	if a.isBeyondItsTask() {
		return false
	}
	if f.Standing == records.Withdrawn {
		return a.Standing != records.Withdrawn
	}
	if a.Ended != 0 && a.ClearedBy == "" && a.EndUnsure != f.EndUnsure {
		return true
	}
	active := a.Cleared == 0
	return a.Standing != f.Standing || a.Ended != f.Ended || active && a.Unchecked != f.Unchecked || !slices.Equal(a.Waited, f.Waited) ||
		math.Float64bits(a.Value) != math.Float64bits(a.valueOf(f)) || !bytes.Equal(a.Missing, f.Missing) || !slices.Equal(a.Without, f.Without) ||
		!slices.Equal(a.Losses, f.Losses) || a.Timing != f.Timing
}

// Has reports whether a notice of the alert would add nothing to it.
func (a *Alert) Has(n *Notice) bool { return n.Finding.Ended == 0 || a.Cleared != 0 }

// WaitedAt reports whether the alert is known to have been unchecked at some time.
func (f *Finding) WaitedAt(t sample.Time) bool {
	return f.Waited.Meets(sample.Span{From: t - 1, To: t})
}

// Splice returns some spans, with others in their place within a time.
func Splice(spans, others sample.Spans, within sample.Span) sample.Spans {
	return spans.Minus(sample.Spans{}.Add(within)).Union(others.Clip(within))
}

func (a *Alert) take(f *Finding, now sample.Time) {
	a.Standing, a.StandingReason = f.Standing, f.reason()
	if f.Standing == records.Withdrawn {
		a.EndUnsure = false
		if a.Cleared == 0 {
			a.Cleared, a.ClearedBy, a.Unchecked = max(now, a.Time), withdrawal, false
		}
		return
	}
	a.Value, a.Missing, a.Without, a.Losses, a.Unproven = a.valueOf(f), f.Missing, f.Without, f.Losses, f.Unproven
	a.Timing, a.Givers = f.Timing, f.Givers
	a.Heard = max(a.Heard, f.Heard)
	a.Ended, a.EndUnsure, a.Unchecked, a.Waited = f.Ended, f.EndUnsure, f.Unchecked, f.Waited
	a.showEnd()
}

func (a *Alert) stop(at sample.Time, by string) {
	a.Stopped, a.StoppedBy = max(at, a.Time), by
	a.showEnd()
}

// endWithLast clears an alert that would otherwise outlast the last task that follows it.
func (s *State) endWithLast(a *Alert) {
	end := s.Tasks[s.slotAt(a, sample.Forever)].Span.To
	if end != sample.Forever && (a.Cleared == 0 || a.Cleared > end && a.ClearedBy == "") {
		a.stop(end, RuleGone)
	}
}

// showEnd works out how the record says that the alert ended. What a person did always shows.
func (a *Alert) showEnd() {
	recoveredFirst := a.StoppedBy == RuleGone && a.Ended != 0 && a.Ended <= a.Stopped
	if a.Stopped != 0 && !recoveredFirst {
		a.Cleared, a.ClearedBy = a.Stopped, a.StoppedBy
	} else {
		a.Cleared, a.ClearedBy = a.Ended, ""
	}
	a.Unchecked = a.Unchecked && a.Cleared == 0
	a.EndUnsure = a.EndUnsure && a.Cleared != 0 && a.ClearedBy == ""
}

func (a *applier) update(id records.AlertID, change func(*Alert)) {
	before := a.Alerts[id]
	if before == nil {
		return
	}
	after := *before
	change(&after)
	a.replace(id, &after)
	if !after.Trial {
		a.Changes.Alerts = append(a.Changes.Alerts, AlertChange{Before: before, After: &after})
	}
}

func (a *Alert) dateReversal(before *Alert, now sample.Time) {
	if before.Cleared != 0 && a.Cleared == 0 {
		a.Reopened = max(now, before.Cleared)
	}
	if a.Judgement().Differs(before.Judgement()) {
		a.Rejudged = max(now, before.Rejudged+1)
	}
}

// revise is update for a change that headquarters must hear of.
func (a *applier) revise(id records.AlertID, change func(*Alert)) {
	a.update(id, func(alert *Alert) {
		before := a.Alerts[id]
		change(alert)
		if a.datesReversals {
			alert.dateReversal(before, a.now)
		}
		a.handOn(before, alert)
		alert.Rev++
		if !alert.Trial {
			a.MarkUnsent(id)
		}
	})
}

func (a *applier) sent(s Sent) {
	before := a.Alerts[s.Alert]
	if before == nil {
		return
	}
	after := before
	if !before.AtHQ {
		after = new(*before)
		after.AtHQ = true
		a.replace(s.Alert, after)
	}
	if before.Rev == s.Rev {
		delete(a.Unsent, s.Alert)
		a.news.Add(s.Alert)
	}
	a.Changes.Alerts = append(a.Changes.Alerts, AlertChange{Before: before, After: after, Unseen: true})
}

func (a *applier) verdict(v records.Verdict) {
	for _, id := range v.Alerts {
		have := a.Alerts[id]
		if have == nil || v.Revision < have.Revision || v.Revision == have.Revision && have.State == v.State {
			continue
		}
		a.update(id, func(alert *Alert) { alert.State, alert.Revision, alert.Saved = v.State, v.Revision, v.Saved })
	}
}
