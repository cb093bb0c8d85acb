package field

import (
	"bytes"
	"testing"
)

// The second text is the first with a byte replaced, and perhaps cut short.
func FuzzAStampIsReadAloneAsAfterAnother(f *testing.F) {
	const seed = "1799150400123456789\nscada"
	for at := range uint8(len(seed)) {
		for _, with := range []byte("/09:\n\xb5") {
			f.Add([]byte(seed), at, with, uint8(len(seed)))
		}
		f.Add([]byte(seed), uint8(18), byte('0'), at)
	}
	f.Fuzz(func(t *testing.T, first []byte, at, with, length uint8) {
		second := bytes.Clone(first[:min(int(length), len(first))])
		if int(at) < len(second) {
			second[at] = with
		}
		var after, alone Stamps
		after.Cut(first, 1)
		got, rest := after.Cut(second, 1)
		if want, wantRest := alone.Cut(second, 1); got != want || !bytes.Equal(rest, wantRest) {
			t.Errorf("after %q, %q gives %d and %q, and not %d and %q", first, second, got, rest, want, wantRest)
		}
	})
}
