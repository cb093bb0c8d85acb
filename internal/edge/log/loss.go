package log

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Loss is a span of which this log once had samples, and has no more. Another edge may still have them.
// The loss of a Changes or Carry entry goes on for as long as that entry would have been in force.
type Loss struct {
	Kinds  sample.Kinds
	Span   sample.Span
	Reason records.Reason // HoldFull, OutboxFull or DiskFailed.
	// Mended says that a census has since found two copies of all that was lost.
	Mended bool `cbor:",omitempty"`
}

// Cover adds to a set, in place, what a Loss of the entry would take in.
func (e *Entry) Cover(set sample.Spans) sample.Spans { return cover(set, e.extent(), e.Form) }

// maxLostSpans is how many spans are remembered for one kind and reason. The earliest are forgotten.
const maxLostSpans = 1000

// lossRow is some kinds that have lost the same spans. It never changes.
type lossRow struct {
	_      struct{} `cbor:",toarray"`
	Kinds  sample.Kinds
	Reason records.Reason
	Spans  sample.Spans
}

// lossRows are one turbine's.
type lossRows []lossRow

func (rows lossRows) within(q Query) (lost []Loss) {
	for _, row := range rows {
		if !row.Kinds.Meets(q.Kinds) {
			continue
		}
		for _, span := range row.Spans.Clip(q.Span) {
			lost = append(lost, Loss{Kinds: both(row.Kinds, q.Kinds), Span: span, Reason: row.Reason})
		}
	}
	return lost
}

type lossKey struct {
	kind   sample.KindID
	reason records.Reason
}

// lossDraft is one turbine's losses while they are being added to.
type lossDraft map[lossKey]sample.Spans

func (rows lossRows) draft() lossDraft {
	d := lossDraft{}
	for _, row := range rows {
		for kind := range row.Kinds.All() {
			d[lossKey{kind, row.Reason}] = slices.Clone(row.Spans)
		}
	}
	return d
}

func (d lossDraft) add(kind sample.KindID, reason records.Reason, span sample.Span, form Form) {
	if span.To == sample.Forever {
		// The next Carry will say what is known by then.
		span.To = max(span.From+1, sample.Now())
	}
	key := lossKey{kind, reason}
	d[key] = cover(d[key], span, form)
}

// addDamage adds the kinds of each record that can't be read.
func (d lossDraft) addDamage(v *view, damaged []sample.Kinds, list carries) {
	for row, kinds := range damaged {
		for kind := range kinds.All() {
			d.add(kind, records.DiskFailed, list.reach(v.records[row], kind), v.records[row].Form)
		}
	}
}

// addPart adds all of a part whose table can't be read.
func (d lossDraft) addPart(v *view, list carries) {
	p := v.part
	for kind := range p.Kinds.All() {
		for _, span := range p.Spans {
			d.add(kind, records.DiskFailed, span, Batch)
		}
		if p.Lasting.Has(kind) {
			span := sample.Span{From: p.LastingSpan.From, To: list.until(v.segment.last, p.LastingSpan.To, kind)}
			d.add(kind, records.DiskFailed, span, Batch)
		}
	}
}

func (d lossDraft) rows() (rows lossRows) {
	keys := slices.SortedFunc(maps.Keys(d), func(a, b lossKey) int {
		return cmp.Or(cmp.Compare(a.reason, b.reason), cmp.Compare(a.kind, b.kind))
	})
	for _, key := range keys {
		spans := d[key]
		spans = spans[max(0, len(spans)-maxLostSpans):]
		i := slices.IndexFunc(rows, func(row lossRow) bool { return row.Reason == key.reason && slices.Equal(row.Spans, spans) })
		if i < 0 {
			i = len(rows)
			rows = append(rows, lossRow{Reason: key.reason, Spans: spans})
		}
		rows[i].Kinds = rows[i].Kinds.Or(sample.KindsOf(key.kind))
	}
	return rows
}
