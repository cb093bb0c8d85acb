package story

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// recovering tells a story on site's farm, with edges of two cores and 4 GiB, under the example rules too.
func recovering(tell func(*teller)) func(*teller) {
	return confined(onCores(func(t *teller) {
		t.Wiring = sim.Site
		tell(t)
		t.reference()
	}))
}

// starved is single. For a minute, each edge gets only 0.6 of the processor time that it used in the minute before.
func starved(t *teller) {
	single(t)
	length := size(t, sample.Minute, 6*second)
	t.Faults = []Fault{{Type: Starve, Farm: 1, At: length + t.onset(), For: length, Value: 0.6}}
}

// slowEdge is single. A plain edge, and later the leader, gets 3 to 30% of one core. A grid fault comes during one of those.
func slowEdge(t *teller) {
	single(t)
	dice := t.dice(drawFaults)
	length, slot := size(t, 30*second, 6*second), size(t, 90*second, 10*second)
	for i, job := range []int{Plain, Leader} {
		at := size(t, sample.Minute, second) + sample.Time(i)*slot + between(dice, 0, second)
		t.Faults = append(t.Faults, Fault{Type: Crawl, Farm: 1, Machine: job, At: at, For: length, Value: float64(3+dice.IntN(28)) / 100})
	}
	t.storm(Storm, 1, pick(dice, t.Faults...).At+between(dice, second, length-second))
}

// longBacklog is backlog with an outage of ten minutes, on a third of its farm. Its lone alerts go on for a minute after the return.
// A third of the gateways are never cut off, a third send live data first, and a third their oldest first.
func longBacklog(t *teller) {
	t.Turbines, t.Edges, t.BacklogWithin = cmp.Or(t.options.Turbines, size(t, 30, 6)), 3, sample.Minute
	calm, outage := size(t, sample.Minute, 2*second), size(t, 10*sample.Minute, 15*second)
	t.singles(size(t, 200, 20), calm+outage+size(t, sample.Minute, 8*second))
	at := calm + t.onset()
	// The batch protocol always sends its oldest first. So the third that don't are the two field gateways of half the turbines.
	for i, turbine := range t.sound(t.dice(drawSources))[t.Turbines/3:] {
		t.Events = append(t.Events, sim.Event{Type: sim.Outage, Farm: 1, Turbine: turbine, At: at, For: outage, LiveFirst: i < t.Turbines/2})
	}
}

// stages is single, with a storm just before a blackout through which the gateways go on sampling. Edges and gateways return
// in three groups each. A second storm comes in the catch-up, and then the leader dies for good.
func stages(t *teller) {
	t.Edges, t.BacklogWithin = t.edgesInStep(), 29*second
	single(t)
	unit, dice := size(t, second, 400*milli), t.dice(drawFaults)
	off := size(t, sample.Minute, 2*second) + t.onset()
	t.storm(Storm, 1, off-between(dice, 400*milli, 900*milli))

	// The second group brings back the quorum, which ends the blackout. The third is just some edges that are still off.
	edges := []Fault{{Type: Blackout, For: 20 * unit}, {Type: Blackout, For: 35 * unit}, {Type: Kill, For: 60 * unit}}
	for i, edge := range dice.Perm(t.Edges) {
		f := &edges[i*len(edges)/t.Edges]
		f.Farm, f.At, f.Unsynced, f.Machines = 1, off, true, append(f.Machines, edge+1)
	}
	// As in longBacklog, the third that send live data first are the field gateways of half the turbines.
	outages := []sample.Time{40 * unit, 50 * unit, 70 * unit}
	for i, turbine := range t.sound(t.dice(drawSources)) {
		t.Events = append(t.Events, sim.Event{Type: sim.Outage, Farm: 1, Turbine: turbine, At: off, For: outages[i%len(outages)], LiveFirst: i < t.Turbines/2})
	}

	again := off + slices.Max(outages) + between(dice, unit, 3*unit)
	t.storm(Storm, 1, again)
	t.Faults = append(edges, Fault{Type: Kill, Farm: 1, Machine: Leader, At: again + between(dice, 2*unit, 5*unit)})
}

// afterOverload is backlog, but from the return each edge has a quarter of its cores for four minutes.
// A small farm would hardly notice that, so its edges have less.
func afterOverload(t *teller) {
	t.Edges, t.BacklogWithin = t.edgesInStep(), 89*second
	backlog(t)
	outage := &t.Events[len(t.Events)-1]
	outage.For = max(outage.For, 15*second) // One of just 10 s may or may not be an example rule's silence.
	f := Fault{Type: Overload, Farm: 1, At: outage.At + outage.For, For: size(t, 4*sample.Minute, 15*second), Value: float64(t.EdgeCores) / size(t, 4., 16.)}
	t.Faults, t.Length = []Fault{f}, f.At+f.For+size(t, 90*second, 15*second)
}

// edgesInStep keeps a full farm's nine turbines to an edge, so that a smaller one is as short of processor time.
func (t *teller) edgesInStep() int { return max(3, t.Turbines/9) }
