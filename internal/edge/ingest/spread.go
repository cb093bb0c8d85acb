package ingest

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// After a blackout, the edges that start first get most of the gateways. Those would then parse all their backlogs, while their fellows had none.

const (
	// An edge is crowded if it is far behind with leastCrowd turbines, and with over twice as many as the farm's mean.
	leastCrowd = 10
	// A gateway is asked to leave for awayFor. The next are asked after as long, and each such wait doubles the next: they may know no other edge.
	awayFor = 2 * time.Second
)

// spreading is how an edge has been sending gateways away since it fell behind. The gate's mutex guards it.
type spreading struct {
	nextAt time.Time
	rounds int
}

// Spread asks half of the connections that wait to go elsewhere, if this edge is crowded, and returns how many.
// It takes with how many turbines this edge is far behind, and each edge of the farm.
func (g *Gate) Spread(own int, each []int) (sent int) {
	all := 0
	for _, turbines := range each {
		all += turbines
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	switch {
	case own == 0:
		g.spreading = spreading{}
		return 0
	case own < leastCrowd || own*len(each) <= 2*all || now.Before(g.nextAt):
		return 0
	}
	const mostDoublings = 8
	g.nextAt, g.rounds = now.Add(awayFor<<min(g.rounds, mostDoublings)), g.rounds+1
	for i, p := range slices.SortedFunc(maps.Keys(g.waited), func(a, b *Place) int { return cmp.Compare(a.number, b.number) }) {
		if i%2 == 0 && len(p.unread) > 0 {
			p.awayUntil.Store(now.Add(awayFor).UnixNano())
			sent++
		}
	}
	return sent
}

// IsSentAway reports whether the connection's gateway should prefer another edge, if its protocol can say so at no cost.
func (p *Place) IsSentAway() bool { return p != nil && time.Now().UnixNano() < p.awayUntil.Load() }
