package story

import (
	"cmp"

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
