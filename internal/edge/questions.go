package edge

import (
	"context"
	"fmt"

	"github.com/windsnap/windsnap/internal/edge/rehearse"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// takeTurn waits until this edge is reading the logs for nobody else, so that people's questions take one core at most.
func (e *Edge) takeTurn(ctx context.Context) (done func(), err error) {
	select {
	case e.asking <- struct{}{}:
		return func() { <-e.asking }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// rehearse tries a rule on the farm's past.
func (e *Edge) rehearse(ctx context.Context, ask *records.Rehearsal) (*records.Rehearsed, error) {
	done, err := e.takeTurn(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	table := e.table.Load()
	if table == nil {
		return nil, fmt.Errorf("%w: the farm has not had the catalogue yet", model.ErrRefused)
	}
	var holds *state.Holds
	e.Read(func(s *state.State) { holds = s.Holds() })
	found, err := rehearse.Run(sched.As(sched.With(ctx, e.sched), sched.Upkeep), table, holds, e.sources.Fetch, ask)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", model.ErrRefused, err)
	}
	return found, nil
}
