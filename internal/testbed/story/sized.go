package story

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/link"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// onCores keeps each edge to two cores, unless the story says more.
func onCores(tell func(*teller)) func(*teller) {
	return func(t *teller) {
		t.EdgeCores = 2
		tell(t)
	}
}

// stormRest is the least time between two grid faults of a farm. It lets the first one's episodes end.
const stormRest = 13 * second

// stormTimes draws rising times in a span, at least stormRest apart.
func stormTimes(dice *rand.Rand, count int, from, to sample.Time) []sample.Time {
	times := make([]sample.Time, count)
	for i := range times {
		times[i] = between(dice, from, to-sample.Time(count-1)*stormRest)
	}
	slices.Sort(times)
	for i := range times {
		times[i] += sample.Time(i) * stormRest
	}
	return times
}

// dips has one grid fault after another on site's farm, among lone alerts. The leader dies
// for good while one trips its detectors, and another edge freezes in a later one.
func dips(t *teller) {
	t.Wiring, t.Edges = sim.Site, size(t, 10, 5) // With two of three away, there would be no quorum.
	length := size(t, 2*sample.Minute, 34*second)
	t.singles(size(t, 100, 10), length)
	dice := t.dice(drawStorms)
	times := stormTimes(dice, size(t, 5+dice.IntN(4), 3), second, length)
	for _, at := range times {
		t.storm(Storm, 1, at)
	}
	dice = t.dice(drawFaults)
	struck := dice.Perm(len(times))[:2]
	t.Faults = []Fault{
		{Type: Kill, Farm: 1, Machine: Leader, At: times[slices.Min(struck)] + between(dice, 0, 300*milli)},
		{Type: Pause, Farm: 1, Machine: Plain, At: times[slices.Max(struck)] + between(dice, 0, 300*milli), For: 6 * second},
	}
}

// returns has a grid fault soon after each return of an edge, while that takes back its lanes.
func returns(t *teller) {
	const slot, away = 25 * second, 9 * second
	dice, types := t.dice(drawFaults), []FaultType{Kill, Pause, CutOff, Wipe}
	for i, drawn := range dice.Perm(len(types))[:size(t, len(types), 1)] {
		at := second + sample.Time(i)*slot
		t.Faults = append(t.Faults, Fault{Type: types[drawn], Farm: 1, Machine: Plain, At: at, For: away})
		t.storm(Storm, 1, at+away+between(dice, second, 7*second))
	}
	t.reference()
}

func threeEdges(t *teller) {
	single(t)
	t.loseOneOfThree()
}

// dense is threeEdges with twice the turbines, fast vibration and larger edges. More alerts would not fit the link.
func dense(t *teller) {
	t.denseFarm()
	t.loseOneOfThree()
}

// lastTwo is dense's farm on the batch protocol alone. The leader dies for good as a storm's windows end, when the edges are busiest.
// With fewer turbines, the edges have fewer cores.
func lastTwo(t *teller) {
	t.denseFarm()
	t.Wiring, t.Edges = sim.Staggered, 3
	t.EdgeCores = max(2, t.EdgeCores*t.Turbines/180)
	at := size(t, 20*second, 0) + t.onset()
	t.storm(Storm, 1, at)
	t.Faults = []Fault{{Type: Kill, Farm: 1, Machine: Leader, At: at + plan.After + between(t.dice(drawFaults), 0, 300*milli)}}
}

func (t *teller) denseFarm() {
	t.Sensors, t.Turbines = sim.Dense, cmp.Or(t.options.Turbines, size(t, 180, 6))
	if !t.Small {
		t.EdgeCores, t.EdgeMB = 8, 16<<10
	}
	t.singles(size(t, 40, 4), size(t, 240*second, 15*second))
}

// loseOneOfThree puts site's farm on three edges. One dies for good, and the two others then meet a grid fault.
// It is the leader: a drawn edge would lead in some runs of a seed and not in others.
func (t *teller) loseOneOfThree() {
	t.Wiring, t.Edges = sim.Site, 3
	t.Faults = []Fault{{Type: Kill, Farm: 1, Machine: Leader, At: size(t, 80*second, 5*second) + between(t.dice(drawFaults), 0, second)}}
	t.storm(Storm, 1, size(t, 160*second, 20*second)+t.onset())
}

func lowOrbit(t *teller) {
	t.Sites = []Site{{Edges: t.Edges, Turbines: t.Turbines, Link: link.LowOrbit()}}
	busy(t)
}

// twoLinks is busy on the standard link and one in low orbit. Each is down twice, and never both.
func twoLinks(t *teller) {
	t.Sites = []Site{{Edges: t.Edges, Turbines: t.Turbines, Link: link.Standard(), SecondLink: link.LowOrbit()}}
	busy(t)
	dice := t.dice(drawFaults)
	from, turn, down := size(t, 30*second, 5*second), size(t, 60*second, 11*second), size(t, 30*second, 6*second)
	first := dice.IntN(2)
	for i := range 4 {
		at := from + sample.Time(i)*turn + between(dice, 0, turn-down-3*second)
		t.Faults = append(t.Faults, Fault{Type: OneLinkDown, Farm: 1, Machine: 1 + (first+i)%2, At: at, For: down})
	}
}
