package limited

import (
	"context"

	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

type wholeEdge interface {
	model.Timekeeper
	model.Metered
}

// edge adds what only an edge has. That is all of its own farm, and it admits nobody who may not see that.
type edge struct {
	*backend
	own wholeEdge
}

var _ wholeEdge = edge{}

func (e edge) Clocks(turbine int) []records.Clock          { return e.own.Clocks(turbine) }
func (e edge) Measure(m model.Meter)                       { e.own.Measure(m) }
func (edge) SetClock(context.Context, records.Clock) error { return errOtherFarms }
