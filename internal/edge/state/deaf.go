package state

import "github.com/windsnap/windsnap/internal/sample"

const (
	// Pause is how long the ledger, or a log, must stand still for the farm to seem down. Every edge commits once a second.
	Pause = 4 * sample.Second
	// Reconnect is left to gateways after that.
	Reconnect = 2 * sample.Second
)

// noteTime takes the times in which the ledger stood still for deaf.
func (a *applier) noteTime() {
	if a.Now != 0 && a.now-a.Now > Pause {
		recent := a.Deaf.Clip(sample.Span{From: a.now - LateLimit, To: sample.Forever})
		deaf := sample.Span{From: a.Now, To: a.now + Reconnect}
		a.Deaf = recent.Add(deaf)
		a.list(Late{Span: deaf, Deaf: true})
		a.Changes.Routing = true
	}
	a.Now = max(a.Now, a.now)
}

// SeemsDeaf returns the parts of some spans that the ledger has as deaf, or will if it next moves at now.
func (s *State) SeemsDeaf(spans sample.Spans, now sample.Time) sample.Spans {
	deaf := s.Deaf
	if now-s.Now > Pause {
		deaf = deaf.Add(sample.Span{From: s.Now, To: sample.Forever})
	}
	return spans.Minus(spans.Minus(deaf))
}

// noteHeard takes an edge's word that it heard gateways in some spans, as it can without a quorum.
func (a *applier) noteHeard(heard sample.Spans) {
	for _, span := range a.SeemsDeaf(heard, a.Now) {
		a.Deaf = a.Deaf.Minus(sample.Spans{span})
		a.list(Late{Span: span, Deaf: true})
		a.Changes.Routing = true
	}
}
