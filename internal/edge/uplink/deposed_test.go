package uplink

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/net/satlink"
)

// fitfulLink hears headquarters at some moments since its start.
type fitfulLink struct {
	satlink.Conn
	start     time.Time
	lastHeard func(now time.Duration) time.Duration
}

func (l fitfulLink) Silence() time.Duration {
	return time.Since(l.start) - l.lastHeard(time.Since(l.start))
}

// unledFarm hears of no leader until some time.
type unledFarm struct {
	Farm
	until time.Time
}

func (f unledFarm) Led() bool { return !time.Now().Before(f.until) }

func (f unledFarm) Leader() string {
	if f.Led() {
		return "successor"
	}
	return ""
}

// In each, a piece is ready at 1 s, and the farm is heard again at 10 s.
func TestAnUnledEdgeSendsOnlyIfHeadquartersIsStillThere(t *testing.T) {
	const back = 2 * time.Second
	for name, c := range map[string]struct {
		lastHeard func(now time.Duration) time.Duration
		sends     bool
	}{
		"old packets leave a queue": {func(now time.Duration) time.Duration { return min(now/back*now, back+200*time.Millisecond) }, false},
		"the link returns":          {func(now time.Duration) time.Duration { return min(now/back*now, now) }, true},
		"the link often pauses":     {func(now time.Duration) time.Duration { return now.Truncate(600 * time.Millisecond) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				farm := unledFarm{until: time.Now().Add(10 * time.Second)}
				s := &session{Uplink: New(Options{Self: "self", Farm: farm}), conn: fitfulLink{start: time.Now(), lastHeard: c.lastHeard}}
				time.Sleep(time.Second)
				if err := s.awaitLead(t.Context()); (err == nil) != c.sends {
					t.Errorf("the wait ended with %v, %v before the farm was heard", err, time.Until(farm.until))
				}
			})
		})
	}
}
