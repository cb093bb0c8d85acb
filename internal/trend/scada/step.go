package scada

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

// stepShownBy is how many different times show a file's step. Fewer may lie apart by chance.
const stepShownBy = 12

// times has the periods of a file's lines.
type times map[trend.Period]bool

// check refuses those of a longer step, whose values would each pass for their first ten minutes.
// An export's steps begin at their own multiples, so it takes fewer times to put one in doubt.
func (t times) check(isExport bool) error {
	var last, apart trend.Period
	step := trend.Day
	for p := range t {
		apart, step, last = commonDivisor(apart, p-cmp.Or(last, p)), commonDivisor(step, p), p
	}
	switch {
	case len(t) >= stepShownBy && apart > 1:
		return fmt.Errorf("its lines are %d minutes apart, and trends are ten-minute values", apart.Start()/sample.Minute)
	case isExport && (len(t) > 1 && step > 1 || len(t) == 1 && step%trend.Hour == 0):
		return errors.New(`its times fit an export with a longer step, and trends are ten-minute values: export it with --step 10m or, if it was, delete its column "imported"`)
	}
	return nil
}

func commonDivisor(a, b trend.Period) trend.Period {
	for b != 0 {
		a, b = b, a%b
	}
	return max(a, -a)
}
