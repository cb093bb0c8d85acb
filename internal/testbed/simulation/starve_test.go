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
	longest := func(machine int, p paths) (d time.Duration) {
		for _, f := range g.starved {
			if f.paths&p != 0 && (f.machine == 0 || f.machine == machine+1) {
				d = max(d, time.Duration(f.longest()))
			}
		}
		return d
	}
	for i, m := range g.machines {
		for turbine := 1; turbine <= w.turbines; turbine++ {
			w.net.Starve(gatewayAddr(g.farm, turbine), m.addr(), longest(i, fromGateways))
			w.net.Starve(m.addr(), gatewayAddr(g.farm, turbine), longest(i, toGateways))
		}
		for j, other := range g.machines {
			w.net.Starve(m.addr(), other.addr(), max(longest(i, toPeers), longest(j, fromPeers)))
		}
	}
}

// stalls returns when a fault holds up one of its machines or gateways.
func (s *script) stalls(f *fault, who int) (spans sample.Spans) {
	rng := rand.New(rand.NewPCG(s.seed, uint64(f.at)+uint64(who))) //nolint:gosec // A seed's script must repeat.
	turn := func() sample.Time { return 1 + sample.Time(rng.Int64N(int64(f.longest()))) }
	for at, end := f.at, f.at+f.length; at < end; at += turn() {
		stall := sample.Span{From: at, To: min(at+turn(), end)}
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

// injectedDelay is the most that stalls can have added to an alert's way.
func (r *run) injectedDelay(farm int, near sample.Span) (delay sample.Time) {
	// A batch goes to an edge, a holder and a task. After a move, each of those takes a round trip first.
	hops := map[faultKind]sample.Time{lateGateway: 1, starve: 6, stutter: 6}
	for _, f := range r.faults {
		added := hops[f.kind] * f.longest()
		if f.farm == farm && !near.Clip(sample.Span{From: r.origin + f.at - added, To: r.origin + f.at + f.length + added}).Empty() {
			delay += added
		}
	}
	return delay
}
