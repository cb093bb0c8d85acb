package log

import "testing"

// The tail is whole each time.
func TestDamageToAnIndexLosesNothing(t *testing.T) {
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

func TestACheckedLogDoesNotVouchForDamageThatNobodyHadRead(t *testing.T) {
	inBubble(t, 0, unlimited, func(r *rig) {
		entries := r.stream(28)
		r.stop()
		if err := r.disk.Flip(r.files(".tail")[0], 0.999); err != nil { // In the last entry's data. The index has the heads too.
			t.Fatal(err)
		}
		r.start(r.disk)
		for i := range entries {
			if r.Check(entries[i : i+1]); r.Holds(entries[i : i+1]).Lacks[0] != "" {
				return
			}
		}
		t.Error("it says that it holds every entry")
	})
}
