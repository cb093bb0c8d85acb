package setback

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyALargeStepBackStartsTheWorkAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var offset, runs atomic.Int64
		wall := func(now time.Time) time.Time { return now.Add(time.Duration(offset.Load())) }
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() {
			ended <- rerun(ctx, wall, func(ctx context.Context) error {
				runs.Add(1)
				<-ctx.Done()
				return nil
			})
		}()
		for _, step := range []struct {
			by   time.Duration
			runs int64
		}{{0, 1}, {time.Hour, 1}, {-4 * time.Second, 1}, {-4 * time.Second, 1}, {-time.Minute, 2}, {0, 2}} {
			offset.Add(int64(step.by))
			if time.Sleep(time.Second); runs.Load() != step.runs {
				t.Errorf("after a step of %v, it has run %d times", step.by, runs.Load())
			}
		}
		if cancel(); <-ended != nil {
			t.Error("it ended with an error")
		}
	})
}
