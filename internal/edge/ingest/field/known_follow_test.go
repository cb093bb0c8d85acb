//go:build known

package field_test

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// This is expected to fail: see known/README.md. It passes if the gateway stays on its edge.
func TestKnownAValueHoldsAtANewEdgeOnceAnImportHasTakenOutThePeriodicSensors(t *testing.T) {
	withSite(t, func(s *site) {
		s.keep(at(stop, sample.Now(), 1), at(oil, sample.Now(), 5))
		s.sendEvery(time.Second, 10, oil)
		s.reimport(func(cat *catalog.Catalog) {
			cat.Models[0].Kinds = slices.DeleteFunc(slices.Clone(cat.Models[0].Kinds), func(kind sample.KindID) bool { return kind == oil })
		})
		s.edge = 1
		s.sendEvery(time.Second, 20, inlet)
		s.expectHeld(stop, "[1 1 1]", 9, 18, 600)
	})
}
