package ingest

import (
	"time"

	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// A backlog that has had to wait for leastHold goes at the farm's pace, and not at its gateway's. That counts for heldFor,
	// and then for as long as it gains leastGain on the clock in each such time.
	leastGain = 500 * sample.Millisecond
	leastHold = 50 * time.Millisecond
	heldFor   = 5 * time.Second
)

// delay is how far the farm has made one connection fall behind.
type delay struct {
	// unread has the turbines whose last samples were part of a backlog.
	unread               mesh.Unread
	waitingSince, heldAt time.Time
	lag                  sample.Time // As it was at heldAt.
	// paced says that its last wait began before pacedUntil, which each wait puts off.
	paced      bool
	pacedUntil time.Time
	wasLive    bool
}

func (d *delay) lagNow() (lag sample.Time) {
	for _, backlog := range d.unread {
		lag = max(lag, sample.Now()-backlog.From)
	}
	return lag
}

func (d *delay) noteHeld() { d.heldAt, d.lag = time.Now(), d.lagNow() }

func (d *delay) isHeld() bool {
	return !d.waitingSince.IsZero() && time.Since(d.waitingSince) >= leastHold
}

// beginWait and endWait need the gate's mutex held.
func (p *Place) beginWait() { p.waitingSince, p.gate.waited[p] = time.Now(), true }

func (p *Place) endWait() {
	p.paced = p.waitingSince.Before(p.pacedUntil)
	if p.isHeld() {
		p.noteHeld()
		earned := max(0, p.pacedUntil.Sub(p.waitingSince)) + 3*time.Since(p.waitingSince)
		p.pacedUntil = time.Now().Add(min(earned, 2*heldFor))
		p.heldUntil.Store(p.pacedUntil.UnixNano())
	}
	p.waitingSince = time.Time{}
	if time.Since(p.heldAt) > heldFor {
		delete(p.gate.waited, p)
	}
}

// HasBacklog reports whether the connection's last samples of some turbine were part of one.
func (p *Place) HasBacklog() bool {
	if p == nil {
		return false
	}
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	return len(p.unread) > 0
}

// IsPaced reports whether the connection has lately spent over a quarter of its time waiting for the farm.
// A gateway that only seems late, by a slow clock, does not.
func (p *Place) IsPaced() bool {
	if p == nil {
		return false
	}
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	return p.paced && time.Now().Before(p.pacedUntil)
}

// hold runs some other wait that is the farm's doing.
func (p *Place) hold(wait func()) {
	if p == nil {
		wait()
		return
	}
	p.gate.mu.Lock()
	p.beginWait()
	p.gate.mu.Unlock()
	wait()
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	p.endWait()
}

// WasHeld takes the time since which the farm has kept a backlog's next message waiting, somewhere other than at the gate.
func (p *Place) WasHeld(since time.Time) {
	if !p.HasBacklog() {
		return
	}
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	p.beginWait()
	p.waitingSince = since
	p.endWait()
}

// Behind returns the turbines whose gateways have more to send than this edge is taking, and how far it has taken their samples.
// A gateway that is late by its own doing is not among them. Call it every few seconds, since it also forgets old connections.
func (g *Gate) Behind() mesh.Unread {
	g.mu.Lock()
	defer g.mu.Unlock()
	behind := mesh.Unread{}
	for p := range g.waited {
		if p.lagNow() <= p.lag-leastGain {
			p.noteHeld()
		}
		if !p.isHeld() && time.Since(p.heldAt) > heldFor {
			if p.waitingSince.IsZero() {
				delete(g.waited, p)
			}
			continue
		}
		behind.Add(p.unread)
	}
	return behind
}

// End notes that the connection has ended, or has failed. If the farm was holding it back, its gateway has more that was due.
// But one that ends in good order, and was never live, has only uploaded some of the past.
func (p *Place) End(failed bool) {
	if p == nil {
		return
	}
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	if time.Since(p.heldAt) <= heldFor && (failed || p.wasLive) {
		p.gate.brokenOff.Add(p.unread)
	}
}

// TakeBrokenOff returns the backlogs that have been broken off since the last call.
func (g *Gate) TakeBrokenOff() mesh.Unread {
	g.mu.Lock()
	defer g.mu.Unlock()
	unread := g.brokenOff
	g.brokenOff = mesh.Unread{}
	return unread
}
