package mesh

import (
	"context"
	"time"
)

// lateAfter is the fewest beats of silence that a peer which works seldom has.
const lateAfter = 2

// IsLate reports whether a peer should have been heard by now. That is often so of one that is only busy,
// so it is a reason to do something twice, and never to give up.
func (m *Mesh) IsLate(name string) bool {
	p := (*m.peers.Load())[name]
	return name != m.self && (p == nil || p.missed.Load() >= lateAfter || !p.reachable.Load() || m.shuns(name))
}

type withoutLate struct{}

// WithoutLate returns a context in which a call to a peer that is late fails at once, as if that were out of reach.
func WithoutLate(ctx context.Context) context.Context {
	return context.WithValue(ctx, withoutLate{}, true)
}

// HasHeard reports whether a peer has sent anything within some time.
func (m *Mesh) HasHeard(name string, within time.Duration) bool {
	p := (*m.peers.Load())[name]
	return p != nil && time.Since(m.started)-time.Duration(p.heardAt.Load()) < within
}
