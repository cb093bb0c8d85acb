package flow

import (
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/sample"
)

// roster lists the tasks that need anything done each second. The others are sound asleep, and have nothing to tell the ledger.
// Their input is secured for all of them at once, and they share their edge's waiver. Its mutex is taken last.
type roster struct {
	mu       sync.Mutex
	listed   []*task
	unlisted int
	// secured is how far the input of all that are unlisted is on two disks. round rises when another joins them.
	secured sample.Time
	round   int
}

func (ro *roster) list(tasks ...*task) {
	ro.mu.Lock()
	defer ro.mu.Unlock()
	ro.add(tasks)
}

func (ro *roster) add(tasks []*task) {
	for _, t := range tasks {
		if t.isUnlisted {
			t.vouched.Store(int64(ro.secured))
			t.isUnlisted, ro.unlisted = false, ro.unlisted-1
		}
		if !t.hasPlace {
			t.hasPlace, ro.listed = true, append(ro.listed, t)
		}
	}
}

// replace lists a new placement's tasks, and no others.
func (ro *roster) replace(old, next []*task) {
	ro.mu.Lock()
	defer ro.mu.Unlock()
	ro.add(old)
	ro.add(next)
	ro.listed = slices.Clone(next)
}

// unlist takes a task that is asleep. The caller holds t.mu.
func (ro *roster) unlist(t *task) {
	ro.mu.Lock()
	defer ro.mu.Unlock()
	if t.isStirred.Load() || t.isUnlisted {
		return
	}
	if ro.unlisted == 0 || t.secured < ro.secured {
		ro.secured = t.secured
	}
	t.isUnlisted, ro.unlisted, ro.round = true, ro.unlisted+1, ro.round+1
}

// call returns the tasks that are listed, and how far the others are secured, which is for ever if there are none.
func (ro *roster) call() (listed []*task, secured sample.Time, round int) {
	ro.mu.Lock()
	defer ro.mu.Unlock()
	ro.listed = slices.DeleteFunc(ro.listed, func(t *task) bool {
		t.hasPlace = !t.isUnlisted
		return t.isUnlisted
	})
	if ro.unlisted == 0 {
		return slices.Clone(ro.listed), sample.Forever, ro.round
	}
	return slices.Clone(ro.listed), ro.secured, ro.round
}

// answer notes that the input of those that were unlisted in some round is secure.
func (ro *roster) answer(round int, through sample.Time) {
	ro.mu.Lock()
	defer ro.mu.Unlock()
	if round == ro.round {
		ro.secured = max(ro.secured, through)
	}
}
