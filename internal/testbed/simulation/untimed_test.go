package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Stories of gateways that send no times.

// A million seeds from this one on draw such gateways.
const firstOfUntimed = 23_000_000

// untimedStory has no fault that holds up a message, since the checks could then not tell its time.
func (d *drawer) untimedStory() {
	d.story([]kind{kind(line), kind(mqttJSON), severalGateways, quality, backlogs, syncs, faults})
	for i := range d.gateways {
		h := &d.gateways[i]
		h.every, h.backlog, h.untimed = 0, oldestFirst, true
	}
	d.fresh, d.jitter = true, 0
	d.faults = slices.DeleteFunc(d.faults, func(f fault) bool { return f.farm != 0 && f.is(pause, isolate, deaf, mute, cutPair) })
}

func onEachUntimed(t *testing.T, story func(t *testing.T, s *script)) {
	onEach(t, []kind{kind(line), kind(mqttJSON)}, func(t *testing.T, s *script) {
		s.fresh, s.gateways[0].every, s.gateways[0].untimed = true, 0, true
		s.rules = []rule{rawLimit, rolling, twoInputs}
		s.trip(rawLimit, 1, 1, 40*second)
		s.trip(rolling, 1, 2, 25*second)
		s.trip(twoInputs, 1, 3, 45*second)
		story(t, s)
	})
}

func TestUntimedSamples(t *testing.T) {
	onEachUntimed(t, func(t *testing.T, s *script) {
		s.sync = 10 * time.Millisecond
		play(t, s, nil, completeAlerts(3))
	})
}

func TestUntimedSamplesThroughFaults(t *testing.T) {
	for name, faults := range map[string][]fault{
		"an edge is killed":   {{kind: kill, at: 30 * second, length: 10 * second, farm: 1, machine: leader}},
		"an edge loses power": {{kind: powerOff, at: 20 * second, length: never, farm: 1, machine: 2}},
		"a blackout":          {{kind: blackout, at: 15 * second, length: 5 * second, farm: 1}},
		"two slow disks":      losing(slowDisk, 10*second, 1, 2),
	} {
		t.Run(name, func(t *testing.T) {
			onEachUntimed(t, func(t *testing.T, s *script) {
				for _, f := range faults {
					f.value = 0.5 // A slow disk's seconds.
					s.add(f)
				}
				play(t, s, nil, standing(3))
			})
		})
	}
}

func TestUntimedGatewayIsCutOff(t *testing.T) {
	onEachUntimed(t, func(t *testing.T, s *script) {
		s.rules = append(s.rules, silent)
		s.befall(0, sim.Outage, 15*second, 14*second, 0)
		play(t, s, nil, standing(4))
	})
}
