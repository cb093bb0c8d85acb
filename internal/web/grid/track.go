package grid

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// track is what all the snapshots together have of one stream.
type track struct {
	kind   *catalog.Kind
	points []sample.Point // By rising time, the bad ones too.
	saved  sample.Spans   // Where it lacks none.
}

// add takes from one snapshot's points, which lack none in whole, those of the time that is new.
func (t *track) add(points []sample.Point, whole sample.Spans, window sample.Span) {
	fresh := whole.Clip(window).Minus(t.saved)
	for i, p := range points {
		if fresh.Covers(instant(p.Time)) {
			t.points = append(t.points, p)
		}
		for _, span := range fresh {
			stands := t.kind.OnChange && p.Time <= span.From && (i+1 == len(points) || points[i+1].Time > span.From+1)
			if stands && whole.Covers(sample.Span{From: p.Time, To: span.To}) {
				held := p
				held.Time = span.From + 1
				t.points = append(t.points, held)
			}
		}
	}
	slices.SortStableFunc(t.points, func(a, b sample.Point) int { return cmp.Compare(a.Time, b.Time) })
	t.saved = t.saved.Union(fresh)
}

func instant(t sample.Time) sample.Span { return sample.Span{From: t - 1, To: t} }

// stretch is a value, which is known to have stood from one time until just before another.
type stretch struct {
	from, to sample.Time
	value    float64
}

// stretches returns those of the good values, and the time that bad ones took. No value stands across a gap.
func (t *track) stretches() (good []stretch, bad sample.Spans) {
	saved := t.saved
	for i, p := range t.points {
		for saved[0].To < p.Time {
			saved = saved[1:]
		}
		to := p.Time + 1
		if i+1 < len(t.points) && saved[0].Has(t.points[i+1].Time) {
			to = t.points[i+1].Time
		} else if t.kind.OnChange || !p.IsGood() {
			to = saved[0].To + 1
		}
		if p.IsGood() {
			good = append(good, stretch{p.Time, to, p.Value})
		} else {
			bad.Put(sample.Span{From: p.Time - 1, To: to - 1})
		}
	}
	return good, bad
}

// signal is a track, ready to be measured.
type signal struct {
	unit      string
	stretches []stretch
	known     sample.Spans
	interval  sample.Time // The usual time between samples, unless it reports on change.
	idle      float64     // Of a power.
	faults    []plan.Test
}

// without returns the signal as if some values were bad.
func (s signal) without(isBad func(float64) bool) signal {
	var bad sample.Spans
	s.stretches = slices.DeleteFunc(slices.Clone(s.stretches), func(one stretch) bool {
		if !isBad(one.value) {
			return false
		}
		bad.Put(sample.Span{From: one.from - 1, To: one.to - 1})
		return true
	})
	s.known = s.known.Minus(bad)
	return s
}

// bridged has a low value stand across a short gap to the next low one, as it does between the samples of a sensor that is so slow.
func (s signal) bridged(longest sample.Time, isLow func(float64) bool) signal {
	s.stretches = slices.Clone(s.stretches)
	for i := 1; i < len(s.stretches); i++ {
		if last, next := &s.stretches[i-1], s.stretches[i]; next.from-last.to < longest && isLow(last.value) && isLow(next.value) {
			last.to = next.from
		}
	}
	return s
}

func (t *track) signal() (s signal, bad sample.Spans) {
	s.unit, s.idle = t.kind.Unit, idlePower(t.kind)
	if s.stretches, bad = t.stretches(); !t.kind.OnChange && len(s.stretches) > 0 {
		middle := slices.SortedFunc(slices.Values(s.stretches), func(a, b stretch) int { return cmp.Compare(a.to-a.from, b.to-b.from) })[len(s.stretches)/2]
		s.interval = middle.to - middle.from
	}
	for _, span := range t.saved {
		i, _ := slices.BinarySearchFunc(t.points, span.From+1, func(p sample.Point, at sample.Time) int { return cmp.Compare(p.Time, at) })
		if i == len(t.points) || !span.Has(t.points[i].Time) {
			bad.Put(span)
		} else if t.kind.OnChange {
			bad.Put(sample.Span{From: span.From, To: t.points[i].Time - 1})
		}
	}
	s.known = t.saved.Minus(bad)
	return s, bad
}

// median weighs each value by how long it stood in a span. It needs levelTime of values.
func (s signal) median(from, to sample.Time) (median float64, ok bool) {
	var within []stretch
	var total, below sample.Time
	for _, one := range s.stretches {
		if one.from, one.to = max(one.from, from), min(one.to, to); one.from < one.to {
			within, total = append(within, one), total+one.to-one.from
		}
	}
	slices.SortFunc(within, func(a, b stretch) int { return cmp.Compare(a.value, b.value) })
	for _, one := range within {
		if below += one.to - one.from; total >= levelTime && 2*below > total {
			return one.value, true
		}
	}
	return 0, false
}
