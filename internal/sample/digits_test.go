package sample

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
)

func TestANarrowValueIsWrittenAsItWasSent(t *testing.T) {
	readsBack := func(v float64, size int) {
		t.Helper()
		text := string(AppendNarrow(nil, v))
		if got, err := strconv.ParseFloat(text, size); err != nil || math.Float64bits(got) != math.Float64bits(v) {
			t.Fatalf("%v is written as %s", v, text)
		}
	}
	for _, v := range []float64{123456792, 1 << 28, 1 << 31, -(1 << 60), 1234567.125, math.Copysign(0, -1), math.Inf(1)} {
		readsBack(v, 64)
	}
	for register := range 1 << 16 {
		readsBack(float64(register)/256, 64)
		readsBack(-float64(register)/65536, 64)
	}
	rng := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		readsBack(float64(math.Float32frombits(rng.Uint32N(0x7f800000))), 32)
		readsBack(float64(rng.IntN(1<<24))/float64(int(1)<<rng.IntN(11)), 64) // At most 15 digits.
	}
	for v, want := range map[float32]string{96.2: "96.2", 0.1: "0.1", -11.823: "-11.823", 1500.3: "1500.3"} {
		if got := string(AppendNarrow(nil, float64(v))); got != want {
			t.Errorf("the float32 %s is written as %s", want, got)
		}
	}
}
