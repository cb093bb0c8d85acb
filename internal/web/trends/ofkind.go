package trends

import (
	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/fair"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/trend/store"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// OfKind returns the rows of a query's sensors. It takes its own turns on a processor.
func (s Server) OfKind(c *serve.Call, cat *catalog.Catalog, q store.Query) (all []api.TrendRow, err error) {
	read := func(q store.Query) ([]api.TrendRow, error) { return s.read(c, cat, q) }
	for rows, err := range fair.InOrder(c.Context(), s.Share(c), inTurns([]store.Query{q}), read) {
		if err != nil {
			return nil, err
		}
		all = append(all, rows...)
	}
	return all, nil
}
