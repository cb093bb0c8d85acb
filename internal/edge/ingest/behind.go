package ingest

import (
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// A backlog that has had to wait for leastHold goes at the farm's pace, and not at its gateway's. That counts for heldFor.
	leastHold = 50 * time.Millisecond
	heldFor   = 5 * time.Second
)

// delay is how far the farm has made one connection fall behind.
type delay struct {
	// reached has, for each turbine whose last samples were part of a backlog, the end of those.
	reached              map[int]sample.Time
	waitingSince, heldAt time.Time
}

func (d *delay) isHeld() bool {
	return !d.waitingSince.IsZero() && time.Since(d.waitingSince) >= leastHold
}

// beginWait and endWait need the gate's mutex held.
func (p *Place) beginWait() { p.waitingSince, p.gate.waited[p] = time.Now(), true }

func (p *Place) endWait() {
	if p.isHeld() {
		p.heldAt = time.Now()
	}
	p.waitingSince = time.Time{}
	if time.Since(p.heldAt) > heldFor {
		delete(p.gate.waited, p)
	}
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

// Behind returns the turbines whose gateways have more to send than this edge is taking, and how far it has taken their samples.
// A gateway that is late by its own doing is not among them. Call it every few seconds, since it also forgets old connections.
func (g *Gate) Behind() map[int]sample.Time {
	g.mu.Lock()
	defer g.mu.Unlock()
	behind := map[int]sample.Time{}
	for p := range g.waited {
		if !p.isHeld() && time.Since(p.heldAt) > heldFor {
			if p.waitingSince.IsZero() {
				delete(g.waited, p)
			}
			continue
		}
		for turbine, reached := range p.reached {
			if other, ok := behind[turbine]; !ok || reached < other {
				behind[turbine] = reached
			}
		}
	}
	return behind
}
