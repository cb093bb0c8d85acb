//go:build known

package influx

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// This is expected to fail: see known/README.md.

func TestKnownAnOPCClassicGatewaysOnlyZeroIsBad(t *testing.T) {
	withTelegraf(t, func(g *telegraf) {
		if g.readsZeroAs(1) != sample.Bad {
			g.Error("the failed probe's sample is good")
		}
	})
}
