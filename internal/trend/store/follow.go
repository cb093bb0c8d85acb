package store

import (
	"context"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

// Reader is as Store.Read.
type Reader func(context.Context, Query, func(*trend.Row) error) error

// Follow is a Read that also gives what each sensor has had under its earlier ids.
func Follow(ctx context.Context, read Reader, cat *catalog.Catalog, q Query, visit func(*trend.Row) error) error {
	if q.Step > trend.Day {
		return q.sumDays(ctx, read, cat, visit)
	}
	if cat.OtherIDs(q.Kind) == nil {
		return read(ctx, q, visit)
	}
	for end := q.To; q.From < end; q.From = q.To {
		q.To = min(end, q.From.Floor(trend.Day)+trend.Day)
		rows, ids, err := q.joined(ctx, read, cat, q.Step)
		if err == nil && ids > 1 && q.Step > 1 { // Which id's value counts is decided for each ten minutes.
			rows, _, err = q.joined(ctx, read, cat, 1)
		}
		if err == nil {
			err = q.sum(func(cell trend.Cell) ([]trend.Encoded, error) { return trend.Split(nil, rows[cell.Period]) }, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sumDays is Follow for a Step of several days, which begins at From.
func (q *Query) sumDays(ctx context.Context, read Reader, cat *catalog.Catalog, visit func(*trend.Row) error) error {
	var row trend.Row
	totals, days := map[int]*total{}, *q
	for days.Step = trend.Day; days.From < q.To; days.From = days.To {
		days.To = days.From + q.Step
		err := Follow(ctx, read, cat, days, func(day *trend.Row) error {
			q.add(totals, day)
			return nil
		})
		if err == nil {
			err = q.give(totals, days.From, &row, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// joined returns the encoded rows of all of a kind's ids at some step, and counts the ids under which its turbines have any.
func (q *Query) joined(ctx context.Context, read Reader, cat *catalog.Catalog, step trend.Period) (map[trend.Period][]byte, int, error) {
	rows, ids := map[trend.Period][]byte{}, map[sample.KindID]bool{}
	var stored trend.Source = func(id sample.KindID, from, to trend.Period, visit func(*trend.Row) error) error {
		return read(ctx, Query{Farm: q.Farm, Kind: id, Turbines: q.Turbines, From: from, To: to, Step: step}, func(r *trend.Row) error {
			if cat.Has(cat.Farm(q.Farm).Turbine(r.Group.Turbine), q.Kind) {
				ids[id] = true
			}
			return visit(r)
		})
	}
	err := stored.Following(cat, q.Farm)(q.Kind, q.From, q.To, func(r *trend.Row) error {
		rows[r.Period] = r.Append(rows[r.Period])
		return nil
	})
	return rows, len(ids), err
}
