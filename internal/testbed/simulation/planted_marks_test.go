package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

func TestChecksBoundAPredatedSpan(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.befall(0, sim.Clock, -10*minute, 0, -60)
	s.trip(rawLimit, 1, 1, 10*second)
	play(t, s, nil, func(r *run) {
		for _, wider := range []sample.Span{{}, {From: -10 * minute}, {To: 5 * second}} {
			rule, err := r.groups[0].api.Rule(r.ctx, 1)
			r.check(err)
			coverage := &rule.Coverage.Farms[0]
			coverage.Predated.After += api.Time(wider.From)
			coverage.Predated.Through += api.Time(wider.To)
			r.sent.mu.Lock()
			a := r.newAudit()
			a.takeCoverage(1, coverage)
			r.sent.mu.Unlock()
			if isTrue := wider == (sample.Span{}); isTrue != (len(a.violations) == 0) {
				r.Errorf("wider by %v, the checks find %q", wider, a.violations)
			}
		}
	})
}

// One of three edges has retired before a blackout. The two that are left each have every commit.
func TestChecksAllowEdgeCrashedOnlyOfAnOnlyEdge(t *testing.T) {
	s := small(tapIsHigh)
	s.turbines, s.taps = 1, []tap{{-minute, 1}}
	s.gateways = []habit{{protocol: line, components: []string{tapComponent}}, {protocol: line, components: components}}
	s.add(fault{kind: retire, at: 5 * second, farm: 1, machine: 3}, fault{kind: blackout, at: 40 * second, length: 10 * second, farm: 1})
	play(t, s, nil, func(r *run) {
		r.sent.mu.Lock()
		defer r.sent.mu.Unlock()
		tap, since := r.sent.gateways[0].kinds[0][0], api.Time(r.origin+40*second)
		for reason, isTrue := range map[string]bool{"farm_restarted": true, "edge_crashed": false} {
			mark := api.Unsure{Reason: reason, Since: since, Span: api.Span{After: since, Through: since + api.Time(second)}}
			if r.newAudit().mayBeUnsure(tap, &mark) != isTrue {
				r.Errorf("%s is allowed: %t", reason, !isTrue)
			}
		}
	})
}
