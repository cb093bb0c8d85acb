package source_test

import "testing"

// The edges' clocks were an hour ahead when they took the first batch.
func TestAFeedPassesOverBatchesFromBeforeTheClocksWerePutRight(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 5)
		f.send(3600, 3601)
		f.runUntil(6)
		f.mu.Lock()
		f.pushes = nil
		f.mu.Unlock()
		f.restart()
		f.stream(6, 20)
		got := f.pushed(15)
		if got.Span.To > f.at(21) {
			t.Fatalf("the frontier is at %v s", (got.Span.To - f.t0).Seconds())
		}
		f.wantSamples(got.Runs, f.span(15, 20))
	})
}
