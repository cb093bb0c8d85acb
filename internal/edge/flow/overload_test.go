package flow

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/sample"
)

// crowd keeps an edge's processors full of work on the past, each piece due some time after it is asked for, until the call of what it returns.
func (f *farm) crowd(dueIn time.Duration) (end func()) {
	ctx, cancel := context.WithCancel(f.runner.ctx)
	var others sync.WaitGroup
	for range 2 * f.Cores() {
		others.Go(func() {
			for ctx.Err() == nil {
				work(sched.By(ctx, sched.Past, time.Now().Add(dueIn)), 5*time.Millisecond)
			}
		})
	}
	return func() {
		cancel()
		others.Wait()
	}
}

// Neither rule can rest, so no range of values makes its task suspect.
func TestAnAlertIsConfirmedAndEndsThoughItsReviewHasWaitedAmongShorterOnes(t *testing.T) {
	for _, rule := range []string{"read nacelle temp | change over 1s | alert if above 50", "read nacelle temp | alert if it is 100"} {
		story(t, rule, func(f *farm) {
			f.heatUp(1, 203, 205)
			f.runUntil(200)
			defer f.crowd(0)()
			f.list(1, 198, 199)
			f.runUntil(218)
			if alerts := f.alerts(); len(alerts) != 1 || alerts[0].Standing != confirmed || alerts[0].Ended == 0 {
				t.Errorf("%s: the alerts are %+v, want one that is confirmed and has ended", rule, alerts)
			}
		})
	}
}

func TestASlowInputsLongWarmUpPutsItsReviewBehindNoFastOnesShortOne(t *testing.T) {
	story(t, "read nacelle temp | alert if it is 100", func(f *farm) {
		f.cutOff(1, 190, 198)
		f.heatUp(1, 192, 194)
		f.runUntil(200)
		defer f.crowd(patience * 20 * time.Second)()
		f.replay(1, 190, 198)
		f.runUntil(202)
		f.wantConfirmed(1)
	})
}

// fillRoom leaves none for reads of the past, until the call of what it returns.
func (f *farm) fillRoom() (end func()) {
	_, leave := sched.Hold(sched.As(f.runner.ctx, sched.Past), 2*f.Cores()*sched.RoomPerCore)
	return leave
}

func TestSpansThatAreListedWhileAReviewWaitsAreReadWithIt(t *testing.T) {
	t.Run("for a turn", func(t *testing.T) { wantOneReview(t, func(f *farm) func() { return f.crowd(-time.Hour) }) })
	t.Run("for room", func(t *testing.T) { wantOneReview(t, (*farm).fillRoom) })
}

func wantOneReview(t *testing.T, holdUp func(*farm) (end func())) {
	for _, spans := range []sample.Time{2, 20} {
		story(t, hot, func(f *farm) {
			f.runUntil(200)
			end, before := holdUp(f), f.fetches.Load()
			for s := range spans {
				f.list(1, 100+s, 101+s)
				f.runUntil(201 + s)
			}
			end()
			f.runUntil(260)
			if n := f.fetches.Load() - before; n != 1 || len(f.waiver(1).Doubts) > 0 {
				t.Errorf("%d spans took %d fetches, and left %v", spans, n, f.waiver(1).Doubts)
			}
		})
	}
}

// The task has an active alert, and so goes first. Its backlog comes a second at a time, among other work that has no end.
func TestOnABusyEdgeABacklogThatTricklesInIsReadAboutOnce(t *testing.T) {
	for _, length := range []sample.Time{20, 200} {
		story(t, hot, func(f *farm) {
			f.heatUp(1, 290, 1000)
			f.runUntil(300)
			defer f.crowd(0)()
			before := f.decoded.Load()
			for s := range length {
				f.list(1, 50+s, 51+s)
				f.runUntil(301 + s)
			}
			f.runUntil(306 + length)
			const around = 3 * 40 // Its warm-up on both sides, for three reviews.
			if read := sample.Time(f.decoded.Load()-before) / second; read > length+around || len(f.waiver(1).Doubts) > 0 {
				t.Errorf("for %d s it has read %d s, and has left %v", length, read, f.waiver(1).Doubts)
			}
		})
	}
}
