package keep

import (
	"context"
	"errors"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/sample"
)

// sender is who waits for an entry's acknowledgement.
type sender struct {
	edge   string
	ticket uint64
}

// origin is where a copy was first logged.
type origin struct {
	edge     string
	stamp    log.Stamp
	placedAt uint64
}

// held is an entry in this edge's log, until it is safe and the audit has passed it.
type held struct {
	stamp    log.Stamp
	placedAt uint64 // Of the table under which it was logged.
	turbine  int
	kinds    sample.Kinds
	span     sample.Span
	replaces bool
	hurried  bool

	from    sender
	origin  origin // This edge itself, unless the entry came as a copy.
	primary bool   // A source stage on this edge took it.
	copied  bool   // Another disk has it.
	safe    bool
	// abandoned says that no second disk was found for it.
	abandoned bool
	waiters   []func()
}

// answer is a call to make, or else an acknowledgement to send, once k.mu is free.
type answer struct {
	call func()
	to   sender
	pace mesh.Pace
}

func (k *Keeper) receiveOffer(from string, body []byte) {
	if len(body) < 8 {
		return
	}
	e, _, err := log.Parse(body[8:])
	if err == nil {
		k.hold(&e, sender{edge: from, ticket: le.Uint64(body)}, nil)
	}
}

func (k *Keeper) receiveCopy(from string, body []byte) {
	if len(body) < 24 {
		return
	}
	e, _, err := log.Parse(body[24:])
	if err == nil {
		first := origin{edge: from, stamp: log.Stamp(le.Uint64(body[8:])), placedAt: le.Uint64(body[16:])}
		k.hold(&e, sender{edge: from, ticket: le.Uint64(body)}, &first)
	}
}

// hold logs an entry. Unless it is a copy, one is sent on. If the log can't take it, its sender tries again.
func (k *Keeper) hold(e *log.Entry, from sender, copyOf *origin) {
	table := k.table.Load()
	k.mu.Lock()
	repeat := k.holding[from]
	k.mu.Unlock()
	if table == nil || repeat {
		return
	}
	h := &held{
		placedAt: table.PlacedAt, turbine: e.Turbine, kinds: e.Kinds, span: reach(e), replaces: e.Form == log.Field,
		hurried: paceOf(e) == mesh.Now, from: from, primary: laneOf(table, e).Primary == k.Self,
		copied: copyOf != nil || len(table.View.Edges) == 1,
	}
	needsCopy := !h.copied

	k.arriving.Lock()
	stamp, err := k.log.Append(*e)
	if err != nil {
		k.Arrived(e) // Alerting goes on without a disk.
		k.arriving.Unlock()
		return
	}
	h.stamp = stamp
	h.origin = origin{edge: k.Self, stamp: stamp, placedAt: table.PlacedAt}
	if copyOf != nil && !h.primary {
		h.origin = *copyOf
	}
	k.mu.Lock()
	k.unsafe = append(k.unsafe, h)
	k.holding[from] = true
	k.audit.open = append(k.audit.open, h)
	k.mu.Unlock()
	k.Arrived(e)
	k.arriving.Unlock()

	if needsCopy {
		k.issue(&ticket{entry: *e, held: h})
	}
	if k.log.Synced() >= stamp {
		k.Synced(stamp) // The sync came before the entry was listed.
	} else if h.hurried {
		k.log.Hurry()
	}
}

// reach is the span in which an entry can change what a rule sees.
func reach(e *log.Entry) sample.Span {
	span := e.Span
	if e.Flags&log.Changes != 0 {
		span.To = max(span.To, e.Arrived)
	}
	return span
}

// Synced takes the log's word that it has synced.
func (k *Keeper) Synced(log.Stamp) {
	k.mu.Lock()
	answers := k.settle(nil)
	k.mu.Unlock()
	k.answer(answers)
}

// settle adds the answers for the entries that have become safe. The caller holds k.mu.
func (k *Keeper) settle(answers []answer) []answer {
	synced := k.log.Synced()
	k.unsafe = slices.DeleteFunc(k.unsafe, func(h *held) bool {
		if h.stamp > synced || !h.copied && !h.abandoned {
			return false
		}
		h.safe = h.copied
		delete(k.holding, h.from)
		for _, waiter := range h.waiters {
			answers = append(answers, answer{call: waiter})
		}
		h.waiters = nil
		switch {
		case !h.safe:
		case h.from.edge == k.Self:
			answers = k.acknowledged(h.from.ticket, answers)
		case h.hurried || h.stamp <= k.urgent[h.from.edge]:
			answers = append(answers, answer{to: h.from, pace: mesh.Now})
		default:
			answers = append(answers, answer{to: h.from, pace: mesh.NextBeat})
		}
		return true
	})
	return answers
}

func (k *Keeper) answer(answers []answer) {
	for _, a := range answers {
		if a.call != nil {
			a.call()
			continue
		}
		k.Mesh.Send(a.to.edge, mesh.KeepAck, a.pace, func(dst []byte) []byte { return le.AppendUint64(dst, a.to.ticket) })
	}
}

// receiveHurry syncs the copies that an edge has sent so far.
func (k *Keeper) receiveHurry(from string, _ []byte) {
	k.mu.Lock()
	k.urgent[from] = k.log.Last()
	k.mu.Unlock()
	k.log.Hurry()
	k.Mesh.Send(from, mesh.KeepAck, mesh.Now, func(dst []byte) []byte { return dst }) // Those that wait for the beat go with it.
}

var errRestarted = errors.New("it has restarted")

type secureRequest struct {
	_        struct{} `cbor:",toarray"`
	Boot     uint64
	Turbines []int // Nil for all.
	Hurry    bool
}

// Secure returns nil once every entry of some turbines, which one process of an edge has so
// far given its source stages, is on two disks. With hurry, the disks don't wait for their beat.
func (k *Keeper) Secure(ctx context.Context, edge string, boot uint64, turbines []int, hurry bool) error {
	_, err := k.secure.Call(ctx, edge, secureRequest{Boot: boot, Turbines: turbines, Hurry: hurry})
	return err
}

func (k *Keeper) answerSecure(ctx context.Context, request secureRequest) (struct{}, error) {
	if request.Boot != k.Boot {
		return struct{}{}, errRestarted
	}
	awaited := func(h *held) bool {
		return h.primary && (request.Turbines == nil || slices.Contains(request.Turbines, h.turbine))
	}
	k.mu.Lock()
	var entries []*held
	for _, h := range k.unsafe {
		if awaited(h) {
			entries = append(entries, h)
		}
	}
	done := make(chan struct{})
	waiter := afterAll(len(entries), func() { close(done) })
	for _, h := range entries {
		h.waiters = append(h.waiters, waiter)
	}
	var standbys []string
	for _, t := range k.tickets {
		if t.held != nil && awaited(t.held) && !slices.Contains(standbys, t.to) {
			standbys = append(standbys, t.to)
		}
	}
	k.mu.Unlock()
	if len(entries) == 0 {
		return struct{}{}, nil
	}
	if request.Hurry {
		k.log.Hurry()
		for _, edge := range standbys {
			k.Mesh.Send(edge, mesh.KeepHurry, mesh.Now, func(dst []byte) []byte { return dst })
		}
	}
	select {
	case <-ctx.Done():
		return struct{}{}, ctx.Err()
	case <-done:
	}
	if slices.ContainsFunc(entries, func(h *held) bool { return !h.safe }) {
		return struct{}{}, errors.New("it has found no second disk")
	}
	return struct{}{}, nil
}
