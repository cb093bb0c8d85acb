package pubsub

import (
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/edge/history"
)

type faultType int

const (
	stallChannels faultType = iota
	suppressMarkers
)

// fault is injected by a test into the channels of some shards.
type fault struct {
	faultType
	turbine   int    // Zero for any.
	component string // Empty for any.
	until     time.Time
}

// StallChannels lets nothing out of some shards for a while: no push, marker or piece.
func (n *Node) StallChannels(turbine int, component string, d time.Duration) {
	n.inject(fault{stallChannels, turbine, component, time.Now().Add(d)})
}

// SuppressMarkers drops the markers of some shards for a while, and nothing else.
func (n *Node) SuppressMarkers(turbine int, component string, d time.Duration) {
	n.inject(fault{suppressMarkers, turbine, component, time.Now().Add(d)})
}

func (n *Node) inject(f fault) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.faults = append(slices.DeleteFunc(n.faults, func(f fault) bool { return time.Now().After(f.until) }), f)
}

// faulty is called with n.mu held.
func (n *Node) faulty(t faultType, shard history.Shard) bool {
	for _, f := range n.faults {
		if f.faultType == t && (f.turbine == 0 || f.turbine == shard.Turbine) && time.Now().Before(f.until) &&
			(f.component == "" || f.component == n.routing.Load().Catalog.Kinds[shard.Component].Component) {
			return true
		}
	}
	return false
}
