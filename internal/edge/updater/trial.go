package updater

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/program"
	"github.com/windsnap/windsnap/internal/sample"
)

// standTrial ends with a pass, a switch, or the end of ctx.
func (u *Updater) standTrial(ctx context.Context, p program.Program) {
	within, cancel := context.WithTimeout(ctx, time.Duration(p.Trial+program.WellWithin))
	answered := make(chan error, 1)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	asking.Go(func() { answered <- u.Edge.AwaitHQ(within) })

	trouble, unanswered, wellSince := errors.New("it did not get to work"), errors.New("no answer"), time.Now()
	// The last edge's leader runs the new program too. So no farm is left with only a program that can't hear an order to go back.
	hasHadOrder := false
	for chans.Sleep(within, stepEvery) {
		brief := u.lastBrief()
		if hasHadOrder = hasHadOrder || brief.Order != nil; u.mustLeave(brief) && u.Store.GoBack() == nil {
			return
		}
		if u.Edge.StandsStill() { // Its turbines can't wait for the trial's end.
			u.failTrial("it failed its health check: its rules stood still", false)
			return
		}
		if len(answered) > 0 {
			unanswered = <-answered
		}
		if found := u.examine(within, p); within.Err() == nil {
			trouble = found
		}
		// Trouble allows for some lag, so tasks that never move would pass for well for a while.
		if trouble != nil {
			wellSince = time.Now()
		} else if unanswered == nil && hasHadOrder && time.Since(wellSince) >= time.Duration(p.Trial) && u.Edge.HasJudged(sample.At(wellSince)+p.Trial) {
			if trouble = u.Store.Pass(); trouble == nil {
				u.Log.Info("the release has passed its trial")
				return
			}
		}
		u.change(func(own *progress) { own.order, own.trouble = p.Order, words(trouble) })
	}
	if ctx.Err() != nil {
		return
	}
	isOutage := trouble == nil && (unanswered != nil || !hasHadOrder)
	why := "it failed its health check: " + cmp.Or(words(trouble), "it was never well for long enough")
	if isOutage {
		why = "it could not reach headquarters"
	}
	u.failTrial(why, isOutage)
}

func (u *Updater) failTrial(why string, isOutage bool) {
	u.Log.Error("going back to the release before", "why", why)
	u.Store.Fail(why, isOutage)
}

func words(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

// examine allows for a turbine in fifty that happens to fall silent.
func (u *Updater) examine(ctx context.Context, p program.Program) error {
	if err := u.Edge.Trouble(); err != nil {
		return err
	}
	if unwatched, all := u.Edge.Unwatched(ctx); unwatched > p.Unwatched+all/50 {
		return fmt.Errorf("the farm's rules went without %d of their turbines, and without %d before", unwatched, p.Unwatched)
	}
	return nil
}
