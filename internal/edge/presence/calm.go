package presence

import (
	"maps"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// Settling is how long gateways get to find their way after a disturbance, before anything goes on without them.
	Settling = 2500 * time.Millisecond
	// If disturbances keep coming, frontiers go on after longestHold.
	longestHold = 8 * time.Second
	// Roaming is how long gateways may take to leave an edge, or to find one.
	Roaming = 4 * sample.Second
)

// calm decides whether a source's silence may be taken for its own.
type calm struct {
	led, listening, mayGoOn bool
	// steadySince is the Verdict's. disturbed is when led or listening last changed.
	steadySince, disturbed, heldSince time.Time
	// These are the last times at which it was led and settled, led, and listening.
	at, ledUntil, listenedUntil sample.Time
	cutOffUntil                 sample.Time // The Verdict's.
}

func (c *calm) step(now time.Time, led, listening, wasFrozen bool) {
	if led != c.led || listening != c.listening {
		c.led, c.listening, c.disturbed = led, listening, now
	}
	settled := now.Sub(c.disturbed) > Settling && now.Sub(c.steadySince) > Settling
	if settled || wasFrozen || !listening || c.heldSince.IsZero() {
		c.heldSince = now
	}
	c.mayGoOn = listening && (settled || now.Sub(c.heldSince) > longestHold)
	if listening {
		c.listenedUntil = sample.At(now)
	}
	if led {
		c.ledUntil = sample.At(now)
	}
	if wasFrozen {
		c.at = 0
	} else if led && settled {
		c.at = sample.At(now)
	}
}

// gatewaysStay reports whether an edge with no leader would hear a gateway that sent. If they all left
// when its peers or its leader did, they may be with those, and it is this edge that is cut off.
func (c *calm) gatewaysStay(now, arrived sample.Time, hearsPeer bool) bool {
	quiet, someStayed := now-arrived, arrived > max(sample.At(c.steadySince), c.ledUntil)+Roaming
	return quiet < sample.Second || someStayed && (hearsPeer || quiet < Roaming)
}

func sameEdges(a, b map[string]Status) bool {
	return maps.EqualFunc(a, b, func(Status, Status) bool { return true })
}
