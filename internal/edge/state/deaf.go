package state

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/sample"
)

// This file keeps when the farm was listening. While the ledger moves, it is. A time in which the ledger
// stood still is deaf, and so nobody's silence, until some edge's diary shows otherwise.

// Pause is how long the ledger must stand still for the farm to seem down. Every edge commits once a second.
const Pause = 4 * sample.Second

// Standstill is a time without a quorum, and how many edges the farm then had.
type Standstill struct {
	Span sample.Span
	Size int
}

// noteTime takes for deaf the time since the last command, if that is long or no edge has run through it.
func (a *applier) noteTime(c *Command) {
	allRestarted := c.View != nil && c.View.Epoch == a.View.Epoch && !a.View.sharesAProcess(c.View.Edges)
	allFrozen := c.Woken && a.now-a.Now >= presence.LongFreeze
	if a.Now != 0 && (a.now-a.Now > Pause || allRestarted || allFrozen) {
		keptFrom := a.standstillsKeptFrom()
		recent := a.Deaf.Clip(sample.Span{From: keptFrom, To: sample.Forever})
		deaf := sample.Span{From: a.Now, To: a.now}
		a.Deaf = recent.Add(deaf)
		a.Standstills = slices.DeleteFunc(a.Standstills, func(still Standstill) bool { return still.Span.To < keptFrom })
		a.Standstills = append(a.Standstills, Standstill{deaf, len(a.View.Edges)})
		a.list(Late{Span: deaf, Deaf: true})
		a.Changes.Routing = true
	}
	a.Now = max(a.Now, a.now)
}

// standstillsKeptFrom keeps a day's, and more if they are few, since late input has silences judged again however old they are.
func (a *applier) standstillsKeptFrom() sample.Time {
	const kept = 100
	switch n := len(a.Standstills); {
	case a.logic < Logic5:
		return a.now - LateLimit
	case n < kept:
		return 0
	default:
		return min(a.now-LateLimit, a.Standstills[n-kept].Span.From)
	}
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

// Listening splits the times that the ledger has as deaf, or will if it next moves at now, by what an edge's diary shows.
func (s *State) Listening(diary presence.Diary, now sample.Time) (deaf, listened sample.Spans) {
	deaf, stills := s.Deaf, s.Standstills
	if since := (sample.Span{From: s.Now, To: now}); since.Len() > Pause {
		deaf, stills = deaf.Add(since), append(slices.Clip(stills), Standstill{since, len(s.View.Edges)})
	}
	for _, still := range stills {
		for _, span := range deaf.Clip(still.Span) {
			listened = listened.Union(diary.Listened(span, still.Size))
		}
	}
	return deaf.Minus(listened), listened
}

// noteHeard takes an edge's word that the farm was listening in some spans.
func (a *applier) noteHeard(r *Report) {
	for _, span := range a.Deaf.Minus(a.Deaf.Minus(r.Heard)) {
		a.Deaf = a.Deaf.Minus(sample.Spans{span})
		a.list(Late{Span: span, Deaf: true})
		a.Changes.Routing = true
	}
}

// HeardSingly returns the parts of a span in which only one edge's log may show that a gateway was heard.
// It leaves out those that some edge has yet to account for.
func (s *State) HeardSingly(span sample.Span) sample.Spans {
	var accounted sample.Spans
	through := s.AccountedThrough()
	for _, still := range s.Standstills {
		if still.Span.To <= through {
			accounted = accounted.Add(still.Span)
		}
	}
	// What came in the moments before and after a blackout was soon copied.
	isMoment := func(part sample.Span) bool { return part.Len() <= Pause }
	return slices.DeleteFunc(accounted.Minus(s.Deaf), isMoment).Clip(span)
}

// KeptSingly returns the times without a quorum of which an edge may have the only copies. Its audit stays short of those until they have a second.
func (s *State) KeptSingly(edge string) (spans sample.Spans) {
	var unaudited sample.Spans
	audited := s.Audited[edge]
	for _, still := range s.Standstills {
		unaudited = unaudited.Add(still.Span.Clip(sample.Span{From: sample.Time(audited.All), To: sample.Time(audited.Own)}))
	}
	for _, part := range unaudited.Minus(s.Deaf) {
		if part.Len() > Pause {
			spans = spans.Add(sample.Span{From: part.From - Pause, To: part.To}) // A message has samples from before its arrival.
		}
	}
	return spans
}

// SilencesUnjudged returns when a line may lack a "silent" alert, if nobody listened in some spans. Each count starts afresh after one.
func (s *State) SilencesUnjudged(line *Line, unheard sample.Spans) (spans sample.Spans) {
	count := s.Rules[line.Latest()].Plan.LongestSilence()
	if count == 0 {
		return nil
	}
	for _, span := range unheard.Clip(line.Span) {
		spans = spans.Add(sample.Span{From: span.From, To: span.To + count})
	}
	return spans
}
