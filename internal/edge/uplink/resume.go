package uplink

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/net/satlink"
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

// Skills is what a machine of headquarters can read.
type Skills struct {
	TakesRounds bool `cbor:",omitempty"`
	KeepsOrder  bool `cbor:",omitempty"`
}

// resume gives the session a scheduler that ships only some ends, until the Welcome.
func (s *session) resume(from *Briefing) {
	if len(from.Ends) == 0 {
		return
	}
	s.scheduler, s.skills = newScheduler(nil, s.Farm.Rate), from.Skills
	s.newCuts.Store(true)
	s.scheduler.keepsOrder, s.scheduler.staleFrom, s.scheduler.roundTrip = from.Skills.KeepsOrder, cmp.Or(from.staleFrom, sample.Forever), from.RoundTrip
	s.scheduler.resumed = make(map[sample.Group]sample.Time, len(from.Ends))
	for _, end := range from.Ends {
		s.scheduler.resumed[end.Group] = end.From
	}
}

// takeWelcome fails if the machine may have misread what went ahead of it. Nothing has been settled by its answers.
func (s *session) takeWelcome(w *records.Welcome) error {
	if w == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	assumed := s.skills
	s.skills = Skills{TakesRounds: w.Release >= records.Release6, KeepsOrder: w.KeepsOrder}
	if assumed.TakesRounds && !s.skills.TakesRounds || assumed.KeepsOrder && !s.skills.KeepsOrder {
		return errSkills
	}
	if s.outdated.Store(w.Release < records.OldestPeer); s.welcomedAt == 0 && !s.outdated.Load() {
		s.welcome(w.Have)
		s.scheduler.noteSeams(w.Seams, 0)
		s.scheduler.inherit(w.Undated)
		s.scheduler.keepsOrder, s.isReopened = w.KeepsOrder, s.isReopened || !w.IsEarly
		chans.Signal(s.pump)
	}
	return nil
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
	for _, j := range s.scheduler.jobs {
		j.isReplaced = true
	}
	s.scheduler.resumed, s.scheduler.known = nil, nil
	s.scheduler.cuts, s.relayed = nil, nil // Every job begins again.
	s.scheduler.learn(&records.Holdings{Of: s.greeted, Have: have})
}

// unsent returns the part of a span that may be shipped, for all that the scheduler knows of headquarters.
func (s *scheduler) unsent(g sample.Group, span sample.Span, now sample.Time) sample.Span {
	if !span.Empty() && !s.known.Covers(span) { // Late spans take those that follow along.
		span.To = s.known.Holes(span)[0].From
	}
	span.From = min(max(span.From, s.unsentFrom(g, now)), span.To)
	return span
}

// unsentFrom returns a time after which an earlier session has had nothing of a group acknowledged that this one doesn't know of.
func (s *scheduler) unsentFrom(g sample.Group, now sample.Time) sample.Time {
	if s.resumed == nil {
		return 0
	}
	if from, isEnd := s.resumed[g]; isEnd && (now < s.staleFrom || now < s.nextStops[g]+s.roundTrip) {
		return from
	}
	return sample.Forever
}

// findNextStops works out when a leader that has gone on could first have sent more of each end. That is at one of its jobs' stops.
func (s *scheduler) findNextStops() {
	if s.resumed == nil || s.staleFrom == sample.Forever || s.roundTrip == 0 {
		return
	}
	s.nextStops = make(map[sample.Group]sample.Time, len(s.resumed))
	earliest := slices.Min(slices.Collect(maps.Values(s.resumed)))
	for _, j := range s.jobs {
		for i := 0; i < len(j.groups) && j.Span.To > earliest; i++ {
			g := j.groups[i]
			if from, isEnd := s.resumed[g]; isEnd && j.Span.To > from {
				s.nextStops[g] = min(cmp.Or(s.nextStops[g], sample.Forever), j.firstStopAfter(from))
			}
		}
	}
}

// firstStopAfter holds on any link. A storm's pieces may end anywhere.
func (j *job) firstStopAfter(t sample.Time) sample.Time {
	if j.Weight >= cut.Heavy {
		return t
	}
	first := j.Span.To
	for _, before := range slices.Concat(lightStops, fastStops, bunchStops, slowStops) {
		if at := j.Span.To - before; at > t {
			first = min(first, at)
		}
	}
	return first
}

// shippable returns what a job may ship of a group now. Headquarters may have it up to some time, which the Welcome has yet to say.
// A picture that is about to end waits for the check of its late spans, and a check is no sample, so it may cross twice.
func (s *scheduler) shippable(j *job, g sample.Group, class satlink.Class, now sample.Time) (due sample.Span, blindUntil sample.Time) {
	due = s.due(j, g, now)
	if s.resumed == nil || !s.keepsOrder || !j.isLate() || j.Weight >= cut.Heavy || class != satlink.Tail {
		return s.unsent(g, due, now), 0
	}
	blindUntil = sample.Forever
	if from, isEnd := s.resumed[g]; isEnd {
		blindUntil = from
	}
	if s.unsentFrom(g, now) == sample.Forever {
		due.To = max(due.From, min(due.To, blindUntil))
	}
	return due, blindUntil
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
			if listed[g] || s.unsentFrom(g, now) == sample.Forever {
				continue
			}
			if from := s.sentThrough(g, mayArrive, waits); from < j.Span.To {
				listed[g], ends = true, append(ends, End{Group: g, From: from})
			}
		}
	}
	return ends
}

// uncopied returns what is left of some ends after a deputy's copies. None of those is acknowledged, so an end moves on
// only as far as they have left no hole. A hole behind it would wait for the Welcome.
func (s *scheduler) uncopied(ends []End, waits func([]byte) bool) (left []End) {
	for _, end := range ends {
		through := s.sentThrough(end.Group, true, waits)
		if holes := s.group(end.Group).filled.Holes(sample.Span{From: end.From, To: through}); len(holes) > 0 {
			through = holes[0].From
		}
		left = append(left, End{Group: end.Group, From: through})
	}
	return left
}

func (s *scheduler) sentThrough(g sample.Group, mayArrive bool, waits func([]byte) bool) sample.Time {
	sh := s.group(g)
	through := max(s.resumed[g], endOf(sh.saved), endOf(sh.doubted), sh.doubtedThrough)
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
