package course

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestASlightCauseIsChosenAmongLoudEffects(t *testing.T) {
	var found []odd
	for i := range 30 { // The later, the odder.
		found = append(found, odd{oddness: float64(100 - i), at: sample.Time(100 - i)})
	}
	var times []sample.Time
	for _, o := range choose(found) {
		times = append(times, o.at)
	}
	if want := []sample.Time{71, 72, 73, 94, 95, 96, 97, 98, 99, 100}; !slices.Equal(times, want) {
		t.Errorf("it chose those of %v, want %v", times, want)
	}
}
