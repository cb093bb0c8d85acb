package store

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

// Query asks for one kind on one farm.
type Query struct {
	Farm     int
	Kind     sample.KindID
	Turbines []int // Rising. Nil is all.
	Sensors  []int // Nil is all. The others may have no values.
	// Step divides a day. From and To are multiples of it, and To is left out. Follow also takes whole days, from any midnight.
	From, To, Step trend.Period
	// Events asks for rows with their events, at any Step. Each turbine's come in order, and one may have all of the six hours that it begins.
	Events bool
}

// Read gives visit a row for each step and turbine that has any, in that order. The row is good only during the call.
func (s *Store) Read(ctx context.Context, q Query, visit func(*trend.Row) error) error {
	for _, b := range slices.Backward(s.booksOf(q.Farm)) {
		day := q
		day.From, day.To = max(q.From, b.day), min(q.To, b.day+trend.Day)
		if day.From >= day.To {
			continue
		}
		read := b.read
		if q.Events {
			read = b.readEvents
		}
		if err := read(ctx, day, visit); err != nil {
			return err
		}
	}
	return nil
}

// read is Read for the part of a query that lies in one book.
func (b *book) read(ctx context.Context, q Query, visit func(*trend.Row) error) error {
	if q.Step%summaryStep == 0 {
		if summary := b.summary(ctx, q); summary != nil {
			return q.sum(summary, visit)
		}
	}
	return q.sum(b.stored(ctx), visit)
}

// cellReader gives a cell's rows.
type cellReader func(trend.Cell) ([]trend.Encoded, error)

func (b *book) stored(ctx context.Context) cellReader {
	return func(cell trend.Cell) ([]trend.Encoded, error) { return b.store.Rows(ctx, b.farm, cell) }
}

// total is what one turbine's rows of a step come to.
type total struct {
	scale  trend.Scale
	sums   []stepSum
	events stepEvents
}

// stepSum keeps the extremes that some of a step's rows have, even if others have none. Those count with their means.
type stepSum struct {
	sum            trend.Sum
	hasMin, hasMax bool
}

func (s *stepSum) add(scale trend.Scale, stat trend.Stat) {
	fill := func(extreme *float32, has *bool) {
		if math.IsNaN(float64(*extreme)) {
			*extreme = stat.Mean
		} else if stat.Count > 0 {
			*has = true
		}
	}
	fill(&stat.Min, &s.hasMin)
	fill(&stat.Max, &s.hasMax)
	s.sum.AddStat(scale, stat)
}

func (s *stepSum) stat(scale trend.Scale) trend.Stat {
	out := s.sum.Stat(scale)
	if !s.hasMin && out.Count > 0 {
		out.Min = float32(math.NaN())
	}
	if !s.hasMax && out.Count > 0 {
		out.Max = float32(math.NaN())
	}
	return out
}

// sum adds up the rows of each step.
func (q *Query) sum(rowsOf cellReader, visit func(*trend.Row) error) error {
	var row trend.Row
	totals := map[int]*total{}
	for p := q.From; p < q.To; p++ {
		cell := trend.Cell{Period: p, Kind: q.Kind}
		rows, err := rowsOf(cell)
		for i := 0; i < len(rows) && err == nil; i++ {
			if _, wanted := slices.BinarySearch(q.Turbines, rows[i].Turbine); !wanted && q.Turbines != nil {
				continue
			}
			if rows[i].Decode(cell, &row); q.Step == 1 {
				err = visit(&row)
			} else {
				q.add(totals, &row)
			}
		}
		if err == nil && (p+1)%q.Step == 0 {
			err = q.give(totals, p.Floor(q.Step), &row, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (q *Query) add(totals map[int]*total, row *trend.Row) {
	t := totals[row.Group.Turbine]
	if t == nil {
		t = &total{scale: row.Scale}
		totals[row.Group.Turbine] = t
	}
	t.sums = append(t.sums, make([]stepSum, max(0, len(row.Stats)-len(t.sums)))...)
	for sensor, stat := range row.Stats {
		if q.Sensors == nil || slices.Contains(q.Sensors, sensor) {
			t.sums[sensor].add(t.scale, stat)
		}
	}
	if q.Events {
		t.events.add(row.Events)
	}
}

// give visits a step's totals, and empties them.
func (q *Query) give(totals map[int]*total, step trend.Period, row *trend.Row, visit func(*trend.Row) error) error {
	defer clear(totals)
	for _, turbine := range slices.Sorted(maps.Keys(totals)) {
		t := totals[turbine]
		*row = trend.Row{Group: sample.Group{Turbine: turbine, Kind: q.Kind}, Period: step, Version: 1, Scale: t.scale, Stats: row.Stats[:0], Events: t.events.encode()}
		for i := range t.sums {
			row.Stats = append(row.Stats, t.sums[i].stat(t.scale))
		}
		if err := visit(row); err != nil {
			return err
		}
	}
	return nil
}

// Source holds a Read to one farm's ten-minute rows.
func Source(ctx context.Context, read Reader, farm int) trend.Source {
	return func(kind sample.KindID, from, to trend.Period, visit func(*trend.Row) error) error {
		return read(ctx, Query{Farm: farm, Kind: kind, From: from, To: to, Step: 1}, visit)
	}
}
