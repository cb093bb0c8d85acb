package story

import (
	"cmp"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/link"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// fewestOfMany is how many farms it takes for the largest to leave turbines for the others.
const fewestOfMany = 8

// manyFarms has half of a fleet lose their links, have storms meanwhile, and return at once.
// A headquarters machine dies for good as they do. Lone alerts go on everywhere.
func manyFarms(t *teller) {
	t.HQ, t.Farms, t.Sensors, t.EdgeMB = 3, cmp.Or(t.options.Farms, size(t, 200, 6)), sim.Few, usualEdgeMB
	t.drawSites(size(t, 30, 6), size(t, 180, 12))
	cut, away := size(t, 30*second, 0)+t.onset(), size(t, 5*sample.Minute, 50*second)
	back := cut + away
	t.singles(size(t, 5, 4)*t.Farms, back+size(t, 30*second, 5*second))

	dice, storms := t.dice(drawFaults), t.dice(drawStorms)
	for _, i := range dice.Perm(t.Farms)[:t.Farms/2] {
		t.Faults = append(t.Faults, Fault{Type: LinkDown, Farm: i + 1, At: cut, For: away})
		for _, at := range stormTimes(storms, 1+storms.IntN(size(t, 3, 2)), cut+second, back-plan.After-second) {
			t.storm(Storm, i+1, at)
		}
	}
	t.Faults = append(t.Faults, Fault{Type: Kill, Machine: 1 + dice.IntN(t.HQ), At: back + between(dice, 2*second, 4*second)})

	dice = t.dice(drawEverywhere)
	for _, kind := range t.analogKinds(math.MaxInt) {
		t.quiet("read %s | %s", kind.Name, turbineSteps(dice, kind))
	}
	t.closeRules(size(t, 50, 3))
	t.fewTurbineRules(size(t, 500, 30))
}

// drawSites gives the farms from three turbines up to a most, with an exact mean. Most farms are
// small. Those well over the mean have three edges, and the others one. A third are on low orbit.
func (t *teller) drawSites(mean, most int) {
	const least = 3
	dice := t.dice(drawSites)
	turbines := slices.Repeat([]int{least}, t.Farms)
	turbines[0] = most
	// A farm has one lot, and one more for each turbine that it has won. The first two stay at the extremes.
	var lots []int
	for i := 2; i < t.Farms; i++ {
		lots = append(lots, i)
	}
	for left := (mean-least)*t.Farms - (most - least); left > 0; {
		if i := pick(dice, lots...); turbines[i] < most {
			turbines[i]++
			lots = append(lots, i)
			left--
		}
	}
	t.Edges, t.Turbines = 3, most
	for farm, i := range dice.Perm(t.Farms) {
		site := Site{Edges: 1, Turbines: turbines[i], Link: link.Standard()}
		if site.Turbines > mean*3/2 {
			site.Edges = 3
		}
		if farm%3 == 2 {
			site.Link = link.LowOrbit()
		}
		t.Sites = append(t.Sites, site)
	}
}
