package promise

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// The first gateway is furthest behind at a reboot, and is the first to be answered after it.
func TestAGatewayIsNotCreditedWithAnothersAcknowledgement(t *testing.T) {
	start := time.Unix(1e9, 0)
	at := func(seconds time.Duration) time.Time { return start.Add(seconds * time.Second) }
	progress := func(first, second time.Duration) sim.Record {
		gateways := []sim.GatewayProgress{{Turbine: 1, Acknowledged: at(first)}, {Turbine: 1, Gateway: 1, Acknowledged: at(second)}}
		return sim.Record{Farm: 1, Acknowledged: map[int]time.Time{1: at(min(first, second))}, Gateways: gateways}
	}
	c := checker{
		rec:   &record.Run{Start: start, Generators: map[string][]sim.Record{"sim": {progress(3, 5), progress(35, 5)}}},
		model: must.Get(sim.New(1, catalog.Reference(1, 1), sim.Event{Type: sim.Reboot, Farm: 1, At: sample.At(at(10)), For: 20 * sample.Second})),
	}
	taken := c.readAcknowledgements()
	for number, want := range []time.Duration{3, 5} {
		if got := taken[gateway{1, 1, number}][0].To; got != sample.At(at(want)) {
			t.Errorf("before the reboot, gateway %d was acknowledged up to %v", number, got.UTC().Sub(start))
		}
	}
}
