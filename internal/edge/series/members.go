package series

import (
	"iter"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// An import may retire a set's last sensors. They keep their places, so whatever moves, sums or carries samples goes by all of those.
// Only what waits for samples, or says that some are missing, goes by the members of that time.

// Memberships has a set's counts through time, the latest first, if it has ever had a retired sensor. It is a string, so that shapes can be compared.
type Memberships string

// Each is the time after which it holds i64, and the count u16.
const membershipSize = 10

// AndBefore adds the count that a set had before all those so far, and after some time.
func (list Memberships) AndBefore(count int, after sample.Time) Memberships {
	return Memberships(le.AppendUint16(le.AppendUint64([]byte(list), uint64(after)), uint16(count)))
}

// All yields each time and its count, the latest first.
func (list Memberships) All() iter.Seq2[sample.Span, int] {
	return func(yield func(sample.Span, int) bool) {
		span := sample.Span{To: sample.Forever}
		for rest := []byte(list); len(rest) > 0; rest, span.To = rest[membershipSize:], span.From {
			if span.From = min(span.To, sample.Time(le.Uint64(rest))); !yield(span, int(le.Uint16(rest[8:]))) {
				return
			}
		}
	}
}

// Since returns when the count last changed, or zero.
func (list Memberships) Since() sample.Time {
	for span := range list.All() {
		return max(0, span.From)
	}
	return 0
}

// Present returns the shape without its retired sensors.
func (shape Shape) Present() Shape {
	for _, count := range shape.Members.All() {
		return shape.of(count)
	}
	return shape
}

func (shape Shape) of(count int) Shape {
	shape.Sensors, shape.Members, shape.all = count, "", ""
	return shape
}

// wasDue reports whether a sensor was in its set for long enough of one of its gaps to have sent a sample.
// A gap begins and ends between two samples' times, so one across a retirement has a sliver of each side.
func (shape Shape) wasDue(sensor int, gap, within sample.Span) bool {
	if shape.all == "" {
		return true
	}
	var retired sample.Spans
	for then, count := range shape.all.All() {
		if count <= sensor {
			retired = retired.Add(then)
		}
	}
	isLong := func(part sample.Span) bool {
		return part == gap || part.Len() > shape.Period && !part.Clip(within).Empty()
	}
	return slices.ContainsFunc(retired.Holes(gap), isLong)
}
