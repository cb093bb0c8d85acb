package ingest

import (
	"maps"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
)

// A gateway that waits for the farm sends nothing, and seems silent. This file finds when that is the farm's doing.

const (
	// A gateway is held back once it has waited for heldAfter, with no pause of over waitsJoin, and has not kept pace meanwhile.
	heldAfter, waitsJoin = sample.Second, 100 * sample.Millisecond
	// One that is held back stays so until it has kept pace, or has not waited for as long as it had, up to longestRetry.
	longestRetry = 10 * sample.Second
	// An opening that was slow counts for slowOpeningFor, since gateways try the edges in turn.
	slowOpeningFor = 30 * sample.Second
	// mostCallers is far more than a farm has. Beyond it, some are forgotten.
	mostCallers = 1 << 14
)

// Held is whom an edge has held back.
type Held struct {
	// Turbine is zero for any, and Kinds empty for all.
	Turbine int
	Kinds   sample.Kinds
	IsTwin  bool
	// IsStarved says that it is whoever may have been connecting, while the edge was too busy to learn that.
	IsStarved bool
}

// Holds follows one edge's waits. It is safe for concurrent use, and a nil Holds notes nothing.
type Holds struct {
	stalls *Stalls

	mu      sync.Mutex
	callers map[Sender]*Caller
	// openings has the start of each connection whose gateway is not yet known. slowAt is when one had last taken over heldAfter.
	openings map[*sample.Time]bool
	slowAt   sample.Time
	// starved is the time that is yet to be noted of that. It has no end until a look finds the edge well.
	starved  sample.Span
	unlisted map[Held]sample.Spans
}

// NewHolds takes the process's stalls.
func NewHolds(stalls *Stalls) *Holds {
	return &Holds{stalls: stalls, callers: map[Sender]*Caller{}, openings: map[*sample.Time]bool{}, unlisted: map[Held]sample.Spans{}}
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

// Look takes, twice a second, whether the edge has more work than processors. A slow opening alone may be its client's doing.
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

// Caller is one gateway, over all its connections to the edge. It is safe for concurrent use, and a nil Caller notes nothing.
type Caller struct {
	stalls *Stalls

	mu sync.Mutex
	// turbines is those that it may send for, and brought what it has sent.
	turbines []int
	brought  map[int]sample.Kinds
	isTwin   bool
	// waits counts those under way, and waited is when there last was one.
	waits  int
	waited sample.Time
	// It has been waiting since some time, or zero. Its samples had then reached reachedThen.
	since, reached, reachedThen sample.Time
	// found is its holds up to noted.
	found sample.Spans
	noted sample.Time
}

// Caller returns the gateway that has connected from some address.
func (h *Holds) Caller(who trust.Identity, address string) (c *Caller) {
	if h == nil {
		return nil
	}
	sender := SenderAt(who.Name, address)
	h.mu.Lock()
	defer h.mu.Unlock()
	if c = h.callers[sender]; c == nil {
		for other := range h.callers {
			if len(h.callers) < mostCallers {
				break
			}
			delete(h.callers, other)
		}
		c = &Caller{stalls: h.stalls, turbines: who.Turbines, brought: map[int]sample.Kinds{}}
		h.callers[sender] = c
	}
	return c
}

// Wait notes that the gateway is waiting for the farm, until done is called.
func (c *Caller) Wait() (done func()) {
	c.count(1)
	return func() { c.count(-1) }
}

func (c *Caller) count(waits int) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	now := sample.Now()
	c.advance(now)
	if c.waits, c.waited = c.waits+waits, now; c.since == 0 && c.waits > 0 {
		c.restart(now)
	}
}

// Bring takes what a message has come to. A gateway whose samples are fresh, or go on about as fast as the clock, is not held back.
func (c *Caller) Bring(entries ...log.Entry) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	var reached sample.Time
	for i := range entries {
		e := &entries[i]
		kinds := c.brought[e.Turbine]
		if e.Flags == 0 { // The others may be dated by their arrival, and name other gateways' kinds.
			if reached = max(reached, e.Span.To); !e.Kinds.Within(kinds) {
				kinds = kinds.Or(e.Kinds)
			}
		}
		c.brought[e.Turbine], c.isTwin = kinds, e.Twin
	}
	if reached == 0 {
		return
	}
	now := sample.Now()
	c.advance(now)
	gained := max(reached-c.reachedThen, c.reachedThen-reached) // A backlog may come newest first.
	if c.reached = reached; c.reachedThen == 0 {
		c.reachedThen, gained = reached, 0
	}
	if now-reached < heldAfter || gained >= (now-c.since)/10*9 {
		c.restart(now)
	}
}

// WasUnread takes a time in which the edge was frozen, if the gateway has stayed with it, and had sent meanwhile.
func (c *Caller) WasUnread(span sample.Span) {
	if c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.found = c.found.Add(sample.Span{From: span.From + heldAfter, To: span.To})
	}
}

// restart begins to count afresh.
func (c *Caller) restart(now sample.Time) {
	if c.since, c.reachedThen = now, c.reached; c.waits == 0 {
		c.since = 0
	}
}

// advance notes the hold that it is in, up to now.
func (c *Caller) advance(now sample.Time) {
	if c.since == 0 {
		return
	}
	c.since, c.waited, c.noted = min(c.since, now), min(c.waited, now), min(c.noted, now) // The clock may have been put back.
	if now-c.since > LongStall && c.stalls.Freezes.WokeFromLong(time.Now()) > c.since {   // It may long have gone to another edge. See WasUnread.
		c.restart(now)
		return
	}
	hold := sample.Span{From: c.since + heldAfter, To: sample.Forever}
	switch long := c.waited - c.since; {
	case c.waits > 0:
	case long >= heldAfter:
		hold.To = c.waited + min(long, longestRetry)
	default:
		hold.From, hold.To = sample.Forever, c.waited+waitsJoin
	}
	if span := hold.Clip(sample.Span{From: c.noted, To: now}); !span.Empty() {
		c.found, c.noted = c.found.Add(span), span.To
	}
	if now > hold.To {
		c.since = 0
	}
}

// whom goes by what it has sent to this edge, or else by what it may send.
func (c *Caller) whom() (all []Held) {
	for turbine, kinds := range c.brought {
		all = append(all, Held{Turbine: turbine, Kinds: kinds, IsTwin: c.isTwin})
	}
	for _, turbine := range c.turbines {
		if len(c.brought) == 0 {
			all = append(all, Held{Turbine: turbine})
		}
	}
	if len(all) == 0 {
		return []Held{{}}
	}
	return all
}
