package dating

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// A fast clock's samples come on time with no offset. It takes a while to be sure of that, and they are likely to move then.
func TestSnapshotsWaitWhileAFastClockMayHaveBeenPutRight(t *testing.T) {
	const second, fast, began = sample.Second, 5 * sample.Second, 1000 * sample.Hour
	w := Watch{Period: second}
	w.Add(Sent{First: began + fast, Last: began + fast, Arrived: began, Offset: -fast}, began)
	for now := began + 40*second; now < began+40*second+sureAfter; now += second {
		w.Add(Sent{First: now, Last: now, Arrived: now, Offset: -fast}, now)
		if _, heldUntil := w.Doubt(); heldUntil <= now+second {
			t.Fatalf("at %v s they wait until %v s", (now - began).Seconds(), (heldUntil - began).Seconds())
		}
	}
}
