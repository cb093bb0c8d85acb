package swar

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestTheFirstMarkIsTrue(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 100_000 {
		word := rng.Uint64() &^ (rng.Uint64() | rng.Uint64() | rng.Uint64()) & tops
		word |= rng.Uint64() &^ tops
		low, high, c := byte(rng.IntN(40)), byte(127-rng.IntN(20)), byte(rng.Uint32())
		text, want := binary.LittleEndian.AppendUint64(nil, word), 0
		for want < 8 && low <= text[want] && text[want] <= high && text[want] != c {
			want++
		}
		if got := First(Below(word, low) | Above(word, high) | Equal(word, c)); got != want {
			t.Fatalf("in %x, with %x, %x and %x, it is %d and not %d", text, low, high, c, got, want)
		}
	}
}
