package simulation

import (
	"fmt"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// The gateway sends every 5 s, with times rounded to seconds. It is not declared a twin, and its second connection sends nothing.
func TestRoundedTimesInSlowMessages(t *testing.T) {
	s := draw(firstOfRoundedTwins+2, must.Get(parseKinds("line,mqtt,sparkplug,switches,faults")))
	s.gateways[0].declared.twin, s.gateways[0].twin.holds = "", sample.Hour
	play(t, s, nil, nil)
}

// roundedStepBack has its clock step in the middle of a second, whose samples so get two times that lie close together.
func roundedStepBack() *script {
	s := loneTurbine(sparkplug, oldestFirst)
	s.gateways[0].every = 5 * second
	s.gateways[0].becomeTwin(secondFeed{every: 5 * second, rounds: true})
	s.befall(0, sim.Clock, 29_541*milli, 0, -3600)
	return s
}

func TestARecordHasBothPartsOfARoundedSecondInWhichTheClockStepsBack(t *testing.T) {
	s := roundedStepBack()
	s.trip(rawLimit, 1, 1, 2*second)
	play(t, s, nil, oneAlertNear(2*second))
}

func TestAnAlertInTheFlushAfterARoundedClocksStepBackIsPrompt(t *testing.T) {
	s := roundedStepBack()
	s.trip(rawLimit, 1, 1, 31*second)
	play(t, s, nil, oneAlertNear(31*second))
}

// silentTwin stops at 40 s. Its second leg goes on for as long as that lags.
func silentTwin(other secondFeed, length sample.Time) *script {
	s := loneTurbine(line, oldestFirst)
	s.rules, other.every = []rule{silent}, s.gateways[0].every
	s.gateways[0].becomeTwin(other)
	s.befall(0, sim.Silence, 40*second, length, 0)
	return s
}

// The lagging leg's copies are logged for the count. They are not late samples, and show no life.
func TestALaggingLegOfRoundedTimesPredatesNothingAndDelaysNoSilence(t *testing.T) {
	play(t, silentTwin(secondFeed{holds: 8 * second, rounds: true}, minute), nil, nil)
}

// The wind is high for four seconds, but for half a second whose samples come late.
func TestAnAlertNamesTheOvertakenRestOfARoundedSecond(t *testing.T) {
	playHandFedAt(t, 10, false, []string{"read wind speed | alert if above 30 for 3s"}, func(h *handFed) {
		send := func(at, from, to, speed sample.Time) {
			var lines []string
			for n := from; n < to; n++ {
				lines = append(lines, fmt.Sprintf(`{"time":%d,"value":%d.%02d%d}`, (h.origin/second+at)*1000, speed, at, n))
			}
			h.publish("windsnap/1/wind_speed", strings.Join(lines, "\n"), false)
		}
		for at := range sample.Time(50) {
			switch h.sleepUntil((at + 1) * second); at {
			case 41:
				send(at, 0, 5, 37)
			case 40, 42, 43:
				send(at, 0, 10, 37)
			default:
				send(at, 0, 10, 7)
			}
		}
		if alerts := h.list(h.groups[0]); len(alerts) != 1 {
			h.Errorf("the alerts are %+v", alerts)
		} else if alerts[0].Standing == api.Confirmed && len(alerts[0].Without) == 0 {
			h.Errorf("it is confirmed, and names no missing input")
		}
	})
}
