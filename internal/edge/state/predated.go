package state

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Lagging says that samples which are dated at the start of a span came at its end, and may be of a slow clock.
// A rule that began in between doesn't judge them, though it may have been running when they were taken.
// If a person has cleared an alert in between, they count as of its episode.
type Lagging struct {
	Turbine int
	Kinds   sample.Kinds
	Span    sample.Span
	// Onset, if set, is when the values began that were in force at its start.
	Onset sample.Time `cbor:",omitempty"`
	// Cleared has, by line, the last such clear.
	Cleared map[int]sample.Time `cbor:",omitempty"`
}

// SomeLineBeganIn reports whether one did.
func (s *State) SomeLineBeganIn(span sample.Span) bool {
	for _, line := range s.Lines {
		if span.Has(line.Span.From) {
			return true
		}
	}
	return false
}

// ClearsIn returns what Cleared is to be.
func (s *State) ClearsIn(l *Lagging) (cleared map[int]sample.Time) {
	for _, alert := range s.Alerts {
		if !l.Span.Has(alert.Stopped) || alert.StoppedLag != 0 || alert.StoppedBy == RuleGone || alert.ClearedBy != alert.StoppedBy || alert.Slot.Turbine != 0 && alert.Slot.Turbine != l.Turbine {
			continue
		}
		if cleared == nil {
			cleared = map[int]sample.Time{}
		}
		cleared[alert.Slot.Line] = max(cleared[alert.Slot.Line], alert.Stopped)
	}
	return cleared
}

func (a *applier) noteLagging(list []Lagging) {
	if len(list) == 0 {
		return
	}
	for _, l := range list {
		for id, at := range l.Cleared {
			line := a.Lines[id]
			if line == nil {
				continue
			}
			if reads, turbines := a.inputOf(line); l.Kinds.Meets(reads) && slices.Contains(turbines, l.Turbine) {
				line.Predated = withPredated(line.Predated, l.Turbine, sample.Span{From: cmp.Or(l.Onset, l.Span.From), To: at})
			}
		}
	}
	for _, line := range a.Running() {
		reads, turbines := a.inputOf(line)
		for _, l := range list {
			if l.Span.Has(line.Span.From) && l.Kinds.Meets(reads) && slices.Contains(turbines, l.Turbine) {
				line.Predated = withPredated(line.Predated, l.Turbine, sample.Span{From: cmp.Or(l.Onset, l.Span.From), To: line.Span.From})
			}
		}
	}
}

// withPredated leaves the old one, which may be nil, as it is.
func withPredated(old *records.Predated, turbine int, span sample.Span) *records.Predated {
	turbines := []int{turbine}
	if old != nil {
		turbines, span = append(turbines, old.Turbines...), span.Hull(old.Span)
	}
	slices.Sort(turbines)
	return &records.Predated{Span: span, Turbines: slices.Compact(turbines)}
}
