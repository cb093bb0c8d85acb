package series

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestVarintsAreTheLibrarys(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 1))
	for range 100_000 {
		n, room := int64(dice.Uint64())>>dice.IntN(64), dice.IntN(16)
		got, want := appendVarint(make([]byte, 0, room), n), binary.AppendVarint(nil, n)
		c := cursor{data: append(slices.Clone(want), binary.LittleEndian.AppendUint64(nil, dice.Uint64())[:dice.IntN(9)]...)}
		if back := c.varint(); !slices.Equal(got, want) || back != n || c.at != len(want) {
			t.Fatalf("%d is written %x and not %x, and read as %d in %d bytes", n, got, want, back, c.at)
		}
	}
}
