package edge

import (
	"context"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// This file shows the presence.Judge what the edge sees.

// runLooks never waits for the ledger's state, so that the verdict stays fresh while work is placed.
func (e *Edge) runLooks(ctx context.Context) {
	beats := chans.Every(ctx, mesh.Beat)
	for {
		select {
		case <-ctx.Done():
			return
		case <-e.mesh.Changed():
			e.look(false)
		case <-beats:
			e.look(true)
			e.followPace(e.ledger.Leader())
		}
		chans.Signal(e.looked)
	}
}

func (e *Edge) look(beat bool) {
	e.looking.Lock()
	defer e.looking.Unlock()
	e.mesh.SetStalled(e.stalled(), e.ledger.Stalled())
	if table := e.table.Load(); table != nil {
		e.mesh.SetCatalog(table.Catalog.Version)
	}
	sight := presence.Sight{
		Beat: beat, Leader: e.ledger.Leader(), Ready: e.ledger.Ready(),
		InReach: e.mesh.Statuses(), HearsPeer: e.mesh.HearsAPeer(), HearsHQ: e.uplink.HearsHeadquarters(), DiskFails: e.log.Failing(),
	}
	for _, m := range e.ledger.Members() {
		sight.Members = append(sight.Members, m.Name)
	}
	if eased := e.eased.Load(); eased != nil {
		sight.Eased = *eased
	}
	e.mesh.TradeLives(e.presence.Trade)
	e.presence.Step(time.Now(), sight)
	e.retired.Store(e.ledger.Retired() || e.opts.Creds.AreRevoked())
}

func (e *Edge) verdict() presence.Verdict { return e.presence.Verdict(time.Now()) }

// Led reports whether this edge is in touch with a leader, and has caught up with it.
func (e *Edge) Led() bool { return e.verdict().Lead == presence.Led }

func (e *Edge) stalled() bool { return e.ledger.Stalled() || e.log.Stalled() }

// hasMissedAnImport reports whether an edge in reach has a newer catalogue, which this one is not about to get.
func (e *Edge) hasMissedAnImport() bool {
	return !e.Led() && e.mesh.NewestCatalog() > e.table.Load().Catalog.Version
}

// runProofs keeps having the ledger show that this edge has every change.
func (e *Edge) runProofs(ctx context.Context) {
	for beats := chans.Every(ctx, mesh.Beat); ; {
		select {
		case <-ctx.Done():
			return
		case <-beats:
		}
		if asked := time.Now(); e.presence.Unproved(asked) {
			try, cancel := context.WithTimeout(ctx, presence.CurrentFor)
			if e.ledger.Barrier(try) == nil {
				e.presence.Prove(asked)
			}
			cancel()
		}
	}
}

// unheard returns when this edge can't show that anybody listened for gateways. With no leader, it may be the one that is cut off.
func (e *Edge) unheard(s *state.State) sample.Spans {
	now := time.Now()
	deaf, _ := s.Listening(e.presence.Diary(now), sample.At(now))
	if v := e.verdict(); v.Lead >= presence.Stranded && !v.Listening {
		deaf = deaf.Add(sample.Span{From: v.ListenedUntil, To: sample.At(now)})
	}
	return deaf
}
