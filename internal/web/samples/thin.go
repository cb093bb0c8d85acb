package samples

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

// view is what a plot shows: a span, cut into buckets of about a pixel.
type view struct {
	origin  sample.Time // The alert's.
	span    sample.Span
	buckets int // Zero asks for no points.
}

func (v view) seconds(t sample.Time) float64 { return (t - v.origin).Seconds() }

func (v view) width() sample.Time { return v.span.Len()/sample.Time(v.buckets) + 1 }

func isFlagged(p *sample.Point) bool {
	return math.IsNaN(p.Value) || math.IsInf(p.Value, 0) || p.Quality&(sample.Bad|sample.Uncertain) != 0
}

// mark is a sample or, with a value of NaN, a break in the line.
type mark struct {
	time    sample.Time
	value   float64
	flagged bool
}

// marksOf merges samples with a break at the start of each gap. A sample that is
// not a finite number is a break too.
func marksOf(points []sample.Point, gaps sample.Spans) []mark {
	out := make([]mark, 0, len(points)+len(gaps))
	for _, p := range points {
		for ; len(gaps) > 0 && gaps[0].From < p.Time; gaps = gaps[1:] {
			out = append(out, mark{time: gaps[0].From + 1, value: math.NaN()})
		}
		if math.IsInf(p.Value, 0) {
			p.Value = math.NaN()
		}
		out = append(out, mark{p.Time, p.Value, isFlagged(&p)})
	}
	for _, gap := range gaps {
		out = append(out, mark{time: gap.From + 1, value: math.NaN()})
	}
	return out
}

// valueAt returns the last sample at or before t, or NaN if that is bad, or a gap has begun since.
func valueAt(points []sample.Point, gaps sample.Spans, t sample.Time) float64 {
	after := sort.Search(len(points), func(i int) bool { return points[i].Time > t })
	if after == 0 {
		return math.NaN()
	}
	last := points[after-1]
	broken := slices.ContainsFunc(gaps, func(gap sample.Span) bool { return gap.From < t && gap.To > last.Time && last.Time < t })
	if broken || last.Quality&sample.Bad != 0 {
		return math.NaN()
	}
	return last.Value
}

// thin keeps the samples that decide how a stream looks. Every point that it gives
// is a real sample, no spike is lost, and no line between two buckets crosses a gap.
func (v view) thin(points []sample.Point, gaps sample.Spans) api.Series {
	low, high := math.Inf(1), math.Inf(-1)
	var out api.Series
	for _, p := range points {
		if !v.span.Has(p.Time) {
			continue
		}
		if out.Count++; !math.IsNaN(p.Value) && !math.IsInf(p.Value, 0) {
			low, high = min(low, p.Value), max(high, p.Value)
		}
	}
	if low > high {
		low, high = math.NaN(), math.NaN()
	}
	out.Min, out.Max = api.Float(low), api.Float(high)
	out.AtAlert = api.Float(valueAt(points, gaps, v.origin))
	if v.buckets == 0 {
		return out
	}
	for _, gap := range gaps.Clip(v.span) {
		out.Gaps = append(out.Gaps, [2]float64{v.seconds(gap.From), v.seconds(gap.To)})
	}

	marks := marksOf(points, gaps)
	keep := func(i int) {
		out.Times, out.Values = append(out.Times, v.seconds(marks[i].time)), append(out.Values, marks[i].value)
	}
	next, _ := slices.BinarySearchFunc(marks, v.span.From+1, func(m mark, t sample.Time) int { return cmp.Compare(m.time, t) })
	if next > 0 {
		keep(next - 1)
	}
	width := v.width()
	var chosen []int
	for next < len(marks) && marks[next].time <= v.span.To {
		first := next
		end := min(v.span.To, v.span.From+((marks[first].time-v.span.From-1)/width+1)*width)
		for next < len(marks) && marks[next].time <= end {
			next++
		}
		bucket := marks[first:next]
		chosen = choose(chosen[:0], bucket)
		for _, i := range chosen {
			keep(first + i)
		}
		if i := slices.IndexFunc(bucket, func(m mark) bool { return m.flagged }); i >= 0 {
			out.Flagged = append(out.Flagged, v.seconds(bucket[i].time))
		}
	}
	if next < len(marks) {
		keep(next)
	}
	return out
}

// thinHeld is thin for a report-on-change sensor, each of whose samples stands until the next or a gap.
// So does its flag, and a bad one is drawn as no value. It changes points.
func (v view) thinHeld(points []sample.Point, gaps sample.Spans) api.Series {
	var flagged sample.Spans
	for i := range points {
		p, held := &points[i], sample.Span{From: points[i].Time - 1, To: v.span.To}
		if i+1 < len(points) {
			held.To = points[i+1].Time - 1
		}
		if after := slices.IndexFunc(gaps, func(gap sample.Span) bool { return gap.To > p.Time }); after >= 0 {
			held.To = min(held.To, max(p.Time, gaps[after].From))
		}
		if isFlagged(p) {
			flagged = flagged.Add(held.Clip(v.span))
		}
		if p.Quality&sample.Bad != 0 {
			p.Value = math.NaN()
		}
	}
	out := v.thin(points, gaps)
	first := valueAt(points, gaps, v.span.From+1)
	switch {
	case math.IsNaN(first) || math.IsInf(first, 0):
	case math.IsNaN(float64(out.Min)):
		out.Min, out.Max = api.Float(first), api.Float(first)
	default:
		out.Min, out.Max = min(out.Min, api.Float(first)), max(out.Max, api.Float(first))
	}
	out.Flagged = nil
	for from := v.span.From; v.buckets > 0 && from < v.span.To; from += v.width() {
		if parts := flagged.Clip(sample.Span{From: from, To: from + v.width()}); len(parts) > 0 {
			out.Flagged = append(out.Flagged, v.seconds(parts[0].From+1))
		}
	}
	return out
}

// choose appends, rising, the indexes of a bucket's lowest and highest samples, of its
// first and last breaks, and of its last mark. Without that one, a switch would seem to
// stay on after a short pulse.
func choose(dst []int, bucket []mark) []int {
	low, high, firstBreak, lastBreak := -1, -1, -1, -1
	for i, m := range bucket {
		switch {
		case math.IsNaN(m.value):
			if lastBreak = i; firstBreak < 0 {
				firstBreak = i
			}
		case low < 0:
			low, high = i, i
		case m.value < bucket[low].value:
			low = i
		case m.value > bucket[high].value:
			high = i
		}
	}
	dst = append(dst, low, high, firstBreak, lastBreak, len(bucket)-1)
	slices.Sort(dst)
	return slices.DeleteFunc(slices.Compact(dst), func(i int) bool { return i < 0 })
}
