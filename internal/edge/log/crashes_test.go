package log

import (
	"testing"
	"time"
)

func TestOnlyAnUncleanStopIsACrash(t *testing.T) {
	inBubble(t, unlimited, unlimited, func(r *rig) {
		want := 0
		for _, isClean := range []bool{true, false, false, true} {
			r.stream(1)
			time.Sleep(2 * beat)
			if isClean {
				r.stop()
				r.start(r.disk)
			} else {
				r.cutPower(nil)
				want++
			}
			if got := r.Crashes(); len(got) != want {
				t.Fatalf("its crashes are %v, want %d", got, want)
			}
		}
	})
}
