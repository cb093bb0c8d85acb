package presence

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// Listened returns the parts of a span that count towards a silence. The farm had so many edges then,
// and is known to have listened up to the span's start. It listens
//
//   - while some edge hears a gateway, another edge or headquarters;
//   - from then on, for as long as most of its edges run. Silence goes by arrivals, so a network that fails excuses none;
//   - and in the moment that gateways take to go from one running edge to another.
//
// So an edge that runs on alone, and hears nobody, shows nothing. Nor do edges that start into a dead network.
func (d Diary) Listened(span sample.Span, edges int) sample.Spans {
	var heard sample.Spans
	for _, life := range d {
		heard = heard.Union(life.Heard.Clip(span))
	}
	running := d.running(span)
	for _, quiet := range heard.Holes(span) {
		if most := running.Over(edges / 2).Clip(quiet); len(most) > 0 && most[0].From == quiet.From {
			heard = heard.Add(most[0])
		}
	}
	for _, left := range heard.Holes(span) {
		if left.Len() <= Roaming && running.Over(0).Covers(left) {
			heard = heard.Add(left)
		}
	}
	return heard
}

// Headcount has, at each index, when something held of more edges than that.
type Headcount []sample.Spans

// Over returns when it held of more than some.
func (h Headcount) Over(edges int) sample.Spans {
	if edges >= len(h) {
		return nil
	}
	return h[edges]
}

func (d Diary) running(span sample.Span) Headcount {
	byEdge := map[string]sample.Spans{}
	for _, life := range d {
		byEdge[life.Edge] = byEdge[life.Edge].Union(life.Ran.Clip(span))
	}
	return CountHeads(byEdge)
}

// CountHeads takes when something held of each edge.
func CountHeads(byEdge map[string]sample.Spans) Headcount {
	count := make(Headcount, len(byEdge))
	for _, edge := range slices.Sorted(maps.Keys(byEdge)) {
		carried := byEdge[edge]
		for i := range count {
			count[i], carried = count[i].Union(carried), carried.Minus(carried.Minus(count[i]))
		}
	}
	return count
}
