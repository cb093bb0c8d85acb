package story

import (
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// site is busy, on a farm that is wired as real ones are.
func site(t *teller) {
	t.Wiring = sim.Site
	busy(t)
}

// blackout has a grid fault take the power of every edge and gateway, within 50 ms of its
// last detector's sample. Every window has some of the dark time, so every record is partial.
func blackout(t *teller) {
	const dark = 20 * second
	t.Wiring = sim.Site
	dice := t.dice(drawFaults)
	storm := 10*second + t.onset()
	off := storm + 300*milli + between(dice, 5*milli, 50*milli)
	t.storm(Storm, 1, storm)
	t.burst(dice, size(t, 20, 3), off-2*second, 2*second-2*slowestSample)
	for i := range t.Alerts {
		t.Alerts[i].Outcome = PartialIfKept
	}
	t.Events = append(t.Events, sim.Event{Type: sim.Reboot, Farm: 1, At: off, For: dark})
	t.Faults = []Fault{{Type: Blackout, Farm: 1, At: off, For: dark, Unsynced: true}}

	before := len(t.Alerts)
	t.failoverAlerts(dice, off+dark+slowestSample)
	// This one's window has the last 5 s of every stream before the power went.
	audit := overLimit("wind speed", 1, 50, 60)
	audit.rule = Rule{Name: "extreme gust", Class: WholeFarm, Text: "read wind speed | critical if above 50 m/s | snapshot everything from whole farm"}
	t.cause(audit, 1, t.sound(dice)[0], 1, off+plan.Before-5*second)
	for i := before; i < len(t.Alerts); i++ {
		t.Alerts[i].Outcome = Partial
	}
}

// peakFailure is busy, while each sort of machine is killed, frozen and cut off in turn.
func peakFailure(t *teller) {
	t.failAtPeaks(size(t, 18*second, 12*second), Plain, LinkHolder, Leader)
}

// siteFailure is peakFailure on site's wiring. Its small size is shorter, since it can't begin with the past.
func siteFailure(t *teller) {
	t.Wiring = sim.Site
	if t.Small {
		t.failAtPeaks(9*second, Plain, Leader)
	} else {
		peakFailure(t)
	}
}

// failAtPeaks is busy, while the edges with some jobs and the headquarters machine in use fail, one
// in each slot. Just after each fault, more alerts fire and more windows end.
func (t *teller) failAtPeaks(slot sample.Time, jobs ...int) {
	busy(t)
	t.HQ = 3
	dice := t.dice(drawFaults)
	var machines, faults []Fault
	for _, job := range jobs {
		machines = append(machines, Fault{Farm: 1, Machine: job})
	}
	for _, f := range append(machines, Fault{Machine: InUse}) {
		types := []FaultType{Kill, Pause, CutOff}
		if t.Small {
			types = []FaultType{pick(dice, types...)}
		}
		for _, f.Type = range types {
			faults = append(faults, f)
		}
	}
	dice.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	const peak = 500 * milli
	for i, f := range faults {
		f.At = plan.After + second + sample.Time(i)*slot + between(dice, 0, second)
		f.For = slot / 3
		t.Faults = append(t.Faults, f)
		t.burst(dice, size(t, 20, 4), f.At-plan.After, peak)
		t.burst(dice, size(t, 20, 4), f.At, peak)
	}
}

// alertRate has 15 lone alerts a second, most of them on a tenth of the turbines.
func alertRate(t *teller) {
	length := size(t, 2*sample.Minute, 15*second)
	count := size(t, 15, 3) * int(length/second)
	dice := t.dice(drawSingles)
	t.lone(dice, loneTroubles(), count, second, length, crowding{few: size(t, 9, 2), share: 0.75})
}

// flood is single, while a mistaken rule flaps, a huge storm fires and a crowd reads the alert list.
func flood(t *teller) {
	single(t)
	length := size(t, 2*sample.Minute, 10*second)
	t.chatter(length, size(t, 60*milli, 400*milli))
	t.hugeStorm(length/2 + t.onset())
	t.Readers, t.ReadFor = size(t, 500, 20), length
}

// chatter has every vibration sensor cross a limit and come back in each period, from the origin on.
func (t *teller) chatter(length, period sample.Time) {
	kinds := []string{"gearbox vibration", "generator vibration", "main bearing vibration"}
	rule := Rule{Name: "mistaken limit", Class: Flapper, Repeats: true, Text: "read " + strings.Join(kinds, ", ") + " | alert if above 20 | clear below 20"}
	t.rule(rule)
	within := 2 * slowestSample
	if period/2 < slowestSample {
		// A slow sensor sees a 60 ms wave at phases 40 ms apart. Two samples in a row can be in its low half, but not three.
		within = 3 * slowestSample
	}
	for _, kind := range kinds {
		t.Events = append(t.Events, sim.Event{Type: sim.Flap, Farm: 1, Kind: kind, Value: 30, For: length, Period: period})
		t.onEverySensor(rule, kind, 0, within)
	}
}

// hugeStorm trips 667 detectors on each turbine within 300 ms: 60,030 on a full farm.
func (t *teller) hugeStorm(at sample.Time) {
	t.storm(Storm, 1, at)
	all := []struct {
		kind, test string
		value      float64
	}{
		{"pitch battery voltage", "below 150", 100},
		{"tower strain", "below -1500", -2000},
		{"converter temp", "below -20", -30},
		{"converter module current", "below -400", -500},
		{"cabinet temp", "below -20", -30},
		{"auxiliary current", "above 35", 40},
		{"bolt load", "below 400", 300},
	}
	for _, j := range all[:size(t, len(all), 3)] {
		rule := Rule{Name: "jump in " + j.kind, Class: Storm, Text: "read " + j.kind + " | critical if " + j.test + " | snapshot only power"}
		t.rule(rule)
		t.Events = append(t.Events, sim.Event{Type: sim.Step, Farm: 1, Kind: j.kind, Value: j.value, At: at, For: 2 * second})
		t.onEverySensor(rule, j.kind, at, slowestSample)
	}
}

// onEverySensor expects an alert on each of a kind's sensors in farm 1.
func (t *teller) onEverySensor(rule Rule, kind string, at, within sample.Time) {
	kinds := catalog.Reference(0, 0).Kinds
	count := kinds[slices.IndexFunc(kinds, func(k catalog.Kind) bool { return k.Name == kind })].Count
	for turbine := range t.Turbines {
		for sensor := range count {
			t.Alerts = append(t.Alerts, Alert{rule.Name, 1, turbine + 1, kind, sensor + 1, at, within, Complete})
		}
	}
}
