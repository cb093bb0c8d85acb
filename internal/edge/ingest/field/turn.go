package field

import (
	"context"

	"github.com/windsnap/windsnap/internal/edge/ingest"
)

// InTurn starts a write once its connection has had the turn that it owes for a backlog, if any. That lasts until Start.
func InTurn(ctx context.Context, place *ingest.Place, begin func() (*Write, error)) (*Write, error) {
	if err := place.Enter(ctx); err != nil {
		return nil, err
	}
	return beginAt(place, begin)
}

// InTurnOrWithout is InTurn for samples that can't wait. They go without their turn if ctx ends first.
func InTurnOrWithout(ctx context.Context, place *ingest.Place, begin func() (*Write, error)) (*Write, error) {
	_ = place.Enter(ctx) // The connection then still owes that turn.
	return beginAt(place, begin)
}

func beginAt(place *ingest.Place, begin func() (*Write, error)) (*Write, error) {
	w, err := begin()
	if err == nil && w.in.IsOutdated() {
		err = ingest.ErrNotReady
	}
	if err != nil {
		place.Leave()
		return nil, err
	}
	w.place = place
	return w, nil
}

// IsOutdated is what Options.Outdated says.
func (in *Inputs) IsOutdated() bool { return in.Outdated != nil && in.Outdated() }
