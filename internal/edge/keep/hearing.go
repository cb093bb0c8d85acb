package keep

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// hearing is the times in which something kept coming: gateways' entries into the log, or word from other machines.
type hearing []sample.Span

// note takes the next entry, and the times in which the log was closed.
func (h *hearing) note(e *log.Entry, stamp log.Stamp, stops sample.Spans) {
	if e.Flags&(log.Carry|log.Void) == 0 {
		h.hear(sample.Time(stamp), stops)
	}
}

// reaches reports whether there has been no pause from the last time up to another.
func (h *hearing) reaches(at sample.Time) bool {
	return len(*h) > 0 && at-(*h)[len(*h)-1].To < state.Pause
}

func (h *hearing) hear(at sample.Time, stops sample.Spans) {
	n := len(*h)
	if h.reaches(at) && !stops.Meets(sample.Span{From: (*h)[n-1].To, To: at}) {
		(*h)[n-1].To = at
		return
	}
	*h = slices.DeleteFunc(*h, func(old sample.Span) bool { return old.To < at-state.LateLimit })
	*h = append(*h, sample.Span{From: at, To: at})
}

// NoteRunning says that this edge is at work, and whether it hears another or headquarters. It counts as listening from the first
// time that it does until it next stands still. Silence goes by arrivals, so a network that fails meanwhile excuses none.
func (k *Keeper) NoteRunning(inCompany bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if now := sample.Now(); inCompany || k.audit.company.reaches(now) {
		k.audit.company.hear(now, nil)
	}
}

// LastHeard returns the latest time in which gateways' entries kept coming.
func (k *Keeper) LastHeard() sample.Span {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.audit.heard) == 0 {
		return sample.Span{}
	}
	return k.audit.heard[len(k.audit.heard)-1]
}

// NoteTold takes other edges' word of when they heard gateways. They may be gone before the ledger can have it from them.
func (k *Keeper) NoteTold(heard sample.Spans) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.audit.told = k.audit.told.Union(heard).Clip(sample.Span{From: sample.Now() - state.LateLimit, To: sample.Forever})
}

// Heard returns when this edge knows that the farm heard gateways, or would have if any had sent.
func (k *Keeper) Heard() (heard sample.Spans) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, span := range slices.Concat(k.audit.heardBefore, k.audit.heard, hearing(k.audit.told)) {
		heard = heard.Add(span)
	}
	for _, span := range k.audit.company {
		span.From += state.Pause // Gateways take longer than edges to find a network that is back.
		heard = heard.Add(span)
	}
	return heard
}

// Started returns since when this edge could have.
func (k *Keeper) Started() sample.Time { return k.started }
