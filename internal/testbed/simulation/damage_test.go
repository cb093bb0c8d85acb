package simulation

import (
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// The farm has made up for the new disk long before the damage, so every sample has a good copy throughout.
func TestSilenceBesideDamageAfterANewDisk(t *testing.T) { playSilenceBesideDamage(t, 50_000, 100_000) }

func TestSilenceBesideDamageBeforeANewDisk(t *testing.T) {
	playSilenceBesideDamage(t, 150_000, 100_000)
}

// Two logs lose the same times, but the farm has copied all of the first's loss before the second's.
func TestSilenceBesideDamageToTwoDisksInTurn(t *testing.T) {
	playSilenceBesideDamage(t, 150_000, 70_000, 110_000)
}

// playSilenceBesideDamage takes the milliseconds at which the third edge gets a new disk, and at which the others' indexes are damaged.
func playSilenceBesideDamage(t *testing.T, wiped sample.Time, damaged ...sample.Time) {
	s := small(rawLimit)
	s.holdMB, s.turbines = smallBlocks, 1
	s.gateways = []habit{{protocol: line, components: slices.Clone(components), every: 500 * milli}}
	s.trip(rawLimit, 1, 1, 5*second)
	s.befall(0, sim.Silence, 17*second, 6*second, 0)
	s.add(fault{kind: linkDown, at: milli, length: 200 * second, farm: 1}, away(wipe, 3, wiped, wiped+1000))
	for i, at := range damaged {
		s.add(away(kill, i+1, at, at+2000))
	}
	play(t, s, func(r *run) {
		for i, at := range damaged {
			r.at(at*milli+second, func() {
				disk := r.groups[1].machines[i].disk
				paths, _ := disk.Files(logFolder)
				for _, path := range paths {
					if strings.HasSuffix(path, ".index") {
						r.check(disk.Flip(path, 0.9999)) // In its table, so only the segment's times are known.
					}
				}
			})
		}
	}, func(r *run) { r.sleepUntil(scrubbed) })
}
