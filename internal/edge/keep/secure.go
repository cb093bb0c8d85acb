package keep

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/sample"
)

var (
	errRestarted = errors.New("it has restarted")
	errUnkept    = errors.New("it has not got all onto two disks")
)

type secureRequest struct {
	_        struct{} `cbor:",toarray"`
	Boot     uint64
	Turbines []int // Nil for all.
	Hurry    bool
}

// Secure returns once every entry of some turbines, which one process of an edge has so far given its source stages,
// is on two disks, and the ledger lists the late ones by the index lateAt. With hurry, the disks don't wait for their beat.
func (k *Keeper) Secure(ctx context.Context, edge string, boot uint64, turbines []int, hurry bool) (lateAt uint64, err error) {
	return k.secure.Call(ctx, edge, secureRequest{Boot: boot, Turbines: turbines, Hurry: hurry})
}

func (k *Keeper) answerSecure(ctx context.Context, request secureRequest) (uint64, error) {
	if request.Boot != k.Boot {
		return 0, errRestarted
	}
	if err := k.awaitDisks(ctx, request); err != nil {
		return 0, err
	}
	return k.Listed(ctx, request.Turbines)
}

func (request *secureRequest) covers(turbine int) bool {
	return request.Turbines == nil || slices.Contains(request.Turbines, turbine)
}

// noteOutcome notes whether an entry has got onto two disks. The caller holds k.mu.
func (k *Keeper) noteOutcome(h *held) {
	if h.safe {
		delete(k.unkept, h.turbine)
	} else if h.primary {
		k.unkept[h.turbine] = time.Now()
	}
}

// hasUnkept reports whether a source stage has lately had an entry that the log refused, or that found no second disk.
func (k *Keeper) hasUnkept(request secureRequest) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	for turbine, at := range k.unkept {
		if request.covers(turbine) && time.Since(at) < copyPatience {
			return true
		}
	}
	return false
}

func (k *Keeper) awaitDisks(ctx context.Context, request secureRequest) error {
	if k.hasUnkept(request) {
		return errUnkept
	}
	awaited := func(h *held) bool { return h.primary && request.covers(h.turbine) }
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
	standbys := k.standbysOf(awaited)
	k.mu.Unlock()
	if len(entries) == 0 {
		return nil
	}
	if request.Hurry {
		k.log.Hurry()
		k.hurryStandbys(standbys)
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-done:
	}
	if slices.ContainsFunc(entries, func(h *held) bool { return !h.safe }) {
		return errUnkept
	}
	return nil
}

// HurrySync returns nil if two disks have a group's entries in a span, or if this edge's has stalled or they have
// found no second. Otherwise it asks for syncs at once, and returns a channel that is closed when it is worth asking again.
func (k *Keeper) HurrySync(g sample.Group, span sample.Span) <-chan struct{} {
	k.mu.Lock()
	defer k.mu.Unlock()
	synced := k.log.Synced()
	awaited := func(h *held) bool {
		isGivenUp := h.abandoned && h.stamp <= synced
		return !isGivenUp && h.turbine == g.Turbine && h.kinds.Has(g.Kind) && !h.span.Clip(span).Empty()
	}
	if !slices.ContainsFunc(k.unsafe, awaited) || k.log.Stalled() {
		return nil
	}
	k.hurryStandbys(k.standbysOf(awaited))
	return k.hurrySync()
}

// standbysOf lists the edges that have yet to acknowledge copies of some entries. The caller holds k.mu.
func (k *Keeper) standbysOf(awaited func(*held) bool) (standbys []string) {
	for _, t := range k.tickets {
		if t.held != nil && awaited(t.held) && !slices.Contains(standbys, t.to) {
			standbys = append(standbys, t.to)
		}
	}
	return standbys
}

func (k *Keeper) hurryStandbys(standbys []string) {
	for _, edge := range standbys {
		k.Mesh.Send(edge, mesh.KeepHurry, mesh.Now, func(dst []byte) []byte { return dst })
	}
}

// hurrySync asks for a sync at once, and returns a channel that is closed after the next one, or when an entry has become safe.
// The caller holds k.mu.
func (k *Keeper) hurrySync() <-chan struct{} {
	if k.nextSync == nil {
		k.nextSync = make(chan struct{})
	}
	k.log.Hurry()
	return k.nextSync
}
