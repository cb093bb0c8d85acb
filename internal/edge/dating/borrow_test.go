package dating

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// All that came before a reboot has been left out, and 5 s are too few to be live.
func TestAShortRunThatCameOnTimeDoesNotFollowALaterStep(t *testing.T) {
	samples := story(after100(0, 3600), always(0), sample.Span{To: 95 * second})
	Periodic(samples, period, nil, Terms{})
	if bad := misdated(samples); len(bad) > 0 {
		t.Errorf("%d misdated, from %+v", len(bad), bad[0])
	}
}
