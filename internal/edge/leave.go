package edge

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/keep"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// leavePatience is how long a request waits for a census. That of a small log ends within it.
	leavePatience = 5 * time.Second
	leaveTry      = 3 * time.Second
	leaveRetry    = 250 * time.Millisecond
	// removalPatience is far less than state.LeaveLasts.
	removalPatience = time.Minute
)

// retire takes an edge out of the farm, unless it may have the only copy of some samples.
func (e *Edge) retire(ctx context.Context, name string, loseData bool) error {
	if loseData {
		return e.ledger.Remove(ctx, name)
	}
	if err := e.awaitLeave(ctx, name); err != nil {
		return fmt.Errorf("%w; --lose-data goes ahead", err)
	}
	ctx, cancel := context.WithTimeout(ctx, removalPatience)
	defer cancel()
	err := e.ledger.Remove(ctx, name)
	if err != nil && ctx.Err() == nil { // Otherwise the removal may yet happen.
		err = errors.Join(err, e.Commit(ctx, state.Command{Leave: &state.Leave{Edge: name, Withdrawn: true}}))
	}
	return err
}

// ObjectToReplacing says why an edge's disk may still be needed, or is "".
func (e *Edge) ObjectToReplacing(ctx context.Context, name string) string {
	if err := e.awaitLeave(ctx, name); err != nil {
		return err.Error()
	}
	return ""
}

// awaitLeave has the ledger name an edge as the one that may go with its disk.
func (e *Edge) awaitLeave(ctx context.Context, name string) error {
	for began := time.Now(); ; {
		err := e.askLeave(ctx, name)
		if err == nil || time.Since(began) > leavePatience || !chans.Sleep(ctx, leaveRetry) {
			return err
		}
	}
}

func (e *Edge) askLeave(ctx context.Context, name string) error {
	var hasStarted bool
	e.Read(func(s *state.State) { hasStarted = s.Started != 0 })
	if e.Led() && !hasStarted { // It has had no catalogue, and so no samples.
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, leaveTry)
	defer cancel()
	leave, err := e.keeper.Spare(ctx, name)
	if err != nil {
		return err
	}
	if err := e.Commit(ctx, state.Command{Leave: leave}); err != nil {
		return fmt.Errorf("the farm can't record a change now: %w", err)
	}
	e.Read(func(s *state.State) {
		switch leaver := s.Leaver(sample.Now()); {
		case leaver != "" && leaver != name:
			err = fmt.Errorf("%s %w while %s is being retired or replaced; try again in a few minutes", name, keep.ErrOnlyCopy, leaver)
		case s.View.Epoch != leave.Epoch:
			err = errors.New("a machine has just come or gone; try again")
		}
	})
	return err
}
