package samples

import (
	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/uastatus"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// statusCodesOf lists those of a picture's samples.
func statusCodesOf(pic *assemble.Picture) (list []api.StatusCode) {
	for _, c := range pic.Caveats {
		if c.Status != 0 {
			list = append(list, api.StatusCode{
				Farm: c.Place.Farm, Turbine: c.Place.Turbine, Sensors: []api.Sensors{{Kind: int(c.Place.Kind), First: c.First + 1, Count: c.Count}},
				Span: serve.SpanOf(c.Span), Code: c.Status, Name: uastatus.Name(c.Status), Some: c.Some,
			})
		}
	}
	return list
}
