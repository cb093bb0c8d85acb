package lastvalue

import (
	"iter"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// Every gateway of a turbine gives signs of life to all its report-on-change kinds. This file has what tells which of them can matter.

// Gateways ranges over those of all the reports that it remembers, with repeats. A twin or a witness is of one of them.
func (s *Sensor) Gateways() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for n := range s.words(sample.Forever) {
			if !yield(n.Gateway) {
				return
			}
		}
	}
}

// MayBeRenamed reports whether a gateway may be, or have, a successor. Values can then go by its signs, though it has reported none.
func (all *Lives) MayBeRenamed(gateway uint32) bool {
	own := all.of(Origin{Gateway: gateway})
	return slices.ContainsFunc(all.list, func(l *life) bool { return l.Gateway != gateway && l.kinds&own.kinds != 0 })
}

// Reached returns how far an origin's signs have come, without its changes.
func (all *Lives) Reached(o Origin) (t sample.Time) {
	l := all.of(o)
	for _, runs := range [...]signs{l.beats, l.words} {
		if len(runs) > 0 {
			t = max(t, runs[len(runs)-1].To-AliveGap)
		}
	}
	return t
}

// Turn counts all that they have been told, but for signs that carry on the last run. Those make no value less sure.
func (all *Lives) Turn() uint64 { return all.turn }
