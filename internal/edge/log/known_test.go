//go:build known

package log

import "testing"

// This is expected to fail: see known/README.md. The tail is whole each time.
func TestKnownDamageToAnIndexLosesNothing(t *testing.T) {
	for fraction := 0.0; fraction < 1; fraction += 0.1 {
		inBubble(t, 0, unlimited, func(r *rig) {
			entries := r.stream(28)
			r.stop()
			if err := r.disk.Flip(r.files(".index")[0], fraction); err != nil {
				t.Fatal(err)
			}
			r.start(r.disk)
			r.wantWhole(entries)
		})
	}
}
