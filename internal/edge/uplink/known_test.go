//go:build known

package uplink

import (
	"testing"
	"testing/synctest"
	"time"
)

// Its connection has ended, and what was on its way leaves a queue for 2 s.
func TestKnownAnUnledEdgeSendsNothingForALongQueuesPackets(t *testing.T) {
	const back = 2 * time.Second
	synctest.Test(t, func(t *testing.T) {
		farm := unledFarm{until: time.Now().Add(10 * time.Second)}
		lastHeard := func(now time.Duration) time.Duration { return min(now/back*now, back+2*time.Second) }
		s := &session{Uplink: New(Options{Self: "self", Farm: farm}), conn: fitfulLink{start: time.Now(), lastHeard: lastHeard}}
		time.Sleep(time.Second)
		if s.awaitLead(t.Context()) == nil {
			t.Errorf("the deposed leader sends, %v before it hears of its successor", time.Until(farm.until))
		}
	})
}
