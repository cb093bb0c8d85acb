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

const (
	// explainedWithin is how long a late sample waits for that, or to be moved. It is less than the history with which a feed begins.
	explainedWithin = 15 * sample.Second
	// A periodic sensor's clock that is slower than slowestKept is corrected.
	slowestKept = 10 * sample.Minute
)

// lagging has the spans from late samples' times to their arrivals, as far as no delay is shown.
type lagging struct {
	spans  sample.Spans
	onset  sample.Time // The earliest sample that they stand for. A value's span begins only near its end.
	since  sample.Time // When the first of those came.
	prompt sample.Time // When an entry last came on time.
	pause  sample.Span // The last in such entries.
}

// note takes an entry. It leaves changes to noteChanges.
func (l *lagging) note(e *log.Entry, shape Shape) {
	lag := e.Arrived - e.Span.To
	switch {
	case e.Flags&log.Void != 0:
		l.spans = slices.DeleteFunc(l.spans, func(s sample.Span) bool { return s.From >= e.Span.From })
	case e.Form != log.Field || e.Flags != 0 || max(lag, e.Span.Len()) > slowestKept: // A copy can span a whole step.
	case lag > records.OnTime:
		if !shape.OnChange {
			l.add(e.Span.From, e.Span, e.Arrived)
		}
	case e.Arrived > l.prompt+records.OnTime:
		l.pause, l.prompt = sample.Span{From: l.prompt - records.OnTime, To: e.Arrived}, e.Arrived
		l.spans = slices.DeleteFunc(l.spans, func(s sample.Span) bool { return l.pause.Has(s.From) })
	default:
		l.prompt = max(l.prompt, e.Arrived)
	}
}

func (l *lagging) add(onset sample.Time, dated sample.Span, arrived sample.Time) {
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
func (l *lagging) noteChanges(e *log.Entry, sensors []sensor) {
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
				l.add(kept[n-1].Farm()-1, sample.Span{From: from - 1, To: ended}, came)
			}
		}
	}
}

// TakeLagging returns, once, the spans in which samples may have been taken that are dated at their start,
// or whose values were in force there. None of those is dated before onset.
func (f *Feed) TakeLagging(now sample.Time) (spans sample.Spans, onset sample.Time) {
	if l := &f.lagging; now-l.since >= explainedWithin {
		spans, l.spans = l.spans, nil
	}
	return spans, f.lagging.onset
}
