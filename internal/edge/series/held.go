package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// HoldsOlder reports whether the last value of some report-on-change sensor had arrived by a time.
func (f *Feed) HoldsOlder(t sample.Time) bool {
	return slices.ContainsFunc(f.group.sensors, func(s sensor) bool {
		return len(s.kept) > 0 && s.kept[len(s.kept)-1].arrived <= t
	})
}
