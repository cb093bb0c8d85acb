package store

import (
	"context"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

// WithImported returns the rows that have some imported values in place of earlier ones, and counts those that it has left
// out since they were measured. A first row's version is in seconds, so any that a farm makes counts in its place.
func (s *Store) WithImported(ctx context.Context, farm int, values []trend.Value) (rows []trend.Row, measured int, err error) {
	type place struct {
		cell    trend.Cell
		turbine int
	}
	stored, places := map[trend.Cell][]trend.Encoded{}, map[place]int{}
	for _, v := range values {
		at := place{trend.Cell{Period: v.Period, Kind: v.Group.Kind}, v.Group.Turbine}
		if _, isRead := stored[at.cell]; !isRead {
			if stored[at.cell], err = s.Rows(ctx, farm, at.cell); err != nil {
				return nil, 0, err
			}
		}
		if _, isBegun := places[at]; !isBegun {
			row := trend.Row{Group: v.Group, Period: v.Period, Scale: v.Scale}
			if i, found := find(stored[at.cell], at.turbine); found {
				stored[at.cell][i].Decode(at.cell, &row)
			}
			row.Version, row.Base = max(row.Version+1, uint64(sample.Now()/sample.Second)), row.Version
			places[at], rows = len(rows), append(rows, row)
		}
		row := &rows[places[at]]
		if had := row.Stat(v.Sensor); had.Count > 0 && !had.Imported {
			measured++
			continue
		}
		row.Stats = append(row.Stats, make([]trend.Stat, max(0, v.Sensor+1-len(row.Stats)))...)
		row.Stats[v.Sensor] = v.Stat
	}
	return rows, measured, nil
}
