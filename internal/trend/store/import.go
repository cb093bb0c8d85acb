package store

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

// WithImported returns the rows that have some imported values in place of earlier ones, and counts those that it has left
// as they were, since they were measured or were not the ones to remove. A first row's version is in seconds, so any that a farm makes counts in its place.
func (s *Store) WithImported(ctx context.Context, farm int, values []trend.Value) (rows []trend.Row, measured int, err error) {
	im := importing{stored: map[trend.Cell][]trend.Encoded{}, places: map[rowPlace]int{}}
	for _, cell := range trend.CellsOf(values) {
		if im.stored[cell], err = s.Rows(ctx, farm, cell); err != nil {
			return nil, 0, err
		}
	}
	for i := range values {
		if v := &values[i]; v.Removes && !im.remove(v) || !v.Removes && im.put(v) {
			measured++
		}
	}
	return slices.DeleteFunc(im.rows, func(r trend.Row) bool { return r.Version == r.Base }), measured, nil
}

type rowPlace struct {
	cell    trend.Cell
	turbine int
}

// importing has the rows that an import has looked at. Those that it has changed have a new version.
type importing struct {
	stored map[trend.Cell][]trend.Encoded
	places map[rowPlace]int
	rows   []trend.Row
}

// put reports whether the value has been measured, under any of its sensor's ids.
func (im *importing) put(v *trend.Value) (isMeasured bool) {
	for _, sensor := range v.Sensors() {
		row := im.row(rowPlace{trend.Cell{Period: v.Period, Kind: sensor.Kind}, v.Group.Turbine}, v.Scale)
		switch had := row.Stat(sensor.Index); {
		case had.Count > 0 && !had.Imported:
			isMeasured = true
		case had.Count > 0 || sensor.Kind == v.Group.Kind && !isMeasured:
			set(row, sensor.Index, v.Stat)
		}
	}
	return isMeasured
}

// remove reports whether the value had been imported, under any of its sensor's ids.
func (im *importing) remove(v *trend.Value) (was bool) {
	for _, sensor := range v.Sensors() {
		row := im.row(rowPlace{trend.Cell{Period: v.Period, Kind: sensor.Kind}, v.Group.Turbine}, v.Scale)
		if had := row.Stat(sensor.Index); had.Count > 0 && had.Imported && had.Mean == v.Mean {
			set(row, sensor.Index, trend.Stat{})
			was = true
		}
	}
	return was
}

func set(row *trend.Row, sensor int, stat trend.Stat) {
	row.Stats = append(row.Stats, make([]trend.Stat, max(0, sensor+1-len(row.Stats)))...)
	row.Stats[sensor], row.Version = stat, max(row.Base+1, uint64(sample.Now()/sample.Second))
}

func (im *importing) row(at rowPlace, scale trend.Scale) *trend.Row {
	if _, isBegun := im.places[at]; !isBegun {
		row := trend.Row{Group: sample.Group{Turbine: at.turbine, Kind: at.cell.Kind}, Period: at.cell.Period, Scale: scale}
		if i, found := find(im.stored[at.cell], at.turbine); found {
			im.stored[at.cell][i].Decode(at.cell, &row)
		}
		row.Follow(new(row))
		im.places[at], im.rows = len(im.rows), append(im.rows, row)
	}
	return &im.rows[im.places[at]]
}
