package state

import "github.com/windsnap/windsnap/internal/sample"

// Pause is how long the ledger, or a log, must stand still for the farm to seem down. Every edge commits once a second.
const Pause = 4 * sample.Second

// noteTime takes for deaf the time since the last command, if that is long or no edge has run through it.
// What the logs show was heard in it is then taken out again (noteHeard).
func (a *applier) noteTime(c *Command) {
	allRestarted := c.View != nil && c.View.Epoch == a.View.Epoch && !a.View.sharesAProcess(c.View.Edges)
	if a.Now != 0 && (a.now-a.Now > Pause || allRestarted) {
		recent := a.Deaf.Clip(sample.Span{From: a.now - LateLimit, To: sample.Forever})
		deaf := sample.Span{From: a.Now, To: a.now}
		a.Deaf = recent.Add(deaf)
		a.list(Late{Span: deaf, Deaf: true})
		a.Changes.Routing = true
	}
	a.Now = max(a.Now, a.now)
}

// sharesAProcess reports whether some edge works in both v and the next view, and has not restarted between them.
func (v View) sharesAProcess(next map[string]Member) bool {
	for edge, member := range next {
		if member.Role != Down && member.Boot == v.Edges[edge].Boot {
			return true
		}
	}
	return false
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
