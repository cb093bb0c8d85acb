package pubsub

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestEndlessRushLeavesHalfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r rush
		const length, step = time.Minute, 10 * time.Millisecond
		go func() {
			for range length / step {
				r.NoteAlerts(rushAlerts)
				time.Sleep(step)
			}
		}()
		var worked time.Duration
		for start := time.Now(); time.Since(start) < length; worked += step {
			r.Yield(t.Context())
			time.Sleep(step)
		}
		if share := float64(worked) / float64(length); share < 0.45 || share > 0.55 {
			t.Errorf("bulk work had %.0f%% of the time", 100*share)
		}
	})
}
