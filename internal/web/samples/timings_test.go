package samples

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestASharedTimingIsAtMostASecondWiderThanAnyOfItsKinds(t *testing.T) {
	var pic assemble.Picture
	for _, from := range []sample.Time{2, 1, 3} {
		span := sample.Span{From: from * sample.Second, To: sample.Minute}
		pic.Caveats = append(pic.Caveats, assemble.Caveat{Caveat: records.Caveat{Span: span, Count: 1, Timing: records.Unverified}})
	}
	if list := timingsOf(&pic); len(list) != 2 {
		t.Errorf("it lists %+v", list)
	}
}
