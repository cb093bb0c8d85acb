package ingest

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// amends follows how much of its latest hold a gateway has made good (state/holds.go).
// Only samples that come while the hold lasts count, so that no silence which has waited it out is moved afterwards.
type amends struct {
	hold sample.Span
	// covered is the times of its periodic samples that are kept, with the pauses through which it counts as alive.
	covered sample.Spans
	// lately has its latest messages, by rising time of both. It may have sent only some of the sensors for a later time than theirs.
	lately []milestone
}

type milestone struct{ at, reached sample.Time }

// message is the times of one's periodic samples.
type message []sampled

type sampled struct {
	sample.Span
	turbine int
}

func messageOf(entries []log.Entry) (m message) {
	for i := range entries {
		if e := &entries[i]; e.Flags == 0 {
			if _, ok := firstSampleOf(e); ok {
				m = append(m, sampled{e.Span, e.Turbine})
			}
		}
	}
	return m
}

// reached goes by the turbine that has come least far.
func (m message) reached() sample.Time {
	byTurbine := map[int]sample.Time{}
	for _, part := range m {
		byTurbine[part.turbine] = max(byTurbine[part.turbine], part.To)
	}
	return slices.Min(slices.Collect(maps.Values(byTurbine)))
}

// follow takes more of a hold.
func (a *amends) follow(span sample.Span) {
	switch {
	case span.Empty():
	case span.From > a.hold.To:
		*a = amends{hold: span}
	default:
		a.hold = a.hold.Hull(span)
	}
}

func (a *amends) isOn(now sample.Time) bool { return now <= a.hold.To+restOfFlush }

// note takes a message that has come, and reports whether it counts.
func (a *amends) note(now sample.Time, m message) bool {
	if len(m) == 0 || !a.isOn(now) {
		return false
	}
	reached := m.reached()
	for n := len(a.lately); n > 0 && a.lately[n-1].reached >= reached; n-- {
		a.lately = a.lately[:n-1]
	}
	a.lately = append(a.lately, milestone{now, reached})
	return true
}

// keep takes one that is on two disks.
func (a *amends) keep(now sample.Time, m message) {
	const mostSpans = 64
	if !a.note(now, m) {
		return
	}
	for _, part := range m {
		if part.To >= a.hold.From-heldAfter-series.AliveGap {
			cover(&a.covered, part.Span)
		}
	}
	a.covered = a.covered[max(0, len(a.covered)-mostSpans):]
}

// cover adds a span, with the pauses beside it through which its source counts as alive.
func cover(covered *sample.Spans, span sample.Span) {
	for _, near := range covered.Clip(sample.Span{From: span.From - series.AliveGap, To: span.To + series.AliveGap}) {
		span = span.Hull(near)
	}
	covered.Put(span)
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

// settled returns what is covered, as far as all the gateway's connections have come. It takes the start of the oldest wait that is under way.
func (a *amends) settled(now, oldest sample.Time) sample.Spans {
	for len(a.lately) > 0 && a.lately[0].at < oldest-restOfFlush {
		a.lately = a.lately[1:]
	}
	if !a.isOn(now - restOfFlush) {
		a.covered, a.lately = nil, nil
	}
	if len(a.covered) == 0 || oldest < a.hold.From {
		return nil
	}
	span := sample.Span{From: a.hold.From - heldAfter, To: a.hold.To}
	if len(a.lately) > 0 {
		span.To = min(span.To, a.lately[0].reached)
	}
	return a.covered.Clip(span)
}
