package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// A million seeds from this one on have slow sensors, gateways of a turbine that send at different paces, and alerts
// that are milliseconds apart. An edge fails as their windows end.
const firstOfPaces = 94_000_000

func drawPaces(seed uint64, allowed []kind) *script {
	d := &drawer{script: small(), Rand: rand.New(rand.NewPCG(seed, 0)), spent: map[int]bool{}, touched: map[[2]int]bool{}}
	d.seed, d.hz, d.edges, d.turbines = seed, pick(d, 0.1, 0.2, 0.5, 1, 1, 10), pick(d, 3, 3, 5), pick(d, 3, 6)
	d.kinds = []kind{severalGateways, pick(d, ownStamps, backlogs)}
	spoken := slices.DeleteFunc(slices.Clone(allowed), func(k kind) bool { return !isProtocol(k) })
	d.layOut(spoken)
	for i, n := range d.Perm(4)[:len(d.gateways)] {
		d.gateways[i].every = []sample.Time{200 * milli, 500 * milli, second, 3 * second}[n]
	}

	at, step := d.between(5*second, 30*second), sample.Time(float64(second)/d.hz)
	for _, r := range []rule{rawLimit, otherFarms, storm}[:pick(d, 2, 3)] {
		d.rules = append(d.rules, r)
		r.anomaly.For = max(r.anomaly.For, 2*step)
		for turbine := 1; turbine <= d.turbines; turbine++ {
			d.trip(r, 1, turbine, at+pick(d, 0, d.between(0, 300*milli)))
		}
	}
	d.moments = []sample.Time{at}
	if d.IntN(3) > 0 {
		d.switching(spoken)
	}
	if d.has(backlogs) {
		d.backlogs()
	}
	ending := d.between(-500*milli, step+500*milli)
	if d.hasOneFastSensor = d.IntN(2) == 0; d.hasOneFastSensor { // Its windows end between the others' samples, one turbine after another.
		for i := range d.events {
			d.events[i].At += sample.Time(d.events[i].Turbine) * 350 * milli
		}
		ending = d.between(0, second)
	}
	d.add(fault{
		kind: pick(d, kill, powerOff, pause), at: at + plan.After + ending, length: d.between(2*second, 12*second),
		farm: 1, machine: 1 + d.IntN(d.edges),
	})
	return d.script
}

// playPaces also wants no rule to be judged again once the story is over, and every sample comes on time and in order.
func playPaces(t *testing.T, seed uint64, allowed []kind) {
	var fetches atomic.Int64
	s := drawPaces(seed, allowed)
	s.onCall = func(c call) []call {
		if c.kind == mesh.SourceFetch && c.class == sched.Past {
			fetches.Add(1)
		}
		return nil
	}
	play(t, s, nil, func(r *run) {
		r.sleepUntil(r.now() + minute) // The edge that failed takes its lanes back one turbine at a time.
		fetches.Store(0)
		if r.sleepUntil(r.now() + 20*second); fetches.Load() > 0 {
			r.Errorf("promise 7, needless work: a calm farm fetched its past %d times in 20 s", fetches.Load())
		}
	})
}

func TestSlowSensorsAndGatewaysAtDifferentPaces(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(firstOfPaces+seed), func(t *testing.T) { playPaces(t, firstOfPaces+seed, must.Get(parseKinds(""))) })
	}
}
