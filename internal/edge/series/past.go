package series

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// A sensor's past goes with it to a new id. Otherwise an import would start its rules' windows, holds and waits for clearing afresh.

// Succession is an import that gave a turbine a kind in place of others.
type Succession struct {
	Kind sample.KindID
	// The turbine lacked it in Span, which ends with the import, and then had it up to Until.
	Span  sample.Span
	Until sample.Time
	From  []Forerunner
}

// Forerunner is a kind that has left some of its sensors to another.
type Forerunner struct {
	Shape Shape
	Heirs Heirs
	// ReadAlike lists the sensors that edges read just as they read the heirs.
	ReadAlike []int
}

// Past returns the time that is read from the forerunners. An id that comes back has its values again only after the import's instant.
// Both ends move, or two ids would be read from each other for that instant.
func (s *Succession) Past() sample.Span { return sample.Span{From: s.Span.From + 1, To: s.Span.To + 1} }

// Newcomers returns a kind's sensors that have no forerunner, as their own heirs.
func (s *Succession) Newcomers(shape Shape) Heirs {
	newcomers := selves(shape.Present())
	for _, from := range s.From {
		for _, heir := range from.Heirs {
			delete(newcomers, heir.Index)
		}
	}
	return newcomers
}

func selves(shape Shape) Heirs {
	all := Heirs{}
	for i := range shape.Sensors {
		all[i] = catalog.Sensor{Kind: shape.Kind, Index: i}
	}
	return all
}

// Fill takes a stretch of the kind, and each forerunner's of the part that lies before the import.
// Those count, except where they lack something and a periodic kind lacks nothing. An inherited value knows nothing of its earlier gaps.
func (s *Succession) Fill(own *Stretch, shape Shape, past []Stretch) Stretch {
	var shares []share
	taken := sample.Spans{}.Add(own.Span.Clip(s.Past()))
	for i := range past {
		shares = append(shares, share{&past[i], s.From[i].Heirs})
		if !shape.OnChange {
			taken = taken.Minus(past[i].holed(true).Minus(own.holed(true)))
		}
	}
	if newcomers := s.Newcomers(shape); len(newcomers) > 0 {
		shares = append(shares, share{own, newcomers})
	}
	var parts []Stretch
	for _, span := range taken {
		parts = append(parts, sideBySide(span, shares...))
	}
	for _, span := range taken.Holes(own.Span) {
		parts = append(parts, sideBySide(span, share{own, selves(shape)}))
	}
	slices.SortFunc(parts, func(a, b Stretch) int { return cmp.Compare(a.Span.From, b.Span.From) })
	return joined(parts)
}

// holed returns where the stretch lacks all its sensors or, with some, any.
func (s *Stretch) holed(some bool) (spans sample.Spans) {
	for _, hole := range s.Holes {
		if some || !hole.Some {
			spans.Put(hole.Span)
		}
	}
	return spans
}

// share is what one stretch gives to another.
type share struct {
	*Stretch
	heirs Heirs
}

// sideBySide makes a span of one stretch from shares of different sensors.
func sideBySide(span sample.Span, shares ...share) Stretch {
	all, blank := Stretch{Span: span}, sample.Spans{span}
	for _, s := range shares {
		all.Runs, all.Heard = s.heirs.appendRuns(all.Runs, s.Runs, span), s.heirs.appendRuns(all.Heard, s.Hearings(), span)
		s.copyNotes(&all)
		blank = blank.Minus(s.holed(false).Holes(span))
	}
	slices.SortFunc(all.Holes, func(a, b Hole) int { return cmp.Compare(a.Span.From, b.Span.From) })
	all.Holes = mark(all.Holes, blank.Holes(span), func(h *Hole) { h.Some = true })
	all.Caveats = all.Caveats.Joined()
	if !all.HeardApart {
		all.Heard = nil
	}
	return all
}

// copyNotes adds all but the samples to a stretch. Where two shares have a hole, the first gives its reason.
func (s share) copyNotes(to *Stretch) {
	explained := to.holed(true)
	for _, hole := range s.Holes {
		for _, hole.Span = range explained.Holes(hole.Span.Clip(to.Span)) {
			to.Holes = append(to.Holes, hole)
		}
	}
	for _, silence := range s.Silences {
		for _, i := range s.heirs.indexes(silence.First, silence.Count) {
			to.Silences = appendSilence(to.Silences, i, silence.Spans.Clip(to.Span))
		}
	}
	for _, caveat := range s.Caveats.Within(to.Span) {
		for _, i := range s.heirs.indexes(caveat.First, caveat.Count) {
			caveat.First, caveat.Count = i, 1
			to.Caveats = append(to.Caveats, caveat)
		}
	}
	to.Emptied, to.HeardApart = to.Emptied.Union(s.Emptied.Clip(to.Span)), to.HeardApart || s.HeardApart
}
