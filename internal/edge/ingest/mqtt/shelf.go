package mqtt

import (
	"maps"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// Data may wait for a day, which is too much to have in memory. A book then keeps only a tally of it, and
// reads the logs again when something may have made it readable: as often as it takes, if it doesn't all fit.

// shelf is that tally.
type shelf struct {
	piles map[pileKey]pile
	// isDue says that the logs are to be read again.
	isDue bool
	// isStale says that a slip has been done with by some other way than this book's, so that the tally may be too high, or the book have room.
	isStale bool
}

type pileKey struct {
	device  string
	turbine int
}

type pile struct {
	count  int
	logged sample.Span
}

// put takes a slip that waits. One for which the book has no room may be offered again, and is not counted.
func (s *shelf) put(of *slip, counts bool) {
	if s.piles == nil {
		s.piles = map[pileKey]pile{}
	}
	key := pileKey{of.Device, of.Turbine}
	p := s.piles[key]
	if p.logged = p.logged.Hull(sample.Span{From: of.Logged - 1, To: of.Logged}); counts {
		p.count++
	}
	s.piles[key] = p
}

// reopen is for anything that may let more be read.
func (s *shelf) reopen() { s.isDue = len(s.piles) > 0 }

// doubt is for a slip that may have been on it. There may be news of those all the time, so it has the logs read only every reloadEvery.
func (s *shelf) doubt() { s.isStale = len(s.piles) > 0 }

func (s *shelf) has(device string) bool {
	for key := range s.piles {
		if key.device == device {
			return true
		}
	}
	return false
}

// oldest forgets what has waited for too long, and returns when the first of the rest was logged, or sample.Forever.
func (s *shelf) oldest(now sample.Time) sample.Time {
	maps.DeleteFunc(s.piles, func(_ pileKey, p pile) bool { return now-p.logged.To >= state.LateLimit })
	oldest := sample.Forever
	for _, p := range s.piles {
		oldest = min(oldest, max(p.logged.From+1, now-state.LateLimit))
	}
	return oldest
}

// shelve drops the older data of a large book, or of any among many, unless a birth or a death has lately come.
func (b *book) shelve(now sample.Time) {
	if len(b.entries) <= mostEntries/64 && !b.isCrowded() || b.isDue || now-b.lastEvent <= keepSlips {
		return
	}
	maps.DeleteFunc(b.entries, func(_ uint64, e *entry) bool {
		isOld := e.isData() && now-max(e.Logged, e.tried) > keepSlips
		if isOld && e.Waits && !e.isRead {
			b.shelf.put(&e.slip, true)
		}
		return isOld
	})
}
