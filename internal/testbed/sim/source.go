package sim

import (
	"iter"

	"github.com/windsnap/windsnap/internal/sample"
)

// Lost returns the part of a span for which the source never sends a kind's samples.
func (t *Turbine) Lost(kind sample.KindID, span sample.Span) sample.Spans {
	var lost sample.Spans
	for _, e := range t.Events() {
		if e.stopsSource() || e.Type == Gap && (e.Kind == "" || e.Kind == t.model.cat.Kinds[kind].Name) {
			lost = lost.Add(e.span().Clip(span))
		}
	}
	return lost
}

// stopsSource reports whether the source makes no batches during the event.
func (e *Event) stopsSource() bool { return e.Type == Reboot || e.Type == Silence || e.Type == Death }

// Layout ranges over the runs that the turbine sends for a kind in a span, without
// their values.
func (t *Turbine) Layout(kind sample.KindID, span sample.Span) iter.Seq[sample.Run] {
	return t.layout(kind, t.Phase, span)
}

// layout is Layout for sensors that are scanned at some phase.
func (t *Turbine) layout(kind sample.KindID, phase sample.Time, span sample.Span) iter.Seq[sample.Run] {
	return func(yield func(sample.Run) bool) {
		step := t.Step(kind)
		for _, part := range t.Lost(kind, span).Holes(span) {
			start := tickAfter(part.From, phase, step)
			if start > part.To {
				continue
			}
			incarnation, boot := t.bootBefore(start)
			if !yield(sample.Run{
				Kind: kind, Sensors: t.model.cat.Kinds[kind].Count, Count: int((part.To-start)/step) + 1,
				Incarnation: incarnation, Seq: uint64((start - tickAfter(boot-1, phase, step)) / step), Start: start, Step: step,
			}) {
				return
			}
		}
	}
}

// bootBefore returns the incarnation at an instant, and when it began. The first began in 1970.
func (t *Turbine) bootBefore(at sample.Time) (incarnation uint32, boot sample.Time) {
	incarnation = 1
	for _, e := range t.Events() {
		if e.Type == Reboot && e.At <= at {
			incarnation, boot = incarnation+1, max(boot, e.At+e.For)
		}
	}
	return incarnation, boot
}

// TimeOf returns the true time of the sample with a sequence number. It is how to
// match up samples whose source clock was wrong.
func (t *Turbine) TimeOf(kind sample.KindID, incarnation uint32, seq uint64) sample.Time {
	var boot sample.Time
	for _, e := range t.Events() {
		if e.Type == Reboot && incarnation > 1 {
			incarnation, boot = incarnation-1, max(boot, e.At+e.For)
		}
	}
	return t.SampleAt(kind, boot) + sample.Time(seq)*t.Step(kind)
}

// SourceTime returns what the source's clock stamps on a sample. A clock steps
// between two batches: the batch that holds the event's time is the first to show it.
func (t *Turbine) SourceTime(at sample.Time) sample.Time {
	var ahead sample.Time
	for _, e := range t.Events() {
		if e.Type == Clock && e.At <= t.BatchEnd(at) {
			ahead = sample.Time(e.Value * float64(sample.Second))
		}
	}
	return at + ahead
}
