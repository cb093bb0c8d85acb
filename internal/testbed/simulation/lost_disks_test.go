package simulation

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// checkLostDisk wants a disk to have gone in a span that a farm lists for that.
func (a *audit) checkLostDisk(farm int, span sample.Span) {
	if !slices.ContainsFunc(a.faults, func(f fault) bool { return f.farm == farm && f.is(wipe, oldDisk, retire) && a.origin+f.at <= span.To }) {
		a.fail("promise 8, unjudged: farm %d lists a lost disk from %s, and had lost none", farm, a.relative(span))
	}
}
