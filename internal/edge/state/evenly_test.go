package state_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestAFailedEdgesLanesAreSharedOutWhicheverGatewaySendsThem(t *testing.T) {
	const turbines, gateways = 90, 3
	l := edgetest.NewLedger(turbines, strings.Split("abcdefghij", "")...)
	var claims []state.Claim
	var view *state.ViewChange
	for turbine := 1; turbine <= turbines; turbine++ {
		for kind := range sample.KindID(gateways) {
			claims = append(claims, state.Claim{Turbine: turbine, Gateway: fmt.Sprint(kind), Kinds: sample.KindsOf(kind)})
		}
	}
	l.Read(func(s *state.State) { view = edgetest.NextView(s, "a", edgetest.Live("a")) })
	l.Apply(state.Command{Claims: claims, View: view, FansOut: true})
	l.Read(func(s *state.State) {
		moves := map[string]int{}
		for turbine, lanes := range s.Lanes {
			primaries := map[string]bool{}
			for i, lane := range lanes {
				primaries[lane.Primary] = true
				moves[fmt.Sprintf("lane %d from %s to %s", i, lane.Order[0], lane.Order[1])]++
				if turbine <= 10 {
					moves[fmt.Sprintf("lanes of the busiest turbines from %s to %s", lane.Order[0], lane.Order[1])]++
				}
			}
			if len(primaries) != gateways {
				t.Errorf("turbine %d has its lanes on %v", turbine, primaries)
			}
		}
		for move, count := range moves {
			if count > 1 {
				t.Errorf("%d turbines would move their %s", count, move)
			}
		}
	})
}
