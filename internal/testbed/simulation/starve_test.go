package simulation

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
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

// isMild reports whether a fault's stalls are too short for any edge to be taken for dead.
func (f fault) isMild() bool { return f.is(starve, stutter) && f.longest() < 400*milli }

// stopsFarm reports whether a fault's stalls leave a farm without a quorum.
func (f fault) stopsFarm() bool {
	return f.machine == 0 && f.longest() > second && (f.kind == stutter || f.paths&(fromPeers|toPeers) != 0)
}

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
			set(gatewayAddr(g.farm, turbine), m.addr(), longest(i, fromGateways))
			set(m.addr(), gatewayAddr(g.farm, turbine), longest(i, toGateways))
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

// injectedDelay is the most that stalls can have added to an alert's way, which took a span.
func (r *run) injectedDelay(farm int, way sample.Span) (delay sample.Time) {
	// A batch goes to an edge, a holder and a task. After a move, each of those takes a round trip first.
	hops := map[faultKind]sample.Time{lateGateway: 1, starve: 6, stutter: 1}
	way = sample.Span{From: way.From - r.origin, To: way.To - r.origin}
	for _, f := range r.faults {
		if f.farm != farm || way.Clip(sample.Span{From: f.at, To: f.at + f.length + 3*second}).Empty() {
			continue
		}
		delay += hops[f.kind] * f.longest()
		var paused sample.Spans
		for i := range r.groups[farm].machines {
			if f.kind == stutter && (f.machine == 0 || f.machine == i+1) {
				paused = paused.Union(r.stalls(&f, i))
			}
		}
		if f.machine == 0 && f.paths&(fromPeers|toPeers) != 0 && !f.isMild() { // Some path between edges nearly always seems dead.
			paused = sample.Spans{{From: f.at, To: f.at + f.length}}
		}
		if delay += paused.Clip(way).Len(); f.stopsFarm() {
			delay += recovery // The farm has had no quorum, and waits for its gateways as after a start.
		}
	}
	return delay
}

// movedBySkips reports whether an alert across turbines is an expected one that came later, by no
// more than its record says that the rule went without gateways that the script kept away.
func (r *run) movedBySkips(e expectation, got api.Alert) bool {
	const patience = 2 * second // The rule waits this long for a laggard.
	late := sample.Time(got.Time) - e.Time
	if !r.rules[e.rule-1].isAcross() || !e.isOf(got) || late <= 0 || late > 10*second {
		return false
	}
	picture, err := r.groups[0].api.Picture(r.ctx, got.ID, 0)
	if err != nil {
		return false
	}
	var skipped sample.Spans
	for _, skip := range picture.Provenance.Skips {
		span := spanOf(skip.Span).Clip(sample.Span{From: e.Time - 6*second, To: sample.Time(got.Time)})
		var away sample.Time
		for _, f := range r.faults {
			holdsUp := f.kind == starve && f.paths&fromGateways != 0 || f.kind == lateGateway && (f.turbine == 0 || f.turbine == skip.Turbine)
			if holdsUp && f.farm == e.farm && !span.Clip(sample.Span{From: r.origin + f.at - second, To: r.origin + f.at + f.length}).Empty() {
				away += f.longest()
			}
		}
		if away > patience {
			skipped = skipped.Add(span)
		}
	}
	return len(skipped) > 0 && late <= skipped.Len()+plan.Tick
}
