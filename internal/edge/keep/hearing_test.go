package keep

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestHearingBeginsAgainAtTheFirstEntryAfterAStop(t *testing.T) {
	stops := sample.Spans{{From: 20, To: 25}}
	var heard hearing
	for _, stamp := range []log.Stamp{10, 20, 30, 40} {
		heard.note(&log.Entry{}, stamp, stops)
	}
	if want := (hearing{{From: 10, To: 20}, {From: 30, To: 40}}); !slices.Equal(heard, want) {
		t.Errorf("got %v, want %v", heard, want)
	}
}
