package log

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/sample"
)

// Query asks for what a log has of some kinds of one turbine.
type Query struct {
	Turbine int
	Kinds   sample.Kinds
	Span    sample.Span
	Arrived bool // Also the entries that arrived in the span, whatever their own.
	// Heard, if set beside Arrived, takes that span's place for arrivals. The entries that are wanted for no more are abridged.
	Heard *sample.Span `cbor:",omitempty"`
	// ArrivedBy, if set, leaves out the entries with no flags that arrived later.
	ArrivedBy sample.Time `cbor:",omitempty"`
	// Bare leaves out the entries' data. That is still checked for damage, unless Unchecked is set too.
	Bare      bool
	Unchecked bool `cbor:",omitempty"`
	// OnlyField leaves out batches.
	OnlyField bool `cbor:",omitempty"`
	// InTurn asks the log's keeper to take a turn from the scheduler.
	InTurn bool `cbor:",omitempty"`
	// After leaves out the entries that this log had taken by that stamp, but for those that Also lists in order. Also needs OnlyField.
	After Stamp   `cbor:"-"`
	Also  []Stamp `cbor:"-"`
	// Stamped asks for the entries' stamps.
	Stamped bool `cbor:"-"`
}

// leavesOut reports whether it does so with all from one stamp through another.
func (q *Query) leavesOut(first, last Stamp) bool {
	if last > q.After {
		return false
	}
	i, _ := slices.BinarySearch(q.Also, first)
	return i == len(q.Also) || q.Also[i] > last
}

// notLeftOut finds those among some records, with no look at the rest.
func (q *Query) notLeftOut(records []*record) (rest []*record) {
	byStamp := func(r *record, stamp Stamp) int { return cmp.Compare(r.stamp, stamp) }
	later, _ := slices.BinarySearchFunc(records, q.After+1, byStamp)
	for _, stamp := range q.Also {
		if i, found := slices.BinarySearchFunc(records[:later], stamp, byStamp); found {
			rest = append(rest, records[i])
		}
	}
	return append(rest, records[later:]...)
}

// Found is the answer to a Query.
type Found struct {
	Entries []Entry
	Lost    []Loss
	Stamps  []Stamp // Of the entries, if those were asked for.
}

// Read returns, in any order, all that is needed to know a span:
//
//   - the entries whose spans meet it;
//   - the Changes and Carry entries from before it that no Carry has replaced by its start;
//   - for each kind that has no batch at its end, the next batch, which explains the hole.
//
// Entries from disk are cut down to the kinds that were asked for. Those from memory are whole, unless that was one kind.
func (l *Log) Read(q Query) Found {
	for {
		r := l.beginRead(q)
		if r.readSpan() == nil && r.readNextBatches() == nil {
			r.found.Entries = r.entries()
			r.found.Lost = append(r.found.Lost, r.damage.rows().within(q)...)
			l.markMended(&r.found)
			for i := 0; BytesRead != nil && i < len(r.found.Entries); i++ {
				BytesRead.Add(int64(len(r.found.Entries[i].Data)))
			}
			return r.found
		}
	}
}

// BytesRead, if a test has set it before any work, counts the data that reads give.
var BytesRead *atomic.Int64

// HeadersRead is the same, for the entries that reads look at to find those.
var HeadersRead *atomic.Int64

// HasLittle reports whether a read would find no more than losses, and so costs next to nothing.
func (l *Log) HasLittle(q Query) bool {
	r := l.beginRead(q)
	return len(r.within)+len(r.later) == 0
}

// reading is one try at a Read. Its methods fail only with errSifted.
type reading struct {
	log *Log
	Query
	carries carries // All the turbine's.
	latest  carries // Those that are in force at the span's start.

	within []*view
	later  []laterPart

	found   Found
	loaded  [][]*record // By view.
	damage  lossDraft
	covered sample.Kinds // Those that have a batch at the span's end.
}

// laterPart may have the first batch after a span.
type laterPart struct {
	view
	kinds sample.Kinds
	from  sample.Time // It has none that starts earlier.
}

func (l *Log) beginRead(q Query) *reading {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := &reading{log: l, Query: q, carries: l.carries[q.Turbine], damage: lossDraft{}}
	r.latest = r.carries.latest(q.Kinds, q.Span.From)
	r.found.Lost = l.about.lost(q)
	for _, s := range r.bearing(l.segments) {
		p := s.parts[q.Turbine]
		if p == nil || !p.Kinds.Meets(q.Kinds) || q.leavesOut(s.first, s.last) {
			continue
		}
		if r.mayWant(s, p) {
			r.within = append(r.within, viewOf(s, p))
		}
		if p.Batched.Meets(q.Kinds) && p.Spans[len(p.Spans)-1].To > q.Span.To {
			next := slices.IndexFunc(p.Spans, func(span sample.Span) bool { return span.To > q.Span.To })
			r.later = append(r.later, laterPart{view: *viewOf(s, p), kinds: p.Batched, from: p.Spans[next].From})
		}
	}
	return r
}

func (r *reading) mayWant(s *segment, p *part) bool {
	meets := slices.ContainsFunc(p.Spans, func(span sample.Span) bool { return meet(span, r.Span) })
	if meets || r.Arrived && meet(p.Arrived, r.arrivals()) {
		return true
	}
	if !p.Lasting.Meets(r.Kinds) || p.LastingSpan.From >= r.Span.To {
		return false
	}
	return r.latest.inForce(s.last, p.LastingSpan.To, both(p.Lasting, r.Kinds)) != ""
}

// wants returns the kinds for which a record has something to say of the span.
func (r *reading) wants(e *record) sample.Kinds {
	switch {
	case r.leavesOut(e.stamp, e.stamp), r.OnlyField && e.Form != Field, r.ArrivedBy != 0 && e.Arrived > r.ArrivedBy && e.Flags == 0:
	case meet(e.extent(), r.Span), r.Arrived && r.arrivals().Has(e.Arrived):
		return both(e.Kinds, r.Kinds)
	case e.lasts() && e.Span.To <= r.Span.From:
		return r.latest.inForce(e.stamp, e.Span.To, both(e.Kinds, r.Kinds))
	}
	return ""
}

func (r *reading) readSpan() error {
	for _, v := range r.within {
		switch {
		case r.Also != nil: // It wants only a few.
		case !r.Bare:
			r.log.warmUp(v, r.Kinds)
		case r.Unchecked: // Otherwise it is to find damage.
			r.log.warmHeaders(v)
		}
		err := r.log.open(v)
		if errors.Is(err, errSifted) {
			return err
		}
		if err != nil {
			r.damage.addPart(v, r.carries)
			continue
		}
		if v.file == nil && r.Also != nil {
			v.records = r.notLeftOut(v.records)
		}
		if HeadersRead != nil {
			HeadersRead.Add(int64(len(v.records)))
		}
		wanted := make([]sample.Kinds, len(v.records))
		for row, e := range v.records {
			wanted[row] = r.wants(e)
			if e.Form == Batch && e.Span.Has(r.Span.To) {
				r.covered = with(r.covered, e.Kinds)
			}
		}
		r.take(v, wanted)
		v.close()
	}
	return nil
}

func (r *reading) take(v *view, wanted []sample.Kinds) {
	v.isBare, v.isUnchecked = r.Bare, r.Bare && r.Unchecked
	loaded, damaged := r.log.load(v, wanted)
	if !r.Bare {
		r.abridge(loaded)
	}
	r.loaded = append(r.loaded, loaded)
	r.damage.addDamage(v, damaged, r.carries)
}

// entries returns those that have been loaded. There can be thousands, so their list is made once.
func (r *reading) entries() (entries []Entry) {
	count, kinds := 0, slices.Collect(r.Kinds.All())
	for _, records := range r.loaded {
		count += len(records)
	}
	if entries = slices.Grow(entries, count); r.Stamped {
		r.found.Stamps = slices.Grow(r.found.Stamps, count)
	}
	for _, records := range r.loaded {
		for _, e := range records {
			entries = append(entries, e.Entry)
			if part := &entries[len(entries)-1]; r.Bare {
				part.Data = nil
			} else if len(kinds) == 1 && e.sections != nil && e.Kinds != r.Kinds {
				part.Kinds, part.Data = r.Kinds, e.dataOf(kinds[0])
			}
			if r.Stamped {
				r.found.Stamps = append(r.found.Stamps, e.stamp)
			}
		}
	}
	return entries
}

// nextBatch is the earliest batch of a kind that has been found after the span.
type nextBatch struct {
	view *view
	row  int
	from sample.Time
}

func (r *reading) readNextBatches() error {
	open := r.Kinds.Minus(r.covered)
	if open == "" || r.OnlyField {
		return nil
	}
	slices.SortStableFunc(r.later, func(a, b laterPart) int { return cmp.Compare(a.from, b.from) })
	next := map[sample.KindID]nextBatch{}
	var opened []*view
	for i := range r.later {
		p := &r.later[i]
		for kind, batch := range next {
			if batch.from <= p.from && open.Has(kind) {
				open = open.Minus(sample.KindsOf(kind))
			}
		}
		if open == "" {
			break
		}
		if !p.kinds.Meets(open) {
			continue
		}
		err := r.log.open(&p.view)
		if errors.Is(err, errSifted) {
			return err
		}
		if err == nil {
			defer p.close()
			opened = append(opened, &p.view)
			r.findNextBatches(&p.view, open, next)
		}
	}
	for _, v := range opened {
		wanted := make([]sample.Kinds, len(v.records))
		for kind, batch := range next {
			if batch.view == v {
				wanted[batch.row] = wanted[batch.row].Or(sample.KindsOf(kind))
			}
		}
		r.take(v, wanted)
	}
	return nil
}

func (r *reading) findNextBatches(v *view, kinds sample.Kinds, next map[sample.KindID]nextBatch) {
	for row, e := range v.records {
		from := e.extent().From
		if e.Form != Batch || from < r.Span.To || r.leavesOut(e.stamp, e.stamp) {
			continue
		}
		for kind := range both(e.Kinds, kinds).All() {
			best, found := next[kind]
			if !found || from < best.from {
				next[kind] = nextBatch{view: v, row: row, from: from}
			}
		}
	}
}
