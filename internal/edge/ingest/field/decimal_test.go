package field

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
)

func TestDecimalKeepsEveryBit(t *testing.T) {
	for _, text := range []string{"", "-", ".", "-.", "1.", "1.2.3", "1..2", "+1", "--1", "1e3", "0x10", "1_0", "NaN", "1 ", "1234567890.123456", "99999999999999999999999"} {
		if v, ok := Decimal([]byte(text)); ok {
			t.Errorf("%q read as %v", text, v)
		}
	}
	texts := []string{"0", "-0", "-0.0", "007", ".5", "-.999999999999999", "999999999999999", "0.00000000000001"}
	random := rand.New(rand.NewPCG(1, 2))
	for range 200_000 {
		whole := random.IntN(maxDigits)
		texts = append(texts, strconv.FormatFloat((1.8*random.Float64()-0.9)*tens[whole], 'f', random.IntN(maxDigits-whole), 64))
	}
	for _, text := range texts {
		want, err := strconv.ParseFloat(text, 64)
		if got, ok := Decimal([]byte(text)); err != nil || !ok || math.Float64bits(got) != math.Float64bits(want) {
			t.Fatalf("%q read as %v (%v), not %v (%v)", text, got, ok, want, err)
		}
	}
}
