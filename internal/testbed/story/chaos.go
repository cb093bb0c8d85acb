package story

import (
	"math/rand/v2"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// chaos runs four series of faults side by side: on edges, at headquarters, on the link
// and at the sources. A series has one fault at a time, in an order that the seed draws.
// At full size every kind comes once. A small run has as many as fit.
func chaos(t *teller) {
	t.HQ = 3
	length := size(t, 240*second, 50*second)
	t.sourceFaults(length)
	t.singles(size(t, 80, 10), length)
	t.flapper(2*second, length)
	dice := t.dice(drawFaults)
	for i := range sample.Time(size(t, 2, 1)) {
		t.storm(Storm, 1, i*length/2+between(dice, 5*second, length/3))
	}

	edge := func(kind FaultType) Fault { return Fault{Type: kind, Farm: 1, Machine: 1 + dice.IntN(t.Edges)} }
	slow := edge(SlowDisk)
	slow.Value = 0.3
	for _, f := range t.series(dice, length, size(t, 9, 2),
		edge(Kill), edge(Wipe), edge(Pause), edge(CutOff), slow,
		Fault{Type: Kill, Farm: 1, Machine: Leader}, Fault{Type: Blackout, Farm: 1},
		Fault{Type: StallRule, Farm: 1, Rule: hotGearbox().rule.Name}, Fault{Type: StallChannels, Farm: 1, Component: "vibration"},
	) {
		if f.Machine != 0 && f.Type != SlowDisk {
			t.failoverAlerts(dice, f.At+slowestSample)
		}
	}
	hq := func(kind FaultType) Fault { return Fault{Type: kind, Machine: 1 + dice.IntN(t.HQ)} }
	t.series(dice, length, size(t, 4, 1), hq(Kill), hq(Wipe), hq(Pause), hq(CutOff))
	t.series(dice, length, size(t, 4, 2), Fault{Type: LinkDown, Farm: 1}, Fault{Type: LinkOneWay, Farm: 1},
		Fault{Type: LinkFade, Farm: 1, Value: 1}, Fault{Type: LinkLoss, Farm: 1, Value: 2})
	t.reference()
}

// series gives count of the faults a slot each, and returns them. A fault ends within the
// first three fifths of its slot, which leaves time to recover.
func (t *teller) series(dice *rand.Rand, length sample.Time, count int, faults ...Fault) []Fault {
	dice.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	faults = faults[:count]
	slot := length / sample.Time(count) / second * second
	for i := range faults {
		faults[i].At = sample.Time(i)*slot + between(dice, second, slot/5)
		faults[i].For = between(dice, slot/10, 2*slot/5)
	}
	t.Faults = append(t.Faults, faults...)
	return faults
}

// failoverAlerts raises small alerts on so many turbines that every edge is likely to own one.
func (t *teller) failoverAlerts(dice *rand.Rand, at sample.Time) {
	tr := overLimit("pitch battery voltage", 3, 270, 280)
	tr.rule.Class, tr.rule.Text = Failover, tr.rule.Text+" | snapshot only pitch battery voltages"
	turbines := t.sound(dice)
	for _, turbine := range turbines[:min(50, len(turbines))] {
		t.cause(tr, 1, turbine, 1, at)
	}
}

// sourceFaults gives each kind of failure a turbine of its own, with an anomaly just before it.
func (t *teller) sourceFaults(length sample.Time) {
	dice := t.dice(drawSources)
	faults := []sim.Event{
		{Type: sim.Reboot}, {Type: sim.Gap}, {Type: sim.Silence}, {Type: sim.Death},
		{Type: sim.Outage, For: length/2 - 10*second}, {Type: sim.Clock, Value: 3 * 3600},
	}
	dice.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	turbines := t.sound(dice)
	for i, e := range faults[:size(t, len(faults), 1)] {
		e.Farm, e.Turbine, e.At = 1, turbines[i], between(dice, 5*second, length/2)
		t.Events, t.spared = append(t.Events, e), append(t.spared, e.Turbine)
		tr := overLimit("generator rear bearing temp", 1, 150, 170)
		tr.rule.Class = Other
		t.cause(tr, 1, e.Turbine, 1, e.At-500*milli).Outcome = Either
	}
}
