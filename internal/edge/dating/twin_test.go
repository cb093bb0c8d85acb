package dating

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// A clock steps back 3 s at 20 s. One sample of the first run comes late and alone, and the second run has had its stamp and value.
func TestALateTwinFillsTheHoleInItsOwnRun(t *testing.T) {
	const step, stamp = 100 * sample.Millisecond, epoch + 18*second
	for _, isMissing := range []bool{true, false} {
		var samples []Sample
		for at := epoch; at < epoch+40*second; at += step {
			s := Sample{Stamp: at, Arrived: at, Says: uint64(at)}
			if at >= epoch+20*second {
				s.Stamp -= 3 * second
			}
			if at != stamp || !isMissing {
				samples = append(samples, s)
			}
		}
		twin := Sample{Stamp: stamp, Arrived: epoch + 40*second, Says: uint64(stamp + 3*second)}
		samples = append(samples, twin)
		Periodic(samples, step, Fresh{twin.Arrived: instant(stamp), stamp + 3*second: instant(stamp)}, Terms{})
		if got := samples[len(samples)-1]; (got.Offset == 0) != isMissing {
			t.Errorf("the first run lacks it: %t, and it is dated %+v", isMissing, got)
		}
	}
}
