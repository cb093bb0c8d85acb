package simulation

import (
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Stories of field gateways whose clocks are wrong, beside switches and rules that look back.

// A million seeds from this one on draw such stories.
const firstOfClocks = 71_000_000

var brieflyHeld = rule{"briefly held", "read nacelle temp | alert if above 70 for 5s | snapshot only power",
	sim.Event{Type: sim.Step, Kind: "nacelle temp", Value: 85, For: 20 * second}}

// anyClocks gives some gateways a clock that is always wrong, that steps, or both. It may step in an outage, or at a reboot.
func (d *drawer) anyClocks() {
	errors := []float64{-3600, -60, -40, -12, -5, -1.5, 1.5, 5, 12, 60, 3600}
	touched := map[[3]int]bool{}
	for range 1 + d.IntN(3) {
		m := d.someGateway(sim.Clock)
		if d.IntN(4) == 0 { // That may be the switch's own.
			m.gateway = len(d.gateways)
		}
		who := [3]int{m.Farm, m.Turbine, m.gateway}
		if touched[who] {
			continue
		}
		touched[who] = true
		always, way := m, d.IntN(4)
		always.At, always.Value, m.Value = -10*minute, pick(d, errors...), pick(d, errors...)
		if way <= 1 {
			d.mishaps, m.Value = append(d.mishaps, always), 0
		}
		if way >= 1 {
			d.mishaps = append(d.mishaps, m)
		}
		if way >= 1 && d.IntN(3) == 0 && !d.gateways[m.gateway-1].steady {
			m.Type, m.For = sim.Reboot, d.between(200*milli, 3*second)
			d.mishaps = append(d.mishaps, m)
		}
	}
}

// clockShownAt is for a story whose clock steps back where no flush shows that. Its input is whole only at some time, when the second run has shown its pace.
func clockShownAt(at sample.Time) func(*run) { return func(r *run) { r.clockShown = r.origin + at } }
