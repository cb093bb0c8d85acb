package cli

import (
	"testing"
	"time"
)

func TestALengthOfTimeIsReadRightlyOrRefused(t *testing.T) {
	const refused = 0
	for text, want := range map[string]time.Duration{
		"90s": 90 * time.Second, "1h30m": 90 * time.Minute, "1 h 30 min": 90 * time.Minute, "500ms": 500 * time.Millisecond,
		"30 mins": 30 * time.Minute, "30mins": 30 * time.Minute, "2 minutes ": 2 * time.Minute, "1.5 hrs": 90 * time.Minute,
		"10 secs": 10 * time.Second, "7d": 7 * 24 * time.Hour, "2 days": 48 * time.Hour,
		"1 30m": refused, "1 m s": refused, "30 min s": refused, "30": refused, "1M": refused, "1 month": refused, "-5m": refused, "0s": refused, "": refused,
	} {
		if got, ok := parseLength(text); ok != (want != refused) || ok && got != want {
			t.Errorf("%q is read as %v, %v", text, got, ok)
		}
	}
}
