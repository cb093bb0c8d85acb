package simulation

import (
	"fmt"
	"testing"
)

// An edge shows a verdict before its disk says that the verdict is committed.
func TestRestartedEdgeShowsNothingOlder(t *testing.T) {
	for after := 700 * milli; after <= 1100*milli; after += 100 * milli {
		t.Run(fmt.Sprint(after/milli), func(t *testing.T) {
			s := small(rawLimit)
			s.trip(rawLimit, 1, 1, 2*second)
			s.add(fault{kind: blackout, at: 32*second + after, length: 3 * second, farm: 1})
			s.add(fault{kind: isolate, at: 34 * second, length: 8 * second, farm: 1, machine: 2})
			play(t, s, nil, func(r *run) {
				r.feeds.mu.Lock()
				defer r.feeds.mu.Unlock()
				for _, older := range r.feeds.older {
					r.Error(older)
				}
			})
		})
	}
}
