package simulation

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// From this seed on, each draws some kinds of story, which -draw can limit.
const firstOfKinds = 1_000_000

// kind is a protocol, or something that a seed's story may have.
type kind string

const (
	severalGateways kind = "gateways"  // Two or three for each turbine, each with its own protocol.
	ownStamps       kind = "stamps"    // Sensors with their own timestamps.
	switches        kind = "switches"  // A sensor that reports on change, as a limit, a gate and a related stream.
	quality         kind = "quality"   // Bad and uncertain samples.
	clocks          kind = "clocks"    // Skewed, and stepping.
	backlogs        kind = "backlogs"  // Gateways cut off, which catch up in any order.
	lookBacks       kind = "lookbacks" // Longer than memory's history.
	edits           kind = "edits"     // Of a rule's limit.
	clears          kind = "clears"    // By hand.
	power           kind = "power"     // Lost by edges and gateways together.
	syncs           kind = "syncs"     // Of 10 or 200 ms.
	sources         kind = "sources"   // Gaps, silences, reboots and deaths.
	faults          kind = "faults"    // Of machines, disks, links and rules.
	starved         kind = "starved"   // Machines that are short of processor time.
)

// odds gives each kind one seed in so many.
var odds = map[kind]int{
	severalGateways: 2, ownStamps: 3, switches: 3, quality: 4, clocks: 4, backlogs: 2, lookBacks: 8,
	edits: 4, clears: 4, power: 4, syncs: 3, sources: 3, faults: 2, starved: 10,
}

var protocols = []kind{kind(batch), kind(line), kind(mqttJSON), kind(sparkplug)}

// parseKinds reads -draw. "field" is the three field protocols. Naming no protocol allows them all, and naming nothing allows everything.
func parseKinds(list string) (allowed []kind, err error) {
	all := slices.Concat(protocols, slices.Sorted(maps.Keys(odds)))
	if list == "" {
		return all, nil
	}
	for name := range strings.SplitSeq(list, ",") {
		switch {
		case name == "field":
			allowed = append(allowed, protocols[1:]...)
		case slices.Contains(all, kind(name)):
			allowed = append(allowed, kind(name))
		default:
			return nil, fmt.Errorf("-draw has %q, which is neither field nor one of %v", name, all)
		}
	}
	if !slices.ContainsFunc(allowed, isProtocol) {
		allowed = append(allowed, protocols...)
	}
	return slices.DeleteFunc(all, func(k kind) bool { return !slices.Contains(allowed, k) }), nil
}

func isProtocol(k kind) bool { return slices.Contains(protocols, k) }

func (d *drawer) has(k kind) bool { return slices.Contains(d.kinds, k) }

// story draws a seed of kinds.
func (d *drawer) story(allowed []kind) {
	d.hq, d.farms, d.edges, d.turbines = pick(d, 1, 1, 1, 3), pick(d, 1, 1, 1, 1, 1, 2), pick(d, 3, 3, 3, 4, 5), pick(d, 3, 4)
	if d.farms > 1 {
		d.edges, d.turbines = 3, 2
	}
	others := slices.DeleteFunc(slices.Clone(allowed), isProtocol)
	d.kinds = slices.DeleteFunc(slices.Clone(others), func(k kind) bool { return d.IntN(odds[k]) > 0 })
	if len(d.kinds) == 0 && len(others) > 0 {
		d.kinds = []kind{pick(d, others...)}
	}
	hasRecords := d.seed/1_000_000 == firstOfRecords/1_000_000
	if hasRecords {
		d.kinds = append(slices.DeleteFunc(d.kinds, func(k kind) bool { return k == switches || k == quality }), switches, quality)
	}
	spoken := slices.DeleteFunc(slices.Clone(allowed), func(k kind) bool { return !isProtocol(k) })
	d.layOut(spoken)

	// People act in farm time, which a field gateway's wrong clock is not in. Only seeds of clocks draw one beside every kind of rule.
	drawClocks := d.wrongClocks
	hasManners := d.seed/1_000_000 == firstOfManners/1_000_000
	hasOrders := d.seed/1_000_000 == firstOfOrders/1_000_000
	if d.seed/1_000_000 == firstOfClocks/1_000_000 || hasManners || hasOrders {
		d.kinds = slices.DeleteFunc(d.kinds, func(k kind) bool { return slices.Contains([]kind{clocks, switches, edits, clears}, k) })
		d.kinds, drawClocks = append(d.kinds, pick(d, []kind{clocks}, []kind{clocks, switches})...), d.anyClocks
		d.addRule(brieflyHeld)
	} else if d.has(clocks) && slices.ContainsFunc(d.gateways, func(h habit) bool { return h.protocol != batch }) {
		d.kinds = slices.DeleteFunc(d.kinds, func(k kind) bool { return slices.Contains([]kind{switches, lookBacks, edits, clears}, k) })
		d.plain = d.IntN(2) == 0
	}
	d.storyRules()
	if d.seed/1_000_000 == firstOfCourses/1_000_000 {
		d.slowFaults()
	}
	for _, part := range []struct {
		kind
		draw func()
	}{
		{lookBacks, d.lookBack}, {switches, func() { d.switching(spoken) }}, {quality, d.badSamples}, {backlogs, d.backlogs},
		{sources, d.sourceMishaps}, {clocks, drawClocks}, {power, d.powerCut}, {faults, d.someFaults},
		{starved, d.starve}, {clears, func() { d.clears(1 + d.IntN(3)) }}, {edits, d.edit},
	} {
		if d.has(part.kind) {
			part.draw()
		}
	}
	if d.has(syncs) {
		d.sync = pick(d, 10*time.Millisecond, 200*time.Millisecond)
	}
	if hasManners {
		d.manners()
	}
	if hasRecords {
		d.records()
	}
	if hasOrders {
		d.orders()
	}
	if d.seed/1_000_000 == firstOfTwins/1_000_000 {
		d.twins()
	}
}

func (d *drawer) layOut(spoken []kind) {
	count := 1
	if d.has(severalGateways) {
		count = pick(d, 2, 3)
	}
	for range count {
		d.gateways = append(d.gateways, d.habit(spoken))
	}
	for i, n := range d.Perm(len(components)) {
		h := &d.gateways[i%count]
		h.components = append(h.components, components[n])
	}
}

func (d *drawer) habit(spoken []kind) habit {
	h := habit{protocol: protocol(pick(d, spoken...)), ownStamps: d.has(ownStamps) && d.IntN(3) > 0}
	if slices.Contains(spoken, kind(batch)) && d.IntN(4) == 0 {
		h.protocol = batch
	}
	if h.protocol == batch {
		return h
	}
	h.every, h.most = pick(d, 200*milli, 500*milli, second, second, 5*second), pick(d, 1000, 333, 137)
	h.roams = h.protocol == line && d.IntN(3) == 0
	if d.has(backlogs) {
		h.backlog = pick(d, oldestFirst, newestFirst, anyOrder)
	}
	return h
}

func (d *drawer) storyRules() {
	pool := []rule{rawLimit, storm, otherFarms, twoComponents}
	if !d.plain {
		pool = append(pool, flapper, rolling, twoInputs, acrossTurbines, farmTotal, silent, hotOrSilent)
	}
	sendsSeldom := slices.ContainsFunc(d.gateways, func(h habit) bool { return h.every > second })
	if !d.plain && !sendsSeldom { // It would never stop firing.
		pool = append(pool, brieflySilent)
	}
	for _, n := range d.Perm(len(pool))[:pick(d, 2, 3, 4)] {
		d.addRule(pool[n])
	}
	if d.IntN(2) == 0 { // Its records show what became of every sensor's samples.
		d.addRule(everything)
	}
}

// someGateway returns a mishap for one gateway, near an anomaly and often on its turbine.
func (d *drawer) someGateway(typ sim.Type) mishap {
	m := mishap{sim.Event{Type: typ, Farm: d.farm(), Turbine: d.turbine(), At: d.moment()}, 1 + d.IntN(len(d.gateways))}
	if e := pick(d, d.events...); e.Turbine != 0 && d.IntN(2) == 0 {
		m.Farm, m.Turbine, m.At = e.Farm, e.Turbine, max(milli, e.At+d.between(-5*second, 3*second))
	}
	if d.gateways[m.gateway-1].steady && typ != sim.Outage {
		m.gateway = 1
	}
	return m
}

func (d *drawer) lookBack() {
	r, at := pick(d, held, longMean), d.between(25*second, 35*second)
	d.rules = append(d.rules, r)
	d.trip(r, d.farm(), d.turbine(), at)
	d.moments = append(d.moments, at+50*second, at+80*second, at+90*second)
}

// switching keeps the switch off Sparkplug, where a lost connection leaves its value unknown. Behind a bridge with fixed aliases, it doesn't.
func (d *drawer) switching(spoken []kind) {
	spoken = slices.DeleteFunc(slices.Clone(spoken), func(k kind) bool { return k == kind(sparkplug) && !hasFixedAliases(d.seed) })
	if len(spoken) == 0 {
		return
	}
	nacelle := &d.gateways[slices.IndexFunc(d.gateways, func(h habit) bool { return slices.Contains(h.components, "nacelle") })]
	if hasFixedAliases(d.seed) || nacelle.protocol != sparkplug && d.IntN(2) == 0 {
		nacelle.components = append(nacelle.components, tapComponent)
	} else {
		own := d.habit(spoken)
		own.components, own.steady = []string{tapComponent}, true
		d.gateways = append(d.gateways, own)
	}
	d.addRule(pick(d, whileTapped, savesSwitch))
	d.rules = append(d.rules, tapIsHigh)
	high := d.moment()
	d.taps = []tap{{d.between(-minute, 0), 1}, {high, 3}, {high + d.between(milli, 3*second), 1}}
	for range d.IntN(4) {
		d.taps = append(d.taps, tap{d.moment() + 500*milli, pick(d, 0.0, 1, 2)})
	}
	slices.SortStableFunc(d.taps, func(a, b tap) int { return cmp.Compare(a.at, b.at) })
	d.taps = slices.CompactFunc(d.taps, func(a, b tap) bool { return a.at == b.at })
	d.moments = append(d.moments, high)
}

func (d *drawer) badSamples() {
	for range 1 + d.IntN(3) {
		m := d.someGateway(badQuality)
		m.For, m.Value = d.between(100*milli, 8*second), pick(d, 1.0, 2)
		d.mishaps = append(d.mishaps, m)
	}
}

func (d *drawer) backlogs() {
	for range 1 + d.IntN(3) {
		m := d.someGateway(sim.Outage)
		m.For, m.Turbine = pick(d, d.length(), d.length(), d.length(), 70*second), pick(d, m.Turbine, m.Turbine, 0)
		d.mishaps = append(d.mishaps, m)
	}
}

func (d *drawer) sourceMishaps() {
	for range 1 + d.IntN(3) {
		m := d.someGateway(pick(d, sim.Reboot, sim.Reboot, sim.Gap, sim.Silence, sim.Death))
		m.For = d.between(second, 20*second)
		d.mishaps = append(d.mishaps, m)
	}
}

// wrongClocks gives each of some gateways a clock that is always wrong, that steps once, or that a reboot puts right.
func (d *drawer) wrongClocks() {
	touched := map[[3]int]bool{}
	for range 1 + d.IntN(3) {
		m := d.someGateway(sim.Clock)
		who := [3]int{m.Farm, m.Turbine, m.gateway}
		if touched[who] {
			continue
		}
		touched[who] = true
		switch way := d.IntN(3); {
		case way == 0:
			m.At, m.Value = -10*minute, pick(d, -12, -8, -1.9, 1.9, 8, 3600)
		case way == 1 && d.gateways[m.gateway-1].protocol == batch:
			reboot, right := m, m
			reboot.Type, reboot.For = sim.Reboot, d.between(200*milli, 3*second)
			d.mishaps = append(d.mishaps, reboot, right)
			m.At, m.Value = -10*minute, pick(d, -1.9, 1.9, 8)
		default:
			m.Value = pick(d, -3600, -10, -2, -0.5, 0.5, 8, 3600)
		}
		if !d.plain && d.gateways[m.gateway-1].protocol != batch {
			m.Value = min(max(m.Value, -12), 1.9)
		}
		d.mishaps = append(d.mishaps, m)
	}
}

func (d *drawer) powerCut() {
	cut := fault{kind: blackout, at: d.moment(), length: pick(d, 5*second, d.length(), d.length(), 150*second), farm: d.farm()}
	d.add(cut)
	if d.IntN(4) > 0 {
		off := sim.Event{Type: sim.Reboot, Farm: cut.farm, Turbine: pick(d, 0, 0, d.turbine()), At: cut.at, For: d.between(second, cut.length+5*second)}
		d.mishaps = append(d.mishaps, mishap{Event: off})
	}
	if d.IntN(6) == 0 {
		cut.farm = 0
		d.add(cut)
	}
}

func (d *drawer) someFaults() {
	d.jitter = pick(d, 0, time.Millisecond, 20*time.Millisecond)
	for range pick(d, 1, 2, 4, 8) {
		d.fault()
	}
}

// edit moves a rule's limit a little, so that a fault that lasts meets both.
func (d *drawer) edit() {
	limits := strings.NewReplacer("above 70", "above 72", "above 80", "above 78", "above 95", "above 90", "above 150", "above 140", "above 50", "above 52",
		"below -90", "below -85", "below -45", "below -44", "below 620", "below 610", "below -20", "below -21", "below -1500", "below -1400")
	id := pick(d, 1+d.IntN(len(d.rules)), 1+slices.Index(d.rules, held))
	id = cmp.Or(id, 1)
	text := limits.Replace(d.rules[id-1].text)
	if text == d.rules[id-1].text || strings.Contains(text, "silent") {
		return
	}
	d.faults = slices.DeleteFunc(d.faults, func(f fault) bool { return f.kind == editRule && f.rule == id })
	d.add(fault{kind: changeRule, at: d.moment(), rule: id, text: text})
}
