package simulation

import (
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// mayBeUnheard returns when a rule may say that it has judged no silence, since nobody listened: while half of the farm's
// edges are stopped or paused, and for its count after that. Such a span excuses nothing.
func (a *audit) mayBeUnheard(farm, rule int) (spans sample.Spans) {
	for _, test := range a.ruleOn(farm, a.rules[rule-1].text).Tests {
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
func (r *run) halfAway(farm int) sample.Spans {
	atLeast := make([]sample.Spans, r.edges+1)
	atLeast[0] = sample.Spans{{To: sample.Forever}}
	for machine := 1; machine <= r.edges; machine++ {
		var away sample.Spans
		for _, f := range r.faults {
			isAway := f.kind == blackout || f.is(kill, powerOff, wipe, oldDisk, pause, stutter) && (f.machine == machine || f.machine == 0)
			if f.farm == farm && isAway {
				away = away.Add(r.spanOfFault(f))
			}
		}
		for n := machine; n > 0; n-- {
			atLeast[n] = atLeast[n].Union(away.Minus(away.Minus(atLeast[n-1])))
		}
	}
	return atLeast[(r.edges+1)/2]
}
