package series

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// NudgeRoom is more than samples with one time are ever moved apart.
const NudgeRoom = sample.Millisecond

// A source's first batch begins with its oldest sample, which may be a value that has long been in force. If it is longer than
// longestFirstBatch, it speaks for each kind only from that one's own first sample. An earlier run may have sent others before.
const longestFirstBatch = 10 * sample.Second

// batch is a group's part of a Batch entry.
type batch struct {
	span    sample.Span
	before  records.Reason
	timing  records.Timing
	arrived sample.Time
	runs    []byte
}

func batchOf(e *log.Entry, kind sample.KindID) batch {
	b := batch{span: e.Span, before: e.Before, timing: e.Timing, arrived: e.Arrived}
	at, end := 0, 0
	for k, run := range sample.ByKind(e.Data) {
		at += len(run)
		switch {
		case k != kind:
		case b.runs == nil || end == at-len(run):
			// Runs that lie side by side are not copied.
			b.runs, end = e.Data[at-len(run)-len(b.runs):at:at], at
		default:
			b.runs = append(b.runs, run...)
		}
	}
	if e.Before != "" && e.Span.Len() > longestFirstBatch {
		b.span.From = max(b.span.From, b.firstTime()-1)
	}
	return b
}

// SpeaksFrom returns the time after which a Batch entry has all of a kind's samples.
func SpeaksFrom(e *log.Entry, kind sample.KindID) sample.Time { return batchOf(e, kind).span.From }

// AreWholeBatches reports whether some entries are all batches, and leave no hole in a span. No others then bear on a periodic kind there.
func AreWholeBatches(entries []log.Entry, kind sample.KindID, span sample.Span) bool {
	var covered sample.Spans
	for i := range entries {
		e := &entries[i]
		if e.Form != log.Batch || e.Flags&log.Void != 0 || e.Before != "" {
			return false
		}
		if e.Kinds.Has(kind) {
			covered.Put(e.Span)
		}
	}
	return covered.Covers(span)
}

// firstTime returns that of its first sample, or else its end.
func (b *batch) firstTime() sample.Time {
	first := b.span.To
	for r := range sample.Runs(b.runs) {
		first = min(first, r.Start)
	}
	return first
}

func bySpan(a, b batch) int {
	return cmp.Or(cmp.Compare(a.span.From, b.span.From), cmp.Compare(a.span.To, b.span.To), cmp.Compare(a.arrived, b.arrived))
}

// batches are sorted by span.
type batches []batch

// settled sorts batches, and keeps only the first of those that are the same.
func (list batches) settled() batches {
	if !slices.IsSortedFunc(list, bySpan) {
		slices.SortFunc(list, bySpan)
	}
	return slices.CompactFunc(list, batch.repeats)
}

func (b batch) repeats(other batch) bool {
	return b.span == other.span && b.before == other.before && bytes.Equal(b.runs, other.runs)
}

// has reports whether a batch is only a later copy of one of them.
func (list batches) has(b batch) bool {
	return slices.ContainsFunc(list, func(had batch) bool { return had.arrived <= b.arrived && had.timing == b.timing && had.repeats(b) })
}

// near reports whether a batch can have samples in a span, once they are nudged.
func (b *batch) near(span sample.Span) bool {
	return b.span.From < span.To && b.span.To > span.From-NudgeRoom
}

// overlap reports whether a span has batches with samples that may share their times.
func (list batches) overlap(span sample.Span) bool {
	var end sample.Time
	for i := range list {
		if b := &list[i]; b.near(span) && len(b.runs) > 0 {
			if b.span.From < end {
				return true
			}
			end = b.span.To
		}
	}
	return false
}

// join returns the runs in a span, where batches don't overlap.
func (list batches) join(span sample.Span) []byte {
	var only *batch
	count := 0
	for i := range list {
		if b := &list[i]; len(b.runs) > 0 && !b.span.Clip(span).Empty() {
			only = b
			count++
		}
	}
	if count == 1 && only.span.Clip(span) == only.span {
		return only.runs
	}
	joined := weavers.Get().(*sample.Weaver)
	for i := range list {
		if list[i].span.Clip(span).Empty() {
			continue
		}
		for r := range sample.Runs(list[i].runs) {
			part := r.Clip(span)
			joined.Add(&part)
		}
	}
	const long = 256 << 10
	runs := joined.Bytes()
	if len(runs) < long { // Live samples would keep one stretched for good.
		weavers.Put(joined)
	}
	return runs
}

var weavers = sync.Pool{New: func() any { return new(sample.Weaver) }}

// points returns each sensor's samples in a span, in order of arrival.
func (list batches) points(span sample.Span, sensors int) [][]sample.Point {
	near := slices.DeleteFunc(slices.Clone(list), func(b batch) bool { return !b.near(span) })
	slices.SortFunc(near, func(a, b batch) int {
		if a.arrived != b.arrived {
			return cmp.Compare(a.arrived, b.arrived)
		}
		return bytes.Compare(a.runs, b.runs)
	})
	points := make([][]sample.Point, sensors)
	for _, b := range near {
		for r := range sample.Runs(b.runs) {
			part := r.Clip(span)
			for s := r.First; s < min(sensors, r.First+r.Sensors); s++ {
				points[s] = part.AppendPoints(points[s], s)
			}
		}
	}
	return points
}

func samePoint(a, b sample.Point) bool {
	sameValue := math.Float64bits(a.Value) == math.Float64bits(b.Value)
	a.Value, b.Value = 0, 0
	return sameValue && a == b
}

// merge puts one sensor's samples in order of time. It drops repeats, and moves others that share a time 1 ns apart.
func merge(points []sample.Point) []sample.Point {
	slices.SortStableFunc(points, func(a, b sample.Point) int { return cmp.Compare(a.Time, b.Time) })
	merged := make([]sample.Point, 0, len(points))
	first := 0 // Of those with the same time.
	for i, p := range points {
		if p.Time != points[first].Time {
			first = i
		}
		if slices.ContainsFunc(points[first:i], func(earlier sample.Point) bool { return samePoint(earlier, p) }) {
			continue
		}
		if n := len(merged); n > 0 {
			nudge := max(0, merged[n-1].Time+1-p.Time)
			p.Time += nudge
			p.Offset += nudge
		}
		merged = append(merged, p)
	}
	return merged
}

// holes returns the parts of a span that no batch covers.
func (list batches) holes(span sample.Span) []Hole {
	var holes []Hole
	for i := 0; i < len(list) && !span.Empty(); i++ {
		if list[i].span.From > span.From {
			reason := list[i:].explanation()
			hole := span.Clip(sample.Span{To: list[i].span.From})
			holes = append(holes, Hole{Span: hole, Reason: cmp.Or(reason, records.SourceSilent), Open: reason == ""})
		}
		span.From = max(span.From, list[i].span.To)
	}
	if !span.Empty() {
		holes = append(holes, Hole{Span: span, Reason: records.SourceSilent, Open: true})
	}
	return holes
}

// timings returns what the source has said of its clock in a span.
func (list batches) timings(span sample.Span, sensors int) (caveats records.Caveats) {
	for i := range list {
		b := &list[i]
		if b.timing == "" {
			continue
		}
		c := records.Caveat{Count: sensors, Span: b.span.Clip(span), Timing: b.timing}
		if b.timing == records.Unverified {
			c.Lag = b.arrived - b.span.From
		}
		caveats = caveats.Append(c)
	}
	return caveats.Joined()
}

// explanation returns what the source said of the time before the first batch, in any copy of it.
func (list batches) explanation() records.Reason {
	var reason records.Reason
	for i := 0; i < len(list) && list[i].span.From == list[0].span.From; i++ {
		if reason != records.SourceDropped {
			reason = cmp.Or(list[i].before, reason)
		}
	}
	return reason
}

// coveredFrom returns how far from a time the batches leave no open hole. It passes a hole that began before that time.
func (list batches) coveredFrom(t sample.Time) sample.Time {
	inHole := true
	for i := range list {
		b := &list[i]
		if b.span.From > t && !inHole && list[i:].explanation() == "" {
			break
		}
		if b.span.To >= t {
			t, inHole = b.span.To, false
		}
	}
	return t
}
