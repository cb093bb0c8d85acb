// Package recorder is the last stage of every channel that a cut has in scope. It keeps what a channel
// brings between two markers, until the uplink takes it as a piece.
//
// It knows of no cut and can read no log: a span is recorded because markers enclosed it, and for
// no other reason. For example, a channel that brings
//
//	data (0,1]   open at 1   data (1,2]   marker at 2   data (2,3]   close at 3   data (3,4]
//
// leaves two sections, (1,2] and (2,3]. A piece's digest comes from its markers and not from its samples,
// so headquarters notices a sample that was lost or changed at any point after the source stage.
//
// Sections are only in memory. The logs keep what open cuts want, and a source stage sends its markers
// again for a span that was dropped here, or lost in a restart.
package recorder

import (
	"cmp"
	"container/list"
	"maps"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Sections that the uplink doesn't take are dropped after keepFor, or sooner above usualBytes, which is minutes of the link.
// Those of a group that it is waiting for stay up to maxBytes.
const (
	keepFor              = 3 * sample.Minute
	usualBytes, maxBytes = 32 << 20, 256 << 20
)

// Channel names one ordered flow of data and markers. A group may have several at once.
type Channel struct {
	Group  sample.Group
	Number uint64
}

// Marker is a source stage's word on a channel.
type Marker struct {
	Opens, Closes bool
	// Position says that the channel has brought all its data up to this time.
	Position sample.Time
	// Digest is that of the data since the marker before, which was at Follows.
	Follows sample.Time
	Digest  uint64
	Edition uint64
	Sent    sample.Time
}

// section is what came between two markers.
type section struct {
	group sample.Group
	place *list.Element // In byAge.
	span  sample.Span
	runs  []byte
	gaps  []records.Gap
	mark  records.Mark
	// taken is the part that has gone to the uplink.
	taken sample.Spans
}

// Recorder is safe for concurrent use.
type Recorder struct {
	self string

	mu       sync.Mutex
	open     map[Channel]*section // The one that each open channel is filling.
	sections map[sample.Group][]*section
	byAge    list.List // Of all those.
	bytes    int
	awaited  map[sample.Group]bool // The last Take found some of its span missing.
}

// New returns the recorder of an edge.
func New(self string) *Recorder {
	return &Recorder{self: self, open: map[Channel]*section{}, sections: map[sample.Group][]*section{}, awaited: map[sample.Group]bool{}}
}

// Data takes samples from a channel, and the gaps among them. Outside markers they are dropped.
func (r *Recorder) Data(c Channel, runs []byte, gaps []records.Gap) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s := r.open[c]; s != nil {
		s.runs = append(s.runs, runs...)
		s.gaps = append(s.gaps, gaps...)
	}
}

// Marker takes a marker from a channel.
func (r *Recorder) Marker(c Channel, m Marker) {
	r.mu.Lock()
	defer r.mu.Unlock()
	filled := r.open[c]
	delete(r.open, c)
	next := &section{group: c.Group, span: sample.Span{From: m.Position}, mark: records.Mark{By: r.self, Opened: m.Sent}}
	if m.Opens {
		r.open[c] = next
		return
	}
	if filled == nil {
		return
	}
	filled.span.To = m.Position
	filled.mark.Digest, filled.mark.Edition, filled.mark.Closed = m.Digest, m.Edition, m.Sent
	if m.Follows == filled.span.From { // Otherwise a marker between them was lost, and with it some of the digest.
		r.sections[c.Group] = append(r.sections[c.Group], filled)
		filled.place = r.byAge.PushBack(filled)
		r.bytes += len(filled.runs)
	}
	if !m.Closes {
		next.mark.Opened = filled.mark.Opened
		r.open[c] = next
	}
}

// Recording is one span of a group, as its markers enclosed it.
type Recording struct {
	Runs []byte
	Gaps []records.Gap
	Mark records.Mark
}

// share is the part of a section that a recording is made of.
type share struct {
	*section
	part sample.Span
}

// Take hands over a span, from sections of at least some edition, and forgets it.
// If any of it has not been recorded, it returns that instead.
func (r *Recorder) Take(g sample.Group, span sample.Span, edition uint64) (*Recording, sample.Spans) {
	r.mu.Lock()
	var shares []share
	var found sample.Spans
	for _, s := range slices.Backward(r.sections[g]) {
		within := s.span.Clip(span)
		if within.Empty() || s.mark.Edition < edition {
			continue
		}
		for _, part := range found.Holes(within).Minus(s.taken) {
			shares = append(shares, share{s, part})
			found = found.Add(part)
		}
	}
	missing := found.Holes(span)
	if r.awaited[g] = len(missing) > 0; !r.awaited[g] {
		r.forget(g, span)
	}
	r.mu.Unlock()
	if len(missing) > 0 {
		return nil, missing
	}
	return join(shares), nil
}

// Forget drops what has been recorded of a span.
func (r *Recorder) Forget(g sample.Group, span sample.Span) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.forget(g, span)
}

func (r *Recorder) forget(g sample.Group, span sample.Span) {
	r.drop(g, func(s *section) bool {
		s.taken = s.taken.Add(span.Clip(s.span))
		return s.taken.Covers(s.span)
	})
}

func (r *Recorder) drop(g sample.Group, spent func(*section) bool) {
	r.sections[g] = slices.DeleteFunc(r.sections[g], func(s *section) bool {
		gone := spent(s)
		if gone {
			r.bytes -= len(s.runs)
			r.byAge.Remove(s.place)
		}
		return gone
	})
	if len(r.sections[g]) == 0 {
		delete(r.sections, g)
	}
}

func join(shares []share) *Recording {
	slices.SortFunc(shares, func(a, b share) int { return cmp.Compare(a.part.From, b.part.From) })
	out := &Recording{Mark: shares[0].mark}
	out.Mark.Digest = 0
	var runs sample.Builder
	notes := map[records.Reason]sample.Spans{}
	var caveats records.Caveats
	for _, s := range shares {
		caveats = append(caveats, records.CaveatsIn(s.gaps).Within(s.part)...)
		for whole := range sample.Runs(s.runs) {
			part := whole.Clip(s.part)
			runs.Add(&part)
		}
		for _, gap := range s.gaps {
			if !gap.IsNote() {
				gap.Span = gap.Span.Clip(s.part)
				out.Gaps = addGap(out.Gaps, gap)
			} else if span := gap.Unknown.Span.Clip(s.part); !span.Empty() {
				notes[gap.Reason] = notes[gap.Reason].Add(span)
			}
		}
		// What is left of the marker's digest, once the samples that stay behind are taken out.
		out.Mark.Digest += s.mark.Digest
		for _, rest := range (sample.Spans{s.part}).Holes(s.span) {
			out.Mark.Digest -= sample.Digest(s.runs, rest)
		}
		out.Mark.Edition = min(out.Mark.Edition, s.mark.Edition)
		out.Mark.Opened = min(out.Mark.Opened, s.mark.Opened)
		out.Mark.Closed = max(out.Mark.Closed, s.mark.Closed)
	}
	for _, reason := range slices.Sorted(maps.Keys(notes)) {
		for _, span := range notes[reason] {
			out.Gaps = append(out.Gaps, records.Note(span, reason))
		}
	}
	out.Gaps = append(out.Gaps, caveats.Joined().Notes()...)
	out.Runs = runs.Bytes()
	return out
}

func addGap(gaps []records.Gap, gap records.Gap) []records.Gap {
	if gap.Span.Empty() {
		return gaps
	}
	if n := len(gaps); n > 0 {
		last := &gaps[n-1]
		if last.Span.To == gap.Span.From && last.Reason == gap.Reason && last.Detail == gap.Detail && last.Open == gap.Open && last.Doubted == gap.Doubted {
			last.Span.To = gap.Span.To
			return gaps
		}
	}
	return append(gaps, gap)
}

// Trim drops old sections, and returns the bytes that are left.
func (r *Recorder) Trim(now sample.Time) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	for e := r.byAge.Front(); e != nil; {
		s := e.Value.(*section)
		e = e.Next()
		mustGo := now-s.mark.Closed > keepFor || r.bytes > maxBytes
		if !mustGo && r.bytes <= usualBytes {
			break
		}
		if mustGo || !r.awaited[s.group] {
			r.drop(s.group, func(other *section) bool { return other == s })
		}
	}
	return r.bytes
}

// Crowded reports whether more would soon push other sections out.
func (r *Recorder) Crowded() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.bytes >= usualBytes/2
}
