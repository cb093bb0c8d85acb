//go:build known

package field_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// These are expected to fail: see known/README.md. Each plays one of two histories that give a farm the same input.

func TestKnownAChangeAfterAStepBackHolds(t *testing.T) {
	withSite(t, func(s *site) {
		s.keep(at(inlet, sample.Now(), 1))
		time.Sleep(time.Second)
		s.keep(at(inlet, sample.Now()-5*second, 0))
		s.expectHeld(inlet, "[0]", 30)
	})
}

func TestKnownADroppedChangeIsNoticed(t *testing.T) {
	withSite(t, func(s *site) {
		s.keep(at(inlet, sample.Now(), 1))
		s.steady(10*time.Second, 0)
		time.Sleep(10 * time.Second) // It drops all that it reads, a change too.
		s.steady(20*time.Second, 0)
		s.expectHeld(inlet, "[?]", 30)
	})
}
