package keep

import (
	"context"
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/state"
)

const (
	// firstResend is how long a ticket waits for an answer that may have been lost. The wait then doubles.
	firstResend, lastResend = time.Second, 8 * time.Second
	// copyPatience is how long an entry waits for a second disk. Its taker offers it again, if it still waits.
	copyPatience = 20 * time.Second
	// primaryPatience is how long after its arrival an entry that no gateway will send again may wait for a primary that is out of reach.
	// It counts as taken after a second, and needs the rest of that for its disks.
	primaryPatience = 500 * time.Millisecond
	// stuckAfter is how long it may wait for one that is in reach. Its taker gives it up soon after, and may be the last to have it.
	stuckAfter = 6 * time.Second
)

var le = binary.LittleEndian

// ticket is an entry that has been sent to another holder, until that has acknowledged it.
type ticket struct {
	entry log.Entry
	// held is set for a copy. An offer has ctx, whose end gives it up, and kept.
	held     *held
	ctx      context.Context
	kept     func()
	patience patience

	to         string
	tenure     route.Tenure
	generation uint64
	made, sent time.Time
	wait       time.Duration
	reminded   bool // Its receiver has been asked after it, since it was last sent.
	// waitsUntil is zero unless no gateway will send it again. From then on, it does not wait for a primary that is out of reach.
	waitsUntil time.Time
	// hasGone is set when a carry is first sent.
	hasGone atomic.Bool
}

// Keep names an entry, and calls kept once two disks have it, unless ctx ends first.
// It never waits, and takes the entry's data as its own. kept must be quick.
func (k *Keeper) Keep(ctx context.Context, e log.Entry, kept func()) error {
	table := k.table.Load()
	if table == nil || len(table.Lanes[e.Turbine]) == 0 {
		return ErrNotPlaced
	}
	e.ID = log.NewID(k.Boot, k.number.Add(1))
	p := k.patienceOf(&e)
	e.Unawaited = false
	parts := byLane(table, &e)
	if len(parts) > 1 {
		kept = afterAll(len(parts), kept)
	}
	for _, part := range parts {
		k.issue(&ticket{entry: part, ctx: ctx, kept: kept, patience: p})
	}
	return nil
}

// byLane splits an entry. Nearly all lie in one lane.
func byLane(table *route.Table, e *log.Entry) []log.Entry {
	lanes := table.Lanes[e.Turbine]
	if len(lanes) == 1 {
		return []log.Entry{*e}
	}
	var parts []log.Entry
	for _, lane := range lanes {
		if lane.Kinds.Meets(e.Kinds) {
			parts = append(parts, e.Only(lane.Kinds))
		}
	}
	if len(parts) == 0 { // Its kinds are newer than the table.
		return []log.Entry{*e}
	}
	return parts
}

func afterAll(n int, f func()) func() {
	var done atomic.Int64
	return func() {
		if done.Add(1) == int64(n) {
			f()
		}
	}
}

// laneOf returns the first lane that an entry has kinds of.
func laneOf(table *route.Table, e *log.Entry) route.Lane {
	lanes := table.Lanes[e.Turbine]
	for _, lane := range lanes {
		if lane.Kinds.Meets(e.Kinds) {
			return lane
		}
	}
	if len(lanes) > 0 {
		return lanes[0]
	}
	return route.Lane{}
}

func (k *Keeper) issue(t *ticket) {
	t.made, t.wait = time.Now(), firstResend
	switch {
	case t.patience != unawaited:
	case t.held != nil || k.table.Load().Member.Role == state.Down: // No lane will move for the sake of an edge that is out of the view.
		t.waitsUntil = t.made
	default:
		t.waitsUntil = t.made.Add(primaryPatience - max(0, t.made.Sub(t.entry.Arrived.UTC())))
	}
	k.mu.Lock()
	k.lastTicket++
	number := k.lastTicket
	k.tickets[number] = t
	to := k.address(t)
	k.resending.schedule(number, t)
	k.mu.Unlock()
	k.send(number, t, to)
}

// receiver returns where a ticket should go now, or "".
func (k *Keeper) receiver(t *ticket) (string, route.Tenure) {
	lane := laneOf(k.table.Load(), &t.entry)
	if t.held != nil && lane.Primary == k.Self {
		return lane.Standby, route.Tenure{}
	}
	mayWait := t.waitsUntil.IsZero() || time.Now().Before(t.waitsUntil)
	if !mayWait && lane.Primary != k.Self && (!k.Mesh.Reachable(lane.Primary) || t.held == nil && time.Since(t.made) >= stuckAfter) {
		return k.standIn(t, lane), route.Tenure{}
	}
	return lane.Primary, lane.Tenure
}

// standIn returns where an entry goes that can't wait for its primary: into this edge's log, and from there to any other's.
// That is the standby's if it can be, since its feeds will be the next to need it. The audit reports it as a stray.
func (k *Keeper) standIn(t *ticket, lane route.Lane) string {
	if t.held == nil {
		return k.Self
	}
	for _, edge := range append([]string{lane.Standby}, k.table.Load().View.With(state.Live)...) {
		if edge != k.Self && k.Mesh.Reachable(edge) {
			return edge
		}
	}
	return ""
}

// address notes that a ticket is about to be sent, and returns where. The caller holds k.mu.
func (k *Keeper) address(t *ticket) string {
	t.to, t.tenure = k.receiver(t)
	t.generation, t.sent, t.reminded = k.Mesh.Generation(t.to), time.Now(), false
	k.resending.noteSent(t)
	return t.to
}

func (k *Keeper) send(number uint64, t *ticket, to string) {
	switch {
	case to == "":
	case t.held != nil:
		k.Mesh.Send(to, mesh.KeepCopy, t.held.pace, func(dst []byte) []byte { return t.appendCopy(dst, number) })
		k.noteCopySent(t.held, to)
	case to == k.Self:
		k.hold(t.outgoing(), sender{edge: k.Self, ticket: number}, nil, t.patience)
	default:
		k.Mesh.Send(to, mesh.KeepOffer, mesh.Now, func(dst []byte) []byte { return t.appendOffer(dst, number) })
	}
}

func (t *ticket) appendOffer(dst []byte, number uint64) []byte {
	return t.appendEntry(le.AppendUint64(dst, number))
}

func (t *ticket) appendCopy(dst []byte, number uint64) []byte {
	dst = le.AppendUint64(dst, number)
	dst = le.AppendUint64(dst, uint64(t.held.stamp))
	dst = le.AppendUint64(dst, t.held.placedAt)
	return t.appendEntry(dst)
}

func (t *ticket) appendEntry(dst []byte) []byte {
	if t.entry.Twin {
		return append(t.outgoing().Append(dst), byte(t.patience)|twinBit)
	}
	return append(t.outgoing().Append(dst), byte(t.patience))
}

// outgoing returns the entry to send. A carry that goes again may have been overtaken by changes.
func (t *ticket) outgoing() *log.Entry {
	if t.entry.Flags&log.Carry == 0 || !t.hasGone.Swap(true) {
		return &t.entry
	}
	again := t.entry
	again.Belated = true
	return &again
}

func (k *Keeper) receiveAck(_ string, body []byte) {
	var answers []answer
	k.mu.Lock()
	for ; len(body) >= 8; body = body[8:] {
		answers = k.acknowledged(le.Uint64(body), answers)
	}
	k.mu.Unlock()
	k.answer(answers)
}

// acknowledged ends a ticket. The caller holds k.mu.
func (k *Keeper) acknowledged(number uint64, answers []answer) []answer {
	t := k.tickets[number]
	delete(k.tickets, number)
	switch {
	case t == nil:
	case t.held != nil:
		t.held.copied = true
		answers = k.settle(t.held, answers)
	default:
		answers = append(answers, answer{call: t.kept})
		k.noteAnswered(&t.entry)
		if t.entry.Form == log.Field {
			k.spares.add(&t.entry, laneOf(k.table.Load(), &t.entry))
		}
	}
	return answers
}
