package trends

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const maxImportBytes = 32 << 20

// Import stores old ten-minute values. If any row is wrong, it stores none.
func (s Server) Import(c *serve.Call) (any, error) {
	var req api.TrendImport
	if err := c.ReadUpTo(maxImportBytes, &req); err != nil {
		return nil, err
	}
	if len(req.Rows) == 0 || len(req.Rows) > api.MaxImportedRows {
		return nil, serve.BadRequest("give from 1 to %d rows", api.MaxImportedRows)
	}
	config, err := s.Config()
	if err != nil {
		return nil, err
	}
	return s.store(c.Context(), c, config.Catalog, req.Rows)
}

func (s Server) store(ctx context.Context, c *serve.Call, cat *catalog.Catalog, rows []api.TrendRow) (done api.TrendsImported, err error) {
	farms, err := s.valuesOf(cat, rows)
	if err != nil {
		return done, err
	}
	for _, farm := range slices.Sorted(maps.Keys(farms)) {
		measured, err := s.HQ.ImportTrends(ctx, farm, farms[farm])
		if err != nil {
			return done, err
		}
		done.Stored, done.Measured = done.Stored+len(farms[farm])-measured, done.Measured+measured
		did, isRemoval := "imported", func(v trend.Value) bool { return v.Removes }
		if !slices.ContainsFunc(farms[farm], func(v trend.Value) bool { return !v.Removes }) {
			did = "asked to remove"
		} else if slices.ContainsFunc(farms[farm], isRemoval) {
			did = "imported or removed"
		}
		s.Audit(c, "%s %s of farm %d", did, api.Count(len(farms[farm])-measured, "ten-minute value"), farm)
	}
	return done, nil
}

func (s Server) valuesOf(cat *catalog.Catalog, rows []api.TrendRow) (map[int][]trend.Value, error) {
	farms, importer := map[int][]trend.Value{}, trend.NewImporter(cat)
	now, days := trend.PeriodOf(sample.Now()), s.HQ.Policy().TrendDays()
	for i := range rows {
		r := &rows[i]
		v, err := importer.Value(r)
		switch {
		case err != nil:
		case v.Period >= now:
			err = errors.New("its ten minutes are not over")
		case days > 0 && v.Period < now-trend.Period(days)*trend.Day:
			err = fmt.Errorf(`trends are kept for %d days, which "windsnap trends keep" changes`, days)
		case r.Unit != "" && !lang.SameUnit(r.Unit, cat.Kinds[v.Group.Kind].Unit):
			err = fmt.Errorf("it is in %.20q, and the catalogue has %q", r.Unit, cat.Kinds[v.Group.Kind].Unit)
		case !r.Remove: // An earlier release may have stored one.
			err = trend.Impossible(r, &cat.Kinds[v.Group.Kind])
		}
		if err != nil {
			return nil, serve.BadRequest("%.80q of farm %d, turbine %d, at %s: %s", r.Sensor, r.Farm, r.Turbine, serve.UTC(sample.Time(r.Time)), err)
		}
		farms[r.Farm] = append(farms[r.Farm], v)
	}
	return farms, nil
}
