package cli

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
)

func TestATimeMayBeInEpochSecondsOrMilliseconds(t *testing.T) {
	for _, text := range []string{"1700000000", "1700000000000"} {
		if got, err := parseTime("since", text, time.Now(), -1); err != nil || got != api.At(time.Unix(1_700_000_000, 0)) {
			t.Errorf("%s gives %v, %v", text, got, err)
		}
	}
}

func TestADateWithNoPunctuationIsNoEpochTime(t *testing.T) {
	for _, text := range []string{"202701101800", "2027011018", "20270110"} {
		if got, err := parseTime("since", text, time.Date(2027, 1, 11, 0, 0, 0, 0, time.UTC), -1); err == nil {
			t.Errorf("%s gives %v", text, got)
		}
	}
}
