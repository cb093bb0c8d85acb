package keep

import (
	"time"

	"github.com/windsnap/windsnap/internal/edge/mesh"
)

// agenda says at which beat to look at each ticket next, so that a beat costs nothing for those that only wait.
// It may list a ticket that has since ended.
type agenda struct {
	beats   [2 * lastResend / mesh.Beat][]uint64
	start   time.Time
	through int // The last beat that has been taken.
}

// add lists a ticket under the first beat after some time.
func (a *agenda) add(ticket uint64, at time.Time) {
	beat := min(max(a.beatOf(at), a.through)+1, a.through+len(a.beats))
	a.beats[beat%len(a.beats)] = append(a.beats[beat%len(a.beats)], ticket)
}

func (a *agenda) beatOf(at time.Time) int { return int(at.Sub(a.start) / mesh.Beat) }

// take returns the tickets that are listed up to some time.
func (a *agenda) take(now time.Time) (tickets []uint64) {
	last := a.beatOf(now)
	for beat := max(a.through, last-len(a.beats)) + 1; beat <= last; beat++ {
		tickets = append(tickets, a.beats[beat%len(a.beats)]...)
		a.beats[beat%len(a.beats)] = nil
	}
	a.through = last
	return tickets
}
