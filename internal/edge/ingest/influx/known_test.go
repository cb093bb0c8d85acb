//go:build known

package influx

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// This is expected to fail: see known/README.md.

func TestKnownAnOPCClassicGatewaysVeryFirstZeroIsBad(t *testing.T) {
	withTelegraf(t, func(g *telegraf) {
		g.readsZeroAs(1)
		g.readsZeroAs(1, 192)
		if g.farm.Points(1, polled, 0)[0].Quality != sample.Bad {
			g.Error("the failed probe's sample is good")
		}
	})
}
