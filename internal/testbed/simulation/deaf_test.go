package simulation

import (
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// mayBeUnheard returns when a rule may say that it has judged no silence, since nobody listened: while half of the farm's
// edges are stopped or paused, and for its count after that. Such a span excuses nothing.
func (a *audit) mayBeUnheard(farm, rule int) (spans sample.Spans) {
	// The ledger's last command, or a diary's last line, may be so much older than a stop.
	unwritten := 2*second + 8*sample.Time(a.sync)
	for _, f := range a.faults {
		if f.farm == farm && f.kind == slowDisk {
			unwritten += 8 * sample.Time(f.value*float64(second))
		}
	}
	for _, test := range a.ruleOn(farm, a.rules[rule-1].text).Tests {
		for _, span := range a.halfAway(farm) {
			if test.Check == plan.Silent {
				spans = spans.Add(sample.Span{From: span.From - unwritten, To: span.To + recovery + max(test.For, plan.Stale)})
			}
		}
	}
	return spans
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
