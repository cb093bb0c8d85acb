package ingest

import (
	"maps"
	"sync"

	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/sample"
)

// A gateway that waits for the farm sends nothing, and seems silent. This file finds when that is the farm's doing.

const (
	// A gateway is held back once it has waited for heldAfter, and has not kept pace in that time.
	heldAfter = sample.Second
	// It stays so for as long again as that has gone on, up to longestRetry, or until restOfFlush after it has caught up.
	longestRetry, restOfFlush = 10 * sample.Second, 500 * sample.Millisecond
	// An opening that was slow counts for slowOpeningFor, since gateways try the edges in turn.
	slowOpeningFor = 30 * sample.Second
	// mostCallers is far more than a farm has. Beyond it, some are forgotten.
	mostCallers = 1 << 14
)

// Held is whom an edge has held back.
type Held struct {
	// Gateway is the same on every edge. It has sent this edge some Kinds of a Turbine, or none if that is zero. Kinds is empty for all.
	Gateway string
	Turbine int
	Kinds   sample.Kinds
	IsTwin  bool
	// IsStarved says that it is whoever may have been connecting, while the edge was too busy to learn that.
	IsStarved bool
	// IsMadeGood says that its spans are no holds, but the time in those of which the Gateway has since brought its samples.
	IsMadeGood bool
}

// Holds follows one edge's waits. It is safe for concurrent use, and a nil Holds notes nothing.
type Holds struct {
	stalls *Stalls

	mu      sync.Mutex
	callers map[Sender]*callers
	// openings has the start of each connection whose gateway is not yet known. slowAt is when one had last taken over heldAfter.
	openings map[*sample.Time]bool
	slowAt   sample.Time
	// starved is the time that is yet to be noted of that. It has no end until a look finds the edge well.
	starved  sample.Span
	unlisted map[Held]sample.Spans
}

// NewHolds takes the process's stalls.
func NewHolds(stalls *Stalls) *Holds {
	return &Holds{stalls: stalls, callers: map[Sender]*callers{}, openings: map[*sample.Time]bool{}, unlisted: map[Held]sample.Spans{}}
}

// Opening takes a connection that has just been accepted. Call opened, once or more, when its gateway is known or has left.
func (h *Holds) Opening() (opened func()) {
	if h == nil {
		return func() {}
	}
	began := new(sample.Now())
	h.mu.Lock()
	defer h.mu.Unlock()
	h.openings[began] = true
	return sync.OnceFunc(func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.noteOpening(*began)
		delete(h.openings, began)
	})
}

func (h *Holds) noteOpening(began sample.Time) {
	if now := sample.Now(); now-began >= heldAfter {
		h.slowAt = now
	}
}

// Look takes, twice a second, whether the edge is too busy to keep up with its farm. A slow opening alone may be its client's doing.
func (h *Holds) Look(isCrowded bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for began := range h.openings {
		h.noteOpening(*began)
	}
	now := sample.Now()
	switch isStarved := isCrowded && now-h.slowAt < slowOpeningFor; {
	case isStarved && h.starved.Empty():
		h.starved = sample.Span{From: now, To: sample.Forever}
	case isStarved:
		h.starved.To = sample.Forever
	case !h.starved.Empty():
		h.starved.To = min(h.starved.To, now+presence.Roaming)
	}
	h.collect(now)
}

// collect needs the mutex held.
func (h *Holds) collect(now sample.Time) {
	h.note(Held{IsStarved: true}, h.starved.Clip(sample.Span{To: now}))
	if !h.starved.Empty() {
		h.starved.From = now
	}
	for _, c := range h.callers {
		c.mu.Lock()
		if c.advance(now); len(c.found) > 0 {
			for _, who := range c.whom() {
				h.note(who, c.found...)
			}
		}
		for turbine, spans := range c.madeGood(now) {
			h.note(Held{Gateway: c.name, Turbine: turbine, IsMadeGood: true}, spans...)
		}
		c.found = nil
		c.mu.Unlock()
	}
}

func (h *Holds) note(who Held, spans ...sample.Span) {
	for _, span := range spans {
		if !span.Empty() {
			h.unlisted[who] = h.unlisted[who].Add(span)
		}
	}
}

// NoteMadeGood takes what a gateway's samples of one turbine cover of a hold, at any edge.
func (h *Holds) NoteMadeGood(who Held, hold sample.Span, covered sample.Spans) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, c := range h.callers {
		c.mu.Lock()
		if c.name == who.Gateway && c.amends.isEven(who.Turbine, hold.From) {
			h.note(Held{Gateway: who.Gateway, Turbine: who.Turbine, IsMadeGood: true}, covered...)
		}
		c.mu.Unlock()
	}
}

// Unlisted returns the holds up to now that the ledger lacks.
func (h *Holds) Unlisted() map[Held]sample.Spans {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.collect(sample.Now())
	return maps.Clone(h.unlisted)
}

// Listed takes some that the ledger now has.
func (h *Holds) Listed(listed map[Held]sample.Spans) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for who, spans := range listed {
		if h.unlisted[who] = h.unlisted[who].Minus(spans); len(h.unlisted[who]) == 0 {
			delete(h.unlisted, who)
		}
	}
}
