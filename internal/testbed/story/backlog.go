package story

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// backlog is single on site's farm. Every gateway is cut off for a minute, and then sends what it kept.
func backlog(t *teller) {
	t.Wiring = sim.Site
	single(t)
	at := size(t, sample.Minute, 2*second) + t.onset()
	t.Events = append(t.Events, sim.Event{Type: sim.Outage, Farm: 1, At: at, For: size(t, sample.Minute, 10*second)})
}

const usualEdgeMB = 4 << 10

// confined is loaded, on edges that may take 4 GiB unless the story says more, and with a tenth of the quiet rules close to their signals.
func confined(tell func(*teller)) func(*teller) {
	return loaded(func(t *teller) {
		tell(t)
		t.EdgeMB = max(t.EdgeMB, usualEdgeMB)
		t.closeRules(size(t, 50, 3))
	})
}

// closeRules adds quiet rules whose limits are values that their sensors have at some time of a day.
// They stay quiet only because no run lasts as long as they wait.
func (t *teller) closeRules(count int) {
	const someDay = 1_799_107_200 * second
	model, err := sim.New(t.Seed, t.Catalog())
	if err != nil {
		panic(err) // Only a script can be wrong, and there is none.
	}
	kinds, dice := t.analogKinds(math.MaxInt), t.dice(drawClose)
	for range count {
		kind, few := pick(dice, kinds...), t.fewTurbines(dice)
		limit := model.Turbine(max(1, few.farm), few.turbines[0]).Value(kind.ID, 0, someDay+between(dice, 0, 24*sample.Hour))
		t.quiet("read %s | %s | %swarn if above %.2f for 20 min", kind.Name, few, pick(dice, "", "rolling mean 10s | "), limit)
	}
}

// selection is some turbines of one farm or, with farm zero, of each.
type selection struct {
	farm     int
	turbines []int
}

// String returns the steps of a rule that select them.
func (s selection) String() string {
	if s.farm == 0 {
		return "only turbines " + list(s.turbines)
	}
	return fmt.Sprintf("only farm %d | only turbines %s", s.farm, list(s.turbines))
}

// fewTurbines draws from two to five, in order. Where farms differ, they are of one farm.
func (t *teller) fewTurbines(dice *rand.Rand) selection {
	farm := 0
	if len(t.Sites) > 1 {
		farm = 1 + dice.IntN(t.Farms)
	}
	turbines := dice.Perm(t.Site(max(1, farm)).Turbines)
	turbines = turbines[:min(len(turbines), 2+dice.IntN(4))]
	for i := range turbines {
		turbines[i]++
	}
	slices.Sort(turbines)
	return selection{farm, turbines}
}
