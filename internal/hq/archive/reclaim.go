package archive

import (
	"bytes"
	"slices"
)

// Pebble gives a cleared range's room back only as later writes push it to, and a full machine takes none. So the caretaker asks for that.

const (
	// worthReclaiming is the least that a range must take on the disk.
	worthReclaiming = 1 << 20
	// mostCleared bounds the ranges that wait. Pebble gets to any others in its own time.
	mostCleared = 10_000
)

func (a *Archive) noteCleared(ranges []Range) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, r := range ranges {
		if r = userRange(r); bytes.Compare(r.From, r.To) < 0 && len(a.cleared) < mostCleared {
			a.cleared = append(a.cleared, r)
		}
	}
}

// reclaim compacts the large ranges that have been cleared. What fails is tried again.
func (c *caretaker) reclaim() {
	var ranges []Range
	c.locked(func() { ranges = slices.Clone(c.cleared) })
	ix, _ := c.hold()
	if ix == nil {
		return
	}
	defer ix.users.Done()
	var err error
	done := 0
	for _, r := range ranges {
		if err = c.compact(ix, r); err != nil {
			break
		}
		done++
	}
	c.locked(func() { c.cleared = slices.Delete(c.cleared, 0, done) })
	c.note(cannotReclaim, err)
}

func (c *caretaker) compact(ix *index, r Range) error {
	if size, err := ix.db.EstimateDiskUsage(r.From, r.To); err != nil || size < worthReclaiming {
		return err
	}
	if err := ix.flush(c.ctx); err != nil { // Compact would wait for a flush that can't end.
		return err
	}
	return ix.db.Compact(c.ctx, r.From, r.To, false)
}
