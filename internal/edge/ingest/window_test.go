package ingest

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// replayFor has a gateway that is a minute behind send 400 kB a second of samples, as fast as it is let, for some time.
// Each batch is kept after a delay. It returns how far behind the gateway then is, and the most that was unacknowledged.
func replayFor(t *testing.T, length, delay time.Duration, canKeep bool) (behind sample.Time, mostBytes int) {
	const batch, batchBytes = 100 * sample.Millisecond, 40_000
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), length)
		defer cancel()
		w := &window{room: make(chan struct{}, 1)}
		span := sample.Span{From: sample.Now() - sample.Minute, To: sample.Now() - sample.Minute + batch}
		for ctx.Err() == nil && w.admit(ctx, span, func() bool { return canKeep }) == nil {
			_, kept := w.add(ctx, span, batchBytes)
			defer time.AfterFunc(delay, kept).Stop()
			w.mu.Lock()
			mostBytes = max(mostBytes, w.bytes)
			w.mu.Unlock()
			span = sample.Span{From: span.To, To: span.To + batch}
			time.Sleep(time.Duration(span.To - sample.Now()))
		}
		behind = sample.Now() - span.To
	})
	return behind, mostBytes
}

func TestAFarmThatIsOnlySlowIsNotFloodedByAReplay(t *testing.T) {
	if _, bytes := replayFor(t, 15*time.Second, time.Hour, true); bytes > 600_000 {
		t.Errorf("with nothing acknowledged, it took %d bytes", bytes)
	}
	if _, bytes := replayFor(t, 5*time.Minute, 15*time.Second, true); bytes > 4_000_000 {
		t.Errorf("with slow acknowledgements, %d bytes were under way", bytes)
	}
}

func TestAReplayCatchesUpOnSlowDisks(t *testing.T) {
	if behind, _ := replayFor(t, 150*time.Second, 4*time.Second, true); behind > 0 {
		t.Errorf("it is still %v s behind", behind.Seconds())
	}
}

func TestAReplayThatCannotBeKeptIsStillHeard(t *testing.T) {
	if behind, _ := replayFor(t, time.Second, time.Hour, false); behind > 0 {
		t.Errorf("with no second disk, it is %v s behind", behind.Seconds())
	}
	if behind, _ := replayFor(t, 22*time.Second, time.Hour, true); behind > 0 {
		t.Errorf("with disks that seem well and keep nothing, it is %v s behind", behind.Seconds())
	}
}
