package log_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
)

func TestAPartsIDLiesBetweenItsWholesAndTheNext(t *testing.T) {
	whole, next := log.NewID(7, 1), log.NewID(7, 2)
	for n := range 1 << 16 {
		part := whole.OfPart([]byte{byte(n), byte(n >> 8)})
		if part.Taker != 7 || part.Number <= whole.Number || part.Number >= next.Number || part.Whole() != whole {
			t.Fatalf("a part of %v is %v", whole, part)
		}
	}
	if old := (log.ID{Taker: 7, Number: 1}); old.OfPart(nil) != old || old.Whole() != old {
		t.Error("an earlier release's id is changed, so it may be another entry's")
	}
}
