package log

import (
	"fmt"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// record is an entry in this log.
type record struct {
	stamp Stamp
	Entry
	sections *atomic.Pointer[[]section] // Nil unless it is held in memory. Filled by the first read of one kind.
	// bundles says where a tail file has its data. The committing goroutine sets that.
	bundles []byte
}

// size is about what the record takes in memory, and at most in a tail file.
func (r *record) size() int64 { return int64(frameHeader + entryHeader + len(r.Kinds) + len(r.Data)) }

// extent is the entry's span, or its last instant if that is empty.
func (e *Entry) extent() sample.Span {
	return sample.Span{From: min(e.Span.From, e.Span.To-1), To: e.Span.To}
}

// lasts reports whether the entry stays in force after its span.
func (e *Entry) lasts() bool { return e.Flags&(Changes|Carry) != 0 }

// segment is the entries between two stamps. Log.mu guards it.
// A packed segment never changes, but for leaving memory and noting damage: sifting makes a new one.
type segment struct {
	first, last Stamp
	parts       map[int]*part // By turbine.
	size        int64         // Of its files.
	horizon     horizon

	records []*record // By rising stamp. Nil once it has left memory.
	memory  int64
	written int // How many of the records its tail file has, synced.
	// tailSize is the committing goroutine's, until all are written.
	tailSize int64

	sealed bool // It takes no more entries.
	packed bool // It has a block, or an index, and so need not stay in memory.
	inTail bool // It has an index, and its data stays in its tail file.
	round  int  // How often it has been sifted.
	bodyAt int64

	arrived sample.Span // Of all its parts, once mayHaveArrivals has worked that out.
	damaged []spot      // What this process has failed to read.

	begun, touched time.Time // When it took its first and last entries.
	checked        time.Time // When a remnant was last held against the pins.
	ranking        ranking   // As it was then. Only tidying uses these two.
}

func newSegment(first Stamp, now time.Time) *segment {
	return &segment{first: first, last: first, parts: map[int]*part{}, begun: now, touched: now}
}

// mayHaveArrivals is far quicker than a look at a part. A large log has some 15,000 segments.
func (s *segment) mayHaveArrivals(span sample.Span) bool {
	if s.packed && s.arrived.Empty() {
		for _, p := range s.parts {
			s.arrived = s.arrived.Hull(p.Arrived)
		}
	}
	return !s.packed || meet(s.arrived, span)
}

func (s *segment) isRemnant() bool { return s.round > 0 }

const (
	tailName  = "%016x.tail"
	indexName = "%016x-%016x.index"
	blockName = "%016x-%016x-%d.block"
)

func (s *segment) tailName() string { return fmt.Sprintf(tailName, s.first) }

// blockName is that of a packed segment's block or index.
func (s *segment) blockName() string {
	if s.inTail {
		return fmt.Sprintf(indexName, s.first, s.last)
	}
	return fmt.Sprintf(blockName, s.first, s.last, s.round)
}

// names returns those of all its files.
func (s *segment) names() []string {
	switch {
	case s.inTail:
		return []string{s.tailName(), s.blockName()}
	case s.packed:
		return []string{s.blockName()}
	}
	return []string{s.tailName()}
}

// spot is a blob of a segment, or else a bundle.
type spot struct {
	place
	isBundle bool
}

func (s *segment) add(r *record) {
	s.last = max(s.last, r.stamp)
	s.records = append(s.records, r)
	s.memory += r.size()
	s.size += r.size()
	p := s.part(r.Turbine)
	p.add(r)
	s.horizon.add(p)
}

// part returns a turbine's, and begins it if need be.
func (s *segment) part(turbine int) *part {
	if s.parts[turbine] == nil {
		s.parts[turbine] = &part{Turbine: turbine}
	}
	return s.parts[turbine]
}

// leaveMemory makes reads of a packed segment go to its block.
func (s *segment) leaveMemory() {
	s.records, s.memory = nil, 0
	for _, p := range s.parts {
		p.records, p.shelf = nil, nil
	}
}

// part is one turbine's share of a segment. Its exported fields are always in memory,
// and say whether a read need look inside.
type part struct {
	_       struct{} `cbor:",toarray"`
	Turbine int
	Kinds   sample.Kinds
	Spans   sample.Spans
	Arrived sample.Span
	Batched sample.Kinds // Those that have Batch entries.
	// Lasting are the kinds that have entries which stay in force, and LastingSpan holds those entries' spans.
	Lasting     sample.Kinds
	LastingSpan sample.Span
	Carries     carries
	Table       place // In a block's body.

	records []*record
	shelf   []shelved // Room for its next records.
}

// shelved is a record that is held in memory.
type shelved struct {
	record
	found atomic.Pointer[[]section]
}

// newRecord puts one beside the part's last, and has like records share their kinds.
// Each kind's read looks at them all, and would otherwise miss the processor's cache twice for each.
func (p *part) newRecord(stamp Stamp, e *Entry) *record {
	const mostShelved, looksBack = 32, 8
	if len(p.shelf) == 0 {
		p.shelf = make([]shelved, min(1+len(p.records), mostShelved))
	}
	next := &p.shelf[0]
	next.record, p.shelf = record{stamp: stamp, Entry: *e, sections: &next.found}, p.shelf[1:]
	for _, before := range p.records[max(0, len(p.records)-looksBack):] {
		if before.Kinds == e.Kinds {
			next.Kinds = before.Kinds
			break
		}
	}
	return &next.record
}

func (p *part) add(r *record) {
	p.records = append(p.records, r)
	p.Kinds = with(p.Kinds, r.Kinds)
	p.Spans = cover(p.Spans, r.extent(), r.Form)
	p.Arrived = p.Arrived.Hull(sample.Span{From: r.Arrived - 1, To: r.Arrived})
	if r.Form == Batch {
		p.Batched = with(p.Batched, r.Kinds)
	}
	if r.lasts() {
		p.Lasting = with(p.Lasting, r.Kinds)
		p.LastingSpan = p.LastingSpan.Hull(r.extent())
	}
	if r.sumsUp() {
		p.Carries = append(p.Carries, carryOf(r))
	}
}

func meet(a, b sample.Span) bool { return a.From < b.To && b.From < a.To }

// fieldGap is the longest pause between Field entries that is taken for their sensors' pace.
// Such entries span only their samples, whereas batches follow one another with no gap.
const fieldGap = 15 * sample.Second

// cover adds the span of an entry to a set, in place.
func cover(set sample.Spans, span sample.Span, form Form) sample.Spans {
	var gap sample.Time
	if form == Field {
		gap = fieldGap
	}
	lo := sort.Search(len(set), func(i int) bool { return set[i].To+gap >= span.From })
	hi := lo
	for ; hi < len(set) && set[hi].From-gap <= span.To; hi++ {
		span = span.Hull(set[hi])
	}
	if hi == lo+1 {
		set[lo] = span
		return set
	}
	return slices.Replace(set, lo, hi, span)
}
