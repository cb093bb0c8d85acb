package ingest

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// unevenFor is how long after its sensors' times have last disagreed a turbine's samples can't vouch for each other.
const unevenFor = sample.Minute

// amends follows how much of its latest hold a gateway has made good (state/holds.go).
// Only samples that come while the hold lasts count, so that no silence which has waited it out is moved afterwards.
type amends struct {
	hold      sample.Span
	byTurbine map[int]*coverage
	// earlier is what any turbine had made good at some time, and messages how many have come since.
	earlier   sample.Spans
	earlierAt sample.Time
	messages  int
}

// coverage is one turbine's.
type coverage struct {
	// spans is the times of its periodic samples that are kept, with the pauses through which it counts as alive.
	spans sample.Spans
	// lately has its latest messages, by rising time of both. It may have sent only some of its sensors for a later time than theirs.
	lately []milestone
	// furthest is how far its samples have come outside holds, and uneven when some were last far behind that, or had no times.
	furthest, uneven sample.Time
	heard            sample.Time
}

type milestone struct{ at, reached sample.Time }

// message is the times of one's periodic samples.
type message []sampled

type sampled struct {
	sample.Span
	turbine   int
	isUntimed bool
}

func messageOf(entries []log.Entry) (m message) {
	for i := range entries {
		if e := &entries[i]; e.Flags == 0 {
			if _, ok := firstSampleOf(e); ok {
				m = append(m, sampled{e.Span, e.Turbine, isUntimed(e)})
			}
		}
	}
	return m
}

func (m message) goesOnFrom(part sampled) bool {
	return slices.ContainsFunc(m, func(next sampled) bool {
		return next.turbine == part.turbine && next.To > part.To && next.From <= part.To+series.AliveGap
	})
}

// isUntimed goes by the first sample of each kind.
func isUntimed(e *log.Entry) bool {
	if e.Form == log.Batch {
		return false
	}
	for _, section := range e.FieldSections {
		if r, ok := firstSample(section); ok && !r.HasTime() {
			return true
		}
	}
	return false
}

// follow takes more of a hold.
func (a *amends) follow(span sample.Span) {
	switch {
	case span.Empty():
	case span.From > a.hold.To:
		a.hold, a.earlier = span, nil
		for _, own := range a.byTurbine {
			own.spans, own.lately = nil, nil
		}
	default:
		a.hold = a.hold.Hull(span)
	}
}

func (a *amends) isOn(now sample.Time) bool { return now <= a.hold.To+restOfFlush }

// bring takes a message that has come. A backlog's samples may come in any order, so only those outside a hold show a clock that is behind.
func (a *amends) bring(now sample.Time, m message) {
	if a.byTurbine == nil {
		a.byTurbine = map[int]*coverage{}
	}
	a.messages++
	isOn := a.isOn(now)
	for _, part := range m {
		if a.byTurbine[part.turbine] == nil {
			a.byTurbine[part.turbine] = new(coverage)
		}
		own := a.byTurbine[part.turbine]
		if own.heard = now; !isOn {
			own.furthest = min(max(own.furthest, part.To), now)
		}
	}
	for _, part := range m {
		if own := a.byTurbine[part.turbine]; part.isUntimed || !isOn && part.To < own.furthest-series.AliveGap && !m.goesOnFrom(part) {
			own.uneven = now
		}
	}
	a.note(now, m)
}

// note reports whether a message counts.
func (a *amends) note(now sample.Time, m message) bool {
	if !a.isOn(now) {
		return false
	}
	reached := map[*coverage]sample.Time{}
	for _, part := range m {
		if own := a.byTurbine[part.turbine]; own != nil {
			reached[own] = max(reached[own], part.To)
		}
	}
	for own, end := range reached {
		for n := len(own.lately); n > 0 && own.lately[n-1].reached >= end; n-- {
			own.lately = own.lately[:n-1]
		}
		own.lately = append(own.lately, milestone{now, end})
	}
	return true
}

// keep takes one that is on two disks.
func (a *amends) keep(now sample.Time, m message) {
	const mostSpans = 64
	if !a.note(now, m) {
		return
	}
	for _, part := range m {
		if own := a.byTurbine[part.turbine]; own != nil && part.To >= a.hold.From-heldAfter-series.AliveGap {
			cover(&own.spans, part.Span)
			own.spans = own.spans[max(0, len(own.spans)-mostSpans):]
		}
	}
}

// cover adds a span, with the pauses beside it through which its source counts as alive.
func cover(covered *sample.Spans, span sample.Span) {
	for _, near := range covered.Clip(sample.Span{From: span.From - series.AliveGap, To: span.To + series.AliveGap}) {
		span = span.Hull(near)
	}
	covered.Put(span)
}

// isEven reports whether a turbine's samples could vouch for each other in a hold that began at some time.
func (a *amends) isEven(turbine int, from sample.Time) bool {
	own := a.byTurbine[turbine]
	return own != nil && own.uneven < from-unevenFor
}

// settled returns what each turbine has covered, as far as all its connections have come. It takes the start of the oldest wait that is under way,
// and a function that gives how far a turbine's samples reach that the gateway may yet send again.
func (a *amends) settled(now, oldest sample.Time, unkept func(turbine int) sample.Time) map[int]sample.Spans {
	if !a.isOn(now-restOfFlush) || oldest < a.hold.From {
		return nil
	}
	good := map[int]sample.Spans{}
	var ofAny sample.Spans
	for turbine, own := range a.byTurbine {
		own.lately = slices.DeleteFunc(own.lately, func(one milestone) bool { return one.at < oldest-restOfFlush })
		span := sample.Span{From: a.hold.From - heldAfter, To: min(a.hold.To, unkept(turbine))}
		if len(own.lately) > 0 {
			span.To = min(span.To, own.lately[0].reached)
		}
		if a.isEven(turbine, a.hold.From) {
			good[turbine] = own.spans.Clip(span)
			ofAny = ofAny.Union(good[turbine])
		}
	}
	// A turbine that has stopped makes nothing good. The others do so for it, once it has long had its turn.
	if a.earlier == nil || now-a.earlierAt >= longestRetry && a.messages >= 2*len(a.byTurbine) {
		for turbine, own := range a.byTurbine {
			if own.heard < a.earlierAt && unkept(turbine) >= now {
				good[turbine] = good[turbine].Union(a.earlier)
			}
		}
		a.earlier, a.earlierAt, a.messages = ofAny, now, 0
	}
	return good
}

// MadeGoodIn returns what some periodic kinds have made good of a hold, by the logs. That is for a gateway that has gone on at another edge.
func MadeGoodIn(hold sample.Span, turbine int, kinds sample.Kinds, gather func(log.Query) []log.Entry) (covered sample.Spans) {
	hold.From -= heldAfter
	near := sample.Span{From: hold.From - series.AliveGap, To: hold.To}
	for _, e := range gather(log.Query{Turbine: turbine, Kinds: kinds, Span: near, ArrivedBy: hold.To, Bare: true, Unchecked: true}) {
		if e.Flags == 0 && e.Arrived <= hold.To { // Release 0.6.0 gives the later ones too.
			cover(&covered, e.Span)
		}
	}
	return covered.Clip(hold)
}
