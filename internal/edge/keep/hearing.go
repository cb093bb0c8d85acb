package keep

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// hearing is the times in which gateways' entries kept coming into the log.
type hearing []sample.Span

// note takes the next entry, and the times in which the log was closed.
func (h *hearing) note(e *log.Entry, stamp log.Stamp, stops sample.Spans) {
	at, n := sample.Time(stamp), len(*h)
	switch {
	case e.Flags&(log.Carry|log.Void) != 0:
	case n > 0 && at-(*h)[n-1].To < state.Pause && !stops.Meets(sample.Span{From: (*h)[n-1].To, To: at}):
		(*h)[n-1].To = at
	default:
		*h = slices.DeleteFunc(*h, func(old sample.Span) bool { return old.To < at-state.LateLimit })
		*h = append(*h, sample.Span{From: at, To: at})
	}
}

// Heard returns when this edge is known to have heard gateways.
func (k *Keeper) Heard() (heard sample.Spans) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, span := range slices.Concat(k.audit.heardBefore, k.audit.heard) {
		heard = heard.Add(span)
	}
	return heard
}

// Started returns since when this edge could have.
func (k *Keeper) Started() sample.Time { return k.started }
