package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Rate is the period that the catalogues of some time declare for a group.
type Rate struct {
	Span   sample.Span
	Period sample.Time
}

// Rates covers all time in rising order, for a group whose rate an import has changed. It is nil for any other.
type Rates []Rate

// Slowest returns the shape that needs the most entries around a span.
func (rates Rates) Slowest(shape Shape) Shape {
	for _, r := range rates {
		shape.Period = max(shape.Period, r.Period)
	}
	return shape
}

// Read is the package's Read, with each time's holes found by the rate and the members of that time.
func (rates Rates) Read(entries []log.Entry, shape Shape, span sample.Span, heard bool) Stretch {
	var parts []Stretch
	most := 0 // Of this time and all later ones.
	for then, count := range shape.Members.All() {
		part := span.Clip(then)
		if most = max(most, count); part.Empty() {
			continue
		}
		narrowed := shape.of(count)
		narrowed.all = shape.Members
		stretch := rates.Read(entries, narrowed, part, heard)
		if most > count {
			stretch = withReturned(stretch, rates.Read(entries, shape.of(most), part, heard), shape, count)
		}
		if beyond := batchesBeyond(entries, shape, most); len(beyond) > 0 {
			stretch = withReturned(stretch, rates.Read(beyond, shape.of(shape.Sensors), part, heard), shape, most)
		}
		parts = slices.Insert(parts, 0, stretch)
	}
	if parts != nil {
		return joined(parts)
	}
	for _, r := range rates {
		if part := span.Clip(r.Span); !part.Empty() {
			shape.Period = r.Period
			parts = append(parts, Read(entries, shape, part, heard))
		}
	}
	if parts == nil {
		return Read(entries, shape, span, heard)
	}
	return joined(parts)
}
