package keep

import (
	"maps"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/sample"
)

// resendBacklog is how many bytes may wait for an edge before resends to it are put off. All at once could
// overflow the mesh's queue, which would lose them and have them all sent again.
const resendBacklog = 8 << 20

// resend sends again, in their order, the tickets whose receivers have changed. If an answer is only overdue, it
// sends a reminder. The entry may still be in a queue, and copies of it would swamp an edge that is merely slow.
func (k *Keeper) resend() {
	var moved []uint64
	reminders := map[string][]uint64{}
	k.mu.Lock()
	k.repeats.forget(sample.Now() - repeatsFor)
	for number, t := range k.tickets {
		if k.givesUp(t) {
			delete(k.tickets, number)
			continue
		}
		receiver, tenure := k.receiver(t)
		overdue := time.Since(t.sent) > t.wait
		if receiver == t.to && tenure == t.tenure && k.Mesh.Generation(t.to) == t.generation && !overdue {
			continue
		}
		if overdue {
			t.wait = min(2*t.wait, lastResend)
		}
		if receiver != t.to || receiver == k.Self {
			moved = append(moved, number)
			continue
		}
		k.address(t)
		t.reminded, reminders[receiver] = true, append(reminders[receiver], number)
	}
	k.mu.Unlock()
	k.sendAgain(moved)
	for _, edge := range slices.Sorted(maps.Keys(reminders)) {
		k.sendNumbers(edge, mesh.KeepRemind, reminders[edge])
	}
}

// givesUp reports whether a ticket has waited long enough. The caller holds k.mu.
func (k *Keeper) givesUp(t *ticket) bool {
	if t.held == nil {
		return t.ctx.Err() != nil
	}
	t.held.abandoned = time.Since(t.made) > copyPatience
	if t.held.abandoned {
		k.audit.lone.add(t.held)
		k.count.again = true
	}
	return t.held.abandoned
}

func (k *Keeper) sendAgain(numbers []uint64) {
	slices.Sort(numbers)
	for _, number := range numbers {
		k.mu.Lock()
		t, to := k.tickets[number], ""
		if t != nil {
			to = k.addressAgain(t)
		}
		k.mu.Unlock()
		k.send(number, t, to)
	}
}

// addressAgain is address, unless too much waits for the receiver. The next beat then finds the ticket unsent.
func (k *Keeper) addressAgain(t *ticket) string {
	if k.Mesh.Backlog(k.address(t)) > resendBacklog {
		t.to = ""
	}
	return t.to
}

func (k *Keeper) sendNumbers(edge string, kind mesh.Kind, numbers []uint64) {
	if len(numbers) == 0 {
		return
	}
	k.Mesh.Send(edge, kind, mesh.Now, func(dst []byte) []byte {
		for _, number := range numbers {
			dst = le.AppendUint64(dst, number)
		}
		return dst
	})
}

// receiveReminder names the tickets that this edge is not at work on. Any acknowledgement of them is ahead of that answer.
func (k *Keeper) receiveReminder(from string, body []byte) {
	var unknown []uint64
	k.mu.Lock()
	for ; len(body) >= 8; body = body[8:] {
		if number := le.Uint64(body); !k.holding[sender{from, number}] {
			unknown = append(unknown, number)
		}
	}
	k.mu.Unlock()
	k.sendNumbers(from, mesh.KeepUnknown, unknown)
}

func (k *Keeper) receiveUnknown(from string, body []byte) {
	var lost []uint64
	k.mu.Lock()
	for ; len(body) >= 8; body = body[8:] {
		number := le.Uint64(body)
		if t := k.tickets[number]; t != nil && t.reminded && t.to == from {
			lost = append(lost, number)
		}
	}
	k.mu.Unlock()
	k.sendAgain(lost)
}
