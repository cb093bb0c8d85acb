package keep

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/state"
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

// hasUnkept reports whether a source stage has lately had an entry that the log refused, or has one that still awaits a second disk.
func (k *Keeper) hasUnkept(request secureRequest) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	for turbine, at := range k.unkept {
		if request.covers(turbine) && time.Since(at) < copyPatience {
			return true
		}
	}
	return !k.count.stuck && slices.ContainsFunc(k.audit.lone.abandoned, func(late state.Late) bool { return request.covers(late.Turbine) })
}

func (k *Keeper) awaitDisks(ctx context.Context, request secureRequest) error {
	if k.hasUnkept(request) {
		return errUnkept
	}
	k.mu.Lock()
	outcomes := make(chan bool, len(k.unsettled))
	var turbines []int
	for turbine, entries := range k.unsettled {
		if entries.own.Len() > 0 && request.covers(turbine) {
			entries.await(func(kept bool) { outcomes <- kept })
			turbines = append(turbines, turbine)
			if request.Hurry {
				entries.hurried = entries.joined
			}
		}
	}
	k.mu.Unlock()
	if request.Hurry && len(turbines) > 0 {
		k.log.Hurry()
		k.hurryStandbys(k.standbysOf(turbines))
	}
	for range turbines {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case kept := <-outcomes:
			if !kept {
				return errUnkept
			}
		}
	}
	return nil
}

// standbysOf lists the edges to which this one copies some turbines' entries.
func (k *Keeper) standbysOf(turbines []int) (standbys []string) {
	table := k.table.Load()
	for _, turbine := range turbines {
		for _, lane := range table.Lanes[turbine] {
			if lane.Primary == k.Self {
				standbys = append(standbys, lane.Standby)
			}
		}
	}
	return standbys
}

// HurrySync returns nil if two disks have a group's entries in a span, or if no second has room for them.
// Otherwise it returns a channel that is closed, if ever, when the last of them has settled. The first time
// that an entry is asked for, both its disks are told to sync at once.
func (k *Keeper) HurrySync(g sample.Group, span sample.Span) (settled <-chan struct{}) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.audit.lone.has(g, span) && !k.count.stuck {
		return make(chan struct{}) // They wait for a census.
	}
	entries := k.unsettled[g.Turbine]
	if entries == nil {
		return nil
	}
	var standbys []string
	for h := range entries.all() {
		if !h.kinds.Has(g.Kind) || h.span.Clip(span).Empty() {
			continue
		}
		if h.settled == nil {
			h.settled, standbys = make(chan struct{}), append(standbys, h.standby)
			k.log.Hurry()
		}
		settled = h.settled
	}
	k.hurryStandbys(standbys)
	return settled
}

// noteCopySent hurries the standby of an entry that was asked for before its copy had left.
func (k *Keeper) noteCopySent(h *held, standby string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	h.standby = standby
	if h.settled != nil || h.number <= k.unsettled[h.turbine].hurried {
		k.hurryStandbys([]string{standby})
	}
}

func (k *Keeper) hurryStandbys(standbys []string) {
	slices.Sort(standbys)
	for _, edge := range slices.Compact(standbys) {
		k.Mesh.Send(edge, mesh.KeepHurry, mesh.Now, func(dst []byte) []byte { return dst })
	}
}

// hurrySync asks for a sync at once, and returns a channel that is closed after the next one. The caller holds k.mu.
func (k *Keeper) hurrySync() <-chan struct{} {
	if k.nextSync == nil {
		k.nextSync = make(chan struct{})
	}
	k.log.Hurry()
	return k.nextSync
}
