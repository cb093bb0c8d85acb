package ingesttest

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Redate does what a source stage would for a turbine's misdated samples in a span, and returns how many entries it logged.
func (l *Log) Redate(turbine int, span sample.Span) int {
	clocks := l.Clocks(turbine)
	correction := series.Correction{Within: span, Now: sample.Now(), Clocks: clocks}
	for _, onChange := range []bool{false, true} {
		for kind := range records.FastKinds(clocks, 0).All() {
			if shape := l.shape(turbine, kind); shape.OnChange == onChange {
				correction.Add(l.Entries(turbine), shape)
			}
		}
	}
	copies, voids := correction.Entries()
	for _, e := range slices.Concat(copies, voids) {
		if err := l.Add(l.t.Context(), "", e, func() {}); err != nil {
			l.t.Fatal(err)
		}
	}
	return len(copies) + len(voids)
}
