package keep

import (
	"container/list"
	"iter"
)

// unsettled is one turbine's entries that are logged here, and neither known to be on two disks nor given up.
// An entry joins and leaves it in a few steps, however many others wait.
type unsettled struct {
	// own is those that a source stage on this edge took. Both lists are of *held, in the order of joining.
	own, copies list.List
	joined      uint64
	hurried     uint64   // The last entry for which an alert waits.
	unkept      int      // How many of own have left without a second disk.
	waiters     []waiter // In the order of asking.
}

// waiter waits for all of a turbine's own entries that had joined when it asked.
type waiter struct {
	through uint64
	unkept  int
	done    func(kept bool)
}

func (u *unsettled) listOf(h *held) *list.List {
	if h.primary {
		return &u.own
	}
	return &u.copies
}

func (u *unsettled) add(h *held) {
	u.joined++
	h.number, h.place = u.joined, u.listOf(h).PushBack(h)
}

// remove adds the answers of the waiters for whom an entry was the last.
func (u *unsettled) remove(h *held, answers []answer) []answer {
	u.listOf(h).Remove(h.place)
	h.place = nil
	if h.primary && !h.safe {
		u.unkept++
	}
	oldest := u.own.Front()
	for len(u.waiters) > 0 && (oldest == nil || oldest.Value.(*held).number > u.waiters[0].through) {
		done, kept := u.waiters[0].done, u.waiters[0].unkept == u.unkept
		answers, u.waiters = append(answers, answer{call: func() { done(kept) }}), u.waiters[1:]
	}
	return answers
}

// await has done called once the own entries that are here now have left. There must be some.
func (u *unsettled) await(done func(kept bool)) {
	u.waiters = append(u.waiters, waiter{through: u.joined, unkept: u.unkept, done: done})
}

func (u *unsettled) all() iter.Seq[*held] {
	return func(yield func(*held) bool) {
		for _, entries := range [...]*list.List{&u.copies, &u.own} {
			for e := entries.Front(); e != nil; e = e.Next() {
				if !yield(e.Value.(*held)) {
					return
				}
			}
		}
	}
}
