package dating

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

// hasEvidence is a search of one sensor's samples, which are in the order in which they came.
func hasEvidence(samples []Sample) bool {
	for i, s := range samples {
		if InFuture(s.lag(), 0) || i > 0 && s.Arrived == samples[i-1].Arrived && s.Stamp <= samples[i-1].Stamp {
			return true
		}
	}
	var stamps Stamps
	sorted := slices.SortedStableFunc(slices.Values(samples), func(a, b Sample) int { return cmp.Compare(a.Stamp, b.Stamp) })
	for i := range sorted {
		s := &sorted[i]
		if i > 0 && s.Stamp == sorted[i-1].Stamp {
			if s.Says != sorted[i-1].Says {
				return true
			}
		} else if stamps.Add(s, period) {
			return true
		}
	}
	found, _ := stamps.End()
	return found
}

// Each look comes soon after a step or an outage, when there is least to go by.
func TestDatingChangesNoDrawnGatewayWithoutEvidence(t *testing.T) {
	plain := 0
	for n := range *gateways {
		seed := *firstSeed + n
		g, r := drawGateway(seed), rand.New(rand.NewPCG(seed, 8))
		for range 6 {
			event := epoch + oneOf(r, oneOf(r, g.steps...).at, g.outage.To)
			settled, now := event-between(r, 0, 10)*second, event+between(r, 0, oneOf(r, 60, 400))*period
			seen := slices.DeleteFunc(slices.Clone(g.samples), func(s Sample) bool { return s.Arrived > now || s.Arrived < settled-100*second })
			if len(seen) == 0 || hasEvidence(seen) {
				continue
			}
			plain++
			Periodic(seen, period, nil, Terms{Settled: settled})
			if i := slices.IndexFunc(seen, func(s Sample) bool { return s.Unverified || s.Offset != 0 }); i >= 0 {
				t.Errorf("seed %d, from %v to %v s: %+v, with %+v %v %v %v %v", seed, (settled - epoch).Seconds(), (now - epoch).Seconds(), seen[i], g.steps, g.gaps, g.outage, g.every, g.order)
			}
		}
	}
	if plain < int(*gateways) {
		t.Errorf("only %d looks found no evidence", plain)
	}
}
