package uplink

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A session that follows another at once sends the ends of windows before its Welcome. All that it
// takes from the other is where to begin. What headquarters has, it hears only from headquarters.

const (
	// A window is ending from endsAhead before its end, until endsBehind after it.
	endsAhead, endsBehind = 4 * sample.Second, 2 * sample.Second
	// mostEnds is the groups of some dozens of lone pictures. The rest of a storm's wait for the Welcome.
	mostEnds = 1500
	// greetsBack is how much of the past a Hello asks about, beyond the cuts. An earlier time costs an inquiry.
	greetsBack = 40 * sample.Second
)

// End says that nothing of a group has been sent that is later than From.
type End struct {
	_     struct{} `cbor:",toarray"`
	Group sample.Group
	From  sample.Time
}

// resume gives the session a scheduler that ships only some ends, until the Welcome.
func (s *session) resume(ends []End) {
	if len(ends) == 0 {
		return
	}
	s.scheduler = newScheduler(nil, s.Farm.Rate)
	s.newCuts.Store(true)
	s.scheduler.resumed = make(map[sample.Group]sample.Time, len(ends))
	for _, end := range ends {
		s.scheduler.resumed[end.Group] = end.From
	}
}

// welcome needs s.mu held.
func (s *session) welcome(have []records.Have) {
	s.newCuts.Store(true)
	s.isWelcomed.Store(true)
	if s.welcomedAt = sample.Now(); s.scheduler == nil {
		s.scheduler = newScheduler(have, s.Farm.Rate)
		s.scheduler.known = s.greeted
		return
	}
	s.scheduler.resumed, s.scheduler.known = nil, nil
	s.scheduler.cuts, s.relayed = nil, nil // Every job begins again.
	s.scheduler.learn(&records.Holdings{Of: s.greeted, Have: have})
}

// unsent returns the part of a span that may be shipped, for all that the scheduler knows of headquarters.
func (s *scheduler) unsent(g sample.Group, span sample.Span) sample.Span {
	if !span.Empty() && !s.known.Covers(span) { // Late spans take those that follow along.
		span.To = s.known.Holes(span)[0].From
	}
	if from, isEnd := s.resumed[g]; isEnd {
		span.From = min(max(span.From, from), span.To)
	} else if s.resumed != nil {
		span.From = span.To
	}
	return span
}

// ends lists the groups whose windows are ending. What has not been acknowledged counts as sent only if it mayArrive, and no longer waits for the link.
func (s *scheduler) ends(now sample.Time, mayArrive bool, waits func([]byte) bool) (ends []End) {
	listed := map[sample.Group]bool{}
	for _, j := range s.jobs {
		isEnding := now-endsBehind <= j.Span.To && j.Span.To <= now+endsAhead
		if !isEnding || j.ByHand || j.Edition != 0 || s.awaitsHoldings(j) || len(ends)+len(j.groups) > mostEnds {
			continue
		}
		for _, g := range j.groups {
			if listed[g] {
				continue
			}
			if from := s.sentThrough(g, mayArrive, waits); from < j.Span.To {
				listed[g], ends = true, append(ends, End{Group: g, From: from})
			}
		}
	}
	return ends
}

func (s *scheduler) sentThrough(g sample.Group, mayArrive bool, waits func([]byte) bool) sample.Time {
	from, isEnd := s.resumed[g]
	if s.resumed != nil && !isEnd {
		return sample.Forever
	}
	sh := s.group(g)
	through := max(from, endOf(sh.saved), endOf(sh.doubted), sh.doubtedThrough)
	if !mayArrive {
		return through
	}
	left := endOf(sh.filled)
	for _, p := range slices.Backward(sh.underWay) {
		if p.span.To == left && left > through && !s.pulls[p] && (p.isGathering || waits(p.message)) {
			left = p.span.From
		}
	}
	return max(through, endOf(sh.filled.Clip(sample.Span{From: through, To: left})))
}

func endOf(spans sample.Spans) sample.Time {
	if len(spans) == 0 {
		return 0
	}
	return spans[len(spans)-1].To
}
