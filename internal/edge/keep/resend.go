package keep

import (
	"maps"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/route"
)

// resendBacklog is how many bytes may wait for an edge before resends to it are put off. All at once could
// overflow the mesh's queue, which would lose them and have them all sent again.
const resendBacklog = 8 << 20

// resending knows which tickets may need sending again.
type resending struct {
	agenda agenda
	// table and generations are what the tickets were last checked against. generations has the oldest for each receiver.
	table       *route.Table
	generations map[string]uint64
	// putOff is the tickets that wait for room in the mesh, by receiver and in their order.
	putOff map[string][]uint64
}

func newResending() resending {
	// Half a beat out of step with the beats, so that one that is a little early or late still counts once.
	start := time.Now().Add(chans.UntilNext(mesh.Beat) - 3*mesh.Beat/2)
	return resending{agenda: agenda{start: start}, generations: map[string]uint64{}, putOff: map[string][]uint64{}}
}

func (r *resending) noteSent(t *ticket) {
	if _, ok := r.generations[t.to]; !ok {
		r.generations[t.to] = t.generation
	}
}

// schedule has a ticket looked at when its answer is overdue, or its patience ends.
func (r *resending) schedule(number uint64, t *ticket) {
	at := t.sent.Add(t.wait)
	if end := t.made.Add(copyPatience); t.held != nil && end.Before(at) {
		at = end
	}
	for _, end := range [...]time.Time{t.waitsUntil, t.made.Add(stuckAfter)} {
		if !t.waitsUntil.IsZero() && end.Before(at) && time.Now().Before(end) {
			at = end
		}
	}
	r.agenda.add(number, at)
}

// resends is what one look at the tickets has found to do.
type resends struct {
	moved     []uint64
	reminders map[string][]uint64
	answers   []answer
}

// resend sends again, in their order, the tickets whose receivers have changed. If an answer is only overdue, it
// sends a reminder. The entry may still be in a queue, and copies of it would swamp an edge that is merely slow.
func (k *Keeper) resend() {
	found := resends{reminders: map[string][]uint64{}}
	k.mu.Lock()
	r := &k.resending
	if k.hasRerouted() {
		clear(r.putOff)
		for number, t := range k.tickets {
			k.check(number, t, &found)
		}
	}
	for _, number := range r.agenda.take(time.Now()) {
		if t := k.tickets[number]; t != nil && k.check(number, t, &found) {
			r.schedule(number, t)
		}
	}
	found.moved = append(found.moved, k.takePutOff()...)
	k.mu.Unlock()
	k.answer(found.answers)
	k.sendAgain(found.moved)
	for _, edge := range slices.Sorted(maps.Keys(found.reminders)) {
		k.sendNumbers(edge, mesh.KeepRemind, found.reminders[edge])
	}
}

// hasRerouted reports whether, since the last call, a lane may have moved or a message been lost. The caller holds k.mu.
func (k *Keeper) hasRerouted() bool {
	r, table := &k.resending, k.table.Load()
	rerouted := table != r.table
	for edge, generation := range r.generations {
		rerouted = rerouted || k.Mesh.Generation(edge) != generation
	}
	if rerouted {
		r.table = table
		clear(r.generations)
	}
	return rerouted
}

// check notes what a ticket needs, and reports whether it still waits. The caller holds k.mu.
func (k *Keeper) check(number uint64, t *ticket, found *resends) bool {
	if t.hasWaitedEnough() {
		found.answers = k.giveUp(number, t, found.answers)
		return false
	}
	overdue := time.Since(t.sent) > t.wait
	receiver, tenure := k.receiver(t)
	if overdue {
		t.wait = min(2*t.wait, lastResend)
	}
	switch {
	case receiver == t.to && tenure == t.tenure && k.Mesh.Generation(t.to) == t.generation && !overdue:
		k.resending.noteSent(t)
	case receiver != t.to || receiver == k.Self:
		found.moved = append(found.moved, number)
	default:
		k.address(t)
		t.reminded, found.reminders[receiver] = true, append(found.reminders[receiver], number)
	}
	return true
}

func (t *ticket) hasWaitedEnough() bool {
	if t.held == nil {
		return t.ctx.Err() != nil
	}
	return time.Since(t.made) > copyPatience
}

// giveUp ends a ticket that has no answer. The caller holds k.mu.
func (k *Keeper) giveUp(number uint64, t *ticket, answers []answer) []answer {
	delete(k.tickets, number)
	if t.held == nil || t.held.copied {
		return answers
	}
	t.held.abandoned = true
	k.audit.lone.add(t.held)
	k.count.again = true
	return k.settle(t.held, answers)
}

// takePutOff returns as many of the tickets that were put off as the mesh now has room for. The caller holds k.mu.
func (k *Keeper) takePutOff() (numbers []uint64) {
	for edge, waiting := range k.resending.putOff {
		for room := resendBacklog - k.Mesh.Backlog(edge); room >= 0 && len(waiting) > 0; waiting = waiting[1:] {
			if t := k.tickets[waiting[0]]; t != nil && t.to == "" {
				numbers, room = append(numbers, waiting[0]), room-int64(t.entry.Size())
			}
		}
		k.resending.putOff[edge] = waiting
	}
	return numbers
}

func (k *Keeper) sendAgain(numbers []uint64) {
	slices.Sort(numbers)
	for _, number := range slices.Compact(numbers) {
		k.mu.Lock()
		t, to := k.tickets[number], ""
		if t != nil && !t.hasWaitedEnough() {
			to = k.addressAgain(number, t)
		}
		k.mu.Unlock()
		k.send(number, t, to)
	}
}

// addressAgain is address, unless too much waits for the receiver.
func (k *Keeper) addressAgain(number uint64, t *ticket) string {
	if to := k.address(t); k.Mesh.Backlog(to) > resendBacklog {
		t.to, k.resending.putOff[to] = "", append(k.resending.putOff[to], number)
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
