package samples

import (
	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// unsureOf lists a picture's values that may be out of date. A turbine's kinds share an entry if they say the same.
func unsureOf(pic *assemble.Picture) (list []api.Unsure) {
	type key struct {
		farm, turbine int
		span          sample.Span
		since         sample.Time
		why           records.Reason
	}
	places := map[key]int{}
	for _, c := range pic.Caveats {
		if c.Unsure == "" {
			continue
		}
		k := key{c.Place.Farm, c.Place.Turbine, c.Span, c.Since, c.Unsure}
		if _, have := places[k]; !have {
			places[k] = len(list)
			list = append(list, api.Unsure{
				Farm: k.farm, Turbine: k.turbine, Span: serve.SpanOf(c.Span), Since: api.Time(c.UnsureSince()), Reason: string(c.Unsure), Detail: records.UnsureWords(c.Unsure),
			})
		}
		u := &list[places[k]]
		u.Sensors = append(u.Sensors, api.Sensors{Kind: int(c.Place.Kind), First: c.First + 1, Count: c.Count})
	}
	return list
}
