package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A sample that comes late was taken at its time if it was delayed, and as late as its arrival if its clock is slow.
// It was delayed if it fills a pause between two that came on time, as a flush or a short backlog does.
// A report-on-change kind has the signs of life of all its turbine's gateways, and a change goes only by its own's.

const (
	// explainedWithin is how long a late sample waits for that, or to be moved. It is less than the history with which a feed begins.
	explainedWithin = 15 * sample.Second
	// A periodic sensor's clock that is slower than slowestKept is corrected.
	slowestKept = 10 * sample.Minute
)

// lagging has a lagger for each gateway or, for a periodic kind, one for all.
type lagging []lagger

// lagger has the spans from late samples' times to their arrivals, as far as no delay is shown.
type lagger struct {
	gateway uint32
	spans   sample.Spans
	onset   sample.Time // The earliest sample that they stand for. A value's span begins only near its end.
	since   sample.Time // When the first of those came.
	prompt  sample.Time // When an entry last came on time.
	pause   sample.Span // The last in such entries.
}

func (all *lagging) of(gateway uint32) *lagger {
	for i := range *all {
		if (*all)[i].gateway == gateway {
			return &(*all)[i]
		}
	}
	*all = append(*all, lagger{gateway: gateway})
	return &(*all)[len(*all)-1]
}

// note takes an entry. It leaves changes to noteChanges.
func (all *lagging) note(e part, shape Shape) {
	lag := e.Arrived - e.Span.To
	switch {
	case e.Flags&log.Void != 0:
		for i := range *all {
			l := &(*all)[i]
			l.spans = slices.DeleteFunc(l.spans, func(s sample.Span) bool { return s.From >= e.Span.From })
		}
	case e.Form != log.Field || e.Flags != 0 || max(lag, e.Span.Len()) > slowestKept: // A copy can span a whole step.
	case lag > records.OnTime:
		if !shape.OnChange && !e.hasOnlyCopies(shape.Kind) {
			all.of(0).add(e.Span.From, e.Span, e.Arrived)
		}
	case shape.OnChange:
		all.of(e.signer(shape.Kind)).notePrompt(e.Arrived)
	default:
		all.of(0).notePrompt(e.Arrived)
	}
}

// hasOnlyCopies reports whether a twin's other leg had brought all its samples of a kind.
func (p part) hasOnlyCopies(kind sample.KindID) (has bool) {
	for r := range readingsOf(p.entry(), kind) {
		if r.IsSample() && !r.lags() {
			return false
		}
		has = has || r.lags()
	}
	return has
}

// signer returns the gateway whose signs of life it has for a kind, or zero.
func (p part) signer(kind sample.KindID) uint32 {
	for id, section := range p.entry().FieldSections {
		if in := openBody(log.SectionBody(section)); id == kind && in.next() {
			return in.Gateway
		}
	}
	return 0
}

func (l *lagger) notePrompt(arrived sample.Time) {
	if arrived > l.prompt+records.OnTime {
		l.pause = sample.Span{From: l.prompt - records.OnTime, To: arrived}
		l.spans = slices.DeleteFunc(l.spans, func(s sample.Span) bool { return l.pause.Has(s.From) })
	}
	l.prompt = max(l.prompt, arrived)
}

func (l *lagger) add(onset sample.Time, dated sample.Span, arrived sample.Time) {
	if l.pause.Clip(dated) == dated && arrived <= l.pause.To+explainedWithin {
		return
	}
	if len(l.spans) == 0 {
		l.since, l.onset = arrived, onset
	}
	l.onset = min(l.onset, onset)
	l.spans = l.spans.Add(sample.Span{From: dated.From, To: arrived})
}

// noteChanges takes an entry that its sensors have settled. A value counts only if it had ended long before it came.
func (all *lagging) noteChanges(e *log.Entry, sensors []sensor) {
	if e.Flags != log.Changes || e.Arrived-e.Span.From <= records.OnTime {
		return
	}
	for i := range sensors {
		s, _ := sensors[i].retimed()
		lo, hi := s.within(e.Span)
		for n, kept := max(1, lo), s.kept; n <= hi && n < len(kept); n++ {
			if ended, came := kept[n].Farm(), kept[n-1].arrived; came-ended > records.OnTime {
				from := kept[n-1].Farm()
				if kept[n].arrived >= came { // Otherwise a change that the feed has forgotten may have ended it sooner.
					from = max(from, ended-column.RestateEvery)
				}
				all.of(kept[n-1].Gateway).add(kept[n-1].Farm()-1, sample.Span{From: from - 1, To: ended}, came)
			}
		}
	}
}

// TakeLagging returns, once, the spans in which samples may have been taken that are dated at their start,
// or whose values were in force there. None of those is dated before onset.
func (f *Feed) TakeLagging(now sample.Time) (spans sample.Spans, onset sample.Time) {
	onset = sample.Forever
	for i := range f.lagging {
		if l := &f.lagging[i]; len(l.spans) > 0 && now-l.since >= explainedWithin {
			spans, onset, l.spans = spans.Union(l.spans), min(onset, l.onset), nil
		}
	}
	return spans, onset
}
