package source

import (
	"testing"
	"time"
)

func TestSilenceIsJudgedByTheGatewaysOwnPace(t *testing.T) {
	const fast, slow = 100 * time.Millisecond, 10 * time.Second
	var h hearing
	now := time.Unix(1_800_000_000, 0)
	if h.hears(now) {
		t.Error("it hears before anything has come")
	}
	send := func(count int, pause time.Duration) (missed int) {
		for range count {
			now = now.Add(pause)
			if !h.hears(now) {
				missed++
			}
			h.heard(now)
		}
		return missed
	}
	send(100, fast)
	if !h.hears(now.Add(2*time.Second)) || h.hears(now.Add(4*time.Second)) {
		t.Error("a fast gateway's silence should show after 3 s")
	}
	missed := 0
	for range 100 {
		missed += send(1, slow) + send(5, time.Millisecond)
	}
	if missed != 1 {
		t.Errorf("a gateway that sends in bursts passed for silent %d times, want only the first", missed)
	}
	send(1200, fast)
	if h.hears(now.Add(4 * time.Second)) {
		t.Error("an old pause still counts as usual")
	}
}
