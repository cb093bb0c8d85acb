package hq

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/model"
)

// replacePatience lets a farm whose leader has just died connect again and answer. The machine that joins waits for longer.
const replacePatience = 15 * time.Second

// mayReplaceEdge needs the farm's word that the edge's disk can be spared.
func (h *HQ) mayReplaceEdge(ctx context.Context, farm int, name string, register *access.State, loseData bool) error {
	v := h.view()
	if v == nil {
		return errCatchingUp
	}
	old := trust.Identity{Role: trust.Edge, Farm: farm, Name: name}
	if holder := register.FindHolder(farm, name); holder != nil {
		old = holder.Identity
	}
	// A farm takes no samples before it has had a catalogue, and has no way to the disk of an edge that is revoked.
	hasNeverWorked := v.farms[farm] == nil && v.lineage.At == 0
	if loseData || hasNeverWorked || register.IsRevoked(old) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, replacePatience)
	defer cancel()
	for ok := true; ok; ok = chans.Sleep(ctx, watchEvery) {
		switch answer := h.askToSpare(ctx, farm, name); {
		case answer == nil:
		case answer.Objection != "":
			return fmt.Errorf("%w: %s; --lose-data goes ahead", model.ErrRefused, answer.Objection)
		default:
			return nil
		}
	}
	return fmt.Errorf("%w: %s may have the only copy of some samples, and farm %d can't be asked: that takes its link, most of its edges, and release 0.5.0 or later. "+
		"Start %s if you can. --lose-data goes ahead, and loses nothing more if its disk is gone already", model.ErrRefused, name, farm, name)
}

// askToSpare returns nil if the farm's present connection brings no answer.
func (h *HQ) askToSpare(ctx context.Context, farm int, name string) *records.Answer {
	session := h.sessionThatSpares(farm)
	if session == 0 {
		return nil
	}
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watching.Go(func() {
		for chans.Sleep(ctx, watchEvery) {
			if h.sessionThatSpares(farm) != session {
				cancel()
			}
		}
	})
	answer, err := h.ask(ctx, farm, records.Ask{Replace: name})
	if err != nil && ctx.Err() == nil {
		h.log.Warn("could not ask a farm about replacing an edge", "farm", farm, "error", err)
	}
	return answer
}

// sessionThatSpares numbers a farm's connection, or is zero if that can't carry the question. An earlier release would take it for another.
func (h *HQ) sessionThatSpares(farm int) uint64 {
	v := h.view()
	if v == nil || !v.farms[farm].LinkUp(sample.Now()) || v.farms[farm].Release < records.OldestPeer {
		return 0
	}
	return v.farms[farm].Session
}
