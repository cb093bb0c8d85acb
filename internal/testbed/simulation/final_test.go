package simulation

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// One step gives the very stamps again, and the other gives those between them.
func TestAnAlertJustAfterAStepBackIsPromptIfTheGatewayNeverCorrects(t *testing.T) {
	for p, by := range map[protocol]float64{mqttJSON: 40, line: 12.037} {
		for _, backlog := range []order{oldestFirst, newestFirst, anyOrder} {
			t.Run(fmt.Sprint(p, backlog), func(t *testing.T) {
				s := declareFinal(stepsBack(p, 50*second+100*milli, by))
				if s.gateways[0].backlog = backlog; backlog != oldestFirst {
					s.gateways[0].most = 333 // A flush is then several messages.
				}
				play(t, s, showsAt(56*second, 54*second, api.Estimated), oneAlertNear(54*second))
			})
		}
	}
}

func TestNoAlertWaitsForAClockIfTheGatewayNeverCorrects(t *testing.T) {
	t.Run("backlog", func(t *testing.T) { play(t, declareFinal(stepInASlowBacklog()), nil, oneAlertNear(50*second)) })
	t.Run("outages", func(t *testing.T) { play(t, declareFinal(stepBetweenOutages()), nil, oneAlertNear(25*second)) })
}

// It is the input that a wrong "oldest-first" misdates.
func TestLateSamplesOfAGatewayThatNeverCorrectsKeepTheirTimes(t *testing.T) {
	play(t, declareFinal(lateSamplesInAPause()), showsAt(56*second, 14*second, api.Unverified), oneAlertNear(14*second))
}

// lateSamplesInAPause has a right clock. Samples of 10 to 15 s come alone at 55 s, just after a pause as long as they are.
func lateSamplesInAPause() *script {
	s := loneTurbine(mqttJSON, oldestFirst)
	old := sample.Span{From: 10*second + 100*milli, To: 15*second + 100*milli}
	s.gateways[0].every, s.gateways[0].mislays, s.gateways[0].findsAt = 5*second, old, 55*second
	s.befall(0, sim.Silence, old.From-3*second, 3*second, 0)
	s.befall(0, sim.Silence, old.To, 3*second, 0)
	s.befall(0, sim.Silence, old.From+40*second, old.Len(), 0)
	s.trip(rawLimit, 1, 1, 14*second)
	return s
}
