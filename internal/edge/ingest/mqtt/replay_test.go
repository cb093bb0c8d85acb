package mqtt

import (
	"fmt"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// isHeardSince reports whether silent would hear a sensor after some time.
func (b *bench) isHeardSince(kind sample.KindID, t sample.Time) bool {
	shape := series.Shape{Kind: kind, Sensors: 1, Period: sample.Second, OnChange: kind == stopCommand}
	stretch := series.Read(b.farm.Entries(1), shape, sample.Span{From: t, To: sample.Now() + 5*sample.Second}, true)
	for r := range sample.Runs(stretch.Hearings()) {
		for _, p := range r.AppendPoints(nil, 0) {
			if p.Quality == 0 || p.Quality == sample.Restated {
				return true
			}
		}
	}
	return false
}

func TestAReplayWithATimeEndsNoSilence(t *testing.T) {
	for _, retained := range []string{"", api.RetainedOld, api.RetainedNew} {
		for _, values := range []string{`"power":9,"stop_command":1`, `"heartbeat":1,"stop_command":1`} {
			for _, isRetained := range []bool{true, false} {
				withWills(t, func(b *bench) {
					b.declare(retained)
					b.will = nil
					var last packet
					for range 5 {
						time.Sleep(time.Second)
						last = packet{topic: "windsnap/1", payload: fmt.Appendf(nil, `{"time":%d,%s}`, nowMillis(), values), retain: isRetained, qos: 1, id: 101}
						b.deliver(last)
					}
					b.bridgeMoves()
					moved := sample.Now() - sample.Second
					b.deliver(last)
					if got := b.isHeardSince(power, moved) || b.isHeardSince(stopCommand, moved); got == isRetained {
						t.Errorf("declared %q, with %s, retained %t: heard is %t", retained, values, isRetained, got)
					}
				})
			}
		}
	}
}

func TestASlowSensorsRetainedSampleFromDuringAMoveIsHeard(t *testing.T) {
	withWills(t, func(b *bench) {
		b.farm.Catalog().Kinds[power].Hz = 1.0 / 60
		b.bridgeMoves()
		b.retain("power", fmt.Sprintf(`{"time":%d,"value":9}`, nowMillis()-30000), 99)
		if !b.isHeardSince(power, sample.Now()-sample.Second) {
			t.Error("it is not heard")
		}
	})
}
