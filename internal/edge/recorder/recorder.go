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

// Recorder is safe for concurrent use.
type Recorder struct {
	self string

	mu      sync.Mutex
	open    map[Channel]*intake
	reels   map[sample.Group][]*reel // In the order in which their sections came.
	byAge   list.List                // Of all those.
	bytes   int
	awaited map[sample.Group]bool // The last Take found some of its span missing.
}

// New returns the recorder of an edge.
func New(self string) *Recorder {
	return &Recorder{self: self, open: map[Channel]*intake{}, reels: map[sample.Group][]*reel{}, awaited: map[sample.Group]bool{}}
}

// Data copies samples from a channel, and the gaps among them. Outside markers they are dropped.
func (r *Recorder) Data(c Channel, runs []byte, gaps []records.Gap) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if in := r.open[c]; in != nil {
		in.runs, in.gaps = append(in.runs, runs...), append(in.gaps, gaps...)
	}
}

// Marker takes a marker from a channel.
func (r *Recorder) Marker(c Channel, m Marker) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if m.Opens {
		r.open[c] = &intake{from: m.Position, opened: m.Sent}
		return
	}
	in := r.open[c]
	if in == nil {
		return
	}
	if m.Follows == in.from {
		r.keep(c.Group, in, m)
	} else { // A marker between them was lost, and with it some of the digest.
		in.last = nil
	}
	if in.from, in.runs, in.gaps = m.Position, in.runs[:0], in.gaps[:0]; m.Closes {
		delete(r.open, c)
	}
}

// keep makes a section of an intake.
func (r *Recorder) keep(g sample.Group, in *intake, m Marker) {
	reels := r.reels[g]
	if len(reels) > 0 && reels[len(reels)-1] == in.last && in.last.hasRoomFor(in) {
		r.bytes -= cap(in.last.runs)
	} else {
		in.last = in.newReel(g, m.Closes)
		r.reels[g], in.last.place = append(reels, in.last), r.byAge.PushBack(in.last)
	}
	in.last.add(in, m)
	r.bytes += cap(in.last.runs)
}

// Recording is one span of a group, as its markers enclosed it.
type Recording struct {
	Runs []byte
	Gaps []records.Gap
	Mark records.Mark
}

// Take hands over a span, from sections of at least some edition, and forgets it.
// If any of it has not been recorded, it returns that instead.
func (r *Recorder) Take(g sample.Group, span sample.Span, edition uint64) (*Recording, sample.Spans) {
	r.mu.Lock()
	var shares []share
	var found sample.Spans
	for _, reel := range slices.Backward(r.reels[g]) {
		had := len(shares)
		for _, part := range found.Holes(reel.span.Clip(span)).Minus(reel.taken) {
			shares = reel.appendShares(shares, part, edition)
		}
		for _, s := range shares[had:] {
			found.Put(s.part)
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
	return r.join(shares), nil
}

// Forget drops what has been recorded of a span.
func (r *Recorder) Forget(g sample.Group, span sample.Span) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.forget(g, span)
}

func (r *Recorder) forget(g sample.Group, span sample.Span) {
	r.drop(g, func(reel *reel) bool {
		reel.taken.Put(span.Clip(reel.span))
		return reel.taken.Covers(reel.span)
	})
}

func (r *Recorder) drop(g sample.Group, spent func(*reel) bool) {
	r.reels[g] = slices.DeleteFunc(r.reels[g], func(reel *reel) bool {
		gone := spent(reel)
		if gone {
			r.bytes -= cap(reel.runs)
			r.byAge.Remove(reel.place)
		}
		return gone
	})
	if len(r.reels[g]) == 0 {
		delete(r.reels, g)
	}
}

func (r *Recorder) join(shares []share) *Recording {
	slices.SortFunc(shares, func(a, b share) int { return cmp.Compare(a.part.From, b.part.From) })
	out := &Recording{Runs: runsOf(shares), Mark: records.Mark{By: r.self, Edition: shares[0].edition, Opened: shares[0].opened}}
	notes := map[records.Reason]sample.Spans{}
	var caveats records.Caveats
	var timed sample.Spans
	for _, s := range shares {
		caveats = append(caveats, records.CaveatsIn(s.gaps).Within(s.part)...)
		if sample.HasUnnumbered(s.runs) {
			timed.Put(s.part)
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
		out.Mark.Digest += s.digest
		for _, rest := range (sample.Spans{s.part}).Holes(s.span) {
			out.Mark.Digest -= sample.Digest(s.runs, rest)
		}
		out.Mark.Edition = min(out.Mark.Edition, s.edition)
		out.Mark.Opened = min(out.Mark.Opened, s.opened)
		out.Mark.Closed = max(out.Mark.Closed, s.closed)
	}
	for _, reason := range slices.Sorted(maps.Keys(notes)) {
		for _, span := range notes[reason] {
			out.Gaps = append(out.Gaps, records.Note(span, reason))
		}
	}
	for _, span := range timed {
		caveats = append(caveats, *records.TimedNote(span).Caveat)
	}
	out.Gaps = append(out.Gaps, caveats.Joined().Notes()...)
	return out
}

// runsOf returns the samples of some shares. Frames stay whole where they can, since their runs take several times the bytes.
func runsOf(shares []share) []byte {
	if s := shares[0]; len(shares) == 1 && s.part == s.span {
		return slices.Clip(s.runs)
	}
	size := 0
	for _, s := range shares {
		size += int(float64(len(s.runs)) * s.part.Len().Seconds() / s.span.Len().Seconds())
	}
	var runs sample.Builder
	runs.Grow(size + size/8)
	for _, s := range shares {
		if s.part == s.span {
			runs.AddAll(s.runs)
		} else {
			runs.AddWithin(s.runs, s.part)
		}
	}
	return runs.Bytes()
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
		oldest := e.Value.(*reel)
		e = e.Next()
		mustGo := now-oldest.closed() > keepFor || r.bytes > maxBytes
		if !mustGo && r.bytes <= usualBytes {
			break
		}
		if mustGo || !r.awaited[oldest.group] {
			r.drop(oldest.group, func(other *reel) bool { return other == oldest })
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
