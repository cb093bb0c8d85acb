package ledger

import (
	"testing"
	"time"
)

func TestTicksAreInStepOnlyUnderALeader(t *testing.T) {
	phases := map[time.Duration]bool{}
	for member := range 100 {
		now := time.Unix(1000, 0).Add(time.Duration(member) * time.Millisecond)
		c := clock{due: now}
		for range 3 {
			wait := c.next(now, 0)
			if now = now.Add(wait); wait < tick/2 || wait > tick*3/2 || !now.Equal(now.Truncate(tick)) {
				t.Fatalf("under a leader, a tick came after %v, at %v", wait, now)
			}
		}
		// The leader is last heard just before or after this tick. Ticks since then count towards an election.
		heard, counted := now.Add(-time.Millisecond), 1
		if member%2 == 0 {
			heard, counted = now.Add(time.Millisecond), 0
		}
		for ; counted < electionTicks; counted++ {
			now = now.Add(c.next(now, now.Sub(heard)))
		}
		if quiet := now.Sub(heard); quiet < (electionTicks-1)*tick || quiet > electionTicks*tick {
			t.Fatalf("the earliest election came %v after the leader was heard", quiet)
		}
		phases[now.Sub(now.Truncate(tick))/(tick/10)] = true
	}
	if len(phases) < 8 {
		t.Errorf("without a leader, members tick in only %d tenths of a tick", len(phases))
	}
}
