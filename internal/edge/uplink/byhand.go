package uplink

import (
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// lend notes a pull for a snapshot by hand, which an alert may reclaim.
func (sh *shipped) lend(p *pull) {
	sh.byHand = sh.byHand.Add(p.span)
	if p.doubted {
		sh.byHandDoubted = sh.byHandDoubted.Add(p.span)
	}
}

func (sh *shipped) forgetByHand(spans sample.Spans) {
	sh.byHand, sh.byHandDoubted = sh.byHand.Minus(spans), sh.byHandDoubted.Minus(spans)
}

// reclaim makes a span wanted again where only a snapshot by hand has taken it, and headquarters doesn't have it yet.
// That piece waits behind all others, and an alert must not wait with it. About a second of the link can cross twice.
func (sh *shipped) reclaim(span sample.Span) {
	if !sh.byHand.Meets(span) {
		return
	}
	spans := sh.byHand.Clip(span)
	sh.taken = sh.taken.Minus(spans)
	sh.doubt(sh.byHandDoubted.Clip(span))
	sh.forgetByHand(spans)
	sh.startOver(spans)
	for _, p := range sh.underWay {
		if p.job.ByHand {
			p.reclaimed = p.reclaimed.Union(spans)
		}
	}
}

// splitSaved has the rest of a span taken again, if a part that was reclaimed has been saved or doubted during its pull. It reports whether it did.
func (s *scheduler) splitSaved(p *pull, now sample.Time) bool {
	if sh := s.group(p.group); !sh.saved.Meets(p.span) && (p.doubted || !sh.doubted.Meets(p.span)) {
		return false
	}
	delete(s.pulls, p)
	s.takeAgain(p, p.span, now)
	return true
}

// awaitsHoldings reports whether a job is of a time so old that what headquarters has of it is not known.
func (s *scheduler) awaitsHoldings(j *job) bool { return !s.known.Covers(j.Span) }

// inquiry returns the times about which headquarters must now be asked.
func (s *scheduler) inquiry() (spans sample.Spans) {
	if !s.mayInquire {
		return nil
	}
	s.mayInquire = false
	for _, j := range s.jobs {
		if s.awaitsHoldings(j) && !s.inquired.Covers(j.Span) {
			spans, s.inquired = spans.Add(j.Span), s.inquired.Add(j.Span)
		}
	}
	return spans
}

// learn takes in headquarters' answer to an inquiry. What late samples have made wanted again stays so, and is checked before it is sent.
func (s *scheduler) learn(holdings *records.Holdings) {
	for _, h := range holdings.Have {
		sh, spans := s.group(h.Group), h.Spans.Minus(s.known)
		for _, j := range s.again[h.Group] {
			if j.Replaces {
				sh.doubted = sh.doubted.Union(spans.Clip(j.Span).Minus(sh.filled)) // This session has sent that, in the right edition.
				spans = spans.Minus(sample.Spans{j.Span})
			}
		}
		sh.taken, sh.saved, sh.filled = sh.taken.Union(spans), sh.saved.Union(spans), sh.filled.Union(spans)
	}
	s.noteSeams(holdings.Seams, 0)
	s.inherit(holdings.Undated)
	s.known, s.inquired, s.mayInquire = s.known.Union(holdings.Of), s.inquired.Minus(holdings.Of), true
}
