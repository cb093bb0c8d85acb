package log

import (
	"sort"

	"github.com/windsnap/windsnap/internal/sample"
)

// horizon bounds what a segment and all before it have. An hour can be thousands of segments, and most reads want only the last few.
type horizon struct {
	through sample.Time // No entry ends or arrived later.
	// lasting has the kinds of the entries that stay in force. None of those ends after lastingThrough.
	lasting        sample.Kinds
	lastingThrough sample.Time
}

func (h *horizon) add(p *part) {
	h.through = max(h.through, lastOf(p.Spans), p.Arrived.To)
	h.lasting, h.lastingThrough = with(h.lasting, p.Lasting), max(h.lastingThrough, p.LastingSpan.To)
}

// follow makes a segment the newest. The caller holds l.mu.
func (l *Log) follow(s *segment) {
	if before := l.newest(); before != nil {
		s.horizon = before.horizon
	}
	for _, p := range s.parts {
		s.horizon.add(p)
	}
	l.segments = append(l.segments, s)
}

// bearing leaves out the first of some segments, as far as they have nothing to say of the span.
func (r *reading) bearing(segments []*segment) []*segment {
	return segments[sort.Search(len(segments), func(i int) bool {
		h := &segments[i].horizon
		return h.through > min(r.Span.From, r.Span.To) || r.latest.inForce(segments[i].last, h.lastingThrough, both(h.lasting, r.Kinds)) != ""
	}):]
}
