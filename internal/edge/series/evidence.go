package series

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// To date a sample costs fifty times as much as to read it. So a Correction first looks for anything that a right clock can't have sent.

// hasEvidence goes by the entries' headers first, and then by each sensor's stamps. If it finds none, it says whether more might yet come to light.
func (c *corrector) hasEvidence(shapes []Shape) bool {
	var search Search
	isEvident := IsEvident(nil, c.lineages, c.terms) || slices.ContainsFunc(c.entries, isOdd)
	if isEvident || search.finds(c.entries, shapes, sample.Span{From: -sample.Forever, To: sample.Forever}, c.terms) {
		return true
	}
	found, unsettled := search.End()
	c.Unsettled = unsettled && !found
	return found
}

// IsEvident reports whether a turbine's field entries must be dated, whatever their data.
func IsEvident(headers []log.Entry, lineages Lineages, terms dating.Terms) bool {
	return len(terms.Clocks) > 0 || lineages.Kinds() != "" || slices.ContainsFunc(headers, func(e log.Entry) bool { return isOdd(&e) })
}

func isOdd(e *log.Entry) bool {
	return e.Flags&log.Void != 0 || e.Timing != "" || dating.InFuture(e.Arrived-e.Span.To, 0)
}

// Search looks for evidence in the data of entries that are not evident, a slice of their stamps at a time. A resend lies in the same
// slice as its first copy, so only a little of each sensor is kept from one to the next. The zero Search has seen nothing.
type Search struct {
	sensors map[sample.KindID][]searched
}

// searched follows one sensor.
type searched struct {
	dating.Stamps
	resentAt sample.Time // When the last resend came.
}

// sliced is a sample of the slice at hand, with the place of its entry in the order of arrival, and its own among the sensor's.
type sliced struct {
	stamp        sample.Time
	says         uint64
	entry, place int32
}

// Finds takes the next slice, and all the entries that meet it, in any order. It is of no more use once it has found some.
func (s *Search) Finds(entries []log.Entry, shapes []Shape, slice sample.Span, terms dating.Terms) bool {
	return s.finds(asTheyCame(entries), shapes, slice, terms)
}

func (s *Search) finds(all []*log.Entry, shapes []Shape, slice sample.Span, terms dating.Terms) bool {
	if s.sensors == nil {
		s.sensors = map[sample.KindID][]searched{}
	}
	var samples [][]sliced // Each sensor's, for the kind at hand.
	for _, shape := range shapes {
		terms.Pause()
		if s.sensors[shape.Kind] == nil && !shape.OnChange {
			s.sensors[shape.Kind] = make([]searched, shape.Sensors)
		}
		sensors := s.sensors[shape.Kind]
		samples = slices.Grow(samples[:0], len(sensors))[:len(sensors)]
		for i := range samples {
			samples[i] = samples[i][:0]
		}
		entries, repeated := standing(all, shape.Kind)
		for i, e := range entries {
			if !sliceUp(samples, e, int32(i), shape.Kind, slice) {
				return true
			}
		}
		for i := range sensors {
			if sensors[i].finds(samples[i], entries, shape.Period) {
				return true
			}
		}
		if slices.ContainsFunc(repeated, func(l logged) bool { return l.Offset != 0 && l.Mode != lived }) { // That one's is its length.
			return true
		}
	}
	return false
}

// sliceUp adds an entry's samples of a slice to their sensors'. It reports false if some have an offset, or follow one of a later slice.
func sliceUp(samples [][]sliced, e *log.Entry, place int32, kind sample.KindID, slice sample.Span) bool {
	beyond := -1 // The last sensor that has had a sample of a later slice.
	for r := range readingsOf(e, kind) {
		switch sensor := int(r.Sensor); {
		case r.Offset != 0:
			return false
		case !r.HasTime() || sensor >= len(samples) || r.Time <= slice.From:
		case r.Time > slice.To:
			beyond = sensor
		case beyond == sensor:
			return false
		default:
			samples[sensor] = append(samples[sensor], sliced{r.Time, r.says(), place, int32(len(samples[sensor]))})
		}
	}
	return true
}

// finds takes the sensor's samples of a slice, as they came.
func (s *searched) finds(samples []sliced, entries []*log.Entry, period sample.Time) bool {
	inOrder := func(a, b sliced) int { return cmp.Or(cmp.Compare(a.stamp, b.stamp), cmp.Compare(a.place, b.place)) }
	if !slices.IsSortedFunc(samples, inOrder) {
		slices.SortFunc(samples, inOrder)
	}
	var first *sliced // The first copy of the last stamp.
	for i := range samples {
		one, e := &samples[i], entries[samples[i].entry]
		cameTogether := first != nil && entries[first.entry].Arrived == e.Arrived
		if first != nil && one.stamp == first.stamp {
			if s.resentAt = max(s.resentAt, e.Arrived); one.says != first.says || cameTogether {
				return true
			}
			continue
		}
		if cameTogether && one.place < first.place || s.Add(&dating.Sample{Stamp: one.stamp, Arrived: e.Arrived, Paced: e.Paced, InOrder: e.InOrder}, period) {
			return true
		}
		first = one
	}
	return false
}

// End reports whether the last messages are evidence and, if not, whether more might yet come to light.
func (s *Search) End() (found, unsettled bool) {
	for _, sensors := range s.sensors {
		for i := range sensors {
			isEvidence, mayBe := sensors[i].End()
			// A steady sensor's second run begins as a resend does.
			found, unsettled = found || isEvidence, unsettled || mayBe || sensors[i].resentAt > sensors[i].Arrived()
		}
	}
	return found, unsettled
}

// Clone returns one that can go on by itself.
func (s *Search) Clone() Search {
	clone := Search{sensors: map[sample.KindID][]searched{}}
	for kind, sensors := range s.sensors {
		clone.sensors[kind] = slices.Clone(sensors)
		for i := range sensors {
			clone.sensors[kind][i].Stamps = sensors[i].Clone()
		}
	}
	return clone
}
