package ingest

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
)

// A gateway that waits for the farm sends nothing, and seems silent. This file finds when that is the farm's doing.

const (
	// A gateway is held back once one wait has lasted for heldAfter, in which it has not kept pace.
	heldAfter = sample.Second
	// It stays so for as long again as its long waits have gone on, up to longestRetry, or until restOfFlush after it has kept pace.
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
	name   string

	mu sync.Mutex
	// turbines is those that it may send for, and brought the kinds that it has sent. hasSent says that it has had a message read.
	turbines        []int
	brought         map[int]sample.Kinds
	isTwin, hasSent bool
	seen            map[int]sample.Kinds // Those of its periodic entries.
	// waits has the start of each that is under way, oldest first. None counts from before served, when it last kept pace.
	waits  []*sample.Time
	served sample.Time
	// Its samples have got to reached. Its pace goes by where they were at some time.
	reached, reachedThen, then sample.Time
	// held is from the start of its first long wait, to the end of the time that it gets after its last.
	held sample.Span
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
		c = &Caller{stalls: h.stalls, name: fmt.Sprintf("%x", xxhash.Sum64String(sender.name+" "+sender.host)), turbines: who.Turbines, brought: map[int]sample.Kinds{}, seen: map[int]sample.Kinds{}}
		h.callers[sender] = c
	}
	return c
}

// Wait notes that the gateway is waiting for the farm, until done is called. Only a long wait counts, however many others there are.
func (c *Caller) Wait() (done func()) {
	if c == nil {
		return func() {}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	began := new(sample.Now())
	if len(c.waits) == 0 && *began > c.held.To {
		c.reachedThen, c.then = c.reached, *began
	}
	c.waits = append(c.waits, began)
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		now := sample.Now()
		c.advance(now)
		c.waits = slices.DeleteFunc(c.waits, func(other *sample.Time) bool { return other == began })
		if since := max(*began, c.served); now-since >= heldAfter {
			if since > c.held.To || c.held.From < c.served {
				c.held.From = since
			}
			c.held.To, c.noted = now+min(now-c.held.From, longestRetry), now
		}
	}
}

// Bring takes what a message has come to. A gateway keeps pace unless its samples are old, and go on more slowly than the clock.
func (c *Caller) Bring(entries ...log.Entry) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	var reached sample.Time
	for i := range entries {
		e := &entries[i]
		c.learn(e)
		if c.isTwin = e.Twin; e.Flags == 0 { // A change may have any time.
			reached = max(reached, e.Span.To)
		}
	}
	now := sample.Now()
	c.advance(now)
	c.hasSent, c.reached = true, cmp.Or(reached, c.reached)
	c.reachedThen = cmp.Or(c.reachedThen, reached)
	gained := max(reached-c.reachedThen, c.reachedThen-reached) // A backlog may come newest first.
	if reached == 0 && len(entries) > 0 || now-reached < heldAfter || reached != 0 && gained > (now-c.then)/10*9 {
		c.served, c.reachedThen, c.then = now, c.reached, now
		c.held.To = min(c.held.To, now+restOfFlush)
	}
}

// learn notes the kinds of which an entry has samples. Its notices and signs of life name other gateways' switches too.
func (c *Caller) learn(e *log.Entry) {
	if e.Flags == 0 {
		if e.Kinds.Within(c.seen[e.Turbine]) {
			return
		}
		c.seen[e.Turbine] = c.seen[e.Turbine].Or(e.Kinds)
	}
	kinds := c.brought[e.Turbine]
	if e.Form == log.Batch {
		kinds = kinds.Or(e.Kinds)
	} else {
		for kind, section := range e.FieldSections {
			if !kinds.Has(kind) && hasSample(section) {
				kinds = kinds.Or(sample.KindsOf(kind))
			}
		}
	}
	if kinds != "" {
		c.brought[e.Turbine] = kinds
	}
}

func hasSample(section []byte) bool {
	for r := range series.Readings(log.SectionBody(section)) {
		if r.IsSample() {
			return true
		}
	}
	return false
}

// WasUnread takes a time in which the edge was frozen, if the gateway has stayed with it, and had sent meanwhile.
func (c *Caller) WasUnread(span sample.Span) {
	if c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.found = c.found.Add(sample.Span{From: span.From + heldAfter, To: span.To})
	}
}

// advance notes the hold that it is in, up to now.
func (c *Caller) advance(now sample.Time) {
	if c.noted > now || c.served > now { // The clock has been put back.
		c.noted, c.served, c.then, c.held = now, now, now, sample.Span{}
	}
	c.note(sample.Span{From: c.held.From, To: min(c.held.To, now)})
	if len(c.waits) == 0 {
		return
	}
	if now-max(*c.waits[0], c.served) > LongStall { // After a freeze it may long have gone to another edge. See WasUnread.
		c.served = max(c.served, c.stalls.Freezes.WokeFromLong(time.Now()))
	}
	c.note(sample.Span{From: max(*c.waits[0], c.served) + heldAfter, To: now})
}

func (c *Caller) note(span sample.Span) {
	if span.From = max(span.From, c.noted); !span.Empty() {
		c.found, c.noted = c.found.Add(span), span.To
	}
}

// whom goes by what it has sent to this edge. Before its first message, it may be any gateway of the turbines that its credentials name.
func (c *Caller) whom() (all []Held) {
	if !c.hasSent {
		all = append(all, Held{Gateway: c.name})
	}
	for turbine, kinds := range c.brought {
		all = append(all, Held{Gateway: c.name, Turbine: turbine, Kinds: kinds, IsTwin: c.isTwin})
	}
	for _, turbine := range c.turbines {
		if !c.hasSent {
			all = append(all, Held{Gateway: c.name + "?", Turbine: turbine})
		}
	}
	return all
}
