package history

import (
	"cmp"
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Extract is all samples of one kind in a span, as encoded runs.
type Extract struct {
	_    struct{} `cbor:",toarray"`
	Span sample.Span
	Runs []byte
}

// Found is what one or more holders have of a group.
type Found struct {
	Extracts []Extract     // By rising span. They don't overlap.
	Lost     []records.Gap `cbor:",omitempty"` // Why spans that were here are gone.
}

// Covered returns the spans of the extracts.
func (f *Found) Covered() sample.Spans {
	var out sample.Spans
	for _, e := range f.Extracts {
		out = out.Add(e.Span)
	}
	return out
}

// Merge adds what another holder found.
func (f *Found) Merge(o Found) {
	have := f.Covered()
	for _, e := range o.Extracts {
		for _, hole := range have.Holes(e.Span) {
			f.Extracts = append(f.Extracts, e.clip(hole))
		}
	}
	slices.SortFunc(f.Extracts, func(a, b Extract) int { return cmp.Compare(a.Span.From, b.Span.From) })
	f.Lost = append(f.Lost, o.Lost...)
}

// Runs returns all the samples.
func (f *Found) Runs() []byte {
	if len(f.Extracts) == 1 {
		return f.Extracts[0].Runs
	}
	var out []byte
	for _, e := range f.Extracts {
		out = append(out, e.Runs...)
	}
	return out
}

func (e Extract) clip(span sample.Span) Extract {
	if span == e.Span {
		return e
	}
	return Extract{Span: span, Runs: clip(e.Runs, span)}
}

// source is a span that can be copied from a batch or a segment, without the lock.
type source struct {
	span sample.Span
	runs []byte
	at   location
}

// sources appends the batches' parts that lie in span.
func (r *ring) sources(dst []source, span sample.Span) []source {
	for _, b := range r.batches[r.after(span.From):] {
		if b.span.From >= span.To {
			break
		}
		dst = append(dst, source{span: b.span.Clip(span), runs: b.runs})
	}
	return dst
}

// extract copies one kind out of sources, which are in order and in memory.
func extract(sources []source, kind sample.KindID) []Extract {
	var out []Extract
	for len(sources) > 0 {
		span, n := sources[0].span, 1
		for ; n < len(sources) && sources[n].span.From == span.To; n++ {
			span.To = sources[n].span.To
		}
		var runs sample.Builder
		for i, src := range sources[:n] {
			for r := range sample.Runs(src.runs) {
				if r.Kind == kind {
					part := r.Clip(src.span)
					runs.Add(&part)
				}
			}
			if i == 1 { // By now the rate is known.
				runs.Expect(float64(span.Len()) / float64(src.span.To-span.From))
			}
		}
		out, sources = append(out, Extract{Span: span, Runs: runs.Bytes()}), sources[n:]
	}
	return out
}

// Facts returns what is known of a shard's source.
func (s *Store) Facts(shard Shard) Facts {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ring(shard).Facts
}

// Lacks returns the part of spans in which the store has no samples of a group. With
// wanting, it leaves out what the store has had to drop for want of room.
func (s *Store) Lacks(shard Shard, kind sample.KindID, spans sample.Spans, wanting bool) sample.Spans {
	s.mu.Lock()
	defer s.mu.Unlock()
	spans = spans.Minus(s.ring(shard).covered)
	if k := s.groups[sample.Group{Turbine: shard.Turbine, Kind: kind}]; k != nil && len(spans) > 0 {
		spans = spans.Minus(k.covered)
		for _, gap := range k.lost {
			if wanting {
				spans = spans.Minus(sample.Spans{gap.Span})
			}
		}
	}
	return spans
}

// Read returns what the store has of a group in span. It may read the disk.
func (s *Store) Read(shard Shard, kind sample.KindID, span sample.Span) Found {
	g := sample.Group{Turbine: shard.Turbine, Kind: kind}
	sources, lost := s.locate(shard, g, span)
	readable := sources[:0]
	for _, src := range sources {
		if src.at.file != nil {
			var err error
			if src.runs, err = s.disk.read(src.at); err != nil {
				s.opts.Log.Error("stored samples are unreadable", "turbine", g.Turbine, "kind", g.Kind, "error", err)
				lost = append(lost, records.Gap{Span: src.span, Reason: records.DiskFailed})
				continue
			}
		}
		readable = append(readable, src)
	}
	return Found{Extracts: extract(readable, kind), Lost: lost}
}

// locate prefers the ring, which is in memory.
func (s *Store) locate(shard Shard, g sample.Group, span sample.Span) (sources []source, lost []records.Gap) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r, k := s.ring(shard), cmp.Or(s.groups[g], &kept{})
	sources = r.sources(nil, span)
	for _, hole := range r.covered.Holes(span) {
		first := sort.Search(len(k.segments), func(i int) bool { return k.segments[i].span.To > hole.From })
		for _, seg := range k.segments[first:] {
			if seg.span.From >= hole.To {
				break
			}
			seg.at.file.use()
			sources = append(sources, source{seg.span.Clip(hole), seg.runs, seg.at})
		}
		for _, missing := range k.covered.Holes(hole) {
			for _, gap := range k.lost {
				if gap.Span = gap.Span.Clip(missing); !gap.Span.Empty() {
					lost = append(lost, gap)
				}
			}
			for _, seen := range r.seen.Clip(missing) {
				lost = append(lost, records.Gap{Span: seen, Reason: records.HistoryExpired})
			}
		}
	}
	slices.SortFunc(sources, func(a, b source) int { return cmp.Compare(a.span.From, b.span.From) })
	return sources, lost
}

// Put stores what another holder had. The next sweep decides where it belongs.
func (s *Store) Put(g sample.Group, extracts []Extract) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.put(g, extracts)
}

func (s *Store) put(g sample.Group, extracts []Extract) {
	for _, e := range extracts {
		k := s.kept(g)
		for _, hole := range k.covered.Holes(e.Span) {
			seg := &segment{span: hole, runs: e.clip(hole).Runs}
			k.insert(seg)
			s.memory += int64(len(seg.runs))
		}
	}
}
