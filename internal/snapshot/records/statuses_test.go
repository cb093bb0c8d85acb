package records

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestStatusCodesThatFlickerTakeOneNoteEach(t *testing.T) {
	var list Caveats
	for i := range sample.Time(1000) {
		list = append(list, Caveat{First: int(i % 3), Count: 1, Span: sample.Span{From: i, To: i + 1}, Status: uint32(1 + i%2)})
	}
	want := Caveats{{Count: 3, Span: sample.Span{To: 999}, Status: 1, Some: true}, {Count: 3, Span: sample.Span{From: 1, To: 1000}, Status: 2, Some: true}}
	if got := CaveatsIn(list.Notes()); !slices.Equal(got, want) {
		t.Errorf("got %+v", got)
	}
	if few := list[:mostStatuses]; !slices.Equal(CaveatsIn(few.Notes()), few) {
		t.Error("a few have changed")
	}
}
