package simulation

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// Faults of machines that are short of processor time. Each stalls again and again, for
// its value in seconds at most. Machine or turbine zero is all of the farm's.
const (
	starve      faultKind = "starve"       // Each connection on some of an edge's paths stalls by itself.
	stutter     faultKind = "stutter"      // The edge pauses as a whole.
	lateGateway faultKind = "late gateway" // It stays connected, makes its batches late, and catches up.
)

// paths is a set of an edge's kinds of traffic.
type paths int

const (
	fromGateways paths = 1 << iota
	toGateways
	fromPeers
	toPeers
	allPaths = 1<<iota - 1
)

func (p paths) String() string {
	var names []string
	for i, name := range []string{"from gateways", "to gateways", "from peers", "to peers"} {
		if p&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, ", ")
}

func (f fault) longest() sample.Time { return sample.Time(f.value * float64(second)) }

// respite is the longest time between two stalls.
func (s *script) respite(longest sample.Time) sample.Time {
	if s.relentless {
		return longest / 8
	}
	return longest
}

func (w *world) starve(f *fault) (undo []func()) {
	g := w.groups[f.farm]
	g.starved = append(g.starved, f)
	w.shapeStalls(g)
	return []func(){func() {
		g.starved = slices.DeleteFunc(g.starved, func(o *fault) bool { return o == f })
		w.shapeStalls(g)
	}}
}

// shapeStalls puts a farm's paths under the faults that are in force.
func (w *world) shapeStalls(g *group) {
	longest := func(machine int, p paths) (d sample.Time) {
		for _, f := range g.starved {
			if f.paths&p != 0 && (f.machine == 0 || f.machine == machine+1) {
				d = max(d, f.longest())
			}
		}
		return d
	}
	set := func(from, to string, stall sample.Time) {
		w.net.Starve(from, to, time.Duration(stall), time.Duration(w.respite(stall)))
	}
	for i, m := range g.machines {
		for turbine := 1; turbine <= w.turbines; turbine++ {
			for n := range w.habits() {
				set(gatewayAddr(g.farm, turbine, n+1), m.addr(), longest(i, fromGateways))
				set(m.addr(), gatewayAddr(g.farm, turbine, n+1), longest(i, toGateways))
			}
		}
		for j, other := range g.machines {
			set(m.addr(), other.addr(), max(longest(i, toPeers), longest(j, fromPeers)))
		}
	}
}

// stalls returns when a fault holds up one of its machines or gateways.
func (s *script) stalls(f *fault, who int) (spans sample.Spans) {
	rng := rand.New(rand.NewPCG(s.seed, uint64(f.at)+uint64(who))) //nolint:gosec // A seed's script must repeat.
	turn := func(longest sample.Time) sample.Time { return 1 + sample.Time(rng.Int64N(int64(longest))) }
	for at, end := f.at, f.at+f.length; at < end; at += turn(s.respite(f.longest())) {
		stall := sample.Span{From: at, To: min(at+turn(f.longest()), end)}
		spans, at = spans.Add(stall), stall.To
	}
	return spans
}

func (r *run) planStutter(f *fault) {
	for i, m := range r.groups[f.farm].machines {
		if f.machine == 0 || f.machine == i+1 {
			for _, stall := range r.stalls(f, i) {
				r.at(stall.From, func() { m.pause(1) })
				r.at(stall.To, func() { m.pause(-1) })
			}
		}
	}
}

// dawdle returns what makes a gateway late. Of faults that overlap, the first counts.
func (r *run) dawdle(farm, turbine int) func() {
	var stalls, taken sample.Spans
	for _, f := range r.faults {
		if f.kind == lateGateway && f.farm == farm && (f.turbine == 0 || f.turbine == turbine) {
			stalls = stalls.Union(r.stalls(&f, turbine).Minus(taken))
			taken = taken.Add(sample.Span{From: f.at - second, To: f.at + f.length + second})
		}
	}
	return func() {
		for _, stall := range stalls {
			if stall.Has(r.now()) {
				r.sleepUntil(stall.To)
			}
		}
	}
}
