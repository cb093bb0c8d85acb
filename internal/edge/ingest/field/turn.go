package field

import (
	"context"

	"github.com/windsnap/windsnap/internal/edge/ingest"
)

// InTurnOrWithout is InTurn for samples that can't be refused. They go without their turn if ctx ends first.
func InTurnOrWithout(ctx context.Context, place *ingest.Place, begin func() (*Write, error)) (*Write, error) {
	_ = place.Enter(ctx) // The connection then still owes that turn.
	w, err := begin()
	if err != nil {
		place.Leave()
		return nil, err
	}
	w.place = place
	return w, nil
}
