package edge

import (
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func (f uplinkFarm) Readings(ctx context.Context, kinds []sample.KindID) []records.Reading {
	const readers = 8
	table, now := f.table.Load(), sample.Now()
	if table == nil || table.Catalog.Farm(f.opts.Settings.Farm) == nil {
		return nil
	}
	var all []records.Reading
	for _, turbine := range table.Catalog.Farm(f.opts.Settings.Farm).Turbines {
		for _, kind := range kinds {
			if table.Catalog.Has(&turbine, kind) {
				all = append(all, records.Reading{Group: sample.Group{Turbine: turbine.ID, Kind: kind}})
			}
		}
	}
	var work errgroup.Group
	work.SetLimit(readers)
	for i := range all {
		work.Go(func() error {
			g := all[i].Group
			got, err := f.sources.Fetch(ctx, g, sample.Span{From: now - 2*plan.Stale, To: now}, false, 0)
			if err == nil {
				all[i].Values = lastValues(got.Runs, table.Catalog.Kinds[g.Kind].Count)
			}
			return err
		})
	}
	_ = work.Wait() // A group that could not be read is left out, like one that is silent.
	return slices.DeleteFunc(all, func(r records.Reading) bool { return r.Values == nil })
}

// lastValues returns each sensor's last value in some runs, or nil if there are no runs.
func lastValues(runs []byte, sensors int) []float64 {
	if len(runs) == 0 {
		return nil
	}
	values := slices.Repeat([]float64{math.NaN()}, sensors)
	for r := range sample.Runs(runs) {
		for column := range min(r.Sensors, sensors-r.First) {
			values[r.First+column] = r.Value(r.Count-1, column)
			if r.QualityAt(r.Count-1, column)&(sample.Bad|sample.Uncertain) != 0 {
				values[r.First+column] = math.NaN()
			}
		}
	}
	return values
}
