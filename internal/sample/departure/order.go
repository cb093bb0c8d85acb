package departure

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// Ranked is a departure among others.
type Ranked[Clock comparable] struct {
	Departure
	// Those of one clock and one doubt are compared as they stand. Doubt is how far its times can be wrong besides, against any other's.
	Clock Clock
	Doubt sample.Time
	// Rank is one more than the number that surely left before it. IsTied says that some left neither surely before nor surely after.
	Rank   int
	IsTied bool
}

// Rank sets the ranks and ties of departures whose clocks agree within some error, and returns their places by rank and time.
func Rank[Clock comparable](all []Ranked[Clock], clockError sample.Time) (order []int) {
	isBefore := func(a, b *Ranked[Clock]) bool {
		var slack sample.Time
		if a.Clock != b.Clock || a.Doubt != b.Doubt {
			slack = clockError + a.Doubt + b.Doubt
		}
		return a.At+slack < b.At && a.At+slack <= b.Inside
	}
	for i := range all {
		one := &all[i]
		one.Rank, one.IsTied, order = 1, false, append(order, i)
		for j := range all {
			if isBefore(&all[j], one) {
				one.Rank++
			} else if i != j && !isBefore(one, &all[j]) {
				one.IsTied = true
			}
		}
	}
	slices.SortStableFunc(order, func(i, j int) int {
		return cmp.Or(cmp.Compare(all[i].Rank, all[j].Rank), cmp.Compare(all[i].At, all[j].At), cmp.Compare(all[j].Oddness, all[i].Oddness))
	})
	return order
}
