package field_test

import (
	"math"
	"strconv"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
)

func FuzzNumbersAreReadAsStrconvReadsThem(f *testing.F) {
	for _, seed := range []string{"1799150400123456789\n", "99999999999999999999", "-0.0 1799150400", "12345678.1234567,a=1", "1234567/", "12:45678", "1\xff345678", ".5", "5."} {
		f.Add(seed)
		f.Add(seed + " and so much more that it is read by words")
	}
	f.Fuzz(func(t *testing.T, text string) {
		digits := min(19, len(text)-len(strings.TrimLeft(text, "0123456789")))
		whole, _ := strconv.ParseUint(text[:digits], 10, 64)
		if got, n := field.Digits([]byte(text)); got != whole || n != digits {
			t.Errorf("%q begins with %d, in %d digits", text, got, n)
		}
		got, n := field.CutDecimal([]byte(text))
		if want, err := strconv.ParseFloat(text[:n], 64); n > 0 && (err != nil || math.Float64bits(got) != math.Float64bits(want)) {
			t.Errorf("%q is %v", text[:n], got)
		}
	})
}
