package assemble

import (
	"reflect"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// SameSamples reports whether two lists of a scope's sheets give the same raw samples, and the same reasons for the rest.
// Other pieces may give them, if samples have been moved in and out again.
func SameSamples(scope *Scope, source Source, a, b []*Sheet) bool {
	x, y := Open(scope, nil, Findings{Sheets: a}), Open(scope, nil, Findings{Sheets: b})
	if !reflect.DeepEqual(x.lacks, y.lacks) || y.addsUnsure(x) || y.addsUnverified(x) {
		return false
	}
	return !slices.ContainsFunc(x.groups, func(g Group) bool { return !giveTheSame(source, g, x.choices[g.Place], y.choices[g.Place]) })
}

// giveTheSame reads only where one of two choices replaces samples.
func giveTheSame(source Source, g Group, a, b Choice) bool {
	if !slices.Equal(a.Unfilled, b.Unfilled) {
		return false
	}
	if slices.Equal(a.Replaced, b.Replaced) {
		return true
	}
	var span sample.Span
	for _, r := range slices.Concat(a.Replaced, b.Replaced) {
		span = span.Hull(r.Span.Clip(g.Span))
	}
	was, err := ReadRuns(source, g.Place, span, a)
	if err != nil {
		return false
	}
	is, err := ReadRuns(source, g.Place, span, b)
	return err == nil && sample.Digest(was, span) == sample.Digest(is, span)
}
