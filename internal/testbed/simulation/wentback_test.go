package simulation

import (
	"cmp"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// unlessWentBack wants a gap that is not_dated to be a field gateway's, whose stamps had gone back by some time, to samples that could belong in it.
func (a *audit) unlessWentBack(stream api.Stream, gap sample.Span, by sample.Time) string {
	from := a.sent.sensors[stream]
	if from == nil || from.gateway.protocol == batch {
		return "the farm dates none of its samples"
	}
	mayFill := func(s *sensor) bool { return s.wentBackFrom(by).Meets(gap) }
	return unless(slices.ContainsFunc(slices.Concat(from.gateway.kinds...), mayFill), "no stamps of its gateway had gone back from there")
}

// wentBackFrom returns the times to which samples could belong that came after one with a much later stamp.
// Each lies between the last that had come with no break, and its own arrival.
func (s *sensor) wentBackFrom(by sample.Time) (spans sample.Spans) {
	sent := slices.DeleteFunc(slices.Clone(s.readings), func(x *reading) bool { return x.sent == 0 || x.sent > by })
	slices.SortStableFunc(sent, func(x, y *reading) int { return cmp.Or(cmp.Compare(x.sent, y.sent), cmp.Compare(x.taken, y.taken)) })
	var newest, live sample.Time
	for i, x := range sent {
		newest = max(newest, x.stamp)
		switch {
		case x.stamp < newest-clockTolerance:
			spans = spans.Add(sample.Span{From: min(live, x.taken) - clockTolerance, To: cmp.Or(x.acked, x.abandoned, never) + clockTolerance})
		case i > 0 && x.follows(sent[i-1]) && x.isPrompt():
			live = min(x.taken, x.at)
		}
	}
	return spans
}

// isPrompt reports whether it was acknowledged with its own flush.
func (x *reading) isPrompt() bool {
	return x.acked != 0 && x.acked <= x.taken+x.sensor.gateway.every+clockTolerance
}

// The first gateway's clock steps back 12 s at 60 s. The second's is right.
func TestChecksAllowADoubtOnlyNearAStepBack(t *testing.T) {
	s := small(rawLimit)
	s.turbines = 1
	s.gateways = []habit{{protocol: line, components: components[:1]}, {protocol: line, components: components[1:], steady: true}}
	s.befall(0, sim.Clock, 60*second, 0, -12)
	play(t, s, nil, func(r *run) {
		r.sent.mu.Lock()
		defer r.sent.mu.Unlock()
		stepped, right := r.sent.gateways[0].kinds[0][0].Stream, r.sent.gateways[1].kinds[0][0].Stream
		for _, c := range []struct {
			from, to            sample.Time
			notDated, ambiguous bool
		}{{60, 65, true, true}, {10, 20, false, false}, {50, 55, false, true}, {95, 100, false, false}, {10, 65, true, false}, {60, 100, true, false}} {
			a, span := r.newAudit(), sample.Span{From: r.origin + c.from*second, To: r.origin + c.to*second}
			if why := a.unlessWentBack(stepped, span, sample.Forever); c.notDated != (why == "") {
				r.Errorf("with %+v, the checks say %q of not_dated", c, why)
			}
			if a.unlessWentBack(right, span, sample.Forever) == "" || a.unlessWentBack(stepped, span, r.origin+59*second) == "" {
				r.Errorf("with %+v, the checks pass not_dated for another gateway, or before the step", c)
			}
			a.checkAmbiguous(1, 1, api.Ambiguous{Span: api.Span{After: api.Time(span.From), Through: api.Time(span.To)}, Turbines: []int{1}})
			if c.ambiguous != (len(a.violations) == 0) {
				r.Errorf("with %+v, the checks find %q", c, a.violations)
			}
		}
	})
}

// The sensors' gap has put their times in doubt, and the clock steps back before they are proved. Then the gateway is cut off.
func TestAStepBackWithinADoubtBlamesNoSource(t *testing.T) {
	s := loneTurbine(mqttJSON, anyOrder)
	s.gateways[0].every, s.gateways[0].most = 5*second, 137
	s.befall(0, sim.Silence, 11*second, 3*second, 0)
	s.befall(0, sim.Clock, 25_587*milli, 0, -5)
	s.befall(0, sim.Outage, 31_300*milli, 70*second, 0)
	s.trip(rawLimit, 1, 1, 16*second)
	play(t, s, nil, standing(1))
}
