package records

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// Ack is who acknowledged or cleared an alert, when, and with what note.
type Ack struct {
	By, Note string
	At       sample.Time
	Key      string `cbor:",omitempty"` // Of the request that brought the note, if that had one.
}

// Action is a person's handling of an alert. Applying it twice changes nothing.
type Action struct {
	Alert AlertID
	Clear bool // Clear it; otherwise acknowledge it.
	Ack
}

// Notes lists the actions on the alert that came with a note, oldest first.
func (a *Alert) Notes() []Action {
	if a.Ack == nil || a.Ack.Note == "" {
		return a.Remarks
	}
	return withRemark(a.Remarks, Action{Alert: a.ID(), Ack: *a.Ack})
}

// Shows reports whether an action would change nothing of the alert. The first acknowledgement counts, whenever it comes.
func (a *Alert) Shows(action Action) bool {
	return a.HasLike(action) && (action.Clear || action.Note != "" || a.Ack.At <= action.At)
}

// HasLike reports whether somebody has done what an action does, with the same note if it has one.
func (a *Alert) HasLike(action Action) bool {
	switch {
	case action.Clear && a.Cleared == 0:
		return false
	case !action.Clear && a.Ack == nil:
		return false
	case action.Note == "":
		return true
	}
	return slices.ContainsFunc(a.Notes(), action.repeats)
}

// repeats reports whether an action is another over again. With no key, the same person's same words are.
// The time tells an action's own copy, if a machine of an earlier release has kept that without its key.
func (action Action) repeats(other Action) bool {
	sameRequest := action.Key == "" || action.Key == other.Key || other.Key == "" && action.At == other.At
	return sameRequest && action.Clear == other.Clear && action.By == other.By && action.Note == other.Note
}

// Take records an action in the alert. No note is lost, in whatever order actions come.
// It changes nothing that a copy of the alert shares.
func (a *Alert) Take(action Action) {
	if a.Shows(action) {
		return
	}
	switch {
	case action.Clear && a.Cleared == 0:
		a.Cleared, a.ClearedBy, a.Unchecked = action.At, action.By, false
	case action.Clear:
	case a.Ack == nil:
		a.Ack = &action.Ack
		return
	case action.At < a.Ack.At:
		first := action.Ack
		action.Ack = *a.Ack
		a.Ack = &first
	}
	if action.Note != "" {
		a.Remarks = withRemark(a.Remarks, action)
	}
}

func withRemark(remarks []Action, remark Action) []Action {
	out := append(slices.Clone(remarks), remark)
	slices.SortStableFunc(out, func(a, b Action) int { return cmp.Compare(a.At, b.At) })
	return out
}

// Shelf quiets a rule, a turbine or both until it expires. The latest Changed wins.
type Shelf struct {
	ID                   string
	Farm, Turbine, Rule  int // Zero for any.
	Reason, By           string
	From, Until, Changed sample.Time
}

// InForce reports whether the shelf has begun, and not ended, at a time.
func (s *Shelf) InForce(at sample.Time) bool { return s.From <= at && at < s.Until }

// Names reports whether the shelf is about an alert's farm, turbine and rule.
func (s *Shelf) Names(a *Alert) bool {
	farm := s.Farm == 0 || s.Farm == a.Farm
	turbine := s.Turbine == 0 || s.Turbine == a.Key.Turbine
	rule := s.Rule == 0 || s.Rule == a.Rule
	return farm && turbine && rule && a.ByHand == nil
}

// Shelves is all the shelves that a machine knows of, ended ones included.
type Shelves []Shelf

// Cover reports whether an alert is shelved. An active one is while a shelf that names it
// is in force. A cleared one stays as it was when it cleared.
func (shelves Shelves) Cover(a *Alert, now sample.Time) bool {
	at := cmp.Or(a.Cleared, now)
	// Cleared is a sample's time. A slow clock can put that before the raising.
	raisedLater := a.Cleared != 0 && a.Raised > a.Cleared && !a.Backlogged
	for i := range shelves {
		if (shelves[i].InForce(at) || raisedLater && shelves[i].InForce(a.Raised)) && shelves[i].Names(a) {
			return true
		}
	}
	return false
}

// InForce returns those that are in force at a time.
func (shelves Shelves) InForce(at sample.Time) Shelves {
	return slices.DeleteFunc(slices.Clone(shelves), func(s Shelf) bool { return !s.InForce(at) })
}

// Naming returns those that name any of the alerts.
func (shelves Shelves) Naming(alerts []Alert) Shelves {
	return slices.DeleteFunc(slices.Clone(shelves), func(s Shelf) bool {
		return !slices.ContainsFunc(alerts, func(a Alert) bool { return s.Names(&a) })
	})
}
