package uplink

import (
	"slices"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// reopen makes the spans wanted again in which late samples have come since it last looked.
func (s *scheduler) reopen() {
	s.again, s.late = map[sample.Group][]*job{}, map[sample.Group]sample.Spans{}
	latest, reopened := s.edition, map[sample.Group]bool{}
	for _, j := range s.jobs {
		if j.Edition == 0 {
			continue
		}
		for _, g := range j.groups {
			s.again[g] = append(s.again[g], j)
			if !j.ByHand {
				s.late[g] = s.late[g].Add(j.Span)
			}
			if j.Edition > s.edition {
				s.reopenGroup(g, j)
				reopened[g] = true
			}
		}
		latest = max(latest, j.Edition)
	}
	s.edition = latest
	for g := range reopened {
		for _, j := range s.again[g] {
			j.isPaid = j.isPaid && s.group(g).saved.Covers(j.Span)
		}
	}
}

func (s *scheduler) reopenGroup(g sample.Group, j *job) {
	sh := s.group(g)
	spans := sample.Spans{j.Span}
	if !j.Replaces {
		spans = spans.Minus(sh.filled)
	}
	var pulled sample.Spans
	for p := range s.pulls {
		if p.group == g {
			pulled = pulled.Union(sh.saved.Holes(p.span))
		}
	}
	for _, sent := range sh.unanswered {
		if sent.edition >= j.Edition {
			spans = spans.Minus(sample.Spans{sent.span}) // It has them.
		}
	}
	// While a backlog is read, the ledger lists more of it many times a second. What is still to come is left to its retry.
	spans = spans.Minus(sh.promised())
	sh.doubt(spans)             // A snapshot by hand may have sent what is being pulled.
	spans = spans.Minus(pulled) // Their editions will show whether they have the late samples.
	sh.taken, sh.saved = sh.taken.Minus(spans), sh.saved.Minus(spans)
	sh.open = sh.open.Minus(spans)
	sh.startOver(spans)
}

// startOver forgets the gaps that have been told of some spans, and the retries that were planned.
func (sh *shipped) startOver(spans sample.Spans) {
	sh.forgetTold(spans)
	for i := range sh.retries {
		sh.retries[i].spans = sh.retries[i].spans.Minus(spans)
	}
}

// doubt notes that what was sent of some spans may be out of date.
func (sh *shipped) doubt(spans sample.Spans) {
	rest := sh.filled.Minus(spans)
	sh.filled, sh.doubted = rest, sh.doubted.Union(sh.filled.Minus(rest))
}

// answerPause is how long a doubted span waits at a time, for the answer to an earlier piece of it.
const answerPause = 200 * sample.Millisecond

// sentPiece is a piece that is on its way.
type sentPiece struct {
	span    sample.Span
	edition uint64
}

// awaitsEarlier reports whether some of a pull's span is on its way in an earlier edition.
func (sh *shipped) awaitsEarlier(p *pull) bool {
	return slices.ContainsFunc(sh.unanswered, func(sent sentPiece) bool { return sent.edition < p.edition && !sent.span.Clip(p.span).Empty() })
}

// mayFollow reports whether a pull's check may go before that is answered. Only a lone picture's end is worth the checks that this may waste.
func (s *scheduler) mayFollow(sh *shipped, p *pull, now sample.Time) bool {
	return s.keepsOrder && now < sh.endingUntil && !sh.gapped.Meets(p.span)
}

// putOff has a span taken again later, and reports that, unless its piece may go now. A check must then come after some messages.
func (s *scheduler) putOff(p *pull, piece *records.Piece, now sample.Time) (after []uint64, isPutOff bool) {
	sh := s.group(p.group)
	switch follows := p.doubted && sh.awaitsEarlier(p); {
	case p.doubted && piece.HasGaps() && (follows || p.isBlind):
		sh.gapped, isPutOff = sh.gapped.Add(p.span), true
	case follows:
		var haveGone bool
		after, haveGone = s.messagesOf(sh, p.span)
		isPutOff = !haveGone
	case !p.doubted:
		isPutOff = p.span.From < s.unsentFrom(p.group, now)
	}
	if isPutOff {
		delete(s.pulls, p)
		s.retry(p, sample.Spans{p.span}, now+answerPause)
	}
	return after, isPutOff
}

// unchecked notes that a check has failed, though perhaps only because one that it followed has.
func (s *scheduler) unchecked(p *pull, edition uint64, now sample.Time) {
	sh := s.group(p.group)
	s.answered(sh, sentPiece{p.span, edition})
	sh.doubt(sh.saved.Holes(p.span))
	s.retry(p, sample.Spans{p.span}, now)
}

// splitDoubted has a doubted span taken again in parts, if its piece has both samples and gaps.
// Only a part without gaps can be checked. It reports whether it did.
func (s *scheduler) splitDoubted(p *pull, piece *records.Piece, now sample.Time) bool {
	filled := piece.Filled()
	if !p.doubted || !piece.HasGaps() || len(filled) == 0 {
		return false
	}
	sh := s.group(p.group)
	sh.gapped = sh.gapped.Add(p.span).Minus(filled)
	delete(s.pulls, p)
	s.retry(p, sample.Spans{p.span}, now)
	return true
}

// wanting lists the parts of a span that have not been taken. Each is doubted either wholly or not at all, and on one side of a time.
func (sh *shipped) wanting(span sample.Span, border sample.Time) (parts []sample.Span) {
	if span.From < border && border < span.To {
		return append(sh.wanting(sample.Span{From: span.From, To: border}, 0), sh.wanting(sample.Span{From: border, To: span.To}, 0)...)
	}
	for _, hole := range sh.taken.Holes(span) {
		parts = append(parts, sh.doubted.Holes(hole)...)
		for _, doubted := range sh.doubted.Clip(hole) {
			parts = slices.Concat(parts, sh.gapped.Holes(doubted), sh.gapped.Clip(doubted))
		}
	}
	return parts
}

// due returns what a job may ship of a group now. Late spans that follow each other go together, since a backlog is listed in slivers.
func (s *scheduler) due(j *job, g sample.Group, now sample.Time) sample.Span {
	due := sample.Span{From: j.Span.From, To: j.stop}
	if j.Edition == 0 || j.ByHand || j.stop < j.Span.To {
		return due
	}
	if following := s.late[g].Clip(sample.Span{From: due.To - 1, To: now}); len(following) > 0 {
		due.To = max(due.To, following[0].To)
	}
	return due
}

// editionOf returns the least edition in which a span has all the late samples that the ledger lists.
func (s *scheduler) editionOf(g sample.Group, span sample.Span) (edition uint64) {
	for _, j := range s.again[g] {
		if !j.Span.Clip(span).Empty() {
			edition = max(edition, j.Edition)
		}
	}
	return edition
}

// outdated returns the part of a piece that may lack late samples, because its edition is too early for them.
func (s *scheduler) outdated(piece *records.Piece, edition uint64) (spans sample.Spans) {
	for _, j := range s.again[piece.Group] {
		late := j.Span.Clip(piece.Span)
		switch {
		case j.Edition <= edition:
		case j.Replaces:
			spans = spans.Add(late)
		default:
			spans = spans.Union(piece.Filled().Holes(late))
		}
	}
	return spans
}

// noteTakenBack takes a piece that is being sent.
func (sh *shipped) noteTakenBack(piece *records.Piece, edition uint64) {
	if spans := piece.Doubted(); len(spans) > 0 {
		sh.takenBack, sh.takenBackIn = sh.takenBack.Union(spans), max(sh.takenBackIn, edition)
	}
}

// isPassedOver reports whether headquarters would keep such a gap in place of a piece's samples.
// A recorder hands a span over only once, so the next pull has it recorded anew.
func (sh *shipped) isPassedOver(piece *records.Piece, edition uint64) bool {
	return edition < sh.takenBackIn && slices.ContainsFunc(piece.Filled(), sh.takenBack.Meets)
}

// noteLost takes a piece of a span that headquarters has filled. Where the farm now blames
// the source for a gap, it has in truth lost what it once sent. The caller holds s.mu.
func (s *session) noteLost(piece *records.Piece) {
	for _, gap := range piece.Gaps {
		if !gap.Span.Empty() && !gap.Open && !gap.Doubted && (gap.Reason.IsSilence() || gap.Reason == records.SourceDropped) {
			s.learnt.Lost = append(s.learnt.Lost, state.Late{Turbine: piece.Group.Turbine, Kinds: sample.KindsOf(piece.Group.Kind), Span: gap.Span, Lost: true})
			chans.Signal(s.learn)
		}
	}
}
