package edge

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/receipt"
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
	// copiesPatience is how long a request then waits for the last seconds of samples to be copied.
	copiesPatience = 10 * time.Second
)

// retire takes an edge out of the farm, unless it may have the only copy of some samples.
func (e *Edge) retire(ctx context.Context, name string, loseData bool) error {
	if loseData {
		return e.ledger.Remove(ctx, name)
	}
	since, err := e.awaitLeave(ctx, name)
	if err != nil {
		return fmt.Errorf("%w; --lose-data goes ahead", err)
	}
	ctx, cancel := context.WithTimeout(ctx, removalPatience)
	defer cancel()
	if err = e.ledger.Remove(ctx, name); err == nil {
		ctx, cancel := context.WithTimeout(ctx, copiesPatience)
		defer cancel()
		e.keeper.AwaitCopies(ctx, name, since)
	} else if ctx.Err() == nil { // Otherwise the removal may yet happen.
		err = errors.Join(err, e.Commit(ctx, state.Command{Leave: &state.Leave{Edge: name, Withdrawn: true}}))
	}
	return err
}

// ObjectToReplacing says why an edge's disk may still be needed, or is "".
func (e *Edge) ObjectToReplacing(ctx context.Context, name string) string {
	if _, err := e.awaitLeave(ctx, name); err != nil {
		return err.Error()
	}
	return ""
}

// awaitLeave has the ledger name an edge as the one that may go with its disk. It returns the time up to which that has handed its entries over.
func (e *Edge) awaitLeave(ctx context.Context, name string) (sample.Time, error) {
	for began := time.Now(); ; {
		since, err := e.askLeave(ctx, name)
		if err == nil || time.Since(began) > leavePatience || !chans.Sleep(ctx, leaveRetry) {
			return since, err
		}
	}
}

func (e *Edge) askLeave(ctx context.Context, name string) (sample.Time, error) {
	var hasStarted bool
	e.Read(func(s *state.State) { hasStarted = s.Started != 0 })
	if e.Led() && !hasStarted { // It has had no catalogue, and so no samples.
		return sample.Forever, nil
	}
	ctx, cancel := context.WithTimeout(ctx, leaveTry)
	defer cancel()
	leave, since, err := e.keeper.HandOver(ctx, name)
	if err != nil {
		return 0, err
	}
	if err := e.Commit(ctx, state.Command{Leave: leave}); err != nil {
		return 0, fmt.Errorf("the farm can't record a change now: %w", err)
	}
	e.Read(func(s *state.State) {
		switch leaver := s.Leaver(sample.Now()); {
		case leaver != "" && leaver != name:
			err = fmt.Errorf("%s %w while %s is being retired or replaced; try again in a few minutes", name, keep.ErrOnlyCopy, leaver)
		case s.View.Epoch != leave.Epoch:
			err = errors.New("a machine has just come or gone; try again")
		}
	})
	return since, err
}

func (e *Edge) keepReceipt(ctx context.Context) {
	self := receipt.Member{IsLed: e.Led, IsRetired: e.ledger.Retired, HasLeave: e.hasLeave}
	if err := self.KeepReceipt(ctx, e.opts.FS, e.opts.Settings.Data); err != nil {
		e.opts.Log.Warn("could not note that this edge has handed its samples over", "error", err)
	}
}

func (e *Edge) hasLeave() (has bool) {
	e.Read(func(s *state.State) {
		l := s.Leaving
		has = l != nil && l.Edge == e.name && l.Boot == e.boot && sample.Now() <= l.Until
	})
	return has
}
