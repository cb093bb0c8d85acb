package simulation

import (
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// The farm has made up for the new disk long before the damage, so every sample has a good copy throughout.
func TestSilenceBesideDamageAfterANewDisk(t *testing.T) { playSilenceBesideDamage(t, 100_000, 50_000) }

func TestSilenceBesideDamageBeforeANewDisk(t *testing.T) {
	playSilenceBesideDamage(t, 100_000, 150_000)
}

// playSilenceBesideDamage takes the milliseconds at which one edge's blocks are damaged, and another gets a new disk.
func playSilenceBesideDamage(t *testing.T, damaged, wiped sample.Time) {
	s := small(rawLimit)
	s.holdMB, s.turbines = smallBlocks, 1
	s.gateways = []habit{{protocol: line, components: slices.Clone(components), every: 500 * milli}}
	s.trip(rawLimit, 1, 1, 5*second)
	s.befall(0, sim.Silence, 17*second, 6*second, 0)
	s.add(fault{kind: linkDown, at: milli, length: 200 * second, farm: 1}, away(wipe, 3, wiped, wiped+1000))
	s.add(away(kill, 1, damaged, damaged+2000))
	play(t, s, func(r *run) {
		r.at(damaged*milli+second, func() {
			disk := r.groups[1].machines[0].disk
			paths, _ := disk.Files(logFolder)
			for _, path := range paths {
				if strings.HasSuffix(path, ".block") {
					r.check(disk.Flip(path, 0.9999)) // In its index, so only the block's times are known.
				}
			}
		})
	}, func(r *run) { r.sleepUntil(scrubbed) })
}
