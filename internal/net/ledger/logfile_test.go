package ledger

import (
	"bytes"
	"errors"
	"testing"
)

// sampleLog has three synced frames of one entry each, then a note of the commit index.
// It returns where each frame ends.
func sampleLog() (data []byte, ends []int) {
	data = appendHeader(nil, ownProtocol, 7)
	for i := uint64(1); i <= 3; i++ {
		data = appendFrame(data, 7, len(data), &record{Serial: i, Entries: []entry{{Index: i, Term: 1, Data: []byte("command")}}})
		ends = append(ends, len(data))
	}
	return appendFrame(data, 7, len(data), &record{Serial: 3, Commit: 3}), ends
}

func TestTornTailKeepsWholeFrames(t *testing.T) {
	data, ends := sampleLog()
	for size := ends[0]; size <= len(data); size++ {
		want := uint64(0)
		for _, end := range ends {
			if end <= size {
				want++
			}
		}
		if _, store, err := parseLog(data[:size]); err != nil || must(store.LastIndex()) != want {
			t.Fatalf("cut at %d: %v", size, err)
		}
	}
}

func TestEveryFlipInSyncedFramesIsDamage(t *testing.T) {
	data, ends := sampleLog()
	for at := range ends[2] {
		flipped := bytes.Clone(data)
		flipped[at] ^= 0x10
		if _, _, err := parseLog(flipped); !errors.Is(err, errDamaged) {
			t.Fatalf("flip at %d: %v", at, err)
		}
	}
}

func FuzzParseLog(f *testing.F) {
	data, ends := sampleLog()
	f.Add(data, data[ends[0]+frameHeader:ends[1]])
	f.Fuzz(func(t *testing.T, file, tail []byte) {
		if last, store, err := parseLog(append(file, tail...)); err == nil && (last == nil || store == nil) {
			t.Error("no error and no log")
		}
	})
}
