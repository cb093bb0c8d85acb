package plan

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// Lead is how long before a window a report-on-change stream starts. Such a stream is
// complete only if it shows a value that soon, so it has the one in force at the window's start.
const Lead = 2 * Stale

// LeadTo returns the lead with which an alert's causes hold a sample from before its window.
func LeadTo(sampled sample.Time, window sample.Span) sample.Time {
	return max(Lead, window.From-sampled) + 1
}

// ReachBack starts the report-on-change streams of a Scope a lead before its window, and
// reports whether it has any. The first part that holds a group still has its longest span.
// A lead beyond Lead is for the causes alone: they start that early, whatever their kinds.
func ReachBack(cat *catalog.Catalog, scope []Part, window sample.Span, lead sample.Time) (parts []Part, onChange bool) {
	if lead > Lead {
		scope = slices.Clone(scope)
		scope[0].Span.From, lead = min(scope[0].Span.From, window.From-lead), Lead
	}
	changes := func(id sample.KindID) bool { return knows(cat, id) && cat.Kinds[id].OnChange }
	if lead == 0 || !slices.ContainsFunc(scope, func(p Part) bool { return slices.ContainsFunc(p.Kinds, changes) }) {
		return scope, false
	}
	for i, part := range scope {
		early := part
		early.Span.From = min(part.Span.From, window.From-lead)
		switch periodic := slices.DeleteFunc(slices.Clone(part.Kinds), changes); {
		case len(periodic) == len(part.Kinds):
			parts = append(parts, part)
		case len(periodic) == 0 || i == 0: // The causes stay one part.
			parts = append(parts, early)
		default:
			early.Kinds = slices.DeleteFunc(slices.Clone(part.Kinds), func(id sample.KindID) bool { return !changes(id) })
			part.Kinds = periodic
			parts = append(parts, part, early)
		}
	}
	return parts, true
}
