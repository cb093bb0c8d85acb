package index

import (
	"context"
	"math"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/archive"
	"github.com/windsnap/windsnap/internal/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web"
)

// A list's turn ends after this much work, counted in entries passed over.
const (
	turnWork = 1024
	rowWork  = 64 // Reading one row.
)

// Search returns what q.Select would, given every alert.
//
// Each of the query's conditions names a list that holds all the answers. The lists
// take turns to move one cursor back in time, so the search costs a small multiple
// of the sparsest list's length, and needs no statistics to find it.
func Search(ctx context.Context, from Reader, q web.Query) ([]web.Alert, error) {
	lists := listsFor(&q)
	cursor := web.Position{Time: math.MaxInt64}
	if q.Until != 0 {
		cursor.Time = min(max(q.Until, 0), sample.Forever) + 1
	}
	if q.Before.Time > 0 && q.Before.Compare(cursor) < 0 {
		cursor = q.Before
	}
	var out []web.Alert
	for turn := 0; ctx.Err() == nil; turn++ {
		list := lists[turn%len(lists)]
		var candidates []web.Position
		work := 0
		keys := archive.Range{From: list.key(web.Position{Time: max(q.Since, 0)}), To: list.key(cursor)}
		if string(keys.From) >= string(keys.To) {
			return out, nil
		}
		err := from.ScanBack(keys, func(key, value []byte) bool {
			cursor = positionOf(key)
			if work++; decodeFacts(value).match(&q) {
				candidates, work = append(candidates, cursor), work+rowWork
			}
			return work < turnWork
		})
		if err != nil {
			return nil, err
		}
		for _, at := range candidates {
			row, err := GetRow(from, at.ID)
			if err != nil {
				return nil, err
			}
			if row.Value == nil { // Retention has just deleted it.
				continue
			}
			if a := row.Value.View(); q.Match(&a) {
				if out = append(out, a); len(out) == q.Limit {
					return out, nil
				}
			}
		}
		if work < turnWork {
			return out, nil
		}
	}
	return nil, ctx.Err()
}

func (f facts) match(q *web.Query) bool {
	return (q.Farm == 0 || q.Farm == f[0]) && (q.Turbine == 0 || q.Turbine == f[1]) &&
		(q.Rule == 0 || q.Rule == f[2]) && f[3] >= int(q.Severity)
}

func listsFor(q *web.Query) []Term {
	var out []Term
	add := func(wanted bool, t Term) {
		if wanted {
			out = append(out, t)
		}
	}
	is := func(have *bool, want bool) bool { return have != nil && *have == want }
	add(q.Snapshot != "" || q.State == api.Pending, ofSnapshot(q.Snapshot))
	add(q.State == api.Collecting, Open)
	add(q.State == api.Partial, partial)
	add(is(q.Active, true), active)
	add(is(q.Shelved, true), shelved)
	add(q.Turbine != 0, ofTurbine(q.Turbine))
	add(q.Farm != 0 && q.Rule != 0, ofFarmRule(q.Farm, q.Rule))
	add(q.Farm == 0 && q.Rule != 0, ofRule(q.Rule))
	add(q.Farm != 0 && q.Rule == 0, ofFarm(q.Farm))
	add(q.Severity == plan.Alert, severe)
	add(q.Severity == plan.Critical, critical)
	add(is(q.Acked, true), acked)
	add(is(q.Acked, false), unacked)
	add(len(out) == 0, Every)
	return out
}

// Each visits the rows of a list up to a time, oldest first, a page at a time. No
// view of the archive is held while visit runs, so it may write.
func Each(from Reader, list Term, until sample.Time, visit func([]Record[Row]) error) error {
	const pageSize = 512
	keys := archive.Range{From: list.prefix(), To: list.key(web.Position{Time: until + 1})}
	for {
		var page []web.Position
		err := from.Scan(keys, func(key, _ []byte) bool {
			page = append(page, positionOf(key))
			return len(page) < pageSize
		})
		if err != nil || len(page) == 0 {
			return err
		}
		var rows []Record[Row]
		for _, at := range page {
			row, err := GetRow(from, at.ID)
			if err != nil {
				return err
			}
			if row.Value != nil {
				rows = append(rows, row)
			}
		}
		if err := visit(rows); err != nil || len(page) < pageSize {
			return err
		}
		keys.From = append(list.key(page[pageSize-1]), 0)
	}
}
