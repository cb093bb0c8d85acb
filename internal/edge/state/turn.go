package state

import "github.com/windsnap/windsnap/internal/sample"

// Edges that restart by themselves, for a change of settings or program, do so one at a time. The ledger says whose turn it is.

const (
	// turnLasts is how long the others wait for an edge that has gone down in its turn. They then go on if the farm can spare two.
	turnLasts = 10 * sample.Minute
	// restAfter is the least time from a change of the view to a turn, and restAtMost how long one waits for work to go back and catch up.
	restAfter, restAtMost = 10 * sample.Second, 3 * sample.Minute
	// judgedWithin is more than a task waits for a gateway.
	judgedWithin = 40 * sample.Second
)

// Turn lets an edge restart for some purpose, as often as it must, until it ends that.
type Turn struct {
	Edge, For string
	// Ends, in a command, gives it back.
	Ends bool `cbor:",omitempty"`
}

func (a *applier) takeTurn(t Turn) {
	switch {
	case t.Ends && a.HasTurn(t.Edge, t.For):
		a.Turn = Turn{}
	case !t.Ends && a.isTurnFree() && a.CanSpare(t.Edge):
		a.Turn = t
	}
}

// HasTurn reports whether an edge may restart.
func (s *State) HasTurn(edge, purpose string) bool { return s.Turn == Turn{Edge: edge, For: purpose} }

func (s *State) isTurnFree() bool {
	holder, stays := s.View.Edges[s.Turn.Edge]
	return !stays || holder.Role == Down && s.Now-holder.Since > turnLasts
}

// CanSpare reports whether an edge is live, and the other live ones are a quorum. A farm of one or two never has that, and need only be whole.
func (s *State) CanSpare(edge string) bool {
	live, all := len(s.View.With(Live)), len(s.View.Edges)
	return s.View.Edges[edge].Role == Live && (live == all || 2*(live-1) > all)
}

// MayAskTurn reports whether an edge would get the turn, and the farm has got over the last.
func (s *State) MayAskTurn(edge string, now sample.Time) bool {
	since := now - s.View.At
	if !s.isTurnFree() || !s.CanSpare(edge) || len(s.View.With(Joining)) > 0 || 0 <= since && since < restAfter {
		return false
	}
	for _, other := range s.View.With(Live) {
		if s.Started != 0 && 0 <= since && since < restAtMost && (len(s.Astray(other)) > 0 || !s.HasJudged(other, now-judgedWithin)) {
			return false
		}
	}
	return true
}

// HasWindowEnding reports whether a restart now would make some picture late.
func (s *State) HasWindowEnding(now sample.Time) bool {
	near := sample.Span{From: now - endsSoon, To: now + 3*endsSoon}
	for _, c := range s.Cuts {
		for i := range c.Wants {
			if near.Has(c.Wants[i].Span.To) {
				return true
			}
		}
	}
	return false
}
