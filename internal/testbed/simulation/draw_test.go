package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

const (
	// busy is how long after the origin a seed's anomalies and faults may begin.
	busy = 60 * second
	// Seeds after the calm ones have more faults, and slower networks and disks.
	calmSeeds = 1000
	// Those after the brief ones also have faults that last for minutes, and slow replays.
	briefSeeds = 4000
	// Those after the well fed ones have machines that are short of processor time, and two more rules.
	wellFedSeeds = 200_000
	// Those after the peckish ones starve for longer, with hardly a break.
	peckishSeeds = 201_000
	// Those after the unattended ones have clears by hand and report-on-change sensors, and only half of them starve.
	unattendedSeeds = 210_000
)

// drawer makes a seed's script. A change here changes what every seed means.
type drawer struct {
	*script
	*rand.Rand
	moments []sample.Time // The anomalies' times, which faults aim at.
	spent   map[int]bool  // The groups that have lost a machine's log for good.
	touched map[[2]int]bool
	plain   bool // Its rules are limits on raw samples.
}

func draw(seed uint64, allowed []kind) *script {
	d := &drawer{script: &script{seed: seed}, Rand: rand.New(rand.NewPCG(seed, 0)), spent: map[int]bool{}, touched: map[[2]int]bool{}}
	if seed/1_000_000 == firstOfDisks/1_000_000 {
		d.diskStory(allowed)
		return d.script
	}
	if seed/1_000_000 == firstOfUntimed/1_000_000 {
		d.untimedStory()
		return d.script
	}
	if seed/1_000_000 == firstOfTwoLinks/1_000_000 {
		d.twoLinksStory(allowed)
		return d.script
	}
	if seed/1_000_000 == firstOfSlowness/1_000_000 {
		d.slowStory(allowed)
		return d.script
	}
	if seed >= firstOfKinds {
		d.story(allowed)
		return d.script
	}
	d.hq, d.farms, d.edges, d.turbines = pick(d, 1, 1, 3), pick(d, 1, 1, 1, 2), pick(d, 3, 3, 3, 4, 5), pick(d, 3, 4)
	if d.farms > 1 {
		d.edges, d.turbines = 3, 3
	}
	switch d.IntN(12) {
	case 0:
		d.holdMB = new(int64(0))
	case 1:
		d.holdMB, d.outboxMB = new(int64(0)), new(int64(0))
	}
	d.fresh = d.IntN(12) == 0
	d.anomalies()
	if seed > unattendedSeeds {
		d.attendance()
	}
	if seed > wellFedSeeds && (seed <= unattendedSeeds || d.IntN(2) == 0) && d.starvation() {
		return d.script
	}
	for range d.IntN(4) {
		d.sourceFault()
	}
	for range 1 + d.IntN(6) {
		d.fault()
	}
	if seed > calmSeeds {
		d.jitter, d.sync = pick(d, 0, time.Millisecond, 20*time.Millisecond), pick(d, 0, 2*time.Millisecond, 20*time.Millisecond)
		for range pick(d, 0, 3, 10) {
			d.fault()
		}
	}
	if seed > briefSeeds {
		d.gatewayBits = pick(d, 0, 2e6)
		if f := &d.faults[d.IntN(len(d.faults))]; f.length > 0 && f.length != never && d.IntN(3) == 0 {
			f.length = d.between(minute, 4*minute)
		}
	}
	return d.script
}

func pick[T any](d *drawer, from ...T) T { return from[d.IntN(len(from))] }

func (d *drawer) between(lo, hi sample.Time) sample.Time {
	return lo + sample.Time(d.Int64N(int64((hi-lo)/milli)))*milli
}

func (d *drawer) farm() int    { return 1 + d.IntN(d.farms) }
func (d *drawer) turbine() int { return 1 + d.IntN(d.turbines) }

func (d *drawer) anomalies() {
	pool := []rule{rawLimit, rolling, twoInputs, acrossTurbines, silent, storm, flapper, otherFarms}
	for i, n := range d.Perm(len(pool)) {
		r := pool[n]
		if i >= 3 && d.IntN(3) > 0 && (r != otherFarms || d.farms == 1) {
			continue
		}
		d.addRule(r)
	}
}

func (d *drawer) addRule(r rule) {
	d.rules = append(d.rules, r)
	for at := d.between(second, busy); at < busy; at += r.anomaly.For + d.between(15*second, busy) {
		turbine := d.turbine()
		if r == storm {
			turbine = 0
		}
		d.trip(r, d.farm(), turbine, at)
		d.moments = append(d.moments, at)
	}
}

func (d *drawer) clears(count int) {
	for range count {
		d.add(fault{kind: clearByHand, at: pick(d, d.moments...) + d.between(0, 14*second), farm: d.farm()})
	}
}

func (d *drawer) attendance() {
	d.clears(d.IntN(4))
	first := len(d.moments)
	d.addRule(savesSwitch)
	times := []sample.Time{d.between(-minute, busy)}
	for _, at := range d.moments[first:] {
		times = append(times, at-plan.Before+d.between(0, second), at+d.between(-plan.Before, plan.After))
	}
	for i, at := range slices.Compact(slices.Sorted(slices.Values(times))) {
		d.taps = append(d.taps, tap{at, float64(i + 1)})
	}
}

// starvation reports whether the seed is to have no other faults.
func (d *drawer) starvation() (alone bool) {
	d.addRule(farmTotal)
	d.addRule(brieflySilent)
	d.starve()
	alone = d.IntN(3) == 0
	if alone {
		d.holdMB, d.outboxMB = nil, nil
	}
	return alone
}

func (d *drawer) starve() {
	longest := pick(d, 0.3, 0.8, 1.5, 3)
	if d.relentless = d.seed > peckishSeeds; d.relentless {
		longest = pick(d, longest, 3)
	}
	for range 1 + d.IntN(2) {
		f := fault{
			kind: pick(d, starve, starve, starve, stutter, lateGateway), at: max(milli, d.moment()-d.between(0, 10*second)),
			length: d.between(5*second, 50*second), farm: d.farm(), value: longest,
		}
		if d.relentless && d.IntN(2) == 0 {
			f.at, f.length = d.between(milli, 5*second), busy
		}
		if f.kind == lateGateway {
			f.turbine = pick(d, 0, d.turbine())
		} else {
			f.machine = pick(d, 0, 1+d.IntN(d.edges))
		}
		if f.kind == starve {
			f.paths = pick(d, fromGateways, fromGateways|toGateways, fromPeers, toPeers, fromPeers|toPeers, fromGateways|fromPeers, allPaths)
		}
		d.add(f)
	}
}

// moment is any time, or one close to an anomaly or to the end of its window.
func (d *drawer) moment() sample.Time {
	near := pick(d, d.moments...)
	return max(milli, pick(d, d.between(0, busy), near+d.between(-second, second), near+d.between(0, 10*second), near+d.between(29*second, 32*second)))
}

func (d *drawer) length() sample.Time {
	return pick(d, d.between(100*milli, 2*second), d.between(2*second, 12*second), d.between(12*second, 50*second))
}

func (d *drawer) sourceFault() {
	e := sim.Event{Type: pick(d, sim.Reboot, sim.Gap, sim.Silence, sim.Outage, sim.Death, sim.Clock), Farm: d.farm(), Turbine: d.turbine(), At: d.moment()}
	switch e.Type {
	case sim.Clock:
		e.Value = pick(d, -7200, -30, 10, 3*3600.5)
	case sim.Outage:
		e.For = pick(d, d.length(), d.length(), 2*minute)
	case sim.Reboot, sim.Gap, sim.Silence:
		e.For = d.between(second, 20*second)
	}
	if key := [2]int{e.Farm, e.Turbine}; !d.touched[key] {
		d.touched[key], d.events = true, append(d.events, e)
	}
}

func (d *drawer) fault() {
	f := fault{at: d.moment(), length: d.length(), farm: d.farm()}
	if len(d.faults) > 0 && d.IntN(3) == 0 {
		f.at = d.faults[len(d.faults)-1].at + d.between(0, 3*second)
	}
	switch d.IntN(12) {
	case 0, 1, 2, 3, 4:
		f.machine = pick(d, leader, 1+d.IntN(d.edges), 1+d.IntN(d.edges))
		d.machineFault(&f, true)
	case 5:
		f.farm, f.machine = 0, 1+d.IntN(d.hq)
		d.machineFault(&f, d.hq > 1)
	case 6:
		f.kind, f.farm = blackout, pick(d, f.farm, f.farm, 0)
	case 7, 8:
		switch f.kind = pick(d, linkDown, linkDown, linkDeaf, linkMute, linkFade, linkLoss); f.kind {
		case linkFade:
			f.value = pick(d, 1e6, 1e5)
		case linkLoss:
			f.value = pick(d, 0.02, 0.1)
		}
	case 9:
		f.kind, f.length = pick(d, stallRule, stallChannels, suppressMarkers), pick(d, f.length, 45*second)
		f.rule, f.turbine, f.component = d.IntN(len(d.rules)+1), pick(d, 0, d.turbine()), pick(d, "", "gearbox", "grid", "nacelle")
	case 10:
		f.kind, f.length, f.rule = pick(d, editRule, editRule, editCatalog), 0, 1+d.IntN(len(d.rules))
	case 11:
		f.kind, f.length = addEdge, 0
		if !d.spent[f.farm] && d.IntN(2) == 0 {
			d.spent[f.farm] = true
			d.add(fault{kind: retire, at: f.at + d.between(5*second, 20*second), farm: f.farm, machine: pick(d, leader, 1+d.IntN(d.edges))})
		}
	}
	d.add(f)
}

// machineFault costs a group at most one of its logs, so that a majority always returns.
func (d *drawer) machineFault(f *fault, hasColleagues bool) {
	f.kind = pick(d, kill, kill, powerOff, powerOff, pause, pause, isolate, deaf, mute, cutPair, slowDisk, fullDisk)
	if hasColleagues && !d.spent[f.farm] && d.IntN(4) == 0 {
		d.spent[f.farm] = true
		if f.kind = pick(d, wipe, oldDisk, powerOff); f.kind == powerOff {
			f.length = never
		}
	}
	if f.kind == slowDisk {
		f.value = pick(d, 0.05, 0.5, 5)
	}
}
