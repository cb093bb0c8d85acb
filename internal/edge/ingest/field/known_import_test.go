//go:build known

package field_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
)

// This is expected to fail: see known/README.md.
func TestKnownAFastClocksBacklogFromBeforeAnImportKeepsItsUnit(t *testing.T) {
	withSite(t, func(s *site) {
		backlog := s.buffer(30*time.Second, 20*second)
		s.giveNewID(oil, func(k *catalog.Kind) { k.Unit = "°F" })
		s.drain(append(backlog, s.buffer(30*time.Second, 20*second)...))
		s.redate()
		if n := len(s.samples(oil)); n < 280 {
			s.Errorf("the old unit has %d of 300 samples", n)
		}
	})
}
