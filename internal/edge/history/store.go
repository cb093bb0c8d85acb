// Package history holds one edge's raw samples, so that a snapshot can reach back to
// before its alert.
//
// Each shard has a ring of batches as they arrived, which is all that the hot path
// touches. What must outlive the ring is copied out by group, into segments: in
// memory for a stage's look-back, in the hold on disk while a detector lags, and in
// the outbox on disk while a cut wants it. A read returns what is there and says
// which spans that covers. Appends never wait for the disk.
package history

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Shard is one component of one turbine.
type Shard struct {
	_       struct{} `cbor:",toarray"`
	Turbine int
	// Component is the id of the component's first kind, which never changes.
	Component sample.KindID
}

// Layout gives the component of each kind.
type Layout []sample.KindID

// LayoutOf works out a catalogue's layout.
func LayoutOf(c *catalog.Catalog) Layout {
	first, layout := map[string]sample.KindID{}, make(Layout, len(c.Kinds))
	for i, kind := range c.Kinds {
		if _, ok := first[kind.Component]; !ok {
			first[kind.Component] = kind.ID
		}
		layout[i] = first[kind.Component]
	}
	return layout
}

// Shard returns the shard of a group.
func (l Layout) Shard(g sample.Group) Shard { return Shard{Turbine: g.Turbine, Component: l[g.Kind]} }

// Options configure a Store.
type Options struct {
	FS                       vfs.FS
	Dir                      string
	HoldBudget, OutboxBudget int64 // Bytes.
	Log                      *slog.Logger
}

// Store is safe for concurrent use.
type Store struct {
	opts      Options
	disk      *disk
	newLosses atomic.Bool

	mu       sync.Mutex
	shards   map[Shard]*ring
	groups   map[sample.Group]*kept
	pending  []move // For the disk.
	memory   int64  // Bytes in rings, and in segments that have no file.
	queued   [tiers]int64
	problems map[records.Reason]sample.Time // When each last cost data.
}

// ring is a shard's recent batches, oldest first. Their spans don't overlap.
type ring struct {
	batches []batch
	covered sample.Spans
	Facts
	seen sample.Spans // All that it has ever covered.
}

type batch struct {
	span sample.Span
	runs []byte
}

// Facts is what a holder knows of a shard's source, besides its samples.
type Facts struct {
	Through sample.Time // The source's progress; zero if it has sent nothing here.
	Heard   sample.Time // The furthest that other holders have said it came.
	// Watched is when holders would have known of any batch. Of a span outside it that
	// nobody has, nobody can tell whether it was sent.
	Watched sample.Spans  `cbor:",omitempty"`
	Gaps    []records.Gap `cbor:",omitempty"` // Declared by the source.
	Skipped sample.Spans  `cbor:",omitempty"` // Tasks on the clock went on without these.
	// Forgotten is what the source was asked for, and can't send again.
	Forgotten sample.Spans `cbor:",omitempty"`
}

// kept is a group's segments, by rising span. They don't overlap.
type kept struct {
	segments []*segment
	covered  sample.Spans
	lost     []records.Gap // Wanted, but dropped from here.
}

type segment struct {
	span    sample.Span
	runs    []byte // Nil once it is on disk.
	at      location
	tier    tier // Where it is, or is on its way to.
	moving  bool
	dropped bool
}

// Open loads the hold and the outbox from disk.
func Open(opts Options) (*Store, error) {
	s := &Store{opts: opts, shards: map[Shard]*ring{}, groups: map[sample.Group]*kept{}, problems: map[records.Reason]sample.Time{}}
	var err error
	s.disk, err = openDisk(opts, func(g sample.Group, span sample.Span, at location) bool {
		k := s.kept(g)
		if k.covered.Meets(span) {
			return false // Moved from the hold to the outbox, which is loaded first.
		}
		k.insert(&segment{span: span, at: at, tier: at.file.tier})
		return true
	})
	s.loadLosses()
	return s, err
}

// Close closes the files. Nothing else may be running.
func (s *Store) Close() { s.disk.close() }

func (s *Store) ring(shard Shard) *ring {
	r := s.shards[shard]
	if r == nil {
		r = &ring{}
		s.shards[shard] = r
	}
	return r
}

func (s *Store) kept(g sample.Group) *kept {
	k := s.groups[g]
	if k == nil {
		k = &kept{}
		s.groups[g] = k
	}
	return k
}

func (k *kept) insert(seg *segment) {
	i := len(k.segments)
	for i > 0 && k.segments[i-1].span.From > seg.span.From {
		i--
	}
	k.segments, k.covered = slices.Insert(k.segments, i, seg), k.covered.Add(seg.span)
}

// Inlet takes one shard's batches, without looking the shard up each time.
type Inlet struct {
	store *Store
	ring  *ring
}

// Inlet returns a shard's, which is good for the store's life.
func (s *Store) Inlet(shard Shard) Inlet {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Inlet{s, s.ring(shard)}
}

// Append takes the shard's part of a batch, and keeps runs. Whatever it has already is
// ignored.
func (in Inlet) Append(span sample.Span, before records.Reason, runs []byte) {
	s, r := in.store, in.ring
	s.mu.Lock()
	defer s.mu.Unlock()
	was := r.Through
	if before != "" && span.From > was {
		r.Merge(Facts{Gaps: []records.Gap{{Span: sample.Span{From: was, To: span.From}, Reason: before}}})
	}
	if n := len(r.covered); n > 0 && span.From == was && r.covered[n-1].To == was && !span.Empty() {
		r.covered[n-1].To, r.Through = span.To, span.To // Nobody else sees this set.
		r.batches = append(r.batches, batch{span, runs})
		s.memory += int64(len(runs))
		return
	}
	for _, hole := range r.covered.Holes(span) {
		part := batch{hole, runs}
		if hole != span {
			part.runs = clip(runs, hole)
		}
		r.batches = slices.Insert(r.batches, r.after(hole.From), part)
		r.covered = r.covered.Add(hole)
		s.memory += int64(len(part.runs))
	}
	r.Through = max(was, span.To)
}

// after returns the index of the first batch that ends after t.
func (r *ring) after(t sample.Time) int {
	i, _ := slices.BinarySearchFunc(r.batches, t, func(b batch, t sample.Time) int {
		if b.span.To <= t {
			return -1
		}
		return 1
	})
	return i
}

func clip(runs []byte, span sample.Span) []byte {
	var out sample.Builder
	for r := range sample.Runs(runs) {
		part := r.Clip(span)
		out.Add(&part)
	}
	return out.Bytes()
}

// maxGaps bounds each list of explanations. The oldest go first.
const maxGaps = 256

// addGap returns a new list with gap in it, joined to one that it touches.
func addGap(gaps []records.Gap, gap records.Gap) []records.Gap {
	out := make([]records.Gap, 0, len(gaps)+1)
	for _, have := range gaps[max(0, len(gaps)-maxGaps):] {
		if have.Reason == gap.Reason && have.Span.From <= gap.Span.To && gap.Span.From <= have.Span.To {
			gap.Span = gap.Span.Hull(have.Span)
		} else {
			out = append(out, have)
		}
	}
	return append(out, gap)
}

// Merge adds what another holder knows.
func (f *Facts) Merge(o Facts) {
	f.Gaps = narrowGaps(slices.Concat(f.Gaps, o.Gaps), f.Through, f.Heard, o.Through, o.Heard)
	f.Through, f.Heard, f.Skipped = max(f.Through, o.Through), max(f.Heard, o.Heard), f.Skipped.Union(o.Skipped)
	f.Skipped = f.Skipped[max(0, len(f.Skipped)-maxGaps):]
	f.Forgotten = f.Forgotten.Union(o.Forgotten)
	f.Forgotten = f.Forgotten[max(0, len(f.Forgotten)-maxGaps):]
	f.Watched = f.Watched.Union(o.Watched)
	f.Watched = f.Watched[max(0, len(f.Watched)-maxGaps):]
}

// narrowGaps works in place. A source says only where its gap ends, and each holder starts
// it at the last batch that it got itself. So the latest start is the true one.
func narrowGaps(gaps []records.Gap, batchEnds ...sample.Time) []records.Gap {
	for i := range gaps {
		for _, end := range batchEnds {
			if span := &gaps[i].Span; span.From < end && end < span.To {
				span.From = end
			}
		}
	}
	slices.SortFunc(gaps, func(a, b records.Gap) int {
		return cmp.Or(cmp.Compare(a.Span.To, b.Span.To), cmp.Compare(b.Span.From, a.Span.From))
	})
	gaps = slices.CompactFunc(gaps, func(a, b records.Gap) bool { return a.Span.To == b.Span.To })
	return gaps[max(0, len(gaps)-maxGaps):]
}

// Learn adds to what is known of a shard. Its progress comes only from batches.
func (s *Store) Learn(shard Shard, facts Facts) {
	s.mu.Lock()
	defer s.mu.Unlock()
	facts.Through, facts.Heard = 0, max(facts.Through, facts.Heard)
	s.ring(shard).Merge(facts)
}

// Release notes that this edge got a shard's batches only up to a time. It keeps the samples.
func (s *Store) Release(shard Shard, at sample.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.ring(shard)
	r.Watched = r.Watched.Clip(sample.Span{To: at})
}

// Usage is a store's size, and what has lately cost data.
type Usage struct {
	Memory, Hold, Outbox int64
	Problems             []records.Reason
}

// Usage reports the store's size at now.
func (s *Store) Usage(now sample.Time) Usage {
	s.mu.Lock()
	defer s.mu.Unlock()
	u := Usage{Memory: s.memory, Hold: s.used(hold), Outbox: s.used(outbox)}
	for reason, at := range s.problems {
		if now-at < sample.Minute {
			u.Problems = append(u.Problems, reason)
		}
	}
	slices.Sort(u.Problems)
	return u
}

func (s *Store) used(t tier) int64 { return s.disk.size[t].Load() + s.queued[t] }
