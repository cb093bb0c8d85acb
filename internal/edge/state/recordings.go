package state

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A rule that records has alerts that nobody is shown, as a trial has. Package course asks for their snapshots.

// Recordings is what one such rule has asked for. It outlasts the rule's edits.
type Recordings struct {
	records.Recorded
	Last map[plan.Key]Recording // By place.
}

// Recording is the moment of a place's last.
type Recording struct {
	At      sample.Time
	LeftOut bool `cbor:",omitempty"`
}

// Record asks for one snapshot of a place, for some of a rule's alerts. Every is the rule's.
type Record struct {
	Request records.Alert
	Place   plan.Key
	Every   sample.Time       `cbor:",omitempty"`
	For     []records.AlertID `cbor:",omitempty"`
}

// NextRecording returns the earliest moment at which a rule with "at most every" may record a place. After one that was left out, that is the next day.
func (s *State) NextRecording(rule int, place plan.Key, every sample.Time) sample.Time {
	switch last, ok := s.Recordings[rule].Last[place]; {
	case !ok || last.At > s.Now+day: // Its clocks were far ahead.
		return 0
	case last.LeftOut:
		return last.At/day*day + day
	default:
		return last.At + every
	}
}

func (a *applier) record(r *Record) {
	asked, at := r.Request.ByHand, r.Request.Time
	isNew := func(id records.AlertID) bool { return a.Alerts[id] != nil && !a.Alerts[id].Recorded }
	isDue := slices.ContainsFunc(r.For, isNew)
	if r.Every != 0 {
		isDue = at >= a.NextRecording(asked.Rule, r.Place, r.Every)
	}
	if !isDue || a.Catalogs[asked.Catalog] == nil {
		return
	}
	for _, id := range r.For {
		a.update(id, func(alert *Alert) { alert.Recorded = true })
	}
	if a.Recordings == nil {
		a.Recordings = map[int]Recordings{}
	}
	own := a.Recordings[asked.Rule]
	isTaken := a.takeLinked(&r.Request, true)
	if isTaken {
		own.Taken++
	} else {
		own.LeftOut, own.LeftOutAt = own.LeftOut+1, a.now
	}
	if own.Last == nil {
		own.Last = map[plan.Key]Recording{}
	}
	own.Last[r.Place] = Recording{At: at, LeftOut: !isTaken}
	a.Recordings[asked.Rule] = own
}

// forgetRecordings drops those of rules that were removed long ago.
func (a *applier) forgetRecordings() {
	if len(a.Recordings) == 0 {
		return
	}
	rules := map[int]bool{}
	for _, line := range a.Lines {
		rules[line.Rule] = true
	}
	maps.DeleteFunc(a.Recordings, func(rule int, _ Recordings) bool { return !rules[rule] })
}
