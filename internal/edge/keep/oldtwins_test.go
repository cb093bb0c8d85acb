package keep_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestATwinsBacklogThatComesInOrderIsLookedForInNoLog(t *testing.T) {
	log.HeadersRead = new(atomic.Int64)
	defer func() { log.HeadersRead = nil }()
	cost := func(messages sample.Time) (headers int64) {
		story(t, func(f *farm) {
			origin := sample.Now() - sample.Hour
			f.sendTwin("a", origin, 1, 10)
			time.Sleep(time.Minute)
			before := log.HeadersRead.Load()
			for n := range messages {
				f.sendTwin("a", origin, 10*n+11, 10*n+20)
				f.sendTwin("c", origin, 10*n+11, 10*n+20)
			}
			headers = log.HeadersRead.Load() - before
		})
		return headers
	}
	if few, many := cost(5), cost(50); many > few {
		t.Errorf("it looks at %d headers, and at %d for ten times the backlog", few, many)
	}
}
