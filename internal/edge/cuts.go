package edge

import (
	"context"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/turns"
	"github.com/windsnap/windsnap/internal/edge/state"
)

const (
	// cutsPause lets a storm's cut take shape before the source stages are told again.
	cutsPause = 25 * time.Millisecond
	pinEvery  = 2 * time.Second
	// A pinned sample takes about bytesPerSample on each of two disks.
	bytesPerSample = 3
)

// runCuts tells the source stages of the ledger's cuts at once, and the log what it must keep for them.
func (e *Edge) runCuts(ctx context.Context) {
	ctx = turns.Patiently(ctx)
	pins := chans.Every(ctx, pinEvery)
	var wanting state.Wanting
	for {
		select {
		case <-ctx.Done():
			return
		case <-e.cutsMoved:
			began := time.Now()
			var cuts *state.State
			var wanted state.Pins
			e.Read(func(s *state.State) { cuts = s.OnlyCuts() })
			e.background.Do(ctx, func() { wanted = wanting.Of(cuts) })
			e.sources.SetWanted(wanted, cuts.LateAt)
			chans.Sleep(ctx, cutsPause+4*time.Since(began))
		case <-pins:
			e.pin(ctx)
		}
	}
}

func (e *Edge) pin(ctx context.Context) {
	if !e.ledger.Ready() || e.table.Load() == nil {
		return // Until the ledger has caught up, it may lack the cuts for what is on disk.
	}
	notices := e.replica.pendingNotices() // Taken first: one that is committed meanwhile then has its cut.
	var cuts *state.State
	var disks int64
	others := state.Pins{}
	e.Read(func(s *state.State) {
		cuts, disks = s.OnlyCuts(), int64(len(s.View.Edges))
		s.PinInputs(others)
		s.PinNotices(others, notices)
	})
	samples := budget(e.opts.Settings.OutboxMB, defaultOutboxMB) * disks / min(2, max(1, disks)) / bytesPerSample
	var pins state.Pins
	e.background.Do(ctx, func() { pins = cuts.WantedWithin(samples) })
	pins.Join(others)
	e.log.Pin(pins)
}
