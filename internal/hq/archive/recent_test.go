package archive

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
)

// Changes come in the middle of reads, and reads in the middle of changes.
func TestRecentValuesAreNeverOutOfDate(t *testing.T) {
	var r recent
	dice, stored, reads := rand.New(rand.NewPCG(3, 4)), map[string][]byte{}, 0
	anyKey := func() []byte { return []byte{byte(dice.IntN(4))} }
	get := func(meanwhile func()) {
		key := anyKey()
		want, isStored := stored[string(key)]
		got, found, _ := r.get(key, func() ([]byte, bool, error) {
			reads++
			meanwhile()
			return want, isStored, nil
		})
		if found != isStored || !bytes.Equal(got, want) {
			t.Fatalf("got %d bytes (%v), where the index has %d (%v)", len(got), found, len(want), isStored)
		}
	}
	change := func() {
		b := &Batch{If: []Condition{{Key: anyKey()}, {Key: anyKey()}}, Delete: [][]byte{anyKey()}[:dice.IntN(2)], Clear: make([]Range, dice.IntN(20)/19)}
		for range dice.IntN(3) {
			b.Set = append(b.Set, Pair{Key: anyKey(), Value: make([]byte, dice.IntN(largestRecent*5/4))})
		}
		_ = r.change(b, func() error {
			if get(func() {}); dice.IntN(10) == 0 {
				return errors.New("the disk has failed")
			}
			if len(b.Clear) > 0 {
				clear(stored)
			}
			for _, key := range b.Delete {
				delete(stored, string(key))
			}
			for _, p := range b.Set {
				stored[string(p.Key)] = p.Value
			}
			get(func() {})
			return nil
		})
	}
	for i := range 20_000 {
		if get(change); i%5 == 0 {
			change()
		}
		if i%7 == 0 {
			r.bytes += recentBytes
		}
	}
	clear(stored)
	_ = r.change(&Batch{Clear: []Range{{}}}, func() error { return nil })
	reads = 0
	for range 100 {
		get(func() {})
	}
	if reads != 4 {
		t.Errorf("four keys that didn't change were read %d times", reads)
	}
}
