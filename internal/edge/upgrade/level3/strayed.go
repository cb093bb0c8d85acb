package level3

import "github.com/windsnap/windsnap/internal/sample"

// This file keeps when each edge took entries that then strayed. Until a census they may be on its disk alone, and a read
// takes one edge that is away for no loss. Other tests then see a hole, but a test of silence sees only an earlier silence.

const (
	// A stray counts as heard from its time, or strayHeardWithin before its report, up to that report.
	strayHeardWithin = sample.Minute
	// An edge's strays are kept until it has worked for strayCopiedAfter, or has been away for strayKeptFor.
	strayCopiedAfter = 3 * sample.Minute
	strayKeptFor     = sample.Hour
)

func (a *applier) noteStrays(r *Report) {
	if a.Level < Level3 {
		return
	}
	strayed := a.Strayed[r.Edge].Clip(sample.Span{From: a.Accounted[r.Edge] - strayCopiedAfter, To: a.now})
	for _, late := range r.Late {
		if late.Stray {
			strayed = strayed.Add(sample.Span{From: max(late.Span.From, a.now-strayHeardWithin), To: a.now})
		}
	}
	if len(strayed) == 0 {
		delete(a.Strayed, r.Edge)
		return
	}
	if a.Strayed == nil {
		a.Strayed = map[string]sample.Spans{}
	}
	a.Strayed[r.Edge] = strayed
}

// straysAway returns when an edge took strays, if it has been away since it last accounted for itself.
func (s *State) straysAway(edge string, now sample.Time) sample.Spans {
	accounted := s.Accounted[edge]
	if accounted >= s.View.Edges[edge].Since && now-accounted <= Pause {
		return nil
	}
	return s.Strayed[edge].Clip(sample.Span{From: now - strayKeptFor, To: now})
}

// relistStrays has silences judged again on the strays of an edge that is back.
func (a *applier) relistStrays(edge string) {
	for _, span := range a.straysAway(edge, a.now) {
		a.list(Late{Span: span, Deaf: true})
	}
}
