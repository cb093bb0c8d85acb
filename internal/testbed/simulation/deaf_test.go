package simulation

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// mayBeUnheard returns when a rule may say that it has judged no silence, since nobody listened: while half of the farm's
// edges are stopped or paused, and for its count after that. Such a span excuses nothing.
func (a *audit) mayBeUnheard(farm, rule int) (spans sample.Spans) {
	for _, test := range a.ruleOn(farm, a.textOf(rule)).Tests {
		for _, span := range a.halfAway(farm) {
			if test.Check == plan.Silent {
				spans = spans.Add(sample.Span{From: span.From - a.unwritten(farm), To: a.listensAgain(farm, span.To) + max(test.For, plan.Stale)})
			}
		}
	}
	return spans
}

// unwritten is how much older than a stop the ledger's last command, or a diary's last line, may be.
// An edge writes each second, and the write that the stop cuts short may have waited for disks and another edge.
func (r *run) unwritten(farm int) sample.Time {
	sync := sample.Time(r.sync + r.jitter)
	for _, f := range r.faults {
		if f.farm == farm && f.kind == slowDisk {
			sync += sample.Time(f.value * float64(second))
		}
	}
	return second + beat + 8*sync
}

// listensAgain returns by when a farm whose edges are back at some time has heard a gateway, or else has recovered.
func (a *audit) listensAgain(farm int, back sample.Time) sample.Time {
	by := back + recovery
	for _, g := range a.sent.gateways {
		for _, x := range g.kinds[0][0].readings {
			if g.farm == farm && x.acked > back {
				by = min(by, x.acked+a.unwritten(farm))
			}
		}
	}
	return by
}

// halfAway returns when half of a farm's first edges, or more, can't be shown to run.
// That is also when the ledger could not move, and no edge's diary has lasted.
func (r *run) halfAway(farm int) sample.Spans {
	stopped := func(f fault) sample.Span {
		if f.is(blackout, kill, powerOff, wipe, oldDisk, pause, stutter) {
			return r.spanOfFault(f)
		}
		return sample.Span{}
	}
	unrecorded := func(f fault) sample.Span {
		endsIt := func(stop fault) bool {
			isIts := stop.kind == blackout || stop.machine == f.machine && stop.is(kill, powerOff, wipe, oldDisk)
			return stop.farm == farm && isIts && r.spanOfFault(f).Has(r.origin+stop.at)
		}
		if f.kind == fullDisk && slices.ContainsFunc(r.faults, endsIt) {
			return r.spanOfFault(f)
		}
		return stopped(f)
	}
	forgotten := func(f fault) sample.Span {
		if f.is(wipe, oldDisk) {
			return sample.Span{To: r.spanOfFault(f).To}
		}
		return unrecorded(f)
	}
	half := (r.edges + 1) / 2
	still := r.sharedBy(half, farm, unrecorded)
	return r.sharedBy(half, farm, stopped).Union(still.Minus(still.Minus(r.sharedBy(r.edges, farm, forgotten))))
}

// sharedBy returns the times that faults give to at least so many of a farm's first edges.
func (r *run) sharedBy(edges, farm int, timeOf func(fault) sample.Span) sample.Spans {
	atLeast := make([]sample.Spans, r.edges+1)
	atLeast[0] = sample.Spans{{To: sample.Forever}}
	for machine := 1; machine <= r.edges; machine++ {
		var its sample.Spans
		for _, f := range r.faults {
			if f.farm == farm && (f.kind == blackout || f.machine == machine || f.machine == 0) {
				its = its.Add(timeOf(f))
			}
		}
		for n := machine; n > 0; n-- {
			atLeast[n] = atLeast[n].Union(its.Minus(its.Minus(atLeast[n-1])))
		}
	}
	return atLeast[edges]
}
