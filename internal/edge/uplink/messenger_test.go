package uplink

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAMessengerPassesOverAMachineThatHangsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, 3, 0)
		hellos := func() int {
			r.mu.Lock()
			defer r.mu.Unlock()
			return len(r.hellos)
		}
		before := hellos()
		r.parted.Store(true)
		r.unled.Store(true)
		if time.Sleep(15 * time.Second); hellos() == before {
			t.Error("it has reached no other machine")
		}
	})
}
