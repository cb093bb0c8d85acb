package level3

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// Pause is how long the ledger, or a log, must stand still for the farm to seem down. Every edge commits once a second.
const Pause = 4 * sample.Second

// Standstill is a time without a quorum, and the edges that have yet to say what they heard in it.
// Gateways that stayed with one of those seem silent to the rest.
type Standstill struct {
	Span  sample.Span
	Edges []string
}

// noteTime takes for deaf the time since the last command, if that is long or no edge has run through it.
// What the logs show was heard in it is then taken out again (noteHeard).
func (a *applier) noteTime(c *Command) {
	allRestarted := c.View != nil && c.View.Epoch == a.View.Epoch && !a.View.sharesAProcess(c.View.Edges)
	if a.Now != 0 && (a.now-a.Now > Pause || allRestarted) {
		recent := a.Deaf.Clip(sample.Span{From: a.now - LateLimit, To: sample.Forever})
		deaf := sample.Span{From: a.Now, To: a.now}
		a.Deaf = recent.Add(deaf)
		a.Standstills = append(a.Standstills, Standstill{deaf, slices.Sorted(maps.Keys(a.View.Edges))})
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

// noteHeard takes an edge's word that it was listening in some spans, as it can without a quorum.
func (a *applier) noteHeard(r *Report) {
	a.wasListening(a.SeemsDeaf(r.Heard, a.Now))
	// What is left may be only the moment in which gateways went from one edge to another.
	a.wasListening(slices.DeleteFunc(slices.Clone(a.Deaf), func(span sample.Span) bool { return span.Len() > Pause || span.From < r.Started }))
	if a.View.Works(r.Edge, r.As) {
		a.noteAccounted(r.Edge)
	}
}

func (a *applier) wasListening(spans sample.Spans) {
	for _, span := range spans {
		a.Deaf = a.Deaf.Minus(sample.Spans{span})
		a.list(Late{Span: span, Deaf: true})
		a.Changes.Routing = true
	}
}

// noteAccounted notes that an edge has reported, and that all the others can read its log. Silences are then judged again.
func (a *applier) noteAccounted(edge string) {
	a.Standstills = slices.DeleteFunc(a.Standstills, func(still Standstill) bool { return still.Span.To < a.now-LateLimit })
	for i := range a.Standstills {
		still := &a.Standstills[i]
		if len(still.Edges) == 0 {
			continue
		}
		still.Edges = slices.DeleteFunc(still.Edges, func(other string) bool {
			_, isMember := a.View.Edges[other]
			return !isMember || other == edge && a.now >= still.Span.To
		})
		if len(still.Edges) == 0 {
			a.list(Late{Span: still.Span, Deaf: true})
		}
	}
}
