package alerts

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/snapshot/listing"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const usuallyCounted, mostCounted = 20_000, 1_000_000

// CountAlerts counts a search's alerts by turbine and by code.
func (s *Server) CountAlerts(c *serve.Call) (any, error) {
	p := c.Params()
	q, limit := SearchOf(p), cmp.Or(p.Number("limit", mostCounted), usuallyCounted)
	if err := p.Done(); err != nil {
		return nil, err
	}
	leave, err := s.Listing.Enter(c)
	if err != nil {
		return nil, err
	}
	defer leave()
	t := counts{turbines: map[[2]int]*api.TurbineCount{}, codes: map[api.CodeCount]int{}}
	out := api.AlertCounts{Problem: s.Problem()}
	for out.More = true; out.More && out.Count+out.Withdrawn < limit; {
		size := min(LaterSlice, limit-out.Count-out.Withdrawn)
		q.Limit = size + 1
		err := s.Compute(c, func() error {
			found, err := s.Search(c.Context(), q)
			out.More = len(found) > size
			for i := range found[:min(size, len(found))] {
				a := &found[i]
				if out.Oldest = api.Time(a.Time); a.Standing == records.Withdrawn && q.Standing != records.Withdrawn {
					out.Withdrawn++
				} else {
					out.Count++
					s.count(&t, a)
				}
				q.Before, q.Until = model.Position{Time: a.Time, ID: a.ID()}, a.Time
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	out.Turbines, out.Codes = t.sorted()
	out.Problem = cmp.Or(s.Problem(), out.Problem)
	return out, nil
}

type counts struct {
	turbines map[[2]int]*api.TurbineCount
	codes    map[api.CodeCount]int
}

// count takes alerts newest first.
func (s *Server) count(t *counts, a *model.Alert) {
	place := [2]int{a.Farm, a.Key.Turbine}
	if t.turbines[place] == nil {
		named := api.Alert{Farm: a.Farm, Key: api.Key{Turbine: a.Key.Turbine}}
		s.namePlace(&named)
		t.turbines[place] = &api.TurbineCount{Farm: a.Farm, Turbine: a.Key.Turbine, Place: named.Place(), Latest: api.Time(a.Time)}
	}
	t.turbines[place].Count++
	rule, cat := s.Backend.RuleOf(&a.Alert)
	if code, isCode := a.Code(rule, cat); isCode {
		key := api.CodeCount{Code: code}
		if a.Key.Sensor > 0 {
			for _, kind := range listing.Namings(cat, a.Key.Kind, s.Backend.Config()) {
				key.Sensor, key.Word = kind.Name, cmp.Or(kind.WordFor(a.Value), key.Word)
			}
		}
		t.codes[key]++
	}
}

func (t *counts) sorted() ([]api.TurbineCount, []api.CodeCount) {
	turbines, codes := []api.TurbineCount{}, []api.CodeCount{}
	for count := range maps.Values(t.turbines) {
		turbines = append(turbines, *count)
	}
	for code, count := range t.codes {
		code.Count = count
		codes = append(codes, code)
	}
	slices.SortFunc(turbines, func(a, b api.TurbineCount) int { return cmp.Or(b.Count-a.Count, a.Farm-b.Farm, a.Turbine-b.Turbine) })
	slices.SortFunc(codes, func(a, b api.CodeCount) int {
		return cmp.Or(b.Count-a.Count, cmp.Compare(a.Code, b.Code), cmp.Compare(a.Sensor, b.Sensor), cmp.Compare(a.Word, b.Word))
	})
	return turbines, codes
}
