//go:build known

package field_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// These are expected to fail: see known/README.md.

func TestKnownEqualSamplesAfterAStepBackAreKept(t *testing.T) {
	withSite(t, func(s *site) {
		for _, ahead := range []sample.Time{0, -3 * second} {
			s.every(10*time.Second, func(now sample.Time, _ float64) { s.keep(at(oil, now+ahead, 61)) })
		}
		if n := len(s.samples(oil)); n != 200 {
			s.Errorf("%d of 200 acknowledged samples are kept", n)
		}
	})
}

func TestKnownAnUntimedResendCountsOnce(t *testing.T) {
	withSite(t, func(s *site) {
		for range 2 {
			s.keep(at(oil, field.NoTime, 61))
			time.Sleep(time.Second)
		}
		if n := len(s.samples(oil)); n != 1 {
			s.Errorf("the sample counts %d times", n)
		}
	})
}
