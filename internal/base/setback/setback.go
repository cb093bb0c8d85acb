// Package setback starts a machine's work afresh when its clock is set back. Frontiers and timers
// that were taken from the clock before would otherwise hold everything up until it got there again.
package setback

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
)

const (
	// least is the step that counts. Machines' clocks may differ by as much.
	least     = 5 * time.Second
	lookEvery = 250 * time.Millisecond
)

var errSetBack = errors.New("the clock was set back")

// Rerun calls run, and ends it and calls it again after each step back, until it returns for any other reason.
func Rerun(ctx context.Context, run func(context.Context) error) error {
	return rerun(ctx, func(now time.Time) time.Time { return now.Round(0) }, run)
}

// rerun takes a function that gives the wall clock's reading alone.
func rerun(ctx context.Context, wall func(time.Time) time.Time, run func(context.Context) error) error {
	for {
		life, end := context.WithCancelCause(ctx)
		go func() { end(await(life, wall)) }()
		err := run(life)
		end(nil)
		if err != nil || ctx.Err() != nil || !errors.Is(context.Cause(life), errSetBack) {
			return err
		}
		slog.Warn("starting afresh, since the clock was set back")
	}
}

func await(ctx context.Context, wall func(time.Time) time.Time) error {
	last := time.Now()
	for lastWall := wall(last); chans.Sleep(ctx, lookEvery); {
		now := time.Now()
		nowWall := wall(now)
		if now.Sub(last)-nowWall.Sub(lastWall) > least {
			return errSetBack
		}
		last, lastWall = now, nowWall
	}
	return nil
}
