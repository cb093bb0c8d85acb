package records

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestCaveatsJoinOnlyWhereTheySayTheSame(t *testing.T) {
	of := func(first, count int, from, to sample.Time, timing Timing, lag sample.Time) Caveat {
		return Caveat{First: first, Count: count, Span: sample.Span{From: from, To: to}, Timing: timing, Lag: lag}
	}
	list := Caveats{
		of(1, 1, 5, 9, Unverified, 3), of(0, 1, 0, 9, Unverified, 4), of(1, 1, 0, 5, Unverified, 7),
		of(2, 1, 0, 9, Estimated, 0), of(3, 1, 0, 9, Unverified, 4), of(0, 1, 10, 12, Unverified, 4),
	}
	want := Caveats{of(2, 1, 0, 9, Estimated, 0), of(0, 2, 0, 9, Unverified, 7), of(3, 1, 0, 9, Unverified, 4), of(0, 1, 10, 12, Unverified, 4)}
	var notes []Gap
	if err := Unmarshal(Marshal(list.Joined().Notes()), &notes); err != nil {
		t.Fatal(err)
	}
	if got := CaveatsIn(notes); !slices.Equal(got, want) {
		t.Errorf("got %+v\nwant %+v", got, want)
	}
}
