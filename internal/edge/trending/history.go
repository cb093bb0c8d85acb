package trending

import (
	"context"
	"maps"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/store"
)

// history has the store's digests, by day. They show how far back late samples or an import have changed a rule's input.
type history map[trend.Period]dayDigest

type dayDigest struct {
	all    uint64
	byKind map[sample.KindID]uint64
}

// daySums has a digest of one rule's input for each day.
type daySums map[trend.Period]uint64

// update reads the days that have changed. One that can't be read is tried again the next time.
func (h history) update(ctx context.Context, s *store.Store, farm int) {
	kept := (trend.PeriodOf(sample.Now()) - trend.FarmKeeps).Floor(trend.Day)
	maps.DeleteFunc(h, func(day trend.Period, _ dayDigest) bool { return day < kept })
	for _, day := range s.Days(farm, kept) {
		if h[day.Period].all == day.Sum {
			continue
		}
		if cells, err := s.Cells(ctx, farm, day.Period); err == nil {
			h[day.Period] = dayDigest{day.Sum, map[sample.KindID]uint64{}}
			for _, cell := range cells {
				h[day.Period].byKind[cell.Cell.Kind] += cell.Sum
			}
		}
	}
}

func (h history) of(c *plan.Condition, cat *catalog.Catalog) daySums {
	kinds, sums := c.InputKinds(plan.Key{}, len(c.Steps)), daySums{}
	for _, kind := range kinds {
		for _, earlier := range cat.OtherIDs(kind) {
			kinds = append(kinds, earlier.Kind)
		}
	}
	for day, digest := range h {
		for _, kind := range kinds {
			sums[day] += digest.byKind[kind]
		}
	}
	return sums
}

// changedSince returns a span that holds all the days before one in which the sums differ from earlier ones.
func (s daySums) changedSince(earlier daySums, before trend.Period) (changed sample.Span) {
	for day, sum := range s {
		if day < before && sum != earlier[day] {
			changed = changed.Hull(sample.Span{From: day.Start(), To: (day + trend.Day).Start()})
		}
	}
	return changed
}
