package uplink

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/edge/state"
)

func TestTheStatusSaysWhileAnAlertIsOwed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, 1, 0)
		want := func(when string, after time.Duration, owes bool) {
			t.Helper()
			time.Sleep(after)
			if r.owes.Load() != owes {
				t.Errorf("%s: it owes an alert: %t", when, !owes)
			}
		}
		r.mute.Store(true)
		r.raise(1)
		want("just after it was raised", 2*time.Second, false)
		want("with no acknowledgement", 5*time.Second, true)
		r.Read(func(s *state.State) { clear(s.Unsent) })
		want("once headquarters has it", 2*time.Second, false)
	})
}
