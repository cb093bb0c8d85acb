//go:build known

package uplink

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// This is expected to fail: see known/README.md. It is TestAGapIsFilledOnlyAfterTheSeamBeforeIt, with a new connection after the first piece.
func TestKnownANewConnectionFillsAGapOnlyAfterItsSeam(t *testing.T) {
	old, gap := seamed()
	group := sample.Group{Turbine: 1}
	d := drive(sample.Minute, []records.Have{{Group: group, Spans: old.group(group).saved}}, cutOf("a", 1, 0, 1))
	if slices.ContainsFunc(d.fillFor(5, 0), func(p records.Piece) bool { return p.Span == gap }) {
		t.Error("it fills the gap before its seam")
	}
}
