package ingest

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
)

// Caller is one connection of a gateway, or one request. It is safe for concurrent use, and a nil Caller notes nothing.
type Caller struct {
	*callers
	// lastFor has the turbines of its last message, and how far their periodic samples reached. None of its waits counts from before keptPace, when one last did so.
	lastFor    map[*turbinePace]sample.Time
	keptPace   sample.Time
	hadSamples bool // That message had periodic ones.
}

// callers is one gateway, over all its connections to the edge.
type callers struct {
	stalls *Stalls
	name   string

	mu sync.Mutex
	// turbines is those that it may send for, and brought the kinds that it has sent. hasSent says that it has had a message read.
	turbines        []int
	brought         map[int]sample.Kinds
	isTwin, hasSent bool
	hasChanges      bool                 // It has reported some value on change.
	seen            map[int]sample.Kinds // Those of its periodic entries.
	// waits has each that is under way, oldest first. None counts from before woke, the end of the edge's last long freeze.
	waits []*wait
	woke  sample.Time
	// served is when it last kept pace, and rested when it last began to wait with no hold or strain.
	served, rested sample.Time
	paces          map[int]*turbinePace
	strain         strain
	// held is from the start of its first long wait, to the end of the time that it gets after its last.
	// That ended at waited, and has earned it up to retries.
	held            sample.Span
	waited, retries sample.Time
	// found is its holds up to noted.
	found  sample.Spans
	noted  sample.Time
	amends amends
}

// turbinePace is a gateway's for one turbine, since its connections need not be equally far behind.
type turbinePace struct {
	// Its samples have got to reached. Its pace goes by where they were at some time.
	reached, reachedThen, then sample.Time
	served                     sample.Time
	// unkept is when its last periodic samples came, until those are kept.
	unkept sample.Time
}

// keepsUp takes the end of a message's periodic samples. It does unless those are old, and go on more slowly than the clock.
func (p *turbinePace) keepsUp(reached, now, rested sample.Time) bool {
	if p.reached == 0 {
		p.reachedThen, p.then = reached, now
	} else if p.then < rested || p.then > now {
		p.reachedThen, p.then = p.reached, rested
	}
	p.reached = reached
	gained := max(reached-p.reachedThen, p.reachedThen-reached) // A backlog may come newest first.
	if now-reached >= heldAfter && gained <= (now-p.then)/10*9 {
		return false
	}
	p.reachedThen, p.then = reached, now
	return true
}

type wait struct {
	of    *Caller
	began sample.Time
}

// Caller returns a new connection of the gateway at some address.
func (h *Holds) Caller(who trust.Identity, address string) *Caller {
	if h == nil {
		return nil
	}
	sender := SenderAt(who.Name, address)
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.callers[sender] == nil {
		for other := range h.callers {
			if len(h.callers) < mostCallers {
				break
			}
			delete(h.callers, other)
		}
		h.callers[sender] = &callers{
			stalls: h.stalls, name: fmt.Sprintf("%x", xxhash.Sum64String(sender.name+" "+sender.host)), turbines: who.Turbines,
			brought: map[int]sample.Kinds{}, seen: map[int]sample.Kinds{}, paces: map[int]*turbinePace{},
		}
	}
	return &Caller{callers: h.callers[sender], lastFor: map[*turbinePace]sample.Time{}}
}

// Wait notes that the connection is waiting for the farm, until done is called.
func (c *Caller) Wait() (done func()) {
	if c == nil {
		return func() {}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	w := &wait{c, sample.Now()}
	if len(c.waits) == 0 && !c.strain.goesOn(w.began) && w.began > c.held.To {
		c.rested = w.began
	}
	c.waits = append(c.waits, w)
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		now := sample.Now()
		c.advance(now)
		c.waits = slices.DeleteFunc(c.waits, func(other *wait) bool { return other == w })
		since := max(min(w.since(), c.strain.countsFrom()), c.woke)
		if c.strain.busy.To = now; len(c.waits) == 0 {
			c.strain.hasNews = false
		}
		if now-since >= heldAfter {
			if since > c.held.To || c.held.From < c.served {
				c.held.From = since
			}
			c.holdOn(now)
			c.noted = now
		}
	}
}

// since returns from when a wait has kept samples back. Another connection's pace says nothing of other turbines' periodic samples.
// Nothing else could make that time good, so a gateway with none would be held back for as long as any of its connections waited.
func (w *wait) since() sample.Time {
	served := w.of.served
	if w.of.hadSamples {
		for p := range w.of.lastFor {
			served = min(served, p.served)
		}
	}
	return max(w.began, w.of.keptPace, served)
}

// holdOn takes the end of a long wait.
func (c *callers) holdOn(end sample.Time) {
	c.waited, c.retries = end, max(c.held.To, end+min(end-c.held.From, longestRetry))
	c.held.To = c.retries
}

// Bring takes what a message has come to. Call kept once that is on two disks, before its wait ends.
func (c *Caller) Bring(entries ...log.Entry) (kept func()) {
	if c == nil {
		return func() {}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	now, m := sample.Now(), messageOf(entries)
	c.advance(now)
	isOwed := now < c.held.To && now-c.leastUnkept(now) >= heldAfter
	reached := c.read(entries)
	c.hadSamples = len(m) > 0
	for _, part := range m {
		c.paces[part.turbine].unkept = now
	}
	keepsPace := reached == 0 && len(entries) > 0
	for p, own := range c.lastFor {
		keepsPace = own != 0 && p.keepsUp(own, now, c.rested) || keepsPace
	}
	if keepsPace {
		c.keepPace(now)
	} else {
		c.strain.take(entries)
	}
	if keepsPace && !isOwed { // Otherwise it may only have opened with something new, and have the rest yet to send again.
		c.held.To = min(c.held.To, now+max(restOfFlush, c.unrestated()))
	}
	if isItsBacklog := c.amends.hold.From-heldAfter < reached && reached <= c.waited; isItsBacklog && now <= c.held.To {
		c.held.To = max(c.held.To, min(c.retries, now+max(restOfFlush, c.unrestated())))
	}
	c.amends.bring(now, m)
	return func() { c.keep(m, now) }
}

// read returns the end of a message's periodic samples, or zero.
func (c *Caller) read(entries []log.Entry) (reached sample.Time) {
	c.hasSent = true
	clear(c.lastFor)
	for i := range entries {
		e := &entries[i]
		c.learn(e)
		if c.paces[e.Turbine] == nil {
			c.paces[e.Turbine] = new(turbinePace)
		}
		p, end := c.paces[e.Turbine], sample.Time(0)
		if c.isTwin = e.Twin; e.Flags == 0 { // A change may have any time.
			end = e.Span.To
		}
		c.lastFor[p], reached = max(c.lastFor[p], end), max(reached, end)
	}
	return reached
}

func (c *Caller) keepPace(now sample.Time) {
	c.keptPace, c.served = now, now
	for p := range c.lastFor {
		p.served = now
	}
	c.strain.ease(now)
}

// leastUnkept returns how far it has come, or else now, for the turbines whose last samples it may yet send again.
func (c *callers) leastUnkept(now sample.Time) sample.Time {
	least := now
	for _, p := range c.paces {
		least = min(least, c.unkeptOf(p, now))
	}
	return least
}

func (c *callers) unkeptOf(p *turbinePace, now sample.Time) sample.Time {
	if p.unkept < max(c.rested, now-2*longestRetry) {
		return now
	}
	return min(p.reached, now-1)
}

// unrestated returns how long after its signs of life have come a switch of the gateway's may still not be heard.
func (c *callers) unrestated() sample.Time {
	if c.hasChanges && len(c.seen) > 0 {
		return column.RestateEvery
	}
	return 0
}

// keep takes a message, and when that came.
func (c *callers) keep(m message, came sample.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := sample.Now()
	c.advance(now)
	c.amends.keep(now, m)
	for _, part := range m {
		if p := c.paces[part.turbine]; p.unkept == came {
			p.unkept = 0
		}
	}
}

// madeGood returns what it has made good of its latest hold, by turbine.
func (c *callers) madeGood(now sample.Time) map[int]sample.Spans {
	oldest := now
	if len(c.waits) > 0 {
		oldest = c.waits[0].began
	}
	return c.amends.settled(now, oldest, func(turbine int) sample.Time { return c.unkeptOf(c.paces[turbine], now) })
}

// learn notes the kinds of which an entry has samples. Its notices and signs of life name other gateways' switches too.
func (c *callers) learn(e *log.Entry) {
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
			if kinds.Has(kind) {
				continue
			}
			if _, ok := firstSample(section); ok {
				kinds = kinds.Or(sample.KindsOf(kind))
			}
		}
	}
	if kinds != "" {
		c.hasChanges = c.hasChanges || e.Flags&log.Changes != 0 && kinds != c.brought[e.Turbine]
		c.brought[e.Turbine] = kinds
	}
}

// firstSample returns a section's, if it has any.
func firstSample(section []byte) (_ series.Reading, ok bool) {
	for r := range series.Readings(log.SectionBody(section)) {
		if r.IsSample() {
			return r, true
		}
	}
	return series.Reading{}, false
}

// WasUnread takes a time in which the edge was frozen, if the gateway has stayed with it, and had sent meanwhile.
func (c *Caller) WasUnread(span sample.Span) {
	if c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		span.From += heldAfter
		c.found = c.found.Add(span)
		if c.amends.follow(span); !span.Empty() && span.To > c.held.To { // Only its backlog and its switches have that go on.
			c.held, c.waited, c.retries = span, span.To, span.To+min(span.Len(), longestRetry)
			c.held.To += c.unrestated()
		}
	}
}

// advance notes the hold that it is in, up to now.
func (c *callers) advance(now sample.Time) {
	if c.noted > now || c.served > now { // The clock has been put back.
		c.noted, c.served, c.woke, c.rested, c.held = now, now, now, now, sample.Span{}
		c.strain, c.amends = strain{since: now}, amends{}
	}
	c.note(sample.Span{From: c.held.From, To: min(c.held.To, now)})
	since := c.strain.countsFrom()
	for _, w := range c.waits {
		if w.began >= min(since, now-heldAfter) {
			break
		}
		since = min(since, w.since())
	}
	if now-max(since, c.woke) > LongStall { // After a freeze it may long have gone to another edge. See WasUnread.
		c.woke = max(c.woke, c.stalls.Freezes.WokeFromLong(time.Now()))
	}
	if since < now {
		c.note(sample.Span{From: max(since, c.woke) + heldAfter, To: now})
	}
}

func (c *callers) note(span sample.Span) {
	if span.From = max(span.From, c.noted); !span.Empty() {
		c.found, c.noted = c.found.Add(span), span.To
		c.amends.follow(span)
	}
}

// whom goes by what it has sent to this edge. Before its first message, it may be any gateway of the turbines that its credentials name.
func (c *callers) whom() (all []Held) {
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
